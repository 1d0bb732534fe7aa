"""Plain copies of the text files that DuckDB would misread. One lasts as long as its query.

A CSV file's copy has the rows that `records` finds, with every field in quotes. In a JSON file's,
what is to be read as text is a string already, as DuckDB would print a fraction from its DOUBLE.
"""

import csv
import json
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import duckdb
import msgspec

from foresum.engine import Engine, literal
from foresum.model.errors import QueryError
from foresum.model.table import FileFormat, Shape
from foresum.tables.conversion import as_bytes, inner_types
from foresum.tables.relation import json_rows
from foresum.tables.text import records
from foresum.tables.text.inference import STREAMED_ROWS

REPRINTED = r"\d\.\d+0\b|\d[eE][-+\d]|\d{8}\.|\.\d{8}|0\.000|-0\b|\d{20}"
"""In a row without this, DuckDB prints every number as it is written."""


def is_needed(form: FileFormat, shape: Shape, types: Mapping[str, str]) -> bool:
    """`types` has the columns that are read, by lower-case name."""
    if form == "parquet" and not shape.dialect.is_copied:
        return any(as_bytes(c.type, types.get(c.name.lower(), "")) != c.type for c in shape.columns)
    if form != "jsonl":
        return shape.dialect.is_copied
    return any(
        column.name in shape.dialect.fractions_as_text or _becomes_text(column.type, kind)
        for column in shape.columns
        if "VARCHAR" in (kind := types.get(column.name.lower(), ""))
    )


@contextmanager
def copied(
    engine: Engine, path: Path, form: FileFormat, shape: Shape, types: Mapping[str, str]
) -> Iterator[Path]:
    with tempfile.NamedTemporaryFile("w", encoding="utf-8", newline="", prefix="foresum-") as copy:
        engine.allow([path, copy.name])
        if form == "csv":
            writer, width = csv.writer(copy, quoting=csv.QUOTE_ALL), len(shape.columns)
            writer.writerow(range(width))
            writer.writerows(records.rows(path, shape.dialect, width))
        else:
            copy.writelines(_json_lines(engine, path, shape.dialect.compression, types))
        copy.flush()
        yield Path(copy.name)


def _becomes_text(stored: str, kind: str) -> bool:
    """Whether a place that may have fractions in a file has text in the table."""
    if stored == kind or not ("DOUBLE" in stored or "JSON" in stored):
        return False
    wide = inner_types(kind)
    return kind == "VARCHAR" or any(
        _becomes_text(inner, wide.get(key) or wide.get(None, ""))
        for key, inner in inner_types(stored).items()
    )


def _json_lines(
    engine: Engine, path: Path, compression: str, types: Mapping[str, str]
) -> Iterator[str]:
    raw = msgspec.Raw
    decode = json.JSONDecoder(parse_float=raw, parse_int=raw, parse_constant=raw).decode
    sql = (
        f"SELECT replace(json::VARCHAR, chr(10), ' '), regexp_matches(json, {literal(REPRINTED)}) "
        f"FROM {json_rows(str(path), compression)}"
    )
    try:
        for batch in engine.stream(sql, STREAMED_ROWS):
            for text, is_odd in zip(batch[0].to_pylist(), batch[1].to_pylist(), strict=True):
                yield (_printed(_with_text(decode(text), types)) if is_odd else text) + "\n"
    except json.JSONDecodeError as error:
        raise ValueError(f"it has malformed JSON: {error.msg}, in {error.doc[:80]}") from None
    except QueryError as error:
        if isinstance(error.__cause__, duckdb.InvalidInputException):
            raise ValueError(str(error)) from error
        raise


def _with_text(value: Any, types: Mapping[Any, str]) -> Any:
    """`types` are those of what is inside it."""

    def inner(item: Any, kind: str) -> Any:
        if item is None or isinstance(item, str) or "VARCHAR" not in kind:
            return item
        return _printed(item) if kind == "VARCHAR" else _with_text(item, inner_types(kind))

    other = types.get(None, "")
    if isinstance(value, dict):
        return {key: inner(item, types.get(key.lower(), other)) for key, item in value.items()}
    return [inner(item, other) for item in value] if isinstance(value, list) else value


def _printed(value: Any) -> str:
    return msgspec.json.encode(value).decode()
