"""The shape and summaries of a CSV file, or the reason why it could be read in two ways."""

from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.table import Column, ReaderOptions, Shape
from foresum.model.types import is_numeric
from foresum.tables import spelling
from foresum.tables.dialect import count_rows, read_head
from foresum.tables.spelling import BOOLEAN, NOTHING, TEXT, TIMES, WHOLES
from foresum.tables.text import Summary, TextFile, is_total

COMPARED_ROWS = 100_000


def examine(
    engine: Engine, path: Path, compression: str, reader: ReaderOptions, stated: Mapping[str, str]
) -> tuple[Shape, Summary]:
    """`stated` has the types that the user gave, by lower-case name."""
    dialect, names, quoted_numbers, has_bare_numbers = read_head(path, compression, reader)
    numbers = spelling.fractions(reader.decimal, dialect.separator)
    options = [
        spelling.of_type(stated[name.lower()], reader, numbers)
        if name.lower() in stated
        else [NOTHING, BOOLEAN, *WHOLES, *numbers, *TIMES, TEXT]
        for name in names
    ]
    columns = tuple(Column(name, "VARCHAR") for name in names)
    try:
        file = TextFile(engine, path, "csv", Shape(columns, dialect))
        shape, summary = file.settle(options)
    except QueryError:
        # DuckDB's strict mode also rejects mixed line ends and lines of spaces. Its loose mode
        # drops bad lines, so that is used only on a file that has been shown to have none.
        rows = count_rows(path, dialect, len(names))
        file = TextFile(engine, path, "csv", Shape(columns, replace(dialect, is_loose=True)))
        shape, summary = file.settle(options)
        if summary["rows"] != rows or dialect.quoting == "backslash":  # loose, it drops those too
            raise
    if summary.pop("spans_lines", False) and reader.quoting is None:
        _refuse_bare_quotes(path, shape, summary["rows"])
    if summary.pop("has_total", False) and summary["rows"] > 2:
        _refuse_totals(file, shape)
    for i, column in enumerate(shape.columns):
        if i in quoted_numbers and column.type == "DOUBLE" and column.name.lower() not in stated:
            _refuse_quoted_numbers(file, i, column.name, has_bare_numbers)
    return shape, summary


def _refuse_bare_quotes(path: Path, shape: Shape, rows: int) -> None:
    """A field that spans lines is suspect if each of those lines would be a whole row."""
    try:
        lines = count_rows(path, replace(shape.dialect, quoting="none"), len(shape.columns))
    except ValueError:
        return
    if lines != rows:
        raise ValueError(
            f"it has {lines} rows if quotes are only text, and {rows} if they enclose fields. "
            'State `quoting` as "none" or "double"'
        )


def _refuse_totals(file: TextFile, shape: Shape) -> None:
    """A row is one of totals if it is labelled so, and has the sum of the others in a column."""
    columns = list(zip(shape.columns, file.fields, strict=True))
    labelled = is_total([field for column, field in columns if column.type == "VARCHAR"])
    for column, field in (pair for pair in columns if is_numeric(pair[0].type)):
        value = spelling.parsed(field, spelling.recall(shape.dialect, column.name, "DOUBLE"))
        total = f"sum({value}) FILTER ({labelled})"
        is_sum = f"abs(sum({value}) - 2 * {total}) < 1e-9 * abs({total})"
        if file.aggregate(f"({is_sum} AND count_if({labelled}) = 1) IS true"):
            raise ValueError(
                f"it has a row of totals, so {column.name} would be counted twice. Remove that row"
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
