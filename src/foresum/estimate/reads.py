"""Which reads of a stored sample are in hand, and which are still needed.

Every unscanned chunk is counted at one depth: the job's own, unless a pack was lost, which holds
just its chunks at a shallower one. A part in hand serves as long as it covers the chunks that need
it. If it keeps chunks apart, those scanned since are simply left out; if it does not, it is stale
as soon as one of them is scanned.
"""

import dataclasses
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.estimate.measure import CONTROL_COLUMNS
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Read
from foresum.model.synopses.synopsis import Pack, Sample, Synopsis


@dataclass(frozen=True, eq=False)
class ReadMoments:
    """The moments of some packs or probed chunks, as one worker gave them."""

    depth: int
    packs: frozenset[str]
    span: ChunkSet
    """The chunks that those packs name, but for pruned ones."""
    skip: ChunkSet
    by_chunk: bool
    moments: pa.Table
    controls: pa.Table | None = None

    def serves(self, need: ChunkSet) -> bool:
        if self.by_chunk:
            return not need.intersect(self.skip)
        return need & self.span == self.span - self.skip


def _span(packs: list[Pack]) -> ChunkSet:
    return ChunkSet().union(*(pack.chunks for pack in packs))


class Reads:
    def __init__(self, sample: Sample, synopsis: Synopsis | None, pruned: ChunkSet) -> None:
        self.rates = synopsis.recipe.rates[sample] if synopsis and synopsis.recipe else []
        self._packs = synopsis.packs_of(sample) if synopsis else []
        self._pruned = pruned
        self.depth = 0
        self.usable: list[ChunkSet] = []
        """By depth, the chunks that can be read so deep."""
        self._parts: list[ReadMoments] = []
        self.regain()

    def regain(self) -> None:
        """Count on every pack, lost ones too."""
        self.usable = []
        for layer in range(len(self.rates)):
            stored = _span([pack for pack in self._packs if pack.layer == layer])
            self.usable.append(stored & self.usable[-1] if self.usable else stored)

    @property
    def stored(self) -> ChunkSet:
        return self.usable[0] if self.usable else ChunkSet()

    def needs(self, live: ChunkSet, deepest: int) -> dict[int, ChunkSet]:
        """The chunks that count at each depth, down to `deepest`."""
        needs = {}
        for depth in reversed(range(min(deepest + 1, len(self.usable)))):
            if chunks := live & self.usable[depth]:
                needs[depth], live = chunks, live - chunks
        return needs

    def wants(self, live: ChunkSet, like: Read) -> list[Read]:
        """The reads still to be made. They are grouped as `like` is."""
        reads = []
        for depth, need in self.needs(live, self.depth).items():
            have = {pack for part in self._serving(depth, need) for pack in part.packs}
            packs = [
                pack
                for pack in self._packs
                if pack.layer <= depth and pack.id not in have and pack.chunks.intersect(need)
            ]
            if packs:
                skip = _span(packs) - need - self._pruned
                rate = self.rates[depth]
                reads.append(replace(like, packs=packs, rate=rate, skip=skip, depth=depth))
        return reads

    def parts(self, live: ChunkSet) -> list[ReadMoments]:
        needs = self.needs(live, self.depth).items()
        return [part for depth, need in needs for part in self._serving(depth, need)]

    def receive(self, task: Read, moments: pa.Table) -> None:
        packs, span = frozenset(pack.id for pack in task.packs), _span(task.packs) - self._pruned
        controls, names = None, ["control", *CONTROL_COLUMNS]
        if "control" in moments.column_names:
            is_control = moments["control"].is_valid()
            controls = moments.select(["_chunk", *names]).filter(is_control)
            moments = moments.drop_columns(names).filter(pc.invert(is_control))
        skip = task.skip & span
        self._parts.append(
            ReadMoments(task.depth, packs, span, skip, task.by_chunk, moments, controls)
        )

    def lose(self, task: Read) -> None:
        """Fall back to the layers above each pack, or to a depth that has been read before."""
        held = max((part.depth for part in self._parts if part.depth < task.depth), default=-1)
        for pack in task.packs:
            for deeper in range(max(pack.layer, held + 1), len(self.usable)):
                self.usable[deeper] -= pack.chunks - task.skip

    def prune(self, chunks: ChunkSet) -> None:
        """These hold no matching row, so no part is the worse for having read them."""
        self._pruned |= chunks
        self._parts = [
            dataclasses.replace(part, span=part.span - chunks, skip=part.skip - chunks)
            for part in self._parts
        ]

    def start_again(self, depth: int) -> None:
        """Drop all that is in hand, so that it can be read in another shape."""
        self.depth, self._parts = depth, []

    def fix(self, depths: dict[int, ChunkSet]) -> None:
        """Count just these chunks, each at its given depth."""
        self.depth = max(depths, default=0)
        self.usable = [
            ChunkSet().union(*(chunks for depth, chunks in depths.items() if depth >= layer))
            for layer in range(len(self.usable))
        ]

    def _serving(self, depth: int, need: ChunkSet) -> list[ReadMoments]:
        """The parts that count at a depth, no pack twice. The rest at that depth are dropped."""
        serving, others, have = [], [], set[str]()
        for part in self._parts:
            if part.depth != depth:
                others.append(part)
            elif part.serves(need) and have.isdisjoint(part.packs):
                serving.append(part)
                have |= part.packs
        self._parts = others + serving
        return serving
