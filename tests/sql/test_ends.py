"""Whatever is listed as safe to judge by its ends is so, at many points between them."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.table import Column, Layout
from foresum.sql import read_expressions
from foresum.sql.expressions import ends
from foresum.sql.pruning.summary import Summaries

TYPES = ["TIMESTAMP", "TIMESTAMP WITH TIME ZONE", "TIMESTAMP_NS", "TIMESTAMP_MS"]
TIMES = ["x", "x::TIMESTAMP", "x::TIMESTAMPTZ", "x::TIMESTAMP(6)", "x::TIMESTAMP_NS", "x::DATE"]
TIMES += ["timezone('Asia/Kathmandu', x)", "x::TIMESTAMP(0)", "x::TIMESTAMP_S", "x::TIMESTAMP(3)"]
TIMES += ["x::TIMESTAMP_MS", "x + INTERVAL 7 SECOND"]
CUTS = ["{}", "{}::DATE", "extract(second FROM {})", "minute({})", "hour({})", "dayofweek({})"]
CUTS += ["year({})", "epoch({})", "epoch_ms({})", "date_trunc('minute', {})", "millisecond({})"]
CUTS += ["date_trunc('hour', {})", "date_trunc('week', {})", "strftime({}, '%H:%M')"]
CUTS += ["strftime({}, '%d')", "hour({}) - hour(x)", "time_bucket(INTERVAL 7 MINUTE, {})"]
CUTS += ["time_bucket(INTERVAL 1 HOUR, {}, INTERVAL 90 SECOND)"]
CUTS += ["time_bucket(INTERVAL 1 DAY, {}, TIMESTAMP '2020-01-01 00:05:00')"]
CUTS += ["time_bucket(INTERVAL 1 DAY, {}, 'Asia/Kolkata')"]


def instants():
    """Nanoseconds on both sides of each edge, around a new year and a change of the clocks."""
    days = np.array(["1969-12-31", "2025-12-31", "2026-10-31"], "datetime64[s]").astype(np.int64)
    seconds = np.add.outer(np.arange(0, 2 * 86_400, 2700), [0, 1, 30, 60, 90, 300, 420]).ravel()
    nanos = [-600_000_000, -400_000_000, -600_000, -400_000, -600, -1, 0, 1, 400_000_000]
    return np.unique(np.add.outer(np.add.outer(days, seconds) * 10**9, nanos))


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize("kind", TYPES)
def test_grains_and_rising_terms_are_as_listed(kind, zone):
    engine, layout = Engine(), Layout("parquet", (Column("x", kind),))
    unit = {"TIMESTAMP_NS": "ns", "TIMESTAMP_MS": "ms"}.get(kind, "us")
    ticks = {"ns": 10**9, "us": 10**6, "ms": 10**3}[unit]
    points = np.unique(instants() // (10**9 // ticks))
    rows = pa.table({"x": pa.array(points, pa.timestamp(unit, "UTC" if "ZONE" in kind else None))})
    grains, listed = ends.Grains(engine, {"x": kind}, zone), 0
    for sql in (cut.format(f"({time})") for cut in CUTS for time in TIMES):
        try:
            request = Request(f"SELECT {sql}, count(*) FROM t GROUP BY 1", time_zone=zone)
            key = compile_query(engine, request, "t", layout, {}, 0.0).keys[0].sql
            values = engine.query(f"SELECT {key} FROM t", t=rows)[0].to_numpy()
        except QueryError:
            continue
        (tree,) = read_expressions(engine, [key])
        if grain := grains.of(tree):
            is_within = np.diff(points // (grain * ticks)) == 0
            assert (values[1:] == values[:-1])[is_within].all(), (sql, grain)
            listed += 1
        if zone == "UTC" and ends.rises(tree, kind):
            assert (values[1:] >= values[:-1]).all(), sql
    assert listed > 60


def test_a_chunk_begins_in_the_second_of_its_first_nanosecond():
    last = pa.array([1_700_000_000 * 10**9 - 1], pa.timestamp("ns"))
    summaries = pa.table({"rows": [1], "nulls0": [0], "min0": last, "max0": last})
    known = Summaries(Layout("parquet", (Column("x", "TIMESTAMP_NS"),)), summaries)
    assert known.seconds("x").low.tolist() == [1_699_999_999]
