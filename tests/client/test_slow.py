"""Calls avoid a coordinator that says it is slow, until it says otherwise."""

import time

import msgspec

from foresum.client import slow
from foresum.model.messages.api import Health
from tests.client.test_failover import JOB, NO_QUORUM, connect
from tests.waiting import eventually


def test_a_slow_coordinator_is_tried_last_by_every_connection(scripted, monkeypatch):
    def late(path):
        if path == "/health":
            return 200, msgspec.json.encode(Health("c", True, 1, slow=is_slow))
        time.sleep(0.2 * is_slow)
        return JOB

    def submit():
        with connect(laggard, quick) as db:
            return db.submit("SELECT 1")

    monkeypatch.setattr(slow, "_asked", {})
    is_slow, laggard, quick = True, scripted(late), scripted(lambda _: JOB)
    eventually(lambda: submit() and slow._asked)
    laggard.calls.clear()
    assert all(submit() for _ in range(20)) and not laggard.calls

    quick.script = lambda _: NO_QUORUM
    assert submit() and laggard.calls, "it is still better than none"

    monkeypatch.setattr(slow, "RECHECK_SECONDS", 0)
    is_slow, quick.script = False, lambda _: JOB
    laggard.calls.clear()
    eventually(lambda: submit() and laggard.calls)


def test_so_is_one_that_is_too_slow_to_say_so(scripted, monkeypatch):
    def submit():
        with connect(laggard, quick) as db:
            return db.submit("SELECT 1")

    monkeypatch.setattr(slow, "_asked", {})
    laggard, quick = scripted(lambda _: None), scripted(lambda _: JOB)
    eventually(lambda: submit() and laggard.health_checks)
    eventually(lambda: slow.is_slow(("127.0.0.1", laggard.server_port), bool))
    laggard.calls.clear()
    assert all(submit() for _ in range(20)) and not laggard.calls

    monkeypatch.setattr(slow, "RECHECK_SECONDS", 0)
    well = 200, msgspec.json.encode(Health("c", True, 1))
    laggard.script = lambda path: well if path == "/health" else JOB
    eventually(lambda: submit() and laggard.calls)
