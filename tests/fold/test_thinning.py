"""Quantiles stay exact when most of their values are thinned away."""

import pytest

from tests.fold.rig import Rig

ROWS = """
SELECT i AS id, ['a', 'b', NULL][1 + i % 3] AS kind, i % 2 AS side,
    CASE WHEN i % 997 = 0 THEN 'nan' WHEN i % 991 = 0 THEN '-inf' WHEN i % 7 = 0 THEN NULL
        WHEN i % 5 = 0 THEN 0 ELSE tan(i) + i % 3 END AS x,
    TIMESTAMPTZ '2024-01-01 00:00Z' + to_microseconds((hash(i) % 1e12::BIGINT)::BIGINT) AS ts
FROM range({0} * 20000, ({0} + 1) * 20000) AS r(i)
"""


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    return Rig(tmp_path_factory.mktemp("events"), [ROWS.format(n) for n in range(4)])


@pytest.mark.parametrize(
    "select",
    [
        "median(x), quantile_cont(x, 0.9), quantile_disc(x, 0), quantile_disc(x, 1), count(*)",
        "median(ts), quantile_disc(id, 0.25), sum(id), count(DISTINCT side)",
        "median(id), count(DISTINCT id), median(x::FLOAT) FILTER (id < 0)",
    ],
)
@pytest.mark.parametrize("grouping", ["()", "ROLLUP (kind, side)"])
def test_quantiles_match(rig, select, grouping):
    rig.check(f"SELECT {select} FROM events GROUP BY {grouping}")


def test_few_values_are_left(rig):
    plan = rig.plan("SELECT kind, median(x) FROM events GROUP BY kind")
    held = [rig.scan_held(plan, [chunk]) for chunk in rig.table.chunks]
    assert sum(run.rows for run in rig.thin(plan, held)) < 1000


def test_a_group_many_times_the_memory_is_thinned_from_disk(rig, monkeypatch):
    monkeypatch.setattr(rig, "memory", 100_000)
    rig.check("SELECT side, median(x), quantile_disc(ts, 0.1) FROM events GROUP BY side")


def test_groups_too_many_to_sketch_are_left_whole(rig):
    sql = (
        "SELECT id % 5000, median(x), quantile_cont(id::DECIMAL(9, 1), 0.3) FROM events GROUP BY 1"
    )
    rig.check(sql)
