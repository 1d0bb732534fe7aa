"""Which of the queries that stages could answer are run as fragments instead."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum import tables
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.planner.composite import routing, scripts

TWICE = "WITH g AS (SELECT {0} AS k, count(*) AS n FROM hits {1} GROUP BY 1 {2}) "
TWICE += "SELECT count(*) AS n FROM g WHERE n = (SELECT max(n) FROM g)"
THEN_EARLY = "SELECT count(*) FROM hits WHERE visitor + 1 IN (SELECT visitor FROM hits)"


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """Two columns have sparse ids, but `site` has few of them. Those of `visit` are serial."""
    ids = np.random.default_rng(0).integers(2**62, size=routing.LEAST_ROWS)
    path = tmp_path_factory.mktemp("hits")
    rows = pa.table({"visitor": ids, "site": ids[ids % 5000], "visit": np.arange(len(ids)) // 3})
    pq.write_table(rows.append_column("is_new", [ids % 99 == 0]), path / "0.parquet")
    return path


@pytest.mark.parametrize(
    ("sql", "lookup_mb", "is_moved"),
    [
        (TWICE.format("visitor", "", ""), 256, True),
        (TWICE.format("visitor", "WHERE visitor <> 0 AND site IS NOT NULL", ""), 256, True),
        (TWICE.format("visitor", "WHERE site = 7", ""), 256, True),
        (THEN_EARLY.replace("hits)", "hits WHERE site = 7)"), 256, False),
        (TWICE.format("site", "", ""), 256, False),
        ("SELECT visitor, count(*) FROM hits GROUP BY 1", 1, False),
        (THEN_EARLY, 256, True),
        (THEN_EARLY, 1, True),
        (THEN_EARLY.replace("hits)", "hits WHERE is_new)"), 1, False),
        (THEN_EARLY.replace("hits)", "hits WHERE site > 7)"), 256, False),
        (THEN_EARLY.replace("hits)", "hits WHERE site > 7)"), 1, True),
        (THEN_EARLY.replace("visitor", "visit"), 256, False),
        (THEN_EARLY.replace("visitor", "visit"), 1, True),
    ],
)
def test_many_groups_are_joined_on_workers_unless_that_costs_an_early_answer(
    folder, sql, lookup_mb, is_moved
):
    table = tables.survey_here(engine := Engine(), "hits", str(folder))
    question = scripts.Question(Request(sql), 0.0, {"hits": table.layout}, {})
    stage_plan = scripts.plan_stages(engine, question, {})
    assert routing.has_bulky_result(engine, stage_plan, [table], lookup_mb << 20) == is_moved


def test_such_a_query_is_described_and_answered(db, folder):
    table, sql = db.add_table("hits", folder, samples=False), TWICE.format("visitor", "", "")
    db.submit(f"CREATE VIEW busiest AS {sql}").result(60)
    job = db.submit("FROM busiest")
    assert job.result(120).to_pylist() == [{"n": routing.LEAST_ROWS}]
    assert job.snapshot().manifest.fragments
    unforeseen = db.submit(THEN_EARLY.replace("hits)", "hits WHERE sign(site) = 1)"))
    assert unforeseen.result(120)[0].to_pylist() == [0]
    assert unforeseen.snapshot().manifest.fragments
    db.submit("DROP VIEW busiest").result(60)
    table.drop()
