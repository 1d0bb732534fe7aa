"""The rows of a CSV file that are labelled as totals, and whether they are."""

import hashlib
import re
from collections.abc import Iterator
from enum import IntEnum

from msgspec.structs import replace

from foresum.model.sql.types import is_numeric
from foresum.model.table import Dialect, Shape
from foresum.tables.text import spelling
from foresum.tables.text.inference import (
    ANY_TOTAL,
    PLAIN_TOTAL,
    USUAL_TOTAL,
    WORDED_TOTAL,
    TextFile,
    is_total,
)

TOTAL_ERROR = 0.02
"""A total of values that were rounded later is off by their rounding, up to this share."""
CANCELLED = 1e-3
"""What single precision may lose of a sum whose values cancel."""
FEWEST_PARTS = 1.25
"""How many rows a total stands for, on average, if it is more than a repeated value."""
SURE_SUM = 100_000
"""An exact sum of so many units of its last digit is no chance."""
MOST_LABELS = 5
NAME = re.compile(r"\D{1,40}")
"""Only a few short names are noted, since files that differ in them are read apart."""


class Match(IntEnum):
    """What a column says about rows that are labelled as totals."""

    NO, BLANK, EQUAL, SUM, SURE = range(5)


def judge(file: TextFile, shape: Shape) -> Dialect:
    """Raises `ValueError` at a sure total. A doubtful one is noted, for the table to settle.

    Each kind of label is tried, since a row that only has such a name would spoil the sum.
    """
    columns = zip(shape.columns, file.fields, strict=True)
    texts = {column.name: field for column, field in columns if column.type == "VARCHAR"}
    fields, dialect, counts = list(texts.values()), shape.dialect, [0]
    for label in PLAIN_TOTAL, USUAL_TOTAL, WORDED_TOTAL, ANY_TOTAL:
        counts.append(file.aggregate(f"count(*) FILTER ({is_total(fields, label)})"))
        if counts[-1] != counts[-2] and (found := _summed(file, shape, fields, label)):
            name, verdict = found
            if counts[1] or verdict == Match.SURE:
                raise ValueError(f"it {counted_twice(name)}. If it is a true row, state `all_rows`")
            doubts = tuple((c, _digest(text), name) for c, text in _labels(file, texts, label))
            dialect = replace(dialect, doubtful_totals=doubts)
    if not dialect.doubtful_totals and _are_small(file, shape, fields):
        names = [name for _, name in _labels(file, texts, ANY_TOTAL)]
        if len(names) < MOST_LABELS and all(map(NAME.fullmatch, names)):
            return replace(dialect, mere_names=tuple(map(_digest, names)))
    return dialect


def counted_twice(name: str) -> str:
    return f"has a row of totals, so {name} would be counted twice. Remove that row"


def _digest(label: str) -> str:
    return hashlib.sha256(label.encode()).hexdigest()[:8]


def _labels(file: TextFile, texts: dict[str, str], label: str) -> list[tuple[str, str]]:
    """The first few of each column, beside its name."""
    return [
        (name, text)
        for name, field in texts.items()
        for text in file.distinct(field, is_total([field], label), MOST_LABELS)
    ]


def _values(file: TextFile, shape: Shape) -> Iterator[tuple[str, str, str]]:
    """Each numeric column's name, its value, and that one's digits after the point."""
    for column, field in zip(shape.columns, file.fields, strict=True):
        if is_numeric(column.type):
            spelt = spelling.recall(shape.dialect, column.name, "DOUBLE")
            value = f"nullif({spelling.parsed(field, spelt)}::DOUBLE, 'nan')"
            digits = rf"regexp_extract({spelling.plain(field, spelt)}, '\.(\d*)', 1)"
            yield column.name, value, digits


def _are_small(file: TextFile, shape: Shape, texts: list[str]) -> bool:
    """Whether the labelled rows are below another row in every column that varies.

    No total is, even of rows that are partly left out, unless it is unfilled or some are negative.
    """
    labelled, verdicts = f"(({is_total(texts)}) IS true)", []
    for _, value, _ in _values(file, shape):
        own, rest = (f"max(CASE WHEN {n} {labelled} THEN {value} END)" for n in ("", "NOT"))
        is_small = f"min({value}) >= 0 AND {own} > 0 AND {own} < {rest}"
        verdicts.append(f"if(min({value}) < max({value}), ({is_small}) IS true, NULL)")
    step = spelling.CHOSEN_AT_ONCE
    some = (", ".join(verdicts[start : start + step]) for start in range(0, len(verdicts), step))
    return {file.aggregates([f"least({each})"])[0] for each in some} - {None} == {True}


