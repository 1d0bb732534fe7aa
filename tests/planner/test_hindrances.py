"""A job waits without limit only for something that is away."""

import errno
from unittest.mock import Mock

import pytest

from foresum.model.disks import Hindered
from foresum.model.errors import Unavailable
from foresum.model.job import Note
from foresum.worker.failures import outcome_of
from tests.planner.rig import KEY, Rig


@pytest.mark.parametrize(
    ("error", "state"),
    [
        (OSError(errno.EMFILE, "why"), "failed"),
        (OSError(errno.EFBIG, "why"), "failed"),
        (OSError("why"), "failed"),
        (Hindered("why"), "failed"),
        (OSError(errno.ESTALE, "why"), "running"),
        (OSError(errno.ENOSPC, "why"), "running"),
        (Unavailable("why"), "running"),
    ],
)
def test_a_refusal_that_keeps_coming_ends_the_job(monkeypatch, error, state):
    monkeypatch.setattr("foresum.scheduler.blame.HINDERED_SECONDS", 3.0)
    rig = Rig(2, a="fast").start()
    for _ in range(4):
        rig.report("a", outcome_of(Mock(), error)(job=KEY, number=rig.scans("a")[-1].number))
        rig.wait(1.3)
    assert rig.told[-1].state == state
    assert any(told.awaits and "why" in told.message for told in rig.told)


def test_a_stage_that_awaits_a_holder_is_not_hidden_by_another():
    stranded = Note("a: waiting for one of w", "holder")
    assert Note.gravest([stranded, Note("z: so far 3"), Note("y: again", "retry")]) == stranded
