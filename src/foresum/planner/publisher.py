"""Which answers become snapshots, and in what order.

One snapshot is on its way at a time, and a newer answer replaces one that is still waiting. The
first, the first ready and the exact one go at once, and others at growing intervals. No snapshot
takes back what an earlier one said, whichever owner published that.
"""

from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.control import Conclude, Publish
from foresum.model.snapshot import Manifest
from foresum.planner.dispatch import Outlet

LEAST_GAP, LONGEST_GAP = 0.25, 60.0
GAP_GROWTH = 0.4


class Publisher:
    def __init__(self, outlet: Outlet, epoch: int, last: Manifest | None) -> None:
        self._outlet, self._epoch = outlet, epoch
        self._version = last.version if last else 0
        self._is_sending = False
        self._next: Manifest | None = None
        self._withheld: Manifest | None = None
        self._ending: Conclude | None = None
        self.floor = last.scanned if last else ChunkSet()
        """Every later snapshot has scanned at least these."""
        self.is_ready = bool(last and last.answer.ready)
        self.is_blank = last is None
        self.due = 0.0
        """The age of the job at which an ordinary snapshot is next worth publishing."""

    def offer(self, manifest: Manifest, *, urgent: bool = False, can_wait: bool = False) -> None:
        """Publish it under the next version, if it may be and is worth it."""
        ready = manifest.answer.ready
        if ready < self.is_ready or not self.floor <= manifest.scanned:
            return
        is_due = not can_wait and (self.is_blank or manifest.elapsed >= self.due)
        if not (urgent or is_due or ready > self.is_ready):
            self._withheld = manifest
            return
        self.floor, self.is_ready, self.is_blank = manifest.scanned, ready, False
        self.due = manifest.elapsed + min(
            max(LEAST_GAP, GAP_GROWTH * manifest.elapsed), LONGEST_GAP
        )
        self._next, self._withheld = manifest, None
        self._flush()

    def end(self, ending: Conclude) -> None:
        """End the job, once its best answer is acknowledged."""
        if self._withheld is not None and ending.state == "stopped":
            self.offer(self._withheld, urgent=True)
        self._ending = ending
        self._flush()

    def acknowledge(self) -> None:
        self._is_sending = False
        self._flush()

    def is_idle(self) -> bool:
        return not self._is_sending

    def _flush(self) -> None:
        if self._is_sending:
            return
        if self._next is not None:
            self._version += 1
            manifest, self._next = replace(self._next, version=self._version), None
            self._is_sending = True
            self._outlet.to_coordinator(Publish(self._epoch, manifest))
        elif self._ending is not None:
            ending, self._ending = self._ending, None
            self._outlet.to_coordinator(ending)
