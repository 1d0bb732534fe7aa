"""What only a table's files together show: that one was read in a doubtful way.

A doubt that is noticed is a refusal, which names the option that settles it. A note, for the
table's warnings and for queries that fail, is only for values that are kept as they were written.
"""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import FarTimes, TableError
from foresum.model.sql.types import FLOATS, is_moment, is_numeric
from foresum.model.table import Chunk, Column, Layout, ReaderOptions, Route, Shape
from foresum.tables.conversion import (
    DOUBLE_WHOLE,
    IN_MICROSECONDS,
    is_far,
    would_round,
)
from foresum.tables.doubts import doubts_of, kind_at
from foresum.tables.schema import UNTYPED, is_temporal, type_at
from foresum.tables.text.dialect import STATE_HEADER
from foresum.tables.text.totals import counted_twice

FIGURES = re.compile(r"\W{0,2}\d[\d\W]*|\d\d?\W[A-Za-z]{3,9}\W\d{2,4}\b.*")
MOST_NOTED = 5
"""Of the fields of one column."""
IF_WHOLE = "If it is whole, end that line, or add the table with `accept_unterminated`"
STATE_NULLS = "If that means null, list it in `nulls`. If not, state the column's type in `types`"


def refuse_misread_csv(
    examples: Mapping[Shape, str], reader: ReaderOptions, taken: Collection[Shape]
) -> None:
    """`examples` has each shape, with the name of one file.

    The table has `taken` some before. Their doubts stay settled if the files that settled them go.
    """
    if reader.header is None:
        _refuse_lone_headers(examples, taken)
    if not reader.accept_unterminated:
        _refuse_mixed_endings(examples, taken)
    for shape, summed in _doubtful_totals(examples, taken):
        raise TableError(
            f"{examples[shape]} {counted_twice(summed)}. If its label is only a name, "
            "state `all_rows`"
        )
    commas = next((path for s, path in examples.items() if s.dialect.decimal_commas), None)
    has_sure_points = any(
        shape.dialect.has_sure_point
        or (shape.dialect.separator == "," and any(c.type == "DOUBLE" for c in shape.columns))
        for shape in examples
    ) or any(shape.dialect.separator != "," and shape.dialect.doubtful_points for shape in taken)
    for shape, path in examples.items():
        is_foreign = commas or (shape.dialect.separator != "," and not has_sure_points)
        if is_foreign and shape.dialect.doubtful_points:
            is_semicolons = shape.dialect.separator == ";"
            why = "semicolons part its fields" if is_semicolons else "other numbers have none"
            why = f"{commas} has decimal commas" if commas else why
            raise TableError(
                f"every point in {shape.dialect.doubtful_points[0]} of {path} has three digits "
                f'after it, and {why}, so it may part thousands. State `decimal` as "," or "."'
            )


def refuse_cut_short(path: str, shape: Shape, reader: ReaderOptions) -> None:
    if shape.dialect.ending == "block" and not reader.accept_unterminated:
        raise TableError(
            f"{path} seems to be cut short: its last line has no end, and it stops at the end of "
            f"a block, as when a writer is killed or fills its disk. {IF_WHOLE}"
        )


def _refuse_mixed_endings(examples: Mapping[Shape, str], taken: Collection[Shape]) -> None:
    """A writer that ends its lines, and left one unended, was stopped."""
    if any(shape.dialect.ending == "line" for shape in (*examples, *taken)):
        for path in (path for shape, path in examples.items() if shape.dialect.ending == "open"):
            raise TableError(
                f"{path} has no last line end, unlike other files, so its writer may have been "
                f"stopped in the midst of a value. {IF_WHOLE}"
            )


def refuse_doubtful_nulls(examples: Mapping[Shape, str], columns: Sequence[Column]) -> None:
    """Words that one file would have as null and another as text, or that mean either."""
    types = {column.name.lower(): column.type for column in columns}
    for shape, path in examples.items():
        for name in shape.dialect.worded:
            if (kind := types[name.lower()]) != "VARCHAR" and not is_temporal(kind):
                raise TableError(
                    f'{name} has only words such as "NA" in {path}, and is {kind[:40]} in other '
                    f"files. {STATE_NULLS}"
                )
        for name in shape.dialect.slashed:
            if types[name.lower()] == "VARCHAR":
                raise TableError(
                    f"{name} has \\N in {path}, which is how ClickHouse, Postgres and MySQL write "
                    f"null. {STATE_NULLS}"
                )


