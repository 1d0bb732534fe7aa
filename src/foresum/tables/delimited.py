"""The shape and summaries of a CSV file, or the reason why it could be read in two ways."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from enum import IntEnum
from pathlib import Path

from msgspec.structs import replace

from foresum.engine import Engine, literal, quote
from foresum.model.errors import QueryError
from foresum.model.table import Column, ReaderOptions, Shape
from foresum.model.types import is_numeric
from foresum.tables import copies, records, spelling, unfinished
from foresum.tables.dialect import STATE_HEADER, read_head
from foresum.tables.spelling import BOOLEAN, NOTHING, TEXT, TIMES, WHOLES
from foresum.tables.text import ANY_TOTAL, PLAIN_TOTAL, USUAL_TOTAL, Summary, TextFile, is_total

COMPARED_ROWS = 100_000
TOTAL_ERROR = 0.02
"""A total of values that were rounded later is off by their rounding, up to this share."""
FEWEST_PARTS = 1.25
"""How many rows a total stands for, on average, if it is more than a repeated value."""


class Match(IntEnum):
    """What a column says about rows that are labelled as totals."""

    NO, BLANK, EQUAL, SUM = range(4)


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
        if dialect.separator == "," and not (reader.separator or dialect.is_spaced):
            records.refuse_stray_commas(path, dialect, len(names))
        shape, summary = file.settle(options)
        is_wrapped = any("\n" in name or "\r" in name for name in names)
        if (summary.pop("spans_lines", False) or is_wrapped) and reader.quoting is None:
            _refuse_bare_quotes(path, shape, summary["rows"])
        if summary.pop("has_total", False):
            _refuse_totals(file, shape)
        if dialect.has_header:
            _refuse_names_as_values(file, shape, bool(reader.header or reader.columns))
        for i, column in enumerate(shape.columns):
            is_found = column.name.lower() not in stated
            if i in quoted_numbers and column.type == "DOUBLE" and is_found:
                _refuse_quoted_numbers(file, i, column.name, has_bare_numbers)
    ending = unfinished.ending_of(path) if compression == "none" else "line"
    return replace(shape, dialect=replace(shape.dialect, ending=ending)), summary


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


def _refuse_names_as_values(file: TextFile, shape: Shape, is_stated: bool) -> None:
    """A header may come again, or a first line of words be a row. One name alone shows neither,
    as a list of words may hold its own heading."""
    columns = enumerate(zip(shape.columns, file.fields, strict=True))
    named = {field: column for i, (column, field) in columns if column.name != f"column{i}"}
    if len(named) < 2 or any(column.type != "VARCHAR" for column in named.values()):
        return
    matches = [f"trim({f}, ' ' || chr(65279)) = {literal(c.name)}" for f, c in named.items()]
    if file.aggregate(f"count(*) FILTER ({' AND '.join(matches)})"):
        raise ValueError(
            "its header comes again below, as when files are joined. Remove those lines. "
            "If it has no header, state `header` as false"
        )
    counts = ", ".join(f"count(*) FILTER ({match})" for match in matches)
    if not is_stated and file.aggregate(f"least({counts})"):
        raise ValueError(
            f"each field of its first line is found below it, as a row's may be. {STATE_HEADER}"
        )


def _refuse_totals(file: TextFile, shape: Shape) -> None:
    """Each kind of label is tried, since a row that only has such a name would spoil the sum."""
    fields = [f for c, f in zip(shape.columns, file.fields, strict=True) if c.type == "VARCHAR"]
    counts = {0}
    for label in PLAIN_TOTAL, USUAL_TOTAL, ANY_TOTAL:
        if (count := file.aggregate(f"count(*) FILTER ({is_total(fields, label)})")) not in counts:
            _refuse_labelled(file, shape, fields, label)
        counts.add(count)


def _refuse_labelled(file: TextFile, shape: Shape, texts: list[str], label: str) -> None:
    """A row is one of totals if it is labelled so, and has the sum of the others in a column.

    Or several are, which add up to that once, twice or three times, as subtotals do. But a flag or
    a year matches by chance, where a total stands for no more rows than itself. So such a match
    must be exact, and the other columns must bear it out. A column that is mostly 0 proves nothing.
    """
    columns = list(zip(shape.columns, file.fields, strict=True))
    labelled, is_plain = f"(({is_total(texts, label)}) IS true)", is_total(texts, PLAIN_TOTAL)
    labels = f"count_if({labelled})"
    verdicts = {}
    for column, field in (pair for pair in columns if is_numeric(pair[0].type)):
        spelt = spelling.recall(shape.dialect, column.name, "DOUBLE")
        value = f"nullif({spelling.parsed(field, spelt)}::DOUBLE, 'nan')"
        places = rf"max(length(regexp_extract({spelling.plain(field, spelt)}, '\.(\d*)', 1)))"
        rest = f"sum({value}) FILTER (NOT {labelled})"
        own, parts = (f"count(*) FILTER ({value} != 0 AND {n} {labelled})" for n in ("", "NOT"))
        exact = f"1e-9 * abs({rest})"
        rounding = f"count(*) / 2 / 10 ** least({places}, 2) + {exact}"
        is_placed = f"{places} > 0 OR {labels} > 1 OR last({labelled}) OR bool_or({is_plain})"
        room = f"if({is_placed}, least({TOTAL_ERROR} * abs({rest}), {rounding}), {exact})"
        errors = [f"abs(max({value}) FILTER ({labelled}) - {rest})"]
        errors += [
            f"if({labels} >= {n}, abs(sum({value}) FILTER ({labelled}) / {n} - {rest}), NULL)"
            for n in (1, 2, 3)
        ]
        sums = (
            f"({error} < {room} AND {parts} >= {FEWEST_PARTS} * {totals})"
            for error, totals in zip(errors, [1, own, f"{own} / 2", f"{own} / 3"], strict=True)
        )
        is_equal, is_full = f"least({', '.join(errors)}) < {exact}", f"2 * {own} >= {labels}"
        is_telling = f"max(abs({value})) > 1 AND 2 * {labels} < count(*)"
        verdicts[column.name] = file.aggregate(
            f"CASE WHEN {own} = 0 AND (count({value}) FILTER ({labelled}) = 0 OR {rest} = 0) "
            f"THEN {Match.BLANK} WHEN NOT {is_full} THEN if({is_equal}, {Match.BLANK}, {Match.NO}) "
            f"WHEN {' OR '.join(sums)} OR ({is_equal} AND {is_telling}) THEN {Match.SUM} "
            f"WHEN {is_equal} THEN {Match.EQUAL} ELSE {Match.NO} END"
        )
    least = Match.SUM if Match.NO in verdicts.values() or label == ANY_TOTAL else Match.EQUAL
    if name := next((name for name, verdict in verdicts.items() if verdict >= least), None):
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
