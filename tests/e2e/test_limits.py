"""`deadline` and `max_cost`, on a cluster with machines of two prices."""

import math
import time

import pytest

import foresum
from foresum.bench.oracle import is_same
from foresum.model.errors import JobStopped
from foresum.model.machine import MachineClass
from tests.waiting import PATIENCE, eventually

SPEND = "SELECT sum(price_micros) AS spend FROM events"
SELLERS = "SELECT count(DISTINCT publisher_id) AS n, max(price_micros) AS most FROM events"
EVERYTHING = "SELECT count(DISTINCT user_id), max(ts), max(auction_id), max(bid_cpm) FROM events"
# Slow disks make a chunk's time, and so its cost, the same on any host.
DEAR, CHEAP = MachineClass("dear", 1.0, 1.0, 3600.0), MachineClass("cheap", 0.5, 0.5, 360.0)


@pytest.fixture(scope="module")
def db(ad_log):
    with foresum.LocalCluster(workers=0, planners=1) as cluster:
        for machine in (DEAR, CHEAP):
            cluster.add_worker(machine)
        cluster.wait()
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, samples=False)
            yield db


@pytest.fixture(scope="module")
def unlimited_cost(db):
    return db.submit(SELLERS, reuse=False).wait_exact().cost


def test_a_loose_deadline_is_met_on_the_cheap_machine(db, true_answer, unlimited_cost):
    exact = db.submit(SELLERS, deadline=600).wait_exact()
    assert is_same(SELLERS, exact.values, true_answer(SELLERS))
    assert exact.cost < 0.5 * unlimited_cost


def test_a_job_keeps_to_a_cost_that_only_the_cheap_machine_allows(db, true_answer, unlimited_cost):
    exact = db.submit(SELLERS, max_cost=0.6 * unlimited_cost).wait_exact()
    assert is_same(SELLERS, exact.values, true_answer(SELLERS))
    assert exact.cost <= 0.6 * unlimited_cost


def test_a_job_stops_within_its_money_and_keeps_what_it_scanned(db, unlimited_cost):
    job = db.submit(SELLERS, max_cost=0.1 * unlimited_cost)
    with pytest.raises(JobStopped, match="max_cost"):
        job.result()
    best = job.snapshot()
    assert f"{len(best.chunks.scanned)} of 24 chunks were scanned" in job.progress.message
    assert 0 < best.cost <= 0.12 * unlimited_cost
    assert job.verify() == []


def test_a_job_warns_of_a_deadline_that_it_then_misses(db, ad_log, tmp_path):
    """The disks make it take minutes. A first job shows how soon this machine can know that."""
    for number, chunk in enumerate(40 * sorted(ad_log.glob("*.parquet"))):
        (tmp_path / f"{number}.parquet").symlink_to(chunk)
    db.add_table("long", tmp_path, samples=False, accept_duplicates=True)
    sql, began = EVERYTHING.replace("events", "long"), time.monotonic()
    first = db.submit(sql, deadline=PATIENCE)
    eventually(lambda: "not expected" in first.refresh().message)
    first.cancel()

    warnings, deadline = [], max(5, math.ceil(3 * (time.monotonic() - began)))
    job = db.submit(sql, deadline=deadline)
    snapshots = list(job.snapshots(on_wait=warnings.append))
    *progress, warning = warnings  # it may report its progress before it has measured its speed
    assert all(note.startswith("so far ") for note in progress)
    assert warning == f"it is not expected to meet its deadline of {deadline} s"
    assert job.progress.state == "stopped"
    assert f"could not meet its deadline of {deadline} s" in job.progress.message
    assert 0 < len(snapshots[-1].chunks.scanned) < 40 * 24


def test_a_ready_job_does_not_spend_on_an_exact_answer_that_it_cannot_pay_for(db):
    whole = db.submit(SPEND, reuse=False).wait_exact().cost
    job = db.submit(SPEND, targets={"spend": None}, max_cost=0.1 * whole)
    best = list(job.snapshots())[-1]
    assert best.ready and best.cost < 0.09 * whole
    assert "cannot keep to its max_cost" in job.progress.message
