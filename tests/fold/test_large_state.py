"""Partitions share the work, digests stay small, and headline rows follow the rule."""

import numpy as np
import pyarrow as pa
import pytest

from foresum import fold
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from tests.fold.rig import Rig

ROWS = """
SELECT i AS person, 'p' || i AS name, ['eu', 'us'][1 + i % 2] AS region, 10000000 // i AS spend
FROM range(1, 4000) AS r(i)
"""


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    return Rig(tmp_path_factory.mktemp("events"), [ROWS] * 2)


@pytest.mark.parametrize(
    ("sql", "digest_rows"),
    [
        ("SELECT person, sum(spend) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 10", 10),
        ("SELECT name, sum(spend) FROM events GROUP BY 1", 200),
        ("SELECT region, count(DISTINCT person), max(spend) FROM events GROUP BY 1", 2),
        ("SELECT count(DISTINCT person), count(DISTINCT name) FROM events", 1),
    ],
)
def test_state_spreads_evenly_and_digests_stay_small(rig, sql, digest_rows):
    plan = rig.plan(sql)
    [run] = rig.runs(plan, batch=2)
    largest = max(fold.split(rig.engine, plan, run, 4), key=lambda block: len(block.rows))
    assert np.diff(largest.ends) == pytest.approx([len(largest.rows) / 4] * 4, rel=0.15)
    rig.reduce(plan, [run])
    assert max(len(part.digest) for part in rig.parts) <= digest_rows


@pytest.mark.parametrize("kind", [pa.large_string(), pa.dictionary(pa.int32(), pa.string())])
def test_partitions_do_not_depend_on_the_encoding(rig, kind):
    plan = rig.plan("SELECT name, count(*) FROM events GROUP BY name")
    run = rig.runs(plan)[0]
    recoded = Run(run.chunks, run.state.set_column(0, "k0", run.state["k0"].cast(kind)))
    plain, other = (fold.split(rig.engine, plan, each, 7)[0] for each in (run, recoded))
    assert plain.ends == other.ends
    assert plain.rows["k0"].to_pylist() == other.rows["k0"].to_pylist()


def test_a_paged_answer_has_the_same_headline_rows(rig):
    plan = rig.plan("SELECT person, sum(spend) FROM events GROUP BY person")
    runs = rig.runs(plan)
    for answer in rig.finish(plan, runs), rig.reduce(plan, runs)[0]:
        assert sorted(answer.cells["v0"].take(answer.headline).to_pylist()) == list(range(1, 101))


def test_a_top_n_of_distinct_counts_takes_a_second_round_that_returns_n(rig):
    plan = rig.plan(
        "SELECT person, count(DISTINCT region) FROM events GROUP BY 1 ORDER BY 2 LIMIT 3"
    )
    _, rows = rig.reduce(plan, rig.runs(plan), inline_rows=100)
    assert [(part.stage, len(part.digest)) for part in rig.parts] == [("finish", 3)] * 4
    assert rows["v0"].to_pylist() == [1, 2, 3]


@pytest.mark.parametrize(
    ("sql", "is_in_ranges"),
    [
        ("SELECT name, sum(spend) FROM events GROUP BY 1 ORDER BY 2, 1 DESC", True),
        ("SELECT name, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC, 1", True),
        ("SELECT name, sum(spend) FROM events GROUP BY 1 ORDER BY 2, 1 LIMIT 3000 OFFSET 7", False),
        ("SELECT name, rank() OVER (ORDER BY sum(spend)) FROM events GROUP BY 1 ORDER BY 1", False),
        ("SELECT person, count(*) FROM events GROUP BY 1 ORDER BY to_days(person::INT), 1", False),
    ],
)
def test_groups_that_need_each_other_are_finished_on_workers(rig, sql, is_in_ranges):
    plan = rig.plan(sql)
    small = rig.finish(plan, rig.runs(plan))
    answer, rows = rig.reduce(plan, rig.runs(plan), inline_rows=100)
    assert {part.stage for part in rig.parts} == {"answer"} and not len(answer.cells)
    assert (len(rig.parts) > 1) == is_in_ranges
    assert rows == small.cells == rig.oracle.query(sql).rename_columns(rows.column_names)
    assert answer.headline == small.headline or "count(*)" in sql  # those groups all tie


def test_under_a_limit_the_first_hundred_rows_are_the_headline(rig):
    plan = rig.plan("SELECT person, sum(spend) FROM events GROUP BY 1 ORDER BY 2 LIMIT 150")
    assert rig.finish(plan, rig.runs(plan)).headline == list(range(100))


@pytest.mark.parametrize(
    ("sizes", "asked", "rows"),
    [
        ([[5], [60], [30], [5]], None, [1, 2]),
        ([[95, 1], [4, -1], [1, -98]], None, [0, 2]),
        ([[1, np.nan], [99, np.inf]], None, [1]),
        ([[0, np.nan]], None, [0]),
        ([[5], [60], [30], [6]], 3, [1, 2, 3]),
        ([[1], [99]], "all", [0, 1]),
    ],
)
def test_headline_rows_hold_nine_tenths_of_every_size(sizes, asked, rows):
    plan, request = Plan("t", (), None, (), (), ()), Request("", headline=asked)
    assert fold.headline(np.array(sizes, float), plan, request).tolist() == rows
