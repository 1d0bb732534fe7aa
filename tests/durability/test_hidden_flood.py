"""A flood of scans that have no snapshot yet, beside more jobs that are answered at once."""

from types import SimpleNamespace

import pytest

from foresum.coordinator.jobs import admission
from foresum.coordinator.jobs.store import Status
from foresum.model.config import Config
from foresum.model.job import Progress


@pytest.mark.parametrize("cost", [0.0, 1e-6])
def test_it_is_refused(monkeypatch, cost):
    now, store = 0.0, SimpleNamespace(listeners=[], jobs={}, running={})
    monkeypatch.setattr(admission, "time", SimpleNamespace(monotonic=lambda: now))
    door = admission.Admission(Config(()), store, store.running)

    def commit(id, user, **progress):
        status = Status(SimpleNamespace(user=user, table="t", whole=None), Progress("", **progress))
        store.jobs[id] = store.running[id] = status
        store.listeners[0](id)

    admitted = 0
    for number in range(160):
        now = number / 4
        door.measure(now)
        for id in (f"{number}{letter}" for letter in "abcde"):
            door.admit(id, "dashboard")
            commit(id, "dashboard", version=1, first_ready=1, cost=cost)
        if door.admit(id := str(number), user := str(number % 16)):
            door.withdraw(id)
        else:
            commit(id, user)
            admitted += 1
    assert admitted < 50
