"""Which answers become snapshots, and in what order.

One snapshot is on its way at a time, and a newer answer replaces one that is still waiting. The
first, the first ready and the exact one go at once, and others at growing intervals. No snapshot
takes back what an earlier one said, whichever owner published that.
"""

from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.messages.control import Conclude, Publish
from foresum.model.snapshot import Manifest
from foresum.model.tuning import PlannerTuning
from foresum.planner.outlet import SnapshotOutlet


class Publisher:
    def __init__(
        self, outlet: SnapshotOutlet, epoch: int, last: Manifest | None, tuning: PlannerTuning
    ) -> None:
        self._outlet, self._epoch, self._tuning = outlet, epoch, tuning
        self._version = last.version if last else 0
        self._sending: Publish | None = None
        self._rejections = 0
        self._next: Manifest | None = None
        self._withheld: Manifest | None = None
        self._ending: Conclude | None = None
        self.floor = last.scanned if last else ChunkSet()
        """Every later snapshot has scanned at least these."""
        self.is_ready = bool(last and last.answer.ready)
        self.is_enough = bool(last and last.is_enough)
        self.is_blank, self.is_exact = last is None, False
        self.due = 0.0
        """The age of the job at which an ordinary snapshot is next worth publishing."""

    def offer(self, manifest: Manifest, *, urgent: bool = False, can_wait: bool = False) -> None:
        """Publish it under the next version, if it may be and is worth it."""
        ready = manifest.answer.ready
        if ready < self.is_ready or not self.floor <= manifest.scanned:
            if manifest.exact:  # no later snapshot would come
                raise RuntimeError("the exact answer lacks chunks of an earlier snapshot")
            return
        is_due = not can_wait and (self.is_blank or manifest.elapsed >= self.due)
        if not (urgent or is_due or ready > self.is_ready):
            self._withheld = manifest
            return
        self.floor, self.is_ready, self.is_blank = manifest.scanned, ready, False
        self.is_enough, self.is_exact, tuning = manifest.is_enough, manifest.exact, self._tuning
        gap = max(tuning.least_snapshot_gap, tuning.snapshot_gap * manifest.elapsed)
        self.due = manifest.elapsed + min(gap, tuning.longest_snapshot_gap)
        self._next, self._withheld = manifest, None
        self._flush()

    @property
    def is_withholding(self) -> bool:
        """Whether an answer came before it was due, and none has been published since."""
        return self._withheld is not None

    def release(self) -> None:
        withheld, self._withheld = self._withheld, None
        if withheld is not None:
            self.offer(withheld, urgent=True)

    def end(self, ending: Conclude) -> None:
        """End the job, once its best answer is acknowledged."""
        if ending.state == "stopped":
            self.release()
        self._ending = ending
        self._flush()

    def acknowledge(self) -> Manifest | None:
        """Gives the snapshot that has been committed."""
        sent, self._sending, self._rejections = self._sending, None, 0
        self._flush()
        return sent.manifest if sent else None

    def reject(self) -> bool:
        """The snapshot on its way was not committed. False if it is not tried again."""
        self._rejections += 1
        if self._sending is not None and self._rejections < self._tuning.tries:
            self._outlet.to_coordinator(self._sending)
            return True
        self._sending = self._next = None
        return False

    def is_idle(self) -> bool:
        return self._sending is None

    def _flush(self) -> None:
        if self._sending is not None:
            return
        if self._next is not None:
            self._version += 1
            manifest, self._next = replace(self._next, version=self._version), None
            self._sending = Publish(self._epoch, manifest)
            self._outlet.to_coordinator(self._sending)
        elif self._ending is not None:
            ending, self._ending = self._ending, None
            self._outlet.to_coordinator(ending)
