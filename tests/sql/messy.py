"""A messy table on disk, DuckDB's answers over it, and how to compare ours with them."""

import math
import random
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from itertools import repeat
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import literal, quote

START = datetime(2026, 10, 30)
"""Two days before clocks go back in New York."""
NOW = datetime(2026, 11, 3, 2, 30, tzinfo=UTC)

SCHEMA = pa.schema(
    {
        "id": pa.int32(),
        "ts": pa.timestamp("us"),
        "tz": pa.timestamp("us", "UTC"),
        "day": pa.date32(),
        "country": pa.string(),
        "device": pa.string(),
        "n": pa.int32(),
        "big": pa.int64(),
        "price": pa.int64(),
        "bid": pa.float64(),
        "wild": pa.float64(),
        "ratio": pa.float32(),
        "cash": pa.decimal128(12, 2),
        "won": pa.bool_(),
        "fraud": pa.bool_(),
        "tags": pa.list_(pa.string()),
        "geo": pa.struct({"city": pa.string(), "zip": pa.int32()}),
        "Odd {name}": pa.string(),
    }
)
LOOKUPS = {
    "countries": pa.table(
        {
            "country": ["US", "DE", "JP", "XX", None],
            "continent": ["amer", "emea", "apac", "none", "void"],
            "rate": [1.0, 1.25, 0.5, 3.0, None],
        }
    ),
    "labels": pa.table({"num": [0, 1, 1, 1, 2, -1], "label": list("abcdef")}),
}


def messy_chunk(rng: random.Random, number: int, scale: int = 1) -> pa.Table:
    """Each column has its own few values in each chunk, so that summaries differ."""
    size = rng.choice([0, 1, 8, 30, 30, 30, 30]) * scale
    moments = [START + timedelta(hours=18 * number + rng.uniform(0, 20)) for _ in range(size)]

    def some(*pool):
        nulls = rng.choice([0, 0, 0, 0.2, 0.2, 1])
        pool = rng.sample(pool, rng.randint(1, len(pool)))
        return [None if rng.random() < nulls else rng.choice(pool) for _ in range(size)]

    columns = [
        [100 * scale * number + i for i in range(size)],
        moments,
        [moment.replace(tzinfo=UTC) for moment in moments],
        some(*(date(2026, 11, 1) + timedelta(number + i) for i in range(2))),
        some("US", "DE", "JP", "", "it's", "é"),
        some("phone", "tv", "5"),
        some(-3, -1, 0, 1, 2, 5, 40),
        some(2**63 - 1, 2**53 + 1, 2**53, -(2**62), 7),
        some(0, 10, 25, 900, 70_000),
        some(0.25, 0.5, 1.5, 12.0, 2000.0),
        some(math.nan, math.inf, -math.inf, 0.0, -0.0, 1.0, -2.5, 5.0),
        some(0.1, 0.5, -0.7, 3.0),
        some(*map(Decimal, ["0.00", "0.49", "2.50", "-19.99", "1000.01"])),
        some(True, False),
        some(True, False),
        some([], ["a"], ["a", "b"], [None, "c"]),
        some({"city": "Oslo", "zip": 1}, {"city": None, "zip": 2}, {"city": "Rome", "zip": None}),
        some("x", "{}"),
    ]
    return pa.table(columns, schema=SCHEMA)


def ragged(rng: random.Random, rows: pa.Table) -> pa.Table:
    """With its columns in another order, perhaps one missing and perhaps one of a wider type."""
    wider = {"n": pa.int64(), "price": pa.float64(), "cash": pa.decimal128(16, 3)}
    if name := rng.choice([*wider, *[None] * 12]):
        rows = rows.set_column(SCHEMA.get_field_index(name), name, rows[name].cast(wider[name]))
    names = rng.sample(SCHEMA.names, len(SCHEMA))
    return rows.select(names[1:] if names[0] != "id" and rng.random() < 0.5 else names)


def write_messy(
    folder: Path, seed: int, chunks: int = 8, is_ragged: bool = False, scale: int = 1
) -> None:
    rng = random.Random(seed)
    for number in range(chunks):
        rows = messy_chunk(rng, number, scale)
        pq.write_table(
            ragged(rng, rows) if is_ragged else rows,
            folder / f"{number}.parquet",
            row_group_size=16 * scale,
            write_statistics=not is_ragged or rng.random() < 0.8,
        )


TRUE_HOURS = """
    CREATE OR REPLACE MACRO date_trunc(unit, x) AS CASE
        WHEN unit = 'hour' AND typeof(x) = 'TIMESTAMP WITH TIME ZONE' THEN cast_to_type(
            time_bucket(INTERVAL 1 HOUR, x::TIMESTAMPTZ, TIMESTAMPTZ '2026-01-01'),
            system.main.date_trunc(unit, x))
        ELSE system.main.date_trunc(unit, x) END"""
"""DuckDB's date_trunc merges the hour that repeats when clocks go back. time_bucket does not."""


class Oracle:
    """DuckDB over a copy of the rows, with its optimizer off, so that it takes no shortcut."""

    def __init__(self, folder: Path, name: str = "events") -> None:
        self._db = duckdb.connect(config={"threads": 1})
        files = literal(str(folder / "*.parquet"))
        rows = f"read_parquet({files}, union_by_name = true)"
        self._db.execute(f"CREATE TABLE {quote(name)} AS FROM {rows}")
        self._db.execute("PRAGMA disable_optimizer")
        for lookup, rows in LOOKUPS.items():
            self._db.register(lookup, rows)

    def answer(self, sql: str, time_zone: str = "UTC", params=None) -> pa.Table:
        self._db.execute(f"SET TimeZone = {literal(time_zone)}; {TRUE_HOURS}")
        found = self._db.sql(sql, params=params)
        rows = found.to_arrow_table()
        for i, kind in enumerate(found.types):
            if str(kind) in ("TIME WITH TIME ZONE", "BIT", "BIGNUM"):  # which Arrow would spoil
                texts = found.project(f"#{i + 1}::VARCHAR").to_arrow_table()
                rows = rows.set_column(i, rows.column_names[i], texts[0])
        return rows


def difference(found: pa.Table, truth: pa.Table, is_ordered: bool, least: float = 1e-9) -> str:
    """How the names, types or rows differ. Floats may do so by `least`, or in their last digits."""
    if found.column_names != truth.column_names:
        return f"names {found.column_names}, not {truth.column_names}"
    if found.schema.types != truth.schema.types:
        return f"types {found.schema.types}, not {truth.schema.types}"
    if len(found) != len(truth):
        return f"{len(found)} rows, not {len(truth)}"
    ours, theirs = _rows(found), _rows(truth)
    if not is_ordered:
        ours, theirs = sorted(ours, key=_sort_key), sorted(theirs, key=_sort_key)
    pairs = zip(ours, theirs, strict=True)
    return next((f"row {a}, not {b}" for a, b in pairs if not _is_same(a, b, least)), "")


def _rows(table: pa.Table) -> list[list]:
    return [list(row) for row in zip(*(c.to_pylist() for c in table.columns), strict=True)]


def _sort_key(row: list) -> list[str]:
    exact = ["float" if isinstance(value, float) else repr(value) for value in row]
    return exact + [f"{value + 0.0:.7g}" for value in row if isinstance(value, float)]


def _is_same(a, b, least) -> bool:
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(map(_is_same, a, b, repeat(least)))
    if isinstance(a, float) and isinstance(b, float):
        return math.isclose(a, b, rel_tol=1e-9, abs_tol=least) or (math.isnan(a) and math.isnan(b))
    return a == b
