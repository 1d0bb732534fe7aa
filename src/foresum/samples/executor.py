"""Whoever does the work of a build: this process, or a pool of workers."""

from typing import Protocol

import pyarrow as pa
from msgspec import Struct

from foresum.model.synopsis import Pack, Recipe
from foresum.model.table import Chunk
from foresum.samples.draw import Trial


class Sizes(Struct, frozen=True):
    budget: float = 0.02
    """The most that all packs may take, as a share of the table's bytes."""
    shallowest_rows: int = 100_000
    pack_rows: int = 300_000
    pack_bytes: int = 32 << 20
    """Packs of wide rows have fewer, so as to stay under about this size."""
    draw_bytes: int = 1 << 30
    """A generous bound on the memory for one chunk's draw. It caps the rate for all chunks."""
    least_rows: int = 400
    """A table whose budget buys fewer gets no samples."""


DEFAULT_SIZES = Sizes()


class BuildExecutor(Protocol):
    """Methods that take chunks leave out those that cannot be read.

    An order is a pack yet to be written. It comes back with its rows, size and first holder.
    """

    def summarise(self, chunks: list[Chunk]) -> list[pa.Table]: ...

    def trial(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, Trial]: ...

    def draw(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, list[float]]:
        """Each chunk's profile."""

    def pack(self, orders: list[Pack], recipe: Recipe) -> list[Pack]:
        """Write packs from what was drawn last."""

    def merge(self, orders: list[tuple[Pack, list[Pack]]]) -> list[Pack]:
        """Write each pack from the packs beside it."""

    def find(self, packs: list[Pack]) -> list[Pack]:
        """The packs that still exist, each now on its first holder's disk."""