def _spelt(route: Route) -> str:
    return ".".join(filter(None, route))


def _doubtful_totals(
    shapes: Collection[Shape], taken: Collection[Shape]
) -> Iterator[tuple[Shape, str]]:
    """Those whose labels no other file shows, or has shown, to be mere names."""
    names = {name for shape in shapes for name in shape.dialect.mere_names}
    names |= {label for shape in taken for _, label, _ in shape.dialect.doubtful_totals}
    for shape in shapes:
        for _, label, summed in shape.dialect.doubtful_totals:
            if label not in names:
                yield shape, summed


def _refuse_lone_headers(examples: Mapping[Shape, str], taken: Collection[Shape]) -> None:
    """A line of text above only text is known for a header by files that have other types.

    But not if it shares no name with a file that has the same types.
    """
    headers = {_header(shape): path for shape, path in examples.items()}
    settled = set(map(_header, taken))
    known = {
        column.name.lower()
        for shape in examples
        if any(column.type not in ("VARCHAR", UNTYPED) for column in shape.columns)
        for column in shape.columns
    }
    for (names, kinds), path in headers.items():
        for (other, others_kinds), where in headers.items():
            is_alien = len(names) > 1 and kinds == others_kinds and set(other).isdisjoint(names)
            is_doubted = is_alien or (set(other) != set(names) and not known.issuperset(names))
            is_settled = settled >= {(names, kinds), (other, others_kinds)}
            if len(other) == len(names) and is_doubted and not is_settled:
                raise TableError(
                    f"the first line of {path} differs from that of {where}, and nothing shows "
                    f"it to be a header. {STATE_HEADER}"
                )


def _header(shape: Shape) -> tuple[tuple[str, ...], tuple[str, ...]]:
    return tuple(c.name.lower() for c in shape.columns), tuple(c.type for c in shape.columns)


def refuse_rounding(
    engine: Engine, layout: Layout, chunks: Sequence[Chunk], summaries: pa.Table
) -> None:
    """Refuse long numbers that another file's floats would make DOUBLE, where that is known."""
    paths = {chunk.shape: chunk.path for chunk in reversed(chunks)}
    for i, column in enumerate(layout.columns):
        if "DOUBLE" not in column.type or column.name in layout.stated:
            continue
        kinds = _kinds(layout, column.name)
        found = [
            paths[number]
            for number, shape in enumerate(layout.shapes)
            for name, *route in shape.dialect.long_numbers
            if (name or "").lower() == column.name.lower()
            and type_at(engine, column.type, route) == "DOUBLE"
        ]
        if layout.format != "parquet":  # text is DECIMAL only if a DOUBLE would not do
            found += [paths[n] for n, kind in enumerate(kinds) if kind.startswith("DECIMAL")]
        keys = {key.lower() for shape in layout.shapes for key in shape.partitions}
        has_wholes = column.name.lower() in keys or any(map(is_numeric, set(kinds) - FLOATS))
        if column.type == "DOUBLE" and has_wholes:
            ends = (summaries[f"{end}{i}"].fill_null(0).to_pylist() for end in ("min", "max"))
            for chunk, low, high in zip(chunks, *ends, strict=True):
                noted = layout.shapes[chunk.shape].key_types
                is_float = kinds[chunk.shape] in FLOATS or column in noted
                if max(-low, high) >= DOUBLE_WHOLE and not is_float:
                    found.append(chunk.path)
        if found:
            floats = [paths[n] for n, kind in enumerate(kinds) if re.search("DOUBLE|FLOAT", kind)]
            raise TableError(
                f"there are long numbers in {found[0]} and floats in {(floats or found)[0]}: "
                + would_round(column.name, column.type)
            )


def refuse_far_times(
    engine: Engine,
    chunks: Sequence[Chunk],
    summaries: pa.Table,
    before: Sequence[Column],
    after: Sequence[Column],
) -> None:
    """Refuse times that nanoseconds do not reach, where the ranges of `before` show them."""
    fine = {c.name.lower(): c.type for c in after if c.type in IN_MICROSECONDS}
    known = set(summaries.column_names)
    for i, column in enumerate(before):
        kind = fine.get(column.name.lower(), column.type)
        ends = [end for end in (f"min{i}", f"max{i}") if end in known]
        for end in ends if kind != column.type and is_moment(column.type) else ():
            far = f"SELECT {is_far(end)} FROM summaries"
            flags = engine.query(far, summaries=summaries.select([end]))[0].to_pylist()
            reasons = {
                chunk.path: _too_far(column.name, kind, chunk.path)
                for chunk, flag in zip(chunks, flags, strict=True)
                if flag
            }
            if reasons:
                raise FarTimes(next(iter(reasons.values())), reasons)


