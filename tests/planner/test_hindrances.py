"""A job waits without limit only for something that is away."""

import errno
import os
from unittest.mock import Mock

import duckdb
import pytest

from foresum.model.disks import Hindered
from foresum.model.errors import ChunkError, Unavailable
from foresum.model.job import Note
from foresum.model.messages.tasks import Failed
from foresum.model.tuning import Tuning
from foresum.scheduler.blame import HINDERED_SECONDS, Blame, History
from foresum.tables.stores import storage
from foresum.worker.failures import outcome_of
from tests.planner.rig import KEY, Rig


def of_a_file(number, is_duckdbs=False):
    words = os.strerror(number)
    error = duckdb.IOException(words) if is_duckdbs else OSError(number, words)
    return storage.failure("why", 0, error)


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
        (of_a_file(errno.EMFILE), "failed"),
        (of_a_file(errno.ENFILE, is_duckdbs=True), "failed"),
        (of_a_file(errno.ESTALE), "running"),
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


def test_a_pause_between_two_refusals_is_not_taken_for_a_long_failure():
    blame, refusal = Blame(Tuning(), {"a"}, print), outcome_of(Mock(), Hindered("why"))
    history = History()
    for now in (0, 1.4 * HINDERED_SECONDS):
        blame.judge_split("a", refusal(job=KEY, number=0), history, (), False, now)
    assert history.failures == 2


def test_a_worker_that_lacks_a_mount_fails_no_job_while_the_others_restart():
    blame, history = Blame(Tuning(), {"a"}, print), History()
    missing = Failed("chunk", "it is missing", 0, job=KEY, number=0)
    blame.lose("b", 0.0)
    blame.judge_split("a", missing, history, (), False, 1.0)
    with pytest.raises(ChunkError):
        blame.judge_split("a", missing, history, (), False, 1 + Tuning().state.reduce_patience)
