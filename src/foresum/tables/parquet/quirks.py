"""Which columns of a Parquet file cannot be taken as its footer describes them.

Statistics are only a writer's word. They are distrusted if the writer is one that is known to get
them wrong, if they are in the old fields that sort bytes as signed, if they may follow the order
of a data frame's categories, or if they contradict themselves. Distrust costs pruning and nothing
else, so every doubt is settled that way.
Page indexes are never used at all: see `Engine`.
"""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.table import Column, Quirk
from foresum.tables.conversion import GREGORIAN_DAY, INSTANT, STANDARD_TIME_DAY
from foresum.tables.parquet.footers import Stored, leaves
from foresum.tables.relation import file_list

WRITER = re.compile(r"(\S*)(?: version v?(\d+)\.(\d+))?")
SOUND_SINCE = {
    "parquet-mr": (1, 10),  # sort orders, NaN and null counts
    "parquet-cpp": (6, 0),
    "parquet-cpp-arrow": (6, 0),  # decimals' signs, and all the statistics of dictionary arrays
    "parquet-rs": (20, 0),  # the order of unsigned integers and decimals
    "DuckDB": (1, 0),
}
SOUND_BLOOM_FILTERS = ("parquet-mr", (1, 13))
"""Before that, a filter could lack the values of a dictionary."""
SPARK = b"org.apache.spark."
DECIMAL_DIGITS = 38
DURATION = re.compile(r"duration\[(s|ms|us|ns)\]")
UNITS: dict[str, Quirk] = {"s": "in s", "ms": "in ms", "us": "in us", "ns": "in ns"}
TICKS_A_DAY = {"milliseconds": 86_400 * 10**3, "microseconds": 86_400 * 10**6}


class OldFields:
    """Which stored columns have a range in only the old fields. pyarrow does not tell.

    A query costs more than a footer does, so the first question is asked of all `neighbours`.
    """

    def __init__(self, engine: Engine, neighbours: Sequence[Path] = ()) -> None:
        self._engine, self._neighbours = engine, neighbours
        self._known: dict[tuple[str, int], set[int]] = {}
        """By path and change time."""

    def of(self, path: Path) -> set[int]:
        if neighbours := self._neighbours:
            self._neighbours = ()
            with suppress(OSError, QueryError, KeyError):  # each is then asked about alone
                stamps = {str(each): each.stat().st_ctime_ns for each in neighbours}
                known = {key: set[int]() for key in stamps.items()}
                for name, column in self._ask(list(stamps)):
                    known[name, stamps[name]].add(column)
                self._known = known
        found = self._known.get((str(path), path.stat().st_ctime_ns))
        return {column for _, column in self._ask([str(path)])} if found is None else found

    def _ask(self, paths: list[str]) -> Iterator[tuple[str, int]]:
        found = self._engine.query(
            f"SELECT DISTINCT file_name, column_id FROM parquet_metadata({file_list(paths)}) WHERE "
            "(stats_min_value IS NULL AND stats_min IS NOT NULL) OR "
            "(stats_max_value IS NULL AND stats_max IS NOT NULL)"
        )
        return zip(*found.to_pydict().values(), strict=True)


def find_quirks(
    old_fields: OldFields,
    path: Path,
    footer: pq.FileMetaData,
    stored: list[list[Stored]],
    columns: Sequence[Column],
) -> tuple[tuple[str, Quirk], ...]:
    """Raises `ValueError` if the file cannot be read rightly at all."""
    groups = [footer.row_group(number) for number in range(footer.num_row_groups)]
    name, version = _writer(footer)
    is_known = name in SOUND_SINCE and version is not None
    is_unsound = is_known and (version or (0, 0)) < SOUND_SINCE[name]
    is_unsound |= footer.num_rows != sum(group.num_rows for group in groups)
    has_bad_filters = (
        name == SOUND_BLOOM_FILTERS[0] and (version or (0, 0)) < SOUND_BLOOM_FILTERS[1]
    )
    fields = list(footer.schema.to_arrow_schema())
    spellings = Counter(field.name.lower() for field in fields)
    legacy: set[int] | None = None
    found: dict[tuple[str, Quirk], None] = {}
    for column, field, numbers in zip(columns, fields, leaves(footer), strict=True):
        if spellings[field.name.lower()] > 1 or _has_twins(field.type):
            found[column.name, "twin"] = None
        if column.name != field.name:
            found[column.name, "renamed"] = None
        found |= {(column.name, UNITS[unit]): None for unit in DURATION.findall(str(field.type))}
        for number in numbers:
            leaf = footer.schema.column(number)
            statistics = [one.statistics for one in stored[number]]
            is_doubted = is_unsound | _contradicts(leaf, stored[number])
            is_doubted |= not is_known and _has_categories(name, field, stored[number])
            if has_bad_filters:
                is_doubted |= any(one.part.bloom_filter_offset for one in stored[number])
            is_ranged = all(stated is not None and stated.has_min_max for stated in statistics)
            is_vouched = is_known and (is_ranged or all(map(_is_ranged_or_null, stored[number])))
            if not (is_doubted or is_vouched or _sorts_as_signed(leaf)):
                legacy = old_fields.of(path) if legacy is None else legacy
                is_doubted = number in legacy
            if is_doubted:
                found[column.name, "statistics"] = None
            ranges = statistics if is_ranged and not is_doubted else None
            found |= {(column.name, quirk): None for quirk in _of_values(footer, leaf, ranges)}
    return tuple(found)