def _far_from_sums(file: TextFile, values: list[tuple[str, str, str]], labelled: str) -> list[str]:
    """The columns that plainly say no. A whole verdict takes too long to plan for each of many."""
    far: list[str] = []
    for start in range(0, len(values), spelling.CHOSEN_AT_ONCE):
        some = values[start : start + spelling.CHOSEN_AT_ONCE]
        items: list[str] = []
        for _, value, _ in some:
            own, rest = (f"CASE WHEN {n} {labelled} THEN {value} END" for n in ("", "NOT"))
            items.append(f"[max({own}), sum({own}), sum({rest})] AS c{len(items)}")
        found = file.aggregates(items)
        for (name, _, _), (most, total, others) in zip(some, found, strict=True):
            if most and others is not None:
                sums, room = (most, total, total / 2, total / 3), 2 * TOTAL_ERROR * abs(others)
                far += [name] * all(abs(each - others) > room for each in sums)
    return far


def _numbers_rows(file: TextFile, shape: Shape, name: str, value: str) -> bool:
    """Whether it is a first column of 1, 2 and 3, whose last is a sum only by chance."""
    is_run = f"min({value}) IN (0, 1) AND max({value}) - min({value}) + 1 = count(*)"
    return name == shape.columns[0].name and bool(file.aggregate(is_run))


def _summed(file: TextFile, shape: Shape, texts: list[str], label: str) -> tuple[str, Match] | None:
    """A row is one of totals if it is labelled so, and has the sum of the others in a column.

    Or several are, which add up to that once, twice or three times, as subtotals do. But a flag or
    a year matches by chance, where a total stands for no more rows than itself. So such a match
    must be exact, and the other columns must bear it out. A column that is mostly 0 proves nothing.
    """
    labelled, is_plain = f"(({is_total(texts, label)}) IS true)", is_total(texts, PLAIN_TOTAL)
    labels = f"count_if({labelled})"
    values = list(_values(file, shape))
    verdicts = dict.fromkeys(_far_from_sums(file, values, labelled), int(Match.NO))
    is_wide = label in (WORDED_TOTAL, ANY_TOTAL)
    if is_wide and values and _numbers_rows(file, shape, *values[0][:2]):
        verdicts[values[0][0]] = Match.NO
    for name, value, digits in (each for each in values if each[0] not in verdicts):
        rest, places = f"sum({value}) FILTER (NOT {labelled})", f"max(length({digits}))"
        own, parts = (f"count(*) FILTER ({value} != 0 AND {n} {labelled})" for n in ("", "NOT"))
        exact = f"1e-9 * abs({rest})"
        # Values that cancel have a sum which any of them may be near, so each digit counts.
        cancel = f"min({value}) < 0 AND abs({rest}) < max(abs({value})) FILTER (NOT {labelled})"
        halves = f"sum(0.5 / 10 ** length(rtrim({digits}, '0')))"
        written = f"if({cancel}, {halves} + {CANCELLED} * abs({rest}), NULL)"
        rounding = f"least(count(*) / 2 / 10 ** least({places}, 2), {written}) + {exact}"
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
        is_sum, is_long = " OR ".join(sums), f"abs({rest}) * 10 ** {places} >= {SURE_SUM}"
        verdicts[name] = file.aggregate(
            f"CASE WHEN {own} = 0 AND (count({value}) FILTER ({labelled}) = 0 OR {rest} = 0) "
            f"THEN {Match.BLANK} WHEN NOT {is_full} THEN if({is_equal}, {Match.BLANK}, {Match.NO}) "
            f"WHEN ({is_sum}) AND {is_equal} AND {is_long} THEN {Match.SURE} "
            f"WHEN {is_sum} OR ({is_equal} AND {is_telling}) THEN {Match.SUM} "
            f"WHEN {is_equal} THEN {Match.EQUAL} ELSE {Match.NO} END"
        )
    least = Match.SUM if Match.NO in verdicts.values() or is_wide else Match.EQUAL
    matches = [(name, Match(verdict)) for name, verdict in verdicts.items() if verdict >= least]
    if label == ANY_TOTAL and matches and Match.SURE not in verdicts.values():
        # `All` is a common value too, whose rows may match a column by chance.
        is_undisputed = Match.NO not in verdicts.values()
        signs = [f"first({labelled})", f"last({labelled})"]
        signs += [  # a pivot table may have been sorted by its labels, none of which repeats
            f"(bool_or({is_total([text], label)}) AND count(DISTINCT {text}) = count(*))"
            for text in (texts if is_undisputed else ())
        ]
        is_margin = f"{labels} = 1 AND ({' OR '.join(signs)})"
        is_borne_out = len(matches) > 1 and is_undisputed
        if not (is_borne_out or file.aggregate(is_margin)):
            return None
    return max(matches, key=lambda match: match[1], default=None)
