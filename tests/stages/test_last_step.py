"""SQL that a coordinator runs is paid for, as a worker's is."""

import pytest

import foresum
from tests.waiting import eventually

ENDLESS = "SELECT max(hash(range, n)) FROM {}, range(1e14::BIGINT)"
WHERE = pytest.mark.parametrize(
    "rows",
    [
        "(SELECT 7 AS n)",
        "(SELECT a.user_id AS n FROM small a JOIN small b USING (device))",
        "(SELECT sum(bid_cpm) AS n FROM older), (SELECT count(*) FROM events)",
    ],
    ids=["no table", "small tables", "after stages"],
)


def test_a_query_of_small_tables_has_a_cost(db):
    job = db.submit("SELECT count(*) FROM small a JOIN small b USING (device)", reuse=False)
    cost = job.wait_exact(60).cost
    assert cost > 0
    assert job.refresh().cost == pytest.approx(cost)


@WHERE
def test_it_stops_at_its_max_cost(db, rows):
    job = db.submit(ENDLESS.format(rows), max_cost=0.003)
    try:
        with pytest.raises(foresum.JobStopped, match=r"it reached its max_cost of 0\.003"):
            job.wait_exact(60)
    finally:
        job.cancel()
    assert 0.003 <= job.refresh().cost < 0.03


def test_it_is_billed_while_it_runs_and_when_it_is_cancelled(db):
    job = db.submit(ENDLESS.format("(SELECT 8 AS n)"))
    try:
        eventually(lambda: job.refresh().cost)
        billed = job.refresh().cost
    finally:
        job.cancel()
    assert job.refresh().cost >= billed
