"""Who holds each task's output, who still needs it, and so what a lost worker costs.

A split never changes once it is made, and any attempt at it gives each partition the same rows. So
a reader may take one source from a first attempt and another from a later one.

Invariant: an output that has no holder is being made again if an unfinished split reads it. No
other split is touched, and a split waits only for the outputs that it reads itself.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from hashlib import blake2b
from typing import Protocol

from pyroaring import BitMap

from foresum.model.codec import encode
from foresum.model.messages.exchange import TaskOutput


def digest_of(*values: object) -> str:
    return blake2b(encode(values), digest_size=12).hexdigest()


class Maker(Protocol):
    """The task set of some outputs."""

    blocked: BitMap
    """The splits that wait for a lost input."""

    def reopen(self, splits: Iterable[int]) -> None: ...


@dataclass(slots=True, eq=False)
class Output:
    """The piece that one split makes."""

    id: str
    maker: Maker
    number: int
    """The split's number in its `maker`."""
    inputs: Sequence["Bundle"]
    is_due: bool = False
    """Whether it is being made."""
    measured: TaskOutput | None = None
    """The first attempt's account of it, which outlasts its loss."""
    offsets: Sequence[int] = (0,)
    holders: list[str] = field(default_factory=list)
    bundles: list["Bundle"] = field(default_factory=list)

    @property
    def is_needed(self) -> bool:
        """An output that has no reader yet is about to have one."""
        is_read = not self.bundles or any(bundle.readers for bundle in self.bundles)
        return is_read and self.size() > 0

    def size(self, first: int = 0, end: int = -1) -> int:
        """The bytes of some partitions, or by default of all."""
        return self.offsets[end] - self.offsets[first]


class Bundle:
    """Outputs that are read together. Many splits share one, so that a thousand readers of a
    thousand outputs do not need a million links."""

    __slots__ = ("digest", "lost", "outputs", "parked", "readers")

    def __init__(self, outputs: Sequence[Output]) -> None:
        self.outputs = outputs
        self.digest = digest_of([(o.id, o.measured and o.measured.digest) for o in outputs])
        self.lost = {output: None for output in outputs if not output.holders}
        self.readers = 0
        """How many of the splits that read it are unfinished."""
        self.parked: list[Output] = []
        """Those of them that are blocked until nothing here is lost."""
        for output in outputs:
            output.bundles.append(self)


class Lineage:
    def __init__(self) -> None:
        self._held = defaultdict[str, dict[Output, None]](dict)
        self.changed: dict[Output, None] = {}
        """The outputs whose holders have changed. Whoever keeps copies of them empties this."""
        self.released = defaultdict[str, set[str]](set)
        """By worker, the ids of the outputs that its next task should delete."""
        self.lost_holders = self._copies = self._lost_copies = 0

    @property
    def lost_share(self) -> float:
        """Of all the copies that there have been, those that went with their workers."""
        return self._lost_copies / max(1, self._copies)

    def touch(self, workers: Iterable[str]) -> None:
        for worker in workers:
            self.changed |= self._held.get(worker, {})

    def holds(self, worker: str, output: Output) -> bool:
        return output in self._held.get(worker, ())

    def is_holder(self, worker: str) -> bool:
        return bool(self._held.get(worker))

    def want(self, output: Output) -> None:
        """The output is to be made, and so is whatever it needs that has been lost."""
        output.is_due = True
        output.maker.reopen([output.number])
        for bundle in output.inputs:
            bundle.readers += 1
            for lost in bundle.lost:
                if not lost.is_due:
                    self.want(lost)

    def can_make(self, output: Output) -> bool:
        """If not, its split is blocked until the inputs that it lacks are back."""
        for bundle in output.inputs:
            if bundle.lost:
                bundle.parked.append(output)
                output.maker.blocked.add(output.number)
                return False
        return True

    def made(self, output: Output) -> None:
        output.is_due = False
        for bundle in output.inputs:
            bundle.readers -= 1

    def add_holder(self, output: Output, worker: str) -> None:
        if self.holds(worker, output):
            return
        self._held[worker][output] = self.changed[output] = None
        self._copies += 1
        self.released.get(worker, set()).discard(output.id)
        output.holders.append(worker)
        for bundle in output.bundles:
            bundle.lost.pop(output, None)
            while bundle.parked and not bundle.lost:
                reader = bundle.parked.pop()
                reader.maker.blocked.discard(reader.number)

    def drop_holder(self, output: Output, worker: str) -> None:
        del self._held[worker][output]
        output.holders.remove(worker)
        if output.holders:
            self.changed[output] = None
            return
        for bundle in output.bundles:
            bundle.lost[output] = None
        if output.is_needed and not output.is_due:
            self.want(output)

    def release(self, output: Output) -> None:
        """No split will be added that reads the output."""
        if not any(bundle.readers for bundle in output.bundles):
            for worker in list(output.holders) if output.bundles else ():
                self.released[worker].add(output.id)
                self.drop_holder(output, worker)

    def lose(self, worker: str) -> None:
        self.lost_holders += bool(held := self._held[worker])
        self._lost_copies += len(held)
        self.write_off(worker)

    def write_off(self, worker: str) -> None:
        for output in list(self._held[worker]):
            self.drop_holder(output, worker)
        del self._held[worker]
