"""Whoever does the work of a build: this process, or a pool of workers."""

from collections.abc import Iterable, Mapping
from typing import Protocol

import pyarrow as pa
from msgspec import Struct

from foresum.model.synopses.synopsis import Choice, Pack, Recipe, Synopsis, View
from foresum.model.table import Chunk
from foresum.synopses.samples.calls import Findings, Reading
from foresum.synopses.samples.draw import Trial


class Sizes(Struct, frozen=True):
    budget: float = 0.02
    """The most that the samples may take, as a share of the table's bytes."""
    shallowest_rows: int = 100_000
    pack_rows: int = 300_000
    pack_bytes: int = 32 << 20
    """Packs of wide rows have fewer, so as to stay under about this size."""
    view_rows: int = 400_000
    """In a pack of a view."""
    draw_bytes: int = 1 << 30
    """A generous bound on the memory for one chunk's draw. It caps the rate for all chunks."""
    least_rows: int = 400
    """A table whose budget buys fewer gets no samples."""


DEFAULT_SIZES = Sizes()
LONG_TABLE = 64


def spread_few(chunks: list[Chunk]) -> list[Chunk]:
    """Two to try views on: apart in the table, and neither of them a speck.

    They stay the same while a long table grows by up to a quarter. On another two, another choice
    would seem better by chance, and every view would be built again.
    """
    usual = sorted(chunk.size for chunk in chunks)[len(chunks) // 2]
    able = [chunk for chunk in chunks if 2 * chunk.size >= usual]
    step = 1 << len(able).bit_length() - 3 if len(able) >= LONG_TABLE else 1
    count = len(able) // step * step
    return [able[place] for place in sorted({count // 3, count * 4 // 5})]


class Harvest:
    """The findings of many chunks."""

    def __init__(self) -> None:
        self.summaries: list[pa.Table] = []
        self.counts: dict[int, dict[str, list[int]]] = {}
        """By chunk and view, the rows of each layer."""

    def add(self, chunk: Chunk, findings: Findings) -> None:
        self.counts[chunk.id] = findings.counts
        if findings.summary is not None:
            self.summaries.append(findings.summary)
        if len(loose := self.summaries[-64:]) == 64 and all(len(t) == 1 for t in loose):
            self.summaries[-64:] = [
                pa.concat_tables(loose, promote_options="default").combine_chunks()
            ]


class BuildExecutor(Protocol):
    """Methods that take chunks leave out those that cannot be read.

    An order is a pack yet to be written. It comes back with its rows, size and first holder.
    """

    is_parallel: bool
    """Whether two threads may build views and shards at once."""

    @property
    def hands(self) -> int:
        """So many calls can be made at once."""

    def first_wave(self, chunks: list[Chunk]) -> int:
        """How many of these are worth reading before what there is gets published."""

    def read(self, readings: Mapping[int, Reading]) -> Harvest:
        """Read each chunk once. Its candidates and its views' rows stay where it was read."""

    def derive_while_dealing(self, chunks: Iterable[int], views: dict[str, View]) -> None:
        """These chunks lack all these views, and are about to be dealt to shards.

        A `read` for them may wait for that and use its rows, until a later call names no chunks.
        """

    def expect_samples(self, chunks: list[Chunk]) -> None:
        """The first samples are about to be drawn from these. With none, they are done."""

    def handy(self, chunks: list[Chunk]) -> list[Chunk]:
        """Gives those that fast workers can read, for a step that all others must wait for."""

    def is_long(self, chunks: list[Chunk]) -> bool:
        """Says whether these take so long that samples are worth a reading of their own."""

    def publish(self, synopsis: Synopsis, at_once: bool = False) -> bool:
        """Lets jobs use it while the build goes on, and says whether it did.

        A young build does not, unless it is asked to `at_once`.
        """

    def trial(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, Trial]: ...

    def draw(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, list[float]]:
        """Each chunk's profile."""

    def choose(self, chunks: list[Chunk], choice: Choice) -> list[View]:
        """The choice is made on a few of these."""

    def pack(self, orders: list[Pack], source: Recipe | Mapping[str, View]) -> list[Pack]:
        """Write packs from what was drawn or read last."""

    def merge(self, orders: list[tuple[Pack, list[Pack]]], views: Mapping[str, View]) -> list[Pack]:
        """Write each pack from the packs beside it."""

    def find(self, packs: list[Pack]) -> list[Pack]:
        """The packs that still exist, each now on its first holder's disk."""
