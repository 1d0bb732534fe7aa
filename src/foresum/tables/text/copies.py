"""Plain copies of the text files that DuckDB would misread. One lasts as long as its query.

A CSV file's copy has the rows that `records` finds, with every field in quotes. In a JSON file's,
what is to be read as text is a string already, as DuckDB would print a fraction from its DOUBLE.
Its null markers are null, and half of a surrogate pair is U+FFFD.
"""

import csv
import json
import re
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import duckdb
import msgspec

from foresum.engine import Engine, literal
from foresum.model.errors import QueryError
from foresum.model.table import Dialect, FileFormat, Shape
from foresum.tables.conversion import as_bytes, inner_types
from foresum.tables.relation import as_copied, json_rows
from foresum.tables.text import records
from foresum.tables.text.inference import STREAMED_ROWS

REPRINTED = r"\d\.\d+0\b|\d[eE][-+\d]|\d{8}\.|\.\d{8}|0\.000|-0\b|\d{20}"
"""In a row without this, DuckDB prints every number as it is written."""
SURROGATE = re.compile(rb"(?i)(\\\\|\\ud[89ab]..\\ud[c-f]..)|\\ud[89a-f]..")
"""An escaped backslash or a whole pair, which are kept, or else half of a pair."""


def is_needed(form: FileFormat, shape: Shape, types: Mapping[str, str]) -> bool:
    """`types` has the columns that are read, by lower-case name."""
    if form == "parquet" and not shape.dialect.is_copied:
        return any(as_bytes(c.type, types.get(c.name.lower(), "")) != c.type for c in shape.columns)
    return shape.dialect.is_copied or (form == "jsonl" and has_reprinted(shape, types))


def has_reprinted(shape: Shape, types: Mapping[str, str]) -> bool:
    """Whether fractions of a JSON file are read as text."""
    return any(
        column.name in shape.dialect.fractions_as_text or _becomes_text(column.type, kind)
        for column in shape.columns
        if "VARCHAR" in (kind := types.get(column.name.lower(), ""))
    )


@contextmanager
def copied(
    engine: Engine, path: Path, form: FileFormat, shape: Shape, types: Mapping[str, str]
) -> Iterator[Path]:
    with ExitStack() as copies:
        if form == "jsonl" and shape.dialect.is_copied:
            path = copies.enter_context(normalised(engine, path, shape.dialect))
            shape = as_copied(shape)
        if form == "csv" or has_reprinted(shape, types):
            path = copies.enter_context(_rewritten(engine, path, form, shape, types))
        yield path


def has_markers(path: Path, dialect: Dialect) -> bool:
    """Whether a JSON file has any of its `nulls`."""
    return bool(dialect.nulls) and any(map(_markers(dialect).search, _pieces(path, dialect)))


@contextmanager
def normalised(engine: Engine, path: Path, dialect: Dialect) -> Iterator[Path]:
    """A JSON file with no null markers or lone surrogates. Its lines keep their numbers."""
    with tempfile.NamedTemporaryFile(prefix="foresum-") as copy:
        engine.allow([copy.name])
        for piece in _pieces(path, dialect):
            whole = SURROGATE.sub(lambda found: found[1] or rb"\ufffd", piece)
            copy.write(_markers(dialect).sub(b"null", whole) if dialect.nulls else whole)
        copy.flush()
        yield Path(copy.name)


def _markers(dialect: Dialect) -> re.Pattern[bytes]:
    """Matches them as strings that are not keys, however programs escape them."""
    spelt = {json.dumps(text, ensure_ascii=way) for text in dialect.nulls for way in (True, False)}
    spelt |= {text.replace("/", "\\/") for text in spelt}
    ends = "|".join(re.escape(text[1:]) for text in sorted(spelt))
    return re.compile(rf'"(?<!\\")(?:{ends})(?!\s*:)'.encode())


def _pieces(path: Path, dialect: Dialect) -> Iterator[bytes]:
    """Each but the last ends in a brace, which no escape or marker has."""
    with records.open_bytes(path, dialect.compression) as stream:
        rest = b""
        while piece := stream.read(2**22):
            whole, brace, rest = (rest + piece).rpartition(b"}")
            yield whole + brace
        yield rest


@contextmanager
def _rewritten(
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