def with_instants(engine: Engine, path: Path, columns: tuple[Column, ...]) -> tuple[Column, ...]:
    """The columns of a file, with a zone for its INT96 times, at any depth."""
    finer = engine.describe(
        f"FROM read_parquet({file_list([str(path)])}, hive_partitioning = false, "
        "int96_as = 'timestamp_ns')"
    )
    found = []
    for column, other in zip(columns, finer, strict=True):
        words = zip(*(re.split(r"(\w+)", each.type) for each in (column, other)), strict=True)
        found.append(Column(column.name, "".join(a if a == b else INSTANT for a, b in words)))
    return tuple(found)


def is_from_spark(footer: pq.FileMetaData) -> bool:
    """Its INT96 times are instants. Those of Impala and others are what some clock showed."""
    return any(key.startswith(SPARK) for key in footer.metadata or ())


def _has_categories(writer: str, field: pa.Field, stored: list[Stored]) -> bool:
    """fastparquet has a dictionary for nothing else. Early releases did not list its encoding."""
    if writer.startswith("fastparquet"):
        return any({*one.part.encodings} - {"RLE"} != {"PLAIN"} for one in stored)
    return "dictionary<" in str(field.type)


def _is_ranged_or_null(one: Stored) -> bool:
    stated = one.statistics
    return stated is not None and (stated.has_min_max or stated.null_count == one.part.num_values)


def _writer(footer: pq.FileMetaData) -> tuple[str, tuple[int, int] | None]:
    match = WRITER.match(footer.created_by or "")
    assert match
    return match[1], (int(match[2]), int(match[3])) if match[2] else None


def _has_twins(kind: pa.DataType) -> bool:
    fields = [kind.field(i) for i in range(kind.num_fields)]
    names = {field.name.lower() for field in fields}
    return len(names) < len(fields) or any(_has_twins(field.type) for field in fields)


def _contradicts(leaf: pq.ColumnSchema, stored: list[Stored]) -> bool:
    is_repeated, is_optional = leaf.max_repetition_level > 0, leaf.max_definition_level > 0
    is_half = leaf.logical_type.type == "FLOAT16"  # its ends come as bytes
    is_raw, found = _sorts_as_signed(leaf), False
    for rows, part, stated in stored:
        if (values := part.num_values) > rows and not is_repeated:
            raise ValueError(
                f"its footer has a row count of {rows} for {values} values of {leaf.path}"
            )
        if stated is None:
            continue
        nulls = stated.null_count or 0
        has_values = not is_optional
        found |= values < rows or not 0 <= nulls <= values * is_optional
        if stated.has_min_max and not is_half:
            try:
                low, high = (stated.min_raw, stated.max_raw) if is_raw else (stated.min, stated.max)
            except ValueError:  # text that is cut inside a character
                found = True
            else:
                has_values |= low < high
                found |= nulls == values or not low <= high  # nor does NaN compare
        if 0 < nulls == values and has_values:  # DuckDB would give nulls without reading the pages
            raise ValueError(
                f"its footer's statistics say that {leaf.path} is all null, yet has values"
            )
    return found


def _sorts_as_signed(leaf: pq.ColumnSchema) -> bool:
    is_number = leaf.physical_type in ("BOOLEAN", "INT32", "INT64", "FLOAT", "DOUBLE")
    return is_number and not leaf.converted_type.startswith("UINT")


def _of_values(
    footer: pq.FileMetaData, leaf: pq.ColumnSchema, ranges: list[pq.Statistics] | None
) -> Iterator[Quirk]:
    kind, is_int96 = leaf.logical_type.type, leaf.physical_type == "INT96"
    if is_int96:
        yield "int96"
    if is_int96 and is_from_spark(footer):
        yield "instant"
    if kind == "DECIMAL" and leaf.precision > DECIMAL_DIGITS:
        yield "wide"
    if (is_int96 or kind in ("DATE", "TIMESTAMP")) and _is_julian(footer, is_int96):
        is_utc = footer.metadata.get(SPARK + b"timeZone") in (b"UTC", b"Etc/UTC", b"GMT", b"Z")
        quirk: Quirk = "julian" if kind == "DATE" or is_utc else "local_julian"
        unit = re.search("milliseconds|microseconds|$", str(leaf.logical_type))
        ticks = TICKS_A_DAY.get(unit[0] if unit else "", 1)
        safe = (GREGORIAN_DAY if quirk == "julian" else STANDARD_TIME_DAY) * ticks
        is_shown = ranges is not None and not is_int96
        is_early = is_shown and any(stated.min_raw < safe for stated in ranges or ())
        if leaf.path != leaf.name and is_early:
            raise ValueError(f"{leaf.path} is nested, and has dates in Spark's legacy calendar")
        if leaf.path == leaf.name and (is_early or not is_shown):
            yield quirk


def _is_julian(footer: pq.FileMetaData, is_int96: bool) -> bool:
    """Spark counted early days by the Julian calendar until 3.0, and for INT96 until 3.1."""
    marks = footer.metadata or {}
    if marks.get(b"writer.date.proleptic") == b"false" and not is_int96:  # as Hive says it
        return True
    since, mark = (b"3.1", b"legacyINT96") if is_int96 else (b"3.0", b"legacyDateTime")
    return SPARK + mark in marks or bool(marks.get(SPARK + b"version", since) < since)
