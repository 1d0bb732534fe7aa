"""The harness takes neither silence nor the product's own word for success."""

import json
from contextlib import nullcontext
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from faults import freshness, purges, recounts
from faults.check import check
from faults.crashes import crashes
from faults.queries import QUERIES
from faults.record import ANSWER, MISS, Asked, Call, Fault, Record

REQUEST = {"sql": QUERIES["total"].sql("plain"), "query": "total"}
GONE = "the samples that this snapshot used are no longer stored"


@pytest.fixture
def record(tmp_path):
    (record := Record(tmp_path)).begin()
    return record


def outcomes(record):
    return {(e.query, e.outcome) for e in record.events() if isinstance(e, Asked)}


@pytest.mark.parametrize(
    ("asked", "fault", "finding"),
    [
        (ANSWER, "kill a worker in an exchange", ""),
        (ANSWER, MISS + "an exchange", "an exchange was not struck"),
        ("nothing is left", "kill a worker in an exchange", "nothing was checked"),
    ],
)
def test_a_run_must_compare_an_answer_and_miss_no_phase(record, asked, fault, finding):
    record.add(Asked("Python", asked, "right"))
    record.add(Fault(fault, ["w0"], 1, 2))
    found = check(record, None).broken.get("recovers", [])
    assert [finding in text for text in found] == [True] * bool(finding)


@pytest.mark.parametrize(
    ("refusals", "fault", "outcome"),
    [
        ({}, ("kill", "w0"), "right"),
        ({"old": "its job has moved to newer samples"}, ("empty disk", "w0"), "failed"),
        ({"old": GONE}, ("kill", "w0"), "failed"),
        ({"old": GONE}, ("empty disk", "c0"), "failed"),
        ({"old": GONE}, ("empty disk", "w0"), "right"),
        ({"old": GONE, "new": GONE}, ("empty disk", "w0"), "failed"),
    ],
)
def test_each_query_is_recounted_and_only_lost_packs_excuse(record, refusals, fault, outcome):
    def job(id):
        def verify(_):
            if id in refusals:
                raise foresum.Error(refusals[id])
            return []

        return SimpleNamespace(id=id, verify=verify, wait_exact=lambda _: None)

    record.add(Fault(fault[0], [fault[1]], 1, 2))
    record.add(Call("submit", "ann", "python", 0, job="old", request=REQUEST))
    early = record._keep({"exact": False})
    record.add(Call("read", "ann", "python", 0, job="old", version=1, whole=early))
    db = SimpleNamespace(job=job, submit=lambda **_: job("new"))
    recounts.recount_some(SimpleNamespace(connect=lambda: nullcontext(db)), record, ["plain"], 0)
    assert outcomes(record) - {("no recount", "right")} == {(recounts.RECOUNT, outcome)}


@pytest.mark.parametrize(("stale", "outcome"), [((), "right"), (("t may differ",), "failed")])
def test_a_table_that_stays_stale_fails_a_run(record, monkeypatch, stale, outcome):
    monkeypatch.setattr(freshness, "PATIENCE", 0)
    job = SimpleNamespace(wait_exact=lambda _: SimpleNamespace(stale=stale))
    freshness.await_fresh(SimpleNamespace(submit=lambda *_, **__: job), record, "FROM t")
    assert outcomes(record) == {("a fresh answer", outcome)}


def test_the_answer_after_a_purge_must_have_every_other_row(tmp_path):
    pq.write_table(rows := pa.table({"email": ["a", "b"], "spend": [1, 2]}), tmp_path / "0.parquet")
    found = [purges.compare(rows[:count], tmp_path).outcome for count in range(3)]
    assert found == ["wrong", "wrong", "right"]


def logged(error):
    return json.dumps({"message": "it failed", "error": f"Traceback:\n  File 'a.py'\n{error}"})


@pytest.mark.parametrize(
    ("line", "is_crash"),
    [
        ("Fatal Python error: Bus error", True),
        ('{"message": "planner 0 ended with code -11"}', True),
        ('{"message": "gateway 1 ended with code -6"}', True),
        (logged("Crashed: the process that ran it died (Segmentation fault)"), True),
        (logged("Crashed: the process that ran it died (Aborted)"), True),
        (logged("KeyError: 'w1'"), True),
        ("AssertionError", True),
        ('{"message": "planner 0 ended with code -9"}', False),
        (logged("Crashed: the process that ran it died (Killed)"), False),
        (logged("OSError: [Errno 28] No space left on device"), False),
    ],
)
def test_a_crash_is_found_in_a_log_and_a_fault_is_not(line, is_crash):
    assert bool(crashes(f"-- started --\n{line}\n")) == is_crash
