"""Holds a Parquet file's statistics to its rows.

A footer is only its writer's word, and only reading a column disproves it. A small file is read
whole when it is inspected, as are a few large ones, so their footers are checked then. Of any other
on a disk, only its times are. The rest is checked as its samples are built (see `synopses.witness`)
or, with none, as it is hashed. A column that fails gets the quirk `statistics`. Until then, see
`unproved`.
"""

from collections import Counter
from collections.abc import Callable, Container, Sequence
from contextlib import AbstractContextManager, suppress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec.structs import replace

from foresum.model.sql.types import is_moment
from foresum.model.table import Column, Quirk, Shape, Table
from foresum.tables.ends import places_of_ends
from foresum.tables.flaws import Flawed
from foresum.tables.parquet.footers import Stored, leaves
from foresum.tables.parquet.quirks import UNITS
from foresum.tables.stores import s3, storage

BATCH_ROWS, MOST_TIMES = 65_536, 2
INCOMPARABLE = pa.ArrowException, TypeError, ValueError, OverflowError
AS_STORED = frozenset(UNITS.values())
"""With these quirks a column's statistics are believed, and are of the values that are read."""
AS_BYTES = {pa.string(): pa.binary()} | dict.fromkeys(
    (pa.large_string(), pa.string_view(), pa.binary_view()), pa.large_binary()
)
"""Text is compared so, as a footer may not call it text, or may cut it within a character."""


def is_proved(path: str, size: int) -> bool:
    """Whether a file's inspection reads all its rows."""
    return size <= storage.HASHED_WHOLE and not s3.is_url(path)


def places_of_times(columns: Sequence[Column]) -> list[int]:
    """Those that the inspection of any file on a disk proves, as most queries prune by them."""
    return [place for place, column in enumerate(columns) if is_moment(column.type)][:MOST_TIMES]


def flat_columns(footer: pq.FileMetaData, columns: Sequence[Column]) -> dict[int, Column]:
    """By the number under which it is stored, each that is not nested and has its own name."""
    names = Counter(footer.schema.column(leaf).path for leaf in range(footer.num_columns))
    return {
        numbers[0]: column
        for column, numbers in zip(columns, leaves(footer), strict=True)
        if len(numbers) == 1 and footer.schema.column(numbers[0]).path == column.name
        if names[column.name] == 1
    }


def disproved(
    local: Callable[[int], AbstractContextManager[pq.ParquetFile]],
    footer: pq.FileMetaData,
    stored: list[list[Stored]],
    columns: Sequence[Column],
    is_small: bool,
    but: Container[str] = (),
) -> list[tuple[str, Quirk]]:
    """Raises `ValueError` if a column that is said to be all null has values, as DuckDB would not
    read them. Of a large file, only a column that also has a range is read for that.

    Given a row group's number, `local` gives a file that has it. It tries all `but` some columns.
    """
    flat = flat_columns(footer, columns)
    others = {
        leaf: column.name
        for column, numbers in zip(columns, leaves(footer), strict=True)
        for leaf in numbers
        if is_small and leaf not in flat and column.name not in but
    }
    flat = {leaf: column for leaf, column in flat.items() if column.name not in but}
    groups = [n for n in range(footer.num_row_groups) if footer.row_group(n).num_rows]
    found, unread = dict[str, None](), ""
    for place, group in enumerate(groups):
        claims = {column.name: stored[leaf][place] for leaf, column in flat.items()}
        claims = {name: one for name, one in claims.items() if _is_tried(one, is_small)}
        if not claims:
            continue
        # What cannot be decoded here is left to the scans, which name the file.
        with local(group) as file, suppress(OSError, pa.ArrowException):
            nulls = dict.fromkeys(claims, 0)
            for batch in file.iter_batches(BATCH_ROWS, [group], list(claims), use_threads=False):
                for name, one in claims.items():
                    nulls[name] += batch[name].null_count
                    if exceeds(batch[name], one.statistics):
                        found[name] = None
            for name, (rows, _, stated) in claims.items():
                if stated and miscounts(stated, nulls[name]):
                    found[name], unread = None, name if stated.null_count == rows else unread
    if unread:
        why = f"its footer's statistics say that {unread} is all null, yet has values"
        raise Flawed(why, "falsely null")
    for place, group in enumerate(groups if others else ()):
        with local(group) as file:
            for leaf, name in others.items():
                if name not in found and not _is_true(file, group, leaf, stored[leaf][place]):
                    found[name] = None
    return [(name, "statistics") for name in found]