def refuse_nested_far_times(
    examples: Mapping[Shape, str], columns: Sequence[Column], before: Sequence[Column] = ()
) -> None:
    """Those that summaries have no ranges for, unless the table had them so `before`."""
    for shape, path in examples.items():
        for route in shape.dialect.far_times:
            kind = kind_at(columns, route)
            if kind in IN_MICROSECONDS and kind != kind_at(before, route):
                raise TableError(_too_far(_spelt(route), kind, path))


def _too_far(name: str, kind: str, path: str) -> str:
    return (
        f"{name} is {kind}, which holds only the years 1678 to 2261, but {path} has others. "
        f"State its type in `types` as {IN_MICROSECONDS[kind]}, which has no nanoseconds"
    )


def notes(layout: Layout, chunks: Sequence[Chunk], summaries: pa.Table) -> dict[str, str]:
    """By name, for each column that is read as text but may not be meant so, the reason."""
    found = table_note(layout, chunks)
    for i, column in enumerate(layout.columns):
        if column.type != "VARCHAR" or column.name in layout.stated:
            continue
        kinds, opening = _kinds(layout, column.name), f"{column.name} is read as text, as"
        if set(kinds) - {""} == {UNTYPED}:
            found[column.name] = f"{opening} it has no values. State its type in `types`"
        if layout.format == "parquet":
            continue
        is_typed_elsewhere = bool(set(kinds) - {"", "VARCHAR", UNTYPED})
        typed = {kinds[c.shape]: c.path for c in reversed(chunks) if is_typed_elsewhere}
        where = [f"{k[:40]} in {p}" for k, p in typed.items() if k not in ("", "VARCHAR", UNTYPED)]
        if len(where) > 1:  # if no file has it as text, no summary has a value to show
            found[column.name] = f"{opening} it is {' and '.join(sorted(where)[:4])}"
        facts = (summaries[f"{fact}{i}"].to_pylist() for fact in ("min", "max", "odd"))
        for chunk, low, high, odd in zip(chunks, *facts, strict=True):
            if low is not None and (is_typed_elsewhere or any(map(FIGURES.fullmatch, (low, high)))):
                found[column.name] = (
                    f"{opening} its values are not all plain numbers or all ISO dates: "
                    f"{chunk.path} has {(odd or high)[:40]!r}. See the options `types`, `nulls`, "
                    "`decimal` and `date_format`"
                )
                break
    even = {(one.route[0] or "").lower() for one in layout.figures if one.width}
    for doubt in doubts_of(layout):
        name, is_quoted = doubt.route[0] or "", "`quoted_numbers`" in doubt.remedy
        if len(doubt.route) > 1 and name in found:
            found[name] += f". {doubt.note}" * (found[name].count(" is read as") < MOST_NOTED)
        elif is_quoted or (name not in found and name.lower() not in even):
            found[name] = doubt.note
    return found


def table_note(layout: Layout, chunks: Sequence[Chunk]) -> dict[str, str]:
    """Under the empty name: rows of nulls, and a header that only its place shows to be one."""
    if layout.format == "parquet":
        return {}
    newest = {layout.shapes[n]: path for n, path in {c.shape: c.path for c in chunks}.items()}
    found = {}
    for shape, path in newest.items():
        if shape.dialect.has_empty_rows:
            found["rows"] = (
                f"{path} has rows of only separators, which count as rows of nulls. If they are a "
                "spreadsheet's empty rows, delete them, or filter them out"
            )
    if len(chunks) == 1 and layout.shapes[chunks[0].shape].dialect.may_lack_header:
        found["header"] = (
            f"{chunks[0].path} has only text, so its first line may be a row, but is taken for a "
            f"header. {STATE_HEADER}"
        )
    return {"": ". ".join(found.values())} if found else {}


def _kinds(layout: Layout, name: str) -> list[str]:
    """By shape, a column's type, or nothing where it is missing."""
    return [
        next((c.type for c in shape.columns if c.name.lower() == name.lower()), "")
        for shape in layout.shapes
    ]
