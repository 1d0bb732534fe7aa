"""Queries that list rows, on a cluster: how much they read, and what their snapshots say of it."""

import pytest
from msgspec.structs import replace

import foresum
from foresum.client.verification import Verification
from foresum.model.codec import ChunkSet
from foresum.model.config import Limits
from foresum.model.messages.api import Compiled
from foresum.model.tuning import PlannerTuning, Tuning

NEWEST = "FROM events ORDER BY ts DESC, auction_id LIMIT 10"


@pytest.fixture(scope="module")
def cramped(ad_log):
    """Every run is held on its worker, and an answer may take 2 MB."""
    tuning = Tuning(PlannerTuning(sent_rows=0, kept_rows=0, planner_rows=0))
    options = {"workers": 2, "planners": 1, "limits": Limits(result_mb=2), "tuning": tuning}
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("events", ad_log, samples=False)
        yield db


@pytest.mark.parametrize("site", ["db", "cramped"])
@pytest.mark.parametrize(
    ("sql", "most_scanned"),
    [
        ("FROM events LIMIT 0", 0),
        ("FROM events LIMIT 10", 1),
        ("SELECT user_id FROM events LIMIT 5 OFFSET 30000", 2),
        ("SELECT auction_id, country FROM events WHERE clicked LIMIT 20", 16),
        (NEWEST, 4),
        ("SELECT ts FROM events WHERE won ORDER BY ts LIMIT 100 OFFSET 5", 4),
        ("SELECT ts, bid_cpm FROM events WHERE won ORDER BY bid_cpm * 2 DESC, ts LIMIT 3", 24),
        ("SELECT country, device FROM events WHERE clicked ORDER BY ALL", 24),
    ],
)
def test_a_job_reads_little_and_says_what(request, true_answer, site, sql, most_scanned):
    job = request.getfixturevalue(site).submit(sql, reuse=False)
    exact = job.wait_exact()
    assert exact.values == true_answer(sql)
    assert len(exact.chunks.scanned) <= most_scanned
    assert len(exact.chunks.scanned) + len(exact.chunks.unread) == 24
    assert job.verify() == []


def test_verify_catches_a_chunk_that_was_left_unread_without_proof(db):
    job = db.submit(NEWEST)
    true, transport = job.wait_exact().manifest, db._transport
    compiled = transport.call("GET", f"/v1/jobs/{job.id}/plan").json(Compiled)
    snapshot = foresum.Snapshot(replace(true, scanned=ChunkSet([0])), db._store)
    assert "does not cover" in next(Verification(transport, compiled).faults(snapshot))


@pytest.mark.parametrize("ending", ["", "WHERE won", "LIMIT 100000", "WHERE won LIMIT 100000"])
def test_too_many_rows_fail_with_the_name_of_the_limit(cramped, ending):
    with pytest.raises(foresum.Error, match=r"2 MB that limits\.result_mb allows"):
        cramped.query(f"FROM events {ending}")
