"""The types and summaries of a text file's columns, from one reading of all of it.

Text declares no types, and a guess from the first rows is not safe: DuckDB reads a later `1.5` in
a column of integers as 2. So the first rows only propose a type, the pass that makes the summaries
checks it against every value, and a column that fails is typed again from the whole file.
"""

import re
from collections.abc import Iterator, Mapping
from copy import copy
from pathlib import Path
from string import ascii_lowercase
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine, literal
from foresum.model.sql.types import FLOATS, INTEGERS, is_numeric
from foresum.model.table import Column, Figures, FileFormat, Route, Shape
from foresum.tables.conversion import inner_types
from foresum.tables.relation import as_copied, reader, text_field
from foresum.tables.schema import UNTYPED, is_ordered
from foresum.tables.text import figures, spelling
from foresum.tables.text.spelling import DECIMAL_POINT, TEXT, Spelling, choose, fits, parsed

PROPOSING_ROWS, STREAMED_ROWS = 2048, 8192
SUMMARISED_AT_ONCE = 200
"""Columns in one reading. The time that DuckDB takes to plan it grows with their square."""
_OF_ANY_TEXT = ("spans_lines", "has_total", "has_backslash")
DECIMAL_DIGITS = 38
PLAIN_TOTAL = r"(?i)\W*((grand |sub-?)?totals?|sum)\W*"
"""No product is named so, as one may be `X Total`."""
USUAL_TOTAL = r"(?i)\W*((.* )?(sub-?)?totals?( (result|general|\(.*))?|sum)\W*"
WORDED_TOTAL = r"(?i)\W*((.* )?(sub-?)?totals?|sum)\b.*"
ANY_TOTAL = f"{WORDED_TOTAL}|(?-i:All)"
"""Each takes in the one before. A name such as `Total Wine` is the more likely, the wider it is."""
TOTAL_PARTS = ("otal", "OTAL", "Sum", "SUM", "sum", "All")
"""These are much faster to look for."""
Summary = dict[str, Any]
"""A file's row of summaries, with its own columns numbered. It names the `worded` ones, which
have no type but have words such as `NA`. For CSV with text, it also tells whether any field
`spans_lines` or `has_backslash`, and whether a row `has_total` as a label."""


