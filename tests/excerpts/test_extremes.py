"""MIN and MAX before they are exact. No chance is involved, so every bound must hold."""

import math
import random

import pytest
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import ExtremesRead
from foresum.model.synopses.excerpt import Extremes
from tests.excerpts.conftest import CHUNKS, RANKED

ARGUMENTS = [
    "bid",
    "fee",
    "page",
    "ts",
    "won",
    "-bid",
    "fee * 2",
    "ts::DATE",
    "nullif(page, 'p999')",
]
KEYS = ["'all'", "shop", "team", "ts::DATE", "date_trunc('hour', ts)"]
FILTERS = ["true", "won", "ts >= '2026-03-02 03:00'", "shop = 'd' AND team < 2", "noise % 3 = 0"]


def test_the_table_has_the_extremes_that_its_traffic_asks_for(site):
    views = [view for view in site.synopsis.views.values() if isinstance(view, Extremes)]
    assert sorted(view.subject for view in views) == sorted(RANKED)


@pytest.mark.parametrize("seed", range(60))
def test_every_bound_holds_at_every_look(site, seed):
    chance = random.Random(seed)
    only = chance.choice(["", " FILTER (NOT won)", " FILTER (team = 4)"])
    measure = f"{chance.choice(['min', 'max', 'max'])}({chance.choice(ARGUMENTS)}){only}"
    key = chance.choice(KEYS)
    sql = f"SELECT {key}, {measure} FROM t WHERE {chance.choice(FILTERS)} GROUP BY ALL"
    truths, job = dict(site.truth(sql)), site.job(sql, 0.001)
    for estimate, _ in job.looks(job.estimator(site.synopsis, 1), step=0.15):
        for row in estimate.answer.cells.to_pylist():
            truth, low, high = truths[row["v0"]], row["lo1"], row["hi1"]
            if isinstance(truth, float) and math.isnan(truth):
                assert high is None, sql
            elif truth is not None:
                truth = float(truth) if isinstance(low or high, float) else truth
                assert low is None or low <= truth, sql
                assert high is None or truth <= high, sql


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT shop, min(bid), max(fee), max(page) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT ts::DATE, min(bid) FILTER (won) FROM t WHERE ts < '2026-03-05' "
        "GROUP BY 1 ORDER BY 1",
        "SELECT team, max(bid) AS m FROM t WHERE ts > '2026-03-02 01:00' "
        "GROUP BY 1 ORDER BY m DESC LIMIT 3",
    ],
)
def test_stored_extremes_settle_it_with_nothing_scanned(site, sql):
    estimate, run = site.looks(sql, 1e-9)[-1]
    assert (estimate.answer.ready, len(run.chunks)) == (True, 0)
    values = estimate.answer.cells.select(
        [n for n in estimate.answer.cells.column_names if n[0] == "v"]
    )
    assert [tuple(row.values()) for row in values.to_pylist()] == site.truth(sql)
    job = site.job(sql, 1e-9)
    again = job.estimator(site.synopsis, 5)
    again.replay(estimate.basis)
    assert job.look(again, run).answer == estimate.answer


@pytest.mark.parametrize(
    ("measure", "chunk"),
    [("min(ts)", 0), ("max(ts)", CHUNKS - 1), ("date_diff('s', min(ts), DATE '2027-01-01')", 0)],
)
def test_a_time_is_settled_by_scanning_the_chunk_at_that_end(site, measure, chunk):
    sql = f"SELECT {measure} FROM t WHERE shop = 'b'"
    job = site.job(sql)
    estimator = job.estimator(site.synopsis, 1)
    while job.look(estimator, job.run([])).deepen:
        pass
    ranking = estimator.rank(job.run([]))
    assert (ranking.order[0], ranking.needed) == (chunk, 1)
    answer = job.look(estimator, job.run([chunk])).answer
    assert answer.ready
    assert [(answer.cells["v0"][0].as_py(),)] == site.truth(sql)


def test_without_stored_extremes_the_chunk_that_could_win_is_scanned_first(site):
    job = site.job("SELECT max(bid + 1) FROM t WHERE ts > '2026-03-02 01:00' AND shop = 'd'", 0.01)
    summaries_only = replace(site.synopsis, recipe=None, packs=[], views={})
    looks = [look for look in job.looks(job.estimator(summaries_only, 1)) if look.run.chunks]
    assert looks[0].run.chunks == ChunkSet([9])
    assert looks[-1].estimate.answer.ready
    assert len(looks) < CHUNKS / 4


def test_a_lost_pack_of_extremes_costs_only_scans(site):
    job = site.job("SELECT shop, min(bid) FROM t GROUP BY 1 ORDER BY 1", 1e-9)
    estimator = job.estimator(site.synopsis, 1)
    (task,) = (task for task in estimator.wants(ChunkSet()) if isinstance(task, ExtremesRead))
    estimator.lose(task)
    cells = job.look(estimator, job.run([])).answer.cells.to_pylist()
    for row, (_, truth) in zip(cells, site.truth(job.request.sql), strict=True):
        assert row["lo1"] <= truth <= row["hi1"]
    assert any(row["lo1"] < row["hi1"] for row in cells)
