"""The shape and summaries of a CSV file, or the reason why it could be read in two ways."""

import io
import re
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import compress, filterfalse, islice
from pathlib import Path

from msgspec.structs import replace

from foresum.engine import Engine, literal
from foresum.model.errors import QueryError
from foresum.model.table import Column, Dialect, Figures, ReaderOptions, Route, Shape
from foresum.tables.schema import UNTYPED
from foresum.tables.sources import unfinished
from foresum.tables.text import copies, escapes, figures, records, spelling, totals
from foresum.tables.text.dialect import STATE_HEADER, read_head
from foresum.tables.text.inference import Summary, TextFile
from foresum.tables.text.spelling import BOOLEAN, NOTHING, TEXT, TIMES, WHOLES

COMPARED_ROWS = 100_000


def examine(
    engine: Engine,
    path: Path,
    compression: str,
    reader: ReaderOptions,
    stated: Mapping[str, str],
    is_tsv: bool = False,
) -> tuple[Shape, Summary]:
    """`stated` has the types that the user gave, by lower-case name."""
    head = read_head(path, compression, reader, is_tsv)
    dialect, names, quoted_numbers, has_bare_numbers, first = head
    numbers = spelling.fractions(reader.decimal, dialect.separator)
    options = [
        spelling.of_type(stated[name.lower()], reader, numbers)
        if name.lower() in stated
        else [NOTHING, BOOLEAN, *WHOLES, *numbers, *TIMES, TEXT]
        for name in names
    ]
    columns = tuple(Column(name, "VARCHAR") for name in names)
    with _read_rightly(engine, path, Shape(columns, dialect)) as plain:
        file = plain.with_nulls(reader.nulls)
        if dialect.separator == "," and not (reader.separator or dialect.is_spaced):
            records.refuse_stray_commas(path, dialect, len(names))
        shape, summary = file.settle(options)
        is_wrapped = any("\n" in name or "\r" in name for name in names)
        if (summary.pop("spans_lines", False) or is_wrapped) and reader.quoting is None:
            _refuse_bare_quotes(path, shape, summary["rows"])
        if summary.pop("has_total", False) and not reader.all_rows:
            shape = replace(shape, dialect=totals.judge(file, shape))
        if dialect.has_header:
            _refuse_names_as_values(file, shape, first, bool(reader.header or reader.columns))
        for i, column in enumerate(shape.columns):
            is_found = column.name.lower() not in stated
            if i in quoted_numbers and column.type == "DOUBLE" and is_found:
                _refuse_quoted_numbers(file, i, column.name, has_bare_numbers)
        if reader.quoting is None and summary.get("has_backslash") and dialect.separator == "\t":
            _refuse_escapes(file, shape)
        ending = unfinished.ending_of(path, compression) if summary["rows"] else "rowless"
        if empty := 0 if reader.all_rows else _count_empty(plain, summary):
            _refuse_padding(path, shape, summary, empty)
        dialect = replace(shape.dialect, ending=ending, has_empty_rows=bool(empty))
        found = _figures(file, shape, summary, stated)
        dialect = replace(dialect, figures=found, slashed=_slashed(file, shape, summary, stated))
        if reader.header is None and not reader.columns and not stated:
            dialect = replace(dialect, may_lack_header=_is_like_a_row(file, shape))
    return replace(shape, dialect=dialect), summary


def _refuse_escapes(file: TextFile, shape: Shape) -> None:
    """`\\t` is a tab to ClickHouse, and two characters to a spreadsheet."""
    columns = zip(file.fields, shape.columns, strict=True)
    texts = [field for field, column in columns if column.type == "VARCHAR"]
    signs = (f"regexp_matches({field}, {literal(escapes.SIGN)})" for field in texts)
    only = literal(f"{escapes.ONLY_SIGNS}|{re.escape(escapes.NULL)}")
    others = (f"NOT regexp_full_match({field}, {only})" for field in texts)
    tests = [f"bool_or({' OR '.join(each)}) IS true" for each in (signs, others)]
    if file.aggregates(tests) == [True, False]:
        raise ValueError(
            "it has backslashes that may be escapes, as ClickHouse, Postgres and MySQL write them. "
            'If they are, state `quoting` as "escaped". If they are text, as "double" or "none"'
        )


