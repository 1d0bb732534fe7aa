"""What must be settled about a graph before any of it has been measured."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from math import inf
from typing import NamedTuple

from foresum.model.fragments import Fragment, FragmentGraph, Input
from foresum.model.synopses.slices import KeySlice
from foresum.model.table import Chunk, Layout
from foresum.scheduler.fragments.datasets import ShardedChunks
from foresum.scheduler.fragments.shuffling import partitions_for, runs_of
from foresum.scheduler.fragments.sizing import Sizing

EXPANSION = 2
"""Rows are taken to have so many bytes in memory for each that is stored."""
CHUNK_BYTES = 64 << 10
"""Opening a chunk costs about as much as so many bytes of rows."""
SPARE_PARTS = 2
"""A scan may keep few of its rows, so a floor that counts them all is divided by this."""


def row_bytes(fragment: Fragment) -> int:
    """A guess, for a row of its output."""
    return sum(24 if column.type == "VARCHAR" else 8 for column in fragment.columns)


class TableScan(NamedTuple):
    """The chunks of a table that a fragment reads."""

    layout: Layout
    chunks: Sequence[Chunk]
    version: str = ""
    """Names the table's version in a `ChunkError`."""
    rows: float = inf
    """About how many rows the chunks have."""
    sharded: ShardedChunks | None = None
    slice: KeySlice | None = None

    def only(self, wanted: KeySlice) -> "TableScan":
        """The same scan, of just those keys."""
        sharded = self.sharded.with_read(slice=wanted) if self.sharded else None
        return self._replace(rows=self.rows * wanted.share, sharded=sharded, slice=wanted)

    @property
    def files(self) -> Sequence[Chunk]:
        """The chunks that are not read from shards."""
        spared = self.sharded.read.chunks if self.sharded else ()
        return [chunk for chunk in self.chunks if chunk.id not in spared]

    def sizes(self, columns: Collection[str], chunks: Sequence[Chunk]) -> list[int]:
        """About how many bytes of rows each of some of its chunks gives."""
        share = EXPANSION * self.layout.share(columns)
        return [int(chunk.size * share) + CHUNK_BYTES for chunk in chunks]

    def splits(self, columns: Collection[str], size: float) -> Iterator[tuple[list[Chunk], int]]:
        """Sets of `files` that have the same holders, and about so many bytes. One may be empty."""
        if self.sharded and not self.files:
            return
        by_holders = defaultdict[tuple[str, ...], list[Chunk]](list)
        for chunk in self.files:
            by_holders[chunk.holders].append(chunk)
        for chunks in by_holders.values() or [[]]:
            for first, end, total in runs_of(self.sizes(columns, chunks), size):
                yield chunks[first:end], total


class Forecast:
    def __init__(
        self, graph: FragmentGraph, scans: Mapping[int, TableScan], sizing: Sizing
    ) -> None:
        self.sizes: dict[int, int] = {}
        """By fragment, the bytes that its tasks share out, if no earlier one drops or adds rows."""
        self.large_sides: dict[int, Input] = {}
        """By fragment, the input that may be left where it is, if the others prove small."""
        self.tails: dict[int, Input] = {}
        """By fragment, its only input, if that is made of another's rows and adds none. Where those
        prove few, one task runs both fragments."""
        self.read_whole = set[int]()
        """The fragments whose output a task may read whole, should it prove small."""
        readers = Counter[int]()
        for fragment in graph.fragments:
            readers.update(id for read in fragment.inputs for id in read.fragments)
            readers.update(
                rare := fragment.output.filter.fragments if fragment.output.filter else ()
            )
            self.read_whole.update(rare)
        alike = {fragment.id: {fragment.id} for fragment in graph.fragments}
        for fragment in graph.fragments:
            hashed = [read for read in fragment.inputs if not read.is_whole]
            ids = [id for read in hashed for id in read.fragments]
            self.sizes[fragment.id] = sum(self.sizes[id] for id in ids)
            if fragment.scan:
                scan, columns = scans[fragment.id], [c.name for c in fragment.scan.columns]
                self.sizes[fragment.id] = sum(scan.sizes(columns, scan.chunks))
                if scan.slice and scan.sharded:
                    self.sizes[fragment.id] = 1 + int(self.sizes[fragment.id] * scan.slice.share)
            for read in fragment.inputs:  # a whole read takes the same parts of each output
                together = set[int]().union(*(alike[id] for id in read.fragments))
                alike |= dict.fromkeys(together, together)
            together = set[int]().union(*(alike[id] for id in ids))
            alike |= dict.fromkeys(together, together)
            free = [r for r in hashed if r.may_split and [readers[i] for i in r.fragments] == [1]]
            if free:
                self.large_sides[fragment.id] = max(free, key=lambda r: self.sizes[r.fragments[0]])
            for read in fragment.inputs:
                if read.is_whole or self.large_sides.get(fragment.id, read) is not read:
                    self.read_whole.update(read.fragments)
            if len(fragment.inputs) == 1 and not fragment.scan:
                first, *more = (graph.fragments[id] for id in fragment.inputs[0].fragments)
                if first.adds_no_rows and not (more or first.scan) and readers[first.id] == 1:
                    self.tails[fragment.id] = fragment.inputs[0]
        totals = {id: sum(self.sizes[other] for other in ids) for id, ids in alike.items()}
        # Stored bytes understate columns that compress well, so a scan's rows set a floor.
        made = {
            id: s.rows * row_bytes(graph.fragments[id]) for id, s in scans.items() if s.rows < inf
        }
        fewest = {
            id: sum(made.get(other, 0) for other in ids) / sizing.tuning.task_bytes / SPARE_PARTS
            for id, ids in alike.items()
        }
        self.partitions = {
            id: partitions_for(max(sizing.tasks(size), fewest[id]), sizing.tuning)
            for id, size in totals.items()
        }
        """By fragment. Outputs that some fragment reads together have equally many. Too few cost
        only time, as a partition that proves too large is cut again."""