def _is_true(file: pq.ParquetFile, group: int, leaf: int, one: Stored) -> bool:
    """Whether a stored column bears its statistics out, however deep in structs, lists and maps it
    lies. DuckDB prunes by those too. One that cannot be decoded does not.

    Writers differ over the nulls of a list, so only a claim of none or of all is tried.
    """
    if (stated := one.statistics) is None:
        return True
    try:
        for batch in file.reader.iter_batches(BATCH_ROWS, [group], [leaf], False):
            values = _innermost(batch[0])
            has_nulls, has_values = values.null_count > 0, values.null_count < len(values)
            if exceeds(values, stated) or (has_nulls and stated.null_count == 0):
                return False
            if has_values and stated.null_count == one.part.num_values:
                return False
    except (OSError, pa.ArrowException):
        return False
    return True


def _innermost(values: pa.Array) -> pa.Array:
    """Of a column that was read for one leaf. Half a map is then a list of structs."""
    values = getattr(values, "storage", values)
    if pa.types.is_struct(values.type):
        return _innermost(pc.struct_field(values, [0]))
    return _innermost(values.flatten()) if pa.types.is_nested(values.type) else values


def corrected(table: Table, counted: pa.Table) -> Table | None:
    """Without the footers that these summaries of its rows disprove. None if there are none.

    Their files become new chunks, as answers that skipped them may have been kept.
    """
    wrong: dict[int, list[int]] = {}
    known = set(counted.schema.names).intersection(table.summaries.schema.names)
    for i in range(len(table.layout.columns) if table.layout.format == "parquet" else 0):
        for fact, differs in ("min", pc.less), ("max", pc.greater), ("nulls", pc.not_equal):
            if (name := f"{fact}{i}") in known:
                real, stated = counted[name], table.summaries[name]
                if real.type == stated.type:
                    for place in np.flatnonzero(differs(real, stated).fill_null(False)).tolist():
                        wrong.setdefault(place, []).append(i)
    if "is_disproved" in counted.schema.names:
        for place in np.flatnonzero(counted["is_disproved"].fill_null(False)).tolist():
            wrong[place] = list(range(len(table.layout.columns)))
    if not wrong:
        return None
    shapes = {shape: number for number, shape in enumerate(table.layout.shapes)}
    chunks = [chunk for place, chunk in enumerate(table.chunks) if place not in wrong]
    summaries, places = table.summaries, np.arange(len(table.chunks))
    for offset, (place, numbers) in enumerate(wrong.items()):
        chunk, names = table.chunks[place], {table.layout.columns[i].name.lower() for i in numbers}
        shape = distrusting(table.layout.shapes[chunk.shape], names)
        id = table.next_id + offset
        chunks.append(replace(chunk, id=id, shape=shapes.setdefault(shape, len(shapes))))
    for i in {i for numbers in wrong.values() for i in numbers}:
        is_wrong = np.isin(places, [place for place, numbers in wrong.items() if i in numbers])
        for name in {f"min{i}", f"max{i}", f"nulls{i}"}.intersection(summaries.schema.names):
            unknown = pc.if_else(is_wrong, None, summaries[name])
            summaries = summaries.set_column(summaries.schema.names.index(name), name, unknown)
    order = [*np.delete(places, list(wrong)), *wrong]
    return replace(
        table,
        layout=replace(table.layout, shapes=tuple(shapes)),
        chunks=chunks,
        summaries=summaries.take(order),
        next_id=table.next_id + len(wrong),
    )