def _slashed(
    file: TextFile, shape: Shape, summary: Summary, stated: Mapping[str, str]
) -> tuple[str, ...]:
    is_text = summary.pop("has_backslash", False)
    fields = {
        column.name: f"bool_or({field} = {literal(escapes.NULL)})"
        for field, column in zip(file.fields, shape.columns, strict=True)
        if column.name.lower() not in stated and shape.dialect.quoting != "escaped"
        if (is_text and column.type == "VARCHAR")
        or (column.type == UNTYPED and column.name in summary["worded"])
    }
    return tuple(compress(fields, file.aggregates(list(fields.values())))) if fields else ()


def _figures(
    file: TextFile, shape: Shape, summary: Summary, stated: Mapping[str, str]
) -> tuple[Figures, ...]:
    """The usual words for null do not keep a column from being numbers, and so are not named."""
    places: dict[Route, str] = {
        (column.name,): f"[nullif(trim({file.fields[i]}), '')]"
        for i, column in enumerate(shape.columns)
        if column.type == "VARCHAR" and column.name.lower() not in stated
        if figures.may_be_among(summary[f"min{i}"].as_py(), summary[f"max{i}"].as_py())
    }
    found = (
        replace(one, words=tuple(filterfalse(re.compile(spelling.NO_VALUE).fullmatch, one.words)))
        for one in file.figures(places)
    )
    return tuple(one for one in found if one.words or one.width is not None)


def _is_like_a_row(file: TextFile, shape: Shape) -> bool:
    """Whether each name is above text, some of which begins in the same case."""
    if not shape.columns or any(column.type != "VARCHAR" for column in shape.columns):
        return False
    alike = (
        f"bool_or((upper({field}[1]) <> {field}[1]) = {column.name[0].islower()})"
        for field, column in zip(file.fields, shape.columns, strict=True)
    )
    return bool(file.aggregate(f"least({', '.join(alike)}) IS true", COMPARED_ROWS))


def _count_empty(file: TextFile, summary: Summary) -> int:
    if len(file.fields) < 2 or not all(summary[f"nulls{i}"] for i in range(len(file.fields))):
        return 0
    return file.aggregate(f"count(*) FILTER (coalesce({', '.join(file.fields)}) IS NULL)")


def _refuse_padding(path: Path, shape: Shape, summary: Summary, empty: int) -> None:
    """A spreadsheet saves the rows below its last value, if they were ever used or formatted."""
    width = len(shape.columns)
    has_key = any(summary[f"nulls{i}"] == empty for i in range(width))
    if has_key and 1 < empty < summary["rows"] - 1:
        last = deque(map(any, records.rows(path, shape.dialect, width)), empty)
        if not any(last):
            raise ValueError(
                f"it ends in {empty} rows of only separators, as a spreadsheet's empty rows are "
                "saved. Remove them. If they are rows of nulls, state `all_rows`"
            )


@contextmanager
def _read_rightly(engine: Engine, path: Path, shape: Shape) -> Iterator[TextFile]:
    """The fastest way in which DuckDB finds the rows that `records` does, to the character.

    Its strict mode rejects mixed line ends and lines of spaces, which its loose mode may take.
    """
    dialect, width = shape.dialect, len(shape.columns)
    if not width:
        yield TextFile(engine, path, "csv", shape)
        return
    if _has_bare_lines(file := TextFile(engine, path, "csv", shape), path, dialect):
        yield file
        return
    true = _tally(map("\x1f".join, records.rows(path, dialect, width)))

    def agrees(file: TextFile) -> bool:
        joined = f"concat({', chr(31), '.join(file.fields)})"
        return _tally(file.texts(joined)) == true and file.aggregate("count(*)") == true[0]

    for way in dialect, replace(dialect, is_loose=True):
        file, is_right = TextFile(engine, path, "csv", replace(shape, dialect=way)), False
        with suppress(QueryError):
            is_right = agrees(file)
        if is_right:
            yield file
            return
    shape = replace(shape, dialect=replace(dialect, is_copied=True))
    with copies.copied(engine, path, "csv", shape, {}) as copy:
        if not agrees(file := TextFile(engine, copy, "csv", shape, is_copy=True)):
            raise ValueError("two readings of it gave different rows")
        yield file


