"""A job that ends at once takes one commit, which has its record and its exact answer.

A record must come first only if the client is told "submitted" first. So if the client waits for
the answer anyway, and there is nothing to scan, the record is held back for a moment. Nothing has
been said of the job until then, so to lose it is like losing a submit that is being compiled.

Any other news of the job ends the hold, as does a call about it. It is then recorded as usual.
"""

from collections.abc import Callable
from typing import NamedTuple

from foresum.model.job import Job
from foresum.model.snapshot import Manifest

HOLD_SECONDS, CROWD_HOLD_SECONDS = 0.2, 1.0
"""A hold delays no snapshot. It only keeps the other coordinators from knowing of the job."""

Shown = Callable[[Job], dict[str, bytes]]
"""Gives the audit record of the answer's being read."""


class Hold(NamedTuple):
    seconds: float
    shown: Shown
    is_brief: bool = False
    """Whether the job is expected to end at once, whatever its planner says."""

    @staticmethod
    def of(shown: Shown, is_brief: bool, is_crowded: bool) -> "Hold":
        return Hold(CROWD_HOLD_SECONDS if is_crowded else HOLD_SECONDS, shown, is_brief)


class Offer(NamedTuple):
    """A first snapshot that waits for its job's record. `source` is as for `rules.publish`."""

    manifest: Manifest
    source: str | None


class Answer(NamedTuple):
    """An exact one, as it is to be stored."""

    manifest: Manifest
    source: str | None
    blob: str
    inline: bytes
