"""The shape and summaries of a CSV file, or the reason why it could be read in two ways."""

from collections.abc import Mapping
from contextlib import suppress
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from foresum.engine import Engine, literal
from foresum.model.errors import QueryError
from foresum.model.table import Column, Dialect, ReaderOptions, Shape
from foresum.model.types import is_numeric
from foresum.tables import spelling
from foresum.tables.dialect import UNTALLIED, Tally, read_head, tally
from foresum.tables.spelling import BOOLEAN, NOTHING, TEXT, TIMES, WHOLES
from foresum.tables.text import Summary, TextFile, is_total

COMPARED_ROWS = 100_000
SKIPS_TRIED = 12
"""DuckDB may take a line above the header for none, or for two."""
TOTAL_ERROR = 0.002
"""A total of values that were rounded later is off by a little."""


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
    file = _read_rightly(engine, path, Shape(columns, dialect))
    shape, summary = file.settle(options)
    if summary.pop("spans_lines", False) and reader.quoting is None:
        _refuse_bare_quotes(path, Shape(columns, dialect), summary["rows"])
    if summary.pop("has_total", False) and summary["rows"] > 2:
        _refuse_totals(file, shape)
    for i, column in enumerate(shape.columns):
        if i in quoted_numbers and column.type == "DOUBLE" and column.name.lower() not in stated:
            _refuse_quoted_numbers(file, i, column.name, has_bare_numbers)
    return shape, summary


def _read_rightly(engine: Engine, path: Path, shape: Shape) -> TextFile:
    """The first way of telling DuckDB about the file in which it reads what Python's reader does.

    It takes the first line end for all, even one in quotes, and loses rows above the first without
    a word. Its strict mode also rejects mixed line ends and lines of spaces. Its loose mode drops
    bad lines, so that is used only on a file that has been shown to have none.
    """

    def tallied(dialect: Dialect) -> tuple[TextFile, Tally]:
        file = TextFile(engine, path, "csv", replace(shape, dialect=dialect))
        text = f"concat({', '.join(file.fields)})"
        for character in UNTALLIED:
            text = f"replace({text}, {literal(character)}, '')"
        counted = f"count(*) FILTER ({text} <> '')" if width == 1 else "count(*)"
        return file, Tally(*file.aggregates(counted, f"coalesce(sum(length({text})), 0)"))

    def agrees(found: Tally, true: Tally) -> bool:
        return found == true or (width == 1 and found.characters == true.characters)

    dialect, width, failure = shape.dialect, len(shape.columns), None
    if not width:
        return TextFile(engine, path, "csv", shape)
    try:
        file, found = tallied(dialect)
    except QueryError as error:
        failure = error
    else:
        if agrees(found, tally(path, dialect, width, strict=False)):
            return file
    true = tally(path, dialect, width)
    skips = sorted(range(2 * dialect.skip + 1), key=lambda n: abs(n - dialect.skip))[:SKIPS_TRIED]
    ways = [(False, ""), (True, ""), (False, "\\r\\n"), (True, "\\n"), (True, "\\r")]
    for skip, (is_loose, end) in product(skips, ways):
        if not (is_loose and dialect.quoting == "backslash"):  # loose, it drops escaped quotes
            with suppress(QueryError):
                file, found = tallied(replace(dialect, skip=skip, is_loose=is_loose, line_end=end))
                if found == true and file.aggregate("count(*)") == true.rows:
                    return file
    raise failure or ValueError(
        "its line ends, or its quotes above the first row, allow no sure reading. "
        "Save it with one kind of line end"
    )


def _refuse_bare_quotes(path: Path, shape: Shape, rows: int) -> None:
    """A field that spans lines is suspect if each of those lines would be a whole row."""
    try:
        lines = tally(path, replace(shape.dialect, quoting="none"), len(shape.columns)).rows
    except ValueError:
        return
    if lines != rows:
        raise ValueError(
            f"it has {lines} rows if quotes are only text, and {rows} if they enclose fields. "
            'State `quoting` as "none" or "double"'
        )


def _refuse_totals(file: TextFile, shape: Shape) -> None:
    """A row is one of totals if it is labelled so, and has about the sum of the others in a column.

    Or several are, which add up to that once, twice or three times, as subtotals do.
    """
    columns = list(zip(shape.columns, file.fields, strict=True))
    labelled = is_total([field for column, field in columns if column.type == "VARCHAR"])
    for column, field in (pair for pair in columns if is_numeric(pair[0].type)):
        value = spelling.parsed(field, spelling.recall(shape.dialect, column.name, "DOUBLE"))
        rest = f"sum({value}) FILTER (({labelled}) IS NOT true)"
        totals = [f"sum({value}) FILTER ({labelled}) / {levels}" for levels in (1, 2, 3)]
        totals = [f"max({value}) FILTER ({labelled})", *totals]
        room = f"least({TOTAL_ERROR} * abs({rest}), count(*) / 2 + 1e-9 * abs({rest}))"
        tests = (
            f"(abs({total} - {rest}) < {room} AND count_if({labelled}) >= {max(1, levels)})"
            for levels, total in enumerate(totals)
        )
        if file.aggregate(f"({' OR '.join(tests)}) IS true"):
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
