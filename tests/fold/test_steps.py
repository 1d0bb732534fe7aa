"""Outer aggregations and windows by a key are finished where the groups are, with the same rows."""

import pytest

from foresum import fold
from foresum.model.messages.tasks import Gather
from tests.fold.rig import PARTITIONS, Rig, assert_same

ROWS = """
    SELECT hash(range) % 900 AS who, nullif(hash(range, 1) % 7, 3)::INT AS shop, range % 11 AS day,
        (hash(range, 2) % 1000)::INT AS cents, (hash(range, 3) % 977 / 7)::DOUBLE AS wait
    FROM range({} * 1500, {} * 1500)"""
USERS = """(SELECT who, count(*) AS n, sum(cents) AS spent, avg(wait) AS w
    FROM events GROUP BY 1 {})"""
EVERYONE = USERS.format("")
VISITS = "(SELECT who, day, sum(cents) AS spent FROM events GROUP BY ALL)"
BY_SHOP = "SELECT shop, who, {} FROM events GROUP BY shop, who {}"
ALONE, SORTED = ["finish", "total", "finish"], ["finish", "finish", "answer"]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    return Rig(tmp_path_factory.mktemp("visits"), [ROWS.format(n, n + 1) for n in range(5)])


@pytest.mark.parametrize(
    ("sql", "stages"),
    [
        (f"SELECT count(*) FROM {USERS.format('HAVING n > 9')}", ALONE),
        (f"SELECT count(*), min(n), sum(spent) FROM {USERS.format('HAVING n > 999')}", ALONE),
        (
            f"SELECT avg(w), stddev(spent), median(w), count(DISTINCT n) FROM {EVERYONE}",
            ALONE,
        ),
        (
            f"SELECT n % 4, sum(w) FROM {USERS.format('ORDER BY 2')} GROUP BY 1 ORDER BY 1",
            SORTED,
        ),
        (f"SELECT DISTINCT n FROM {EVERYONE} WHERE w > 70 ORDER BY 1 DESC LIMIT 3", SORTED),
        (
            f"SELECT n, count(*) FROM {EVERYONE} GROUP BY ROLLUP (n) ORDER BY 1",
            [*ALONE, "answer"],
        ),
        (
            f"SELECT sum(spent) FROM {USERS.format('ORDER BY spent DESC, who LIMIT 50')}",
            ["finish", "answer", "total", "finish"],
        ),
        (
            f"SELECT days, max(d) FROM (SELECT who, count(*) AS days, max(day) AS d FROM {VISITS} "
            "GROUP BY 1) GROUP BY 1 ORDER BY 1",
            ["finish", *SORTED],
        ),
        (
            "SELECT day - first AS age, count(*) / sum(count(*)) OVER () FROM (SELECT day, "
            f"min(day) OVER (PARTITION BY who) AS first FROM {VISITS}) GROUP BY 1 ORDER BY 1",
            ["finish", "window", "finish", "answer"],
        ),
        (
            f"SELECT r, count(*) FROM (SELECT ntile(4) OVER (ORDER BY n, who) AS r "
            f"FROM {EVERYONE}) GROUP BY 1 ORDER BY 1",
            ["finish", "answer", "finish", "answer"],
        ),
        (f"SELECT list_sort(list(n))[3] FROM {EVERYONE}", ["finish", "answer"]),
    ],
)
def test_outer_aggregations(rig, sql, stages):
    assert fold.stages_of(rig.plan(sql)) == stages
    rig.check(sql)


@pytest.mark.parametrize(
    "ending", ["", "HAVING count(*) > 1", "ORDER BY 3 DESC, 1, 2 LIMIT 9", "ORDER BY 1, 3, 2"]
)
@pytest.mark.parametrize(
    ("window", "is_spread"),
    [
        ("rank() OVER (PARTITION BY shop ORDER BY count(*))", True),
        ("sum(cents) / sum(sum(cents)) OVER (PARTITION BY who)", True),
        ("sum(sum(cents)) OVER (PARTITION BY shop ORDER BY who ROWS 2 PRECEDING)", True),
        ("lag(max(wait), 2, 0) OVER (PARTITION BY who, who % 2 ORDER BY shop DESC)", True),
        (
            "count(*) FILTER (min(day) > 2) OVER (PARTITION BY who) "
            "- max(who) OVER (PARTITION BY shop)",
            False,
        ),
        ("round(sum(sum(wait)) OVER (PARTITION BY shop), 3)", False),
        ("last_value(count(*)) OVER (PARTITION BY shop ORDER BY who)", False),
    ],
)
def test_windows(rig, window, is_spread, ending):
    sql = BY_SHOP.format(window, ending)
    assert ("window" in fold.stages_of(rig.plan(sql))) == is_spread
    rig.check(sql)


def test_ties_in_a_window_go_by_the_keys(rig):
    best = "QUALIFY row_number() OVER (PARTITION BY shop ORDER BY n DESC{}) <= 5 ORDER BY 1, 2"
    plan = rig.plan(BY_SHOP.format("count(*) AS n", best.format("")))
    want = rig.oracle.query(BY_SHOP.format("count(*) AS n", best.format(", who")))
    for rows in rig.finish(plan, rig.runs(plan)).cells, rig.reduce(plan, rig.runs(plan), 4, -1)[1]:
        assert rows.columns == want.columns


def test_groups_are_sorted_in_ranges_by_one_short_key(rig):
    rig.check("SELECT who::SMALLINT, count(*) FROM events GROUP BY 1 ORDER BY 1 DESC")


@pytest.mark.parametrize(
    ("sql", "gains"),
    [
        ("SELECT who, count(*), sum(cents), min(wait) FROM events GROUP BY 1", True),
        ("SELECT shop, count(DISTINCT who // 9), median(day) FROM events GROUP BY 1", True),
        ("SELECT who, cents, count(*) FROM events GROUP BY 1, 2", False),
    ],
)
def test_a_worker_compresses_its_runs_if_their_keys_repeat(rig, monkeypatch, sql, gains):
    monkeypatch.setattr(fold.stages, "MORSEL_ROWS", 500)
    plan = rig.plan(sql)
    held = [rig.scan_held(plan, [chunk]) for chunk in rig.table.chunks]
    one = rig.shuffle(plan).compress(Gather(held, 0, PARTITIONS), rig.extents(held))
    assert (one is not None) == gains
    if one:
        assert one.rows < sum(run.rows for run in held) / 2
        assert_same(rig.reduce_held(plan, [one])[1], rig.oracle.query(sql), is_ordered=False)
