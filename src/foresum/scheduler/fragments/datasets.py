"""The outputs of many tasks as one relation, with what has been measured of it."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from math import ceil, inf
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from foresum.model.messages.exchange import (
    AnyRoute,
    ByHash,
    HotKey,
    ShardRows,
    TaskOutput,
    parts_of,
)
from foresum.model.table import Chunk, Column
from foresum.scheduler.fragments.lineage import Bundle, Output
from foresum.scheduler.fragments.stepping import Planning, for_each

Order = tuple[int, ...]
"""Sorts the splits of a fragment by their partitions."""
MOST_SAMPLES = 4096


class ShardedChunks(NamedTuple):
    """Those of a scan's chunks that the table's shards have too."""

    read: ShardRows
    """It names no shard."""
    holders: Sequence[tuple[str, ...]]
    """By shard. Each has some."""
    checked: Sequence[Chunk] = ()
    """The files that some task must find unchanged."""

    def with_read(self, **changes: object) -> "ShardedChunks":
        return self._replace(read=replace(self.read, **changes))

    def of(self, shards: tuple[int, ...]) -> ShardRows:
        files = [file for shard in shards for file in self.checked[shard :: len(self.holders)]]
        return replace(self.read, shards=shards, files=files)

    @property
    def wanted(self) -> Sequence[int]:
        """The shards that may have rows of the read's slice."""
        wanted = self.read.slice
        if wanted and self.read.kind == "spread" and not wanted.is_spread(self.read.sharding):
            return ()
        return wanted.shards(self.read.sharding) if wanted else range(len(self.holders))

    def groups(self, most: float) -> Iterator[tuple[int, ...]]:
        """The wanted shards, in sets of about so many that have the same holders."""
        alike = defaultdict[frozenset[str], list[int]](list)
        for shard in self.wanted:
            alike[frozenset(self.holders[shard])].append(shard)
        for shards in alike.values():
            count = min(len(shards), ceil(len(shards) / most))
            yield from (tuple(shards[first::count]) for first in range(count))


class Dataset:
    """Outputs that are cut into partitions alike. Each counts once, however often it is made."""

    def __init__(self, route: AnyRoute) -> None:
        self.route = route
        self.sizes = np.zeros(parts_of(route), np.int64)
        """The bytes of each partition."""
        self.rows = self.size = 0
        self.repeated = 0.0
        """The bytes of the parts that have all the rows again. Infinite if an output lacks one."""
        self.hottest: dict[int, HotKey] = {}
        """By partition, its largest key that is known."""
        self.is_closed = False
        """Whether it has all its splits."""
        self._members: list[tuple[Order, Output]] = []
        self._unmeasured = 0
        self._hot = Counter[int]()

    @property
    def is_measured(self) -> bool:
        return self.is_closed and not self._unmeasured

    def outputs(self) -> list[Output]:
        """They are in an order that does not depend on when any task ended."""
        self._members.sort(key=itemgetter(0))
        return [output for _, output in self._members]

    def expect(self, order: Order, output: Output) -> None:
        self._members.append((order, output))
        self._unmeasured += 1

    def measure(self, output: Output, measured: TaskOutput) -> None:
        output.measured, output.offsets = measured, memoryview(measured.offsets).cast("q")
        self._unmeasured -= 1
        offsets = np.frombuffer(measured.offsets, np.int64)
        self.sizes += offsets[1:] - offsets[:-1]
        self.rows, self.size = self.rows + measured.rows, self.size + output.size()
        self.repeated += measured.repeated or (inf if measured.rows else 0)
        for key in measured.hot:
            assert isinstance(self.route, ByHash)
            self._hot[key.position] += key.size
            partition, size = self.route.partition(key.position), self._hot[key.position]
            if size >= self.hottest.get(partition, key).size:
                self.hottest[partition] = HotKey(key.position, size, key.text)


@dataclass(frozen=True, slots=True)
class Read:
    """What one split takes of a relation: partitions `first` up to `end` of some outputs."""

    relation: "Relation"
    bundle: Bundle
    size: int
    first: int = 0
    end: int = -1
    """By default, each output's last."""
    is_broadcast: bool = False
    is_repeated: bool = False
    """Whether to read part `end`, which repeats all the others."""

    @property
    def parts(self) -> tuple[int, int]:
        end = parts_of(self.relation.datasets[0].route) if self.end < 0 else self.end
        return (end, end + 1) if self.is_repeated else (self.first, end)


class Relation:
    """Measured datasets, under the name by which some SQL reads them."""

    def __init__(self, name: str, columns: tuple[Column, ...], datasets: Sequence[Dataset]) -> None:
        self.name, self.columns, self.datasets = name, columns, datasets
        self.outputs: list[Output] = []
        """Those that have any rows."""
        self.rows = sum(dataset.rows for dataset in datasets)
        self.size = sum(dataset.size for dataset in datasets)
        self._is_repeated = (repeated := sum(dataset.repeated for dataset in datasets)) < inf
        self.whole_size = int(repeated) if self._is_repeated else self.size
        self._bundles: dict[tuple[int, int], Bundle] = {}

    @classmethod
    def of(
        cls, name: str, columns: tuple[Column, ...], datasets: Sequence[Dataset]
    ) -> Planning["Relation"]:
        def take(output: Output) -> None:
            if output.size():
                relation.outputs.append(output)

        relation = cls(name, columns, datasets)
        for dataset in datasets:
            yield from for_each(dataset.outputs(), take)
        return relation

    def bundle(self, start: int = 0, stop: int | None = None) -> Bundle:
        """The outputs from `start` up to `stop`."""
        span = start, len(self.outputs) if stop is None else min(stop, len(self.outputs))
        if span not in self._bundles:
            self._bundles[span] = Bundle(self.outputs[start:stop])
        return self._bundles[span]

    def sort_by_holder(self) -> Planning[None]:
        """Makes each later bundle lie on few workers, so that its reader has few to call on."""
        held = defaultdict[str, list[Output]](list)
        yield from for_each(self.outputs, lambda o: held[min(o.holders, default="")].append(o))
        self.outputs = list(chain.from_iterable(map(held.__getitem__, sorted(held))))
        self._bundles.clear()

    def size_of(self, first: int, end: int) -> int:
        return sum(int(dataset.sizes[first:end].sum()) for dataset in self.datasets)

    def whole(self, *, is_broadcast: bool = False) -> Read:
        """All its rows. They are read from one part, if each output repeats them there."""
        return Read(self, self.bundle(), self.whole_size, 0, -1, is_broadcast, self._is_repeated)

    def partitions(self, first: int, end: int) -> Read:
        return Read(self, self.bundle(), self.size_of(first, end), first, end)

    def samples(self) -> list[tuple[bytes, float]]:
        """Some keys of a range's rows, each with about how many bytes it stands for."""
        stride = len(self.outputs) // MOST_SAMPLES + 1
        return [
            (key, stride * output.size() / len(output.measured.samples))
            for output in self.outputs[::stride]
            if output.measured
            for key in output.measured.samples
        ]