def _has_bare_lines(file: TextFile, path: Path, dialect: Dialect) -> bool:
    """Whether DuckDB's rows, joined again, are the file's very bytes, and those have no quotes.

    Then `records` could find no other rows. This proof takes a quarter of the time of that one.
    """
    if dialect.encoding != "utf-8" or dialect.is_spaced or dialect.quoting == "escaped":
        return False
    lines = f"concat({f', {literal(dialect.separator)}, '.join(file.fields)}, chr(10))"
    with io.BufferedReader(records.open_bytes(path, dialect.compression)) as stream:
        head = b"".join(islice(stream, dialect.skip + dialect.has_header))
        if b'"' in head or b"\r" in head:
            return False
        with suppress(QueryError):
            for found in file.joined(lines):
                if b'"' in found or b"\r" in found or stream.read(len(found)) != found:
                    return False
            return not stream.read(1)
    return False


def _tally(rows: Iterable[str]) -> tuple[int, int]:
    """How many there are, and a hash of them all."""
    count = digest = 0
    for row in rows:
        count, digest = count + 1, hash((digest, row))
    return count, digest


def _refuse_bare_quotes(path: Path, shape: Shape, rows: int) -> None:
    """A field that spans lines is suspect if each of those lines would be a whole row."""
    try:
        bare = replace(shape.dialect, quoting="none")
        lines = sum(1 for _ in records.rows(path, bare, len(shape.columns)))
    except ValueError:
        return
    if lines != rows:
        raise ValueError(
            f"it has {lines} rows if quotes are only text, and {rows} if they enclose fields. "
            'State `quoting` as "none" or "double"'
        )


def _refuse_names_as_values(
    file: TextFile, shape: Shape, first: list[str], is_stated: bool
) -> None:
    """A header may come again, or a first line of words be a row. One name alone shows neither,
    as a list of words may hold its own heading."""
    named = [each for each in zip(first, file.fields, shape.columns, strict=True) if each[0]]
    if len(named) < 2 or any(column.type != "VARCHAR" for _, _, column in named):
        return
    matches = [f"trim({field}, ' ' || chr(65279)) = {literal(name)}" for name, field, _ in named]
    if file.aggregate(f"count(*) FILTER ({' AND '.join(matches)})"):
        skip = shape.dialect.skip + 1 + "".join(first).count("\n")
        raise ValueError(
            "its header comes again below, as when files are joined. Remove those lines. "
            f"If they are true rows, state `header` as false, `skip` as {skip} and the `columns`. "
            "If it has no header, state `header` as false"
        )
    counts = ", ".join(f"count(*) FILTER ({match})" for match in matches)
    if not is_stated and file.aggregate(f"least({counts})"):
        raise ValueError(
            f"each field of its first line is found below it, as a row's may be. {STATE_HEADER}"
        )


def _refuse_quoted_numbers(file: TextFile, i: int, name: str, has_bare_numbers: bool) -> None:
    """Quotes mark text if other numbers have none, or if they hold one number in two spellings."""
    field = file.fields[i]
    numbers = f"count(DISTINCT TRY_CAST({field} AS DOUBLE))"
    spellings = f"count(DISTINCT {field}) FILTER (TRY_CAST({field} AS DOUBLE) IS NOT NULL)"
    if not has_bare_numbers and not file.aggregate(f"{spellings} > {numbers}", COMPARED_ROWS):
        return
    if value := file.find(i, rf"regexp_matches({field}, '[.,]\d+0$|\d[eE]\d')"):
        raise ValueError(
            f'{name} has "{value}" in quotes, so it may be text that a number would not keep. '
            "State its type in `types`: VARCHAR or DOUBLE"
        )
