"""Waiting in line changes nothing but time, and groups keep their word."""

from contextlib import contextmanager
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.coordinator.jobs.store import Status
from foresum.coordinator.jobs.turns import Turns
from foresum.gateway.postgres.activity import pid_of
from foresum.model.catalog.groups import Group
from foresum.model.job import Allowance, Job, Progress, Request
from foresum.model.messages.service import label_of
from foresum.planner.process.metering import PRICE_A_SECOND, long_call
from tests.access.test_guards import can, run
from tests.waiting import eventually

ENDLESS = """SELECT max(a.bid_cpm * b.bid_cpm) FROM events a JOIN events b
ON a.region = b.region AND a.auction_id < b.auction_id"""


@pytest.fixture
def table(secured, name, tmp_path):
    """A private one of files."""
    pq.write_table(pa.table({"desk": [1, 2], "pay": [9, 8]}), tmp_path / "a.parquet")
    return secured.root.add_table(name, tmp_path, samples=False, private=True).name


@pytest.fixture
def member(secured, name):
    secured.root.set_group(name, users=[name], running_jobs=1)
    with secured.connect(secured.token(name), secured.urls[0]) as db:
        yield db
    secured.root.drop_group(name)


@contextmanager
def full(member):
    job = member.submit(ENDLESS, reuse=False)
    try:
        yield
    finally:
        job.cancel()


def queued(member, sql, **options):
    job = member.submit(sql, **options)
    assert job.progress.awaits == "turn"
    return job


def test_a_queued_job_is_checked_and_audited_by_its_columns(secured, member, table, name):
    secured.root.grant(table, name)
    secured.root.grant(table, f"{name}_peer", columns=["desk"])
    with full(member):
        job = queued(member, f"SELECT sum(desk) FROM {table}")
        assert can(secured.connect(secured.token(f"{name}_peer")).job, job.id)
        secured.root.grant(table, name, columns=["desk"])
        with pytest.raises(foresum.QueryError):
            member.submit(f"SELECT sum(pay) FROM {table}")
    assert job.result(60)[0][0].as_py() == 3
    records = secured.root.audit(user=name, table=table, action="query").to_pylist()
    assert [(r["outcome"], r["columns"]) for r in records] == [
        ("denied", []),
        ("ok", [f"{table}.desk"]),
    ]


def test_a_queued_statement_keeps_and_takes_the_same_grants(secured, member, table, name):
    def remake(column):
        with full(member):
            job = queued(
                member, f"CREATE OR REPLACE TABLE {name}_t AS SELECT {column} x FROM {table}"
            )
        job.result(60)
        return member.table(f"{name}_t").info.readers

    secured.root.grant(table, name)
    run(member, f"CREATE TABLE {name}_t AS SELECT desk AS x FROM {table}")
    member.grant(f"{name}_t", "bob")
    assert remake("desk") == ("bob",)
    assert remake("pay") == ()


def test_a_queued_job_has_its_route_and_reuses_an_answer(member, name):
    sql = f"SELECT count(*) AS {name} FROM events a JOIN events b USING (auction_id) WHERE a.won"
    with full(member):
        first, second = queued(member, sql), queued(member, sql)
        assert first.compiled().job.route == second.compiled().job.route is not None
    assert first.result(120) == second.result(120)
    assert second.refresh().served_by == ("reuse",)
    with full(member):
        assert member.submit(sql).result(60) == first.result()


def test_a_job_on_a_small_made_table_has_its_groups_limits(secured, member, name):
    run(member, f"CREATE TABLE {name} AS FROM range(100000)")
    secured.root.set_group(name, job_seconds=1)
    job = member.submit(
        f"SELECT max(hash(a.range, b.range, c.range)) FROM {name} a, {name} b, {name} c"
    )
    with pytest.raises(foresum.JobStopped, match="limit of 1 s"):
        job.result(60)


def test_a_query_over_its_own_groups_is_held_to_job_cost(secured, member, name):
    secured.root.set_group(name, job_cost=3 * PRICE_A_SECOND)
    groups = "SELECT auction_id % 5000 AS id, count(*) FROM events GROUP BY 1"
    pairs = "SELECT count(*) FROM g a, g b, range(600) WHERE md5((a.id * b.id + range)::TEXT) < '1'"
    job = member.submit(f"WITH g AS ({groups}) {pairs}")
    eventually(lambda: job.refresh().state != "running")
    assert "credits for a job" in job.progress.message


def test_only_a_long_call_is_charged():
    charges, bills = [], []
    meter = long_call(charges.append, lambda: bills.append(sum(charges)))
    for seconds in 0.75, 0.75, 1.0:
        meter(seconds)
    assert bills == [pytest.approx(1.5 * PRICE_A_SECOND)]


def test_a_pid_stands_for_one_job_or_one_connection():
    assert pid_of("n" * 30 + "emea") != pid_of("n" * 30 + "apac")
    assert pid_of(label_of(b"key") + "1") == pid_of(label_of(b"key"))


class Line:
    """The turns of a group that may run so many jobs."""

    def __init__(self, most):
        self.store, self.all = (
            SimpleNamespace(running={}, listeners=[]),
            {"g": Group(running_jobs=most)},
        )
        self.turns, self.count = Turns(self.store, self), 0

    def __getitem__(self, name):
        return self.all[name]

    def unready_jobs_per_user(self, _):
        return 32

    def job(self, user):
        self.count += 1
        return Job(
            f"{user}{self.count}",
            user,
            self.count,
            Request(""),
            "v",
            None,
            allowance=Allowance("g"),
        )

    def put(self, job, **progress):
        self.store.running[job.id] = Status(job, Progress("owner", **progress))
        self.store.listeners[0](job.id)


def test_only_the_job_that_came_too_late_goes_back_in_line():
    line = Line(most=1)
    line.put(line.job("ann"))
    line.put(late := line.job("bob"))
    assert list(line.turns.excess()) == [late.id]
    line.put(late, version=1)
    assert not list(line.turns.excess())


def test_a_groups_users_take_turns_even_at_one_place():
    line, order = Line(most=1), []
    line.put(running := line.job("ann"))
    for user in "ann", "ann", "ann", "ann", "bob", "bob", "cy":
        line.put(line.turns.in_line(line.job(user)), awaits="turn")
    while line.turns.queued:
        del line.store.running[running.id]
        line.store.listeners[0](running.id)
        (running,) = (job for job, _ in line.turns.queued.values() if line.turns.is_due(job.id))
        line.put(running)
        order.append(running.user)
    assert order == ["ann", "bob", "cy", "ann", "bob", "ann", "ann"]