def remembering(before: Table, after: Table) -> Table:
    """Without the footers that it had disproved, and that an inspection has since believed.

    A file is inspected again when it is moved or touched, or its log changes.
    """
    shapes = before.layout.shapes
    if not any(counts := [len(distrusted(shape)) for shape in shapes]):
        return after
    known = {c.fingerprint: counts[c.shape] for c in before.chunks if counts[c.shape]}
    counts = [len(distrusted(shape)) for shape in after.layout.shapes]
    is_revived = [counts[c.shape] < known.get(c.fingerprint, 0) for c in after.chunks]
    return corrected(after, pa.table({"is_disproved": pa.array(is_revived, pa.bool_())})) or after


def distrusted(shape: Shape) -> set[str]:
    return {name for name, quirk in shape.quirks or () if quirk == "statistics"}


def distrusting(shape: Shape, names: set[str]) -> Shape:
    more: list[tuple[str, Quirk]] = [
        (column.name, "statistics") for column in shape.columns if column.name.lower() in names
    ]
    return replace(shape, quirks=tuple(dict.fromkeys([*(shape.quirks or ()), *more])))


def _is_tried(one: Stored, is_small: bool) -> bool:
    stated = one.statistics
    return stated is not None and (
        is_small or (stated.has_min_max and stated.null_count == one.rows)
    )


def miscounts(stated: pq.Statistics, nulls: int) -> bool:
    return bool(stated.has_null_count and stated.null_count != nulls)


def exceeds(values: pa.Array, stated: pq.Statistics) -> bool:
    """False also where the two cannot be compared."""
    return any_exceeds(values, [len(values)], [stated])


def any_exceeds(
    values: pa.Array, sizes: Sequence[int], stated: Sequence[pq.Statistics | None]
) -> bool:
    """As `exceeds`, for values that are row groups of these sizes, end to end."""
    ranged = {place: one for place, one in enumerate(stated) if one and one.has_min_max}
    if not ranged or values.null_count == len(values):
        return False
    with suppress(*INCOMPARABLE):
        if pa.types.is_dictionary(values.type):
            values = values.dictionary_decode()
        values = getattr(values, "storage", values)
        if is_raw := pa.types.is_temporal(values.type):
            if (values := _as_stored(values, next(iter(ranged.values())))) is None:
                return False
            values = values.view(f"int{values.type.bit_width}")
        elif is_raw := values.type in AS_BYTES:
            values = values.cast(AS_BYTES[values.type])
        elif values.type == pa.float16():
            values = values.cast(pa.float32())
        ends = _ends(values, sizes)
        for place, one in ranged.items():
            with suppress(*INCOMPARABLE):
                low, high = (one.min_raw, one.max_raw) if is_raw else (one.min, one.max)
                if values.type == pa.float32() and isinstance(low, bytes):
                    low, high = np.frombuffer(low + high, "<f2").tolist()
                if ends[place]["min"] < low or ends[place]["max"] > high:
                    return True
    return False


def _ends(values: pa.Array, sizes: Sequence[int]) -> list[dict[str, Any]]:
    if (places := places_of_ends(values, np.array(sizes, np.int64))) is not None:
        found = values.take(places.ravel()).to_pylist()
        return [
            {"min": low, "max": high} for low, high in zip(found[::2], found[1::2], strict=True)
        ]
    if len(sizes) == 1:
        return [pc.min_max(values).as_py()]
    rows = pa.table({"place": np.repeat(np.arange(len(sizes)), sizes), "value": values})
    found = rows.group_by("place", use_threads=False).aggregate([("value", "min_max")])
    return list(found.sort_by("place")["value_min_max"].to_pylist())


def _as_stored(values: pa.Array, stated: pq.Statistics) -> pa.Array | None:
    """Readers give some times in another unit than they are stored in."""
    words = {"ms": "milliseconds", "us": "microseconds", "ns": "nanoseconds"}
    unit = next((unit for unit, word in words.items() if word in str(stated.logical_type)), None)
    if pa.types.is_duration(values.type):
        return values
    if unit and pa.types.is_timestamp(values.type):
        return values.cast(pa.timestamp(unit, values.type.tz))
    return (
        values if values.type == pa.date32() or getattr(values.type, "unit", "") == unit else None
    )
