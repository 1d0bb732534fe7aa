"""The shape and summaries of a CSV file, or the reason why it could be read in two ways."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.table import Column, ReaderOptions, Shape
from foresum.model.types import is_numeric
from foresum.tables import copies, records, spelling
from foresum.tables.dialect import read_head
from foresum.tables.spelling import BOOLEAN, NOTHING, TEXT, TIMES, WHOLES
from foresum.tables.text import Summary, TextFile, is_total

COMPARED_ROWS = 100_000
TOTAL_ERROR = 0.02
"""A total of values that were rounded later is off by their rounding, up to this share."""


def examine(
    engine: Engine,
    path: Path,
    compression: str,
    reader: ReaderOptions,
    stated: Mapping[str, str],
    is_tsv: bool = False,
) -> tuple[Shape, Summary]:
    """`stated` has the types that the user gave, by lower-case name."""
    dialect, names, quoted_numbers, has_bare_numbers = read_head(path, compression, reader, is_tsv)
    numbers = spelling.fractions(reader.decimal, dialect.separator)
    options = [
        spelling.of_type(stated[name.lower()], reader, numbers)
        if name.lower() in stated
        else [NOTHING, BOOLEAN, *WHOLES, *numbers, *TIMES, TEXT]
        for name in names
    ]
    columns = tuple(Column(name, "VARCHAR") for name in names)
    with _read_rightly(engine, path, Shape(columns, dialect)) as file:
        shape, summary = file.settle(options)
        is_wrapped = any("\n" in name or "\r" in name for name in names)
        if (summary.pop("spans_lines", False) or is_wrapped) and reader.quoting is None:
            _refuse_bare_quotes(path, shape, summary["rows"])
        if summary.pop("has_total", False):
            _refuse_totals(file, shape)
        for i, column in enumerate(shape.columns):
            is_found = column.name.lower() not in stated
            if i in quoted_numbers and column.type == "DOUBLE" and is_found:
                _refuse_quoted_numbers(file, i, column.name, has_bare_numbers)
    return shape, summary


@contextmanager
def _read_rightly(engine: Engine, path: Path, shape: Shape) -> Iterator[TextFile]:
    """The fastest way in which DuckDB finds the rows that `records` does, to the character.

    Its strict mode rejects mixed line ends and lines of spaces, which its loose mode may take.
    """
    dialect, width = shape.dialect, len(shape.columns)
    if not width:
        yield TextFile(engine, path, "csv", shape)
        return
    true = _tally(map("\x1f".join, records.rows(path, dialect, width)))
    joined = f"concat({', chr(31), '.join(quote(column.name) for column in shape.columns)})"

    def agrees(file: TextFile) -> bool:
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


def _refuse_totals(file: TextFile, shape: Shape) -> None:
    """A row is one of totals if it is labelled so, and has about the sum of the others in a column.

    Or several are, which add up to that once, twice or three times, as subtotals do. If they are
    half of the rows, a year or a rate that all share would match too, so then every column must.
    """
    columns = list(zip(shape.columns, file.fields, strict=True))
    labelled = is_total([field for column, field in columns if column.type == "VARCHAR"])
    matches = {}
    for column, field in (pair for pair in columns if is_numeric(pair[0].type)):
        spelt = spelling.recall(shape.dialect, column.name, "DOUBLE")
        value = spelling.parsed(field, spelt)
        places = rf"max(length(regexp_extract({spelling.plain(field, spelt)}, '\.(\d*)', 1)))"
        rest = f"sum({value}) FILTER (({labelled}) IS NOT true)"
        totals = [f"sum({value}) FILTER ({labelled}) / {levels}" for levels in (1, 2, 3)]
        totals = [f"max({value}) FILTER ({labelled})", *totals]
        rounding = f"count(*) / 2 / 10 ** least({places}, 2) + 1e-9 * abs({rest})"
        room = f"least({TOTAL_ERROR} * abs({rest}), {rounding})"
        tests = (
            f"(abs({total} - {rest}) < {room} AND count_if({labelled}) >= {max(1, levels)})"
            for levels, total in enumerate(totals)
        )
        matches[column.name] = file.aggregate(f"({' OR '.join(tests)}) IS true")
    name = next((name for name, is_sum in matches.items() if is_sum), None)
    if name and (all(matches.values()) or file.aggregate(f"2 * count_if({labelled}) < count(*)")):
        raise ValueError(
            f"it has a row of totals, so {name} would be counted twice. Remove that row"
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
