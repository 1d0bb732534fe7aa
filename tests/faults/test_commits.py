"""Faults at each step of a commit. `python -m faults commits` has all the kinds."""

import shutil

import pytest

from faults.told import HELD, STEPS, Write
from tests.faults.harness import run

pytestmark = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")


def test_no_client_is_told_what_is_not_so(chunks, tmp_path):
    options = "--only", "cancel", "--only", "pause a worker"
    verdict = run(chunks, tmp_path, *options, command="commits")
    assert verdict["broken"] == {}
    answers = (count for what, count in verdict["met"].items() if what.startswith("an answer"))
    assert sum(answers) == 2 * sum(map(len, STEPS.values()))


def test_a_planted_late_commit_is_caught(chunks, tmp_path):
    options = "--only", "cancel", "--plant", "late_commit"
    lies = run(chunks, tmp_path, *options, command="commits")["broken"]["exact"]
    for kind in "a transaction", "a view", "a drop", "a COPY to a folder", "a COPY to S3":
        assert any(kind in lie and "told failed" in lie and "its rows" in lie for lie in lies), kind


@pytest.mark.parametrize(
    ("seconds", "message", "was_waiting", "is_evasive"),
    [
        (20, "canceled", True, True),
        (2, HELD, False, True),
        (20, HELD, True, False),
        (20, "timed out", False, False),
    ],
)
def test_only_a_hold_excuses_doubt_after_a_cancel(seconds, message, was_waiting, is_evasive):
    write = Write("t", "a view", "", "Postgres", None, "unknown", message, seconds, was_waiting)
    assert write.is_evasive() == is_evasive