class TextFile:
    """`shape` names the columns, and gives the types in which DuckDB is to read them."""

    def __init__(
        self, engine: Engine, path: Path, form: FileFormat, shape: Shape, is_copy: bool = False
    ) -> None:
        self._engine, self._shape, self._is_csv = engine, shape, form == "csv"
        self._rows = reader(form, [str(path)], as_copied(shape) if is_copy else shape)
        self.fields = [text_field(column.name, form, shape.dialect) for column in shape.columns]

    def with_nulls(self, nulls: tuple[str, ...]) -> "TextFile":
        """The same CSV file, in which these fields are null."""
        file, dialect = copy(self), replace(self._shape.dialect, nulls=nulls)
        file._shape = replace(self._shape, dialect=dialect)
        file.fields = [text_field(column.name, "csv", dialect) for column in self._shape.columns]
        return file

    def figures(self, places: Mapping[Route, str]) -> tuple[Figures, ...]:
        return figures.find(self._engine, self._rows, places)

    def settle(self, options: list[list[Spelling]]) -> tuple[Shape, Summary]:
        """Each column gets the first of its options that fits. Raises `ValueError` if none does."""
        if not options:
            return self._shape, {"rows": 0, "blocks": 1, "block_rows": 0, "worded": []}
        engine, fields = self._engine, self.fields
        first = choose(engine, f"(FROM {self._rows} LIMIT {PROPOSING_ROWS})", fields, options)
        chosen, summary = first, self._summarise(first, options, {}, [])
        if misfits := [i for i in range(len(fields)) if not summary[f"fits{i}"]]:
            narrowed = [options[i] if i in misfits else [one] for i, one in enumerate(first)]
            chosen = choose(engine, self._rows, fields, narrowed)
        if any(one.needs_proof for one in chosen):  # beside decimal commas, 1.200 may be 1200
            chosen = [TEXT if one is DECIMAL_POINT else one for one in chosen]
        if chosen != first:
            summary = self._summarise(chosen, options, summary, first)
        kept = [self._kept(i, one, summary) for i, one in enumerate(chosen)]
        if kept != chosen:
            summary = self._summarise(kept, options, summary, chosen)
        names = [column.name for column in self._shape.columns]
        points = {n: summary[f"sure{i}"] for i, n in enumerate(names) if summary.get(f"point{i}")}
        is_fixed = any(summary.get(f"point{i}") and summary[f"fixed{i}"] for i in range(len(names)))
        dialect = replace(
            spelling.record(self._shape.dialect, dict(zip(names, kept, strict=True))),
            doubtful_points=tuple(n for n, is_sure in points.items() if not is_sure),
            has_sure_point=any(points.values())
            or (is_fixed and self._shape.dialect.separator != ";"),
        )
        for i, one in enumerate(kept):
            if one is TEXT and re.match("[ -9]", summary[f"min{i}"].as_py() or ""):
                summary[f"odd{i}"] = self._odd(i)
        columns = tuple(Column(name, one.type) for name, one in zip(names, kept, strict=True))
        summary["worded"] = [n for i, n in enumerate(names) if summary.pop(f"words{i}", 0)]
        if not self._is_csv:  # an empty object has no type either, but is no word
            words = (n for n, one in zip(names, kept, strict=True) if one is spelling.NOTHING)
            dialect = replace(dialect, worded=tuple(n for n in words if n in summary["worded"]))
        facts = {
            n: v for n, v in summary.items() if not re.match("fits|rounded|point|sure|fixed", n)
        }
        return Shape(columns, dialect), facts | {"blocks": 1, "block_rows": summary["rows"]}

    def find(self, column: int, condition: str) -> str | None:
        """The start of the column's value in the first row that meets a condition."""
        value = f"left({self.fields[column]}, 60)"
        found = self._engine.query(f"SELECT {value} FROM {self._rows} WHERE {condition} LIMIT 1")
        return found[0][0].as_py() if len(found) else None

    def _odd(self, column: int) -> str | None:
        """A value that keeps the column from being numbers. JSON has no words for those."""
        field = self.fields[column]
        if not self._is_csv:
            return self.find(column, f"NOT regexp_full_match({field}, {literal(figures.NUMBER)})")
        is_odd = f"NOT {spelling.is_spelt(field, DECIMAL_POINT)}"
        return self.find(column, is_odd) or self.find(column, f"contains({field}, '.')")

    def distinct(self, field: str, condition: str, limit: int) -> list[str]:
        """The starts of a field's lowest values in the rows that meet a condition."""
        values = f"SELECT DISTINCT left({field}, 60) FROM {self._rows} WHERE {condition}"
        return list(self._engine.query(f"{values} ORDER BY 1 LIMIT {limit}")[0].to_pylist())

    def _kept(self, i: int, chosen: Spelling, summary: Summary) -> Spelling:
        """The spelling, or a DECIMAL or text in the place of a DOUBLE that would lose digits."""
        name, field = self._shape.columns[i].name, self.fields[i]
        if not summary[f"fits{i}"]:
            is_odd = f"NOT {spelling.is_spelt(field, chosen)}"
            value = self.find(i, is_odd) or self.find(i, f"contains({field}, ',')")
            advice = "See the options `nulls`, `decimal` and `date_format`"
            advice = "If that is JSON, state it as JSON" if inner_types(chosen.type) else advice
            raise ValueError(
                f"{name} is stated to be {chosen.type}, but has the value {value!r}. {advice}"
            )
        if not summary.get(f"rounded{i}"):
            return chosen
        if self.find(i, spelling.is_code(field, chosen)):
            return TEXT
        number = spelling.plain(field, chosen)
        places = rf"max(length(regexp_extract({number}, '\.(\d*[1-9])', 1)))"
        scale = min(DECIMAL_DIGITS + 1, self.aggregate(places))
        exact = chosen._replace(type=f"DECIMAL({DECIMAL_DIGITS},{scale})", pattern="[^eE]*")
        if scale <= DECIMAL_DIGITS and self.aggregate(fits(field, exact)):
            return exact
        raise ValueError(too_long(name, self.find(i, spelling.is_rounded(field, chosen))))

    def aggregate(self, sql: str, limit: int | None = None) -> int:
        rows = f"(FROM {self._rows} LIMIT {limit})" if limit else self._rows
        return int(self._engine.query(f"SELECT {sql} FROM {rows}")[0][0].as_py())

    def aggregates(self, items: list[str]) -> list[Any]:
        row = self._engine.query(f"SELECT {', '.join(items)} FROM {self._rows}")
        return [column[0].as_py() for column in row.columns]

    def texts(self, sql: str) -> Iterator[str]:
        for batch in self._engine.stream(f"SELECT {sql} FROM {self._rows}", STREAMED_ROWS):
            yield from batch[0].to_pylist()

    def joined(self, sql: str) -> Iterator[bytes]:
        """As `texts`, end to end, in some pieces."""
        for batch in self._engine.stream(f"SELECT {sql} FROM {self._rows}", STREAMED_ROWS):
            texts = batch[0].combine_chunks().cast(pa.binary())
            yield pc.binary_join(pa.ListArray.from_arrays([0, len(texts)], texts), b"")[0].as_py()

    def _summarise(
        self,
        chosen: list[Spelling],
        options: list[list[Spelling]],
        known: Summary,
        before: list[Spelling],
    ) -> Summary:
        """What is `known` of the columns that are spelt as `before` is not found again."""
        changed = [i for i, one in enumerate(chosen) if not before or one != before[i]]
        numbers = set(map(str, changed))
        summary = {n: v for n, v in known.items() if n.lstrip(ascii_lowercase) not in numbers}
        for start in range(0, len(changed), SUMMARISED_AT_ONCE):
            some = changed[start : start + SUMMARISED_AT_ONCE]
            part = self._summarise_some(some, chosen, options)
            summary |= part | {flag: True for flag in _OF_ANY_TEXT if summary.get(flag)}
        return summary

    def _summarise_some(
        self, some: list[int], chosen: list[Spelling], options: list[list[Spelling]]
    ) -> Summary:
        outputs = ['count(*) AS "rows"']
        for i in some:
            field, one = self.fields[i], chosen[i]
            value = parsed(field, one)
            outputs += [f"{fits(field, one)} AS fits{i}", f"count(*) - count({value}) AS nulls{i}"]
            if one.type == UNTYPED:
                outputs.append(f"count(nullif({field}::VARCHAR, '')) AS words{i}")
            if one.type == "DOUBLE" and TEXT in options[i]:  # found, and not stated
                outputs.append(f"bool_or({spelling.is_rounded(field, one)}) AS rounded{i}")
            is_point = is_numeric(one.type) and one.type not in INTEGERS and not one.thousands
            if is_point and any(other.needs_proof for other in options[i]):
                outputs.append(f"bool_or(contains({field}, '.')) AS point{i}")
                outputs.append(f"{spelling.proves(field, '.')} AS sure{i}")
                outputs.append(f"bool_and({value} IS NULL OR contains({field}, '.')) AS fixed{i}")
            if one.type in FLOATS:
                outputs.append(f"bool_or(isnan({value})) IS true AS nan{i}")
                value = f"nullif({value}, 'nan')"
            if is_ordered(one.type):
                outputs += [f"min({value}) AS min{i}", f"max({value}) AS max{i}"]
        texts = [self.fields[i] for i in some if chosen[i] == TEXT]
        if self._is_csv and texts:
            has_break = " OR ".join(f"contains({f}, chr({c}))" for f in texts for c in (10, 13))
            outputs.append(f"bool_or({has_break}) AS spans_lines")
            outputs.append(f"bool_or({is_total(texts)}) AS has_total")
            has_backslash = " OR ".join(rf"contains({field}, '\')" for field in texts)
            outputs.append(f"bool_or({has_backslash}) AS has_backslash")
        found = self._engine.query(f"SELECT {', '.join(outputs)} FROM {self._rows}")
        is_value = re.compile(r"min|max").match
        return {n: found[n][0] if is_value(n) else found[n][0].as_py() for n in found.column_names}


def is_total(fields: list[str], label: str = ANY_TOTAL) -> str:
    """Whether a row is labelled as spreadsheets label their totals."""
    return " OR ".join(
        f"CASE WHEN {' OR '.join(f'contains({field}, {part!r})' for part in TOTAL_PARTS)} "
        f"THEN regexp_full_match({field}, {literal(label)}) ELSE false END"
        for field in fields
    )


def too_long(name: str, value: str | None = None) -> str:
    return (
        f"{name} has {value or 'a number'}, with more digits than a DOUBLE keeps. State its type "
        "in `types`: a DECIMAL or VARCHAR to keep them, or DOUBLE to round"
    )
