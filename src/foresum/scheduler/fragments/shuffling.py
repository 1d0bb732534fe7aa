"""Dividing measured partitions among the tasks that read them.

Neighbouring partitions make one task, up to a size that follows from the bytes of all. Three cases
need more:

- **Too many sources.** If each reader would call on hundreds of outputs, relays come between. A
  relay reads a band of partitions from some of the outputs, and cuts it finer. Of n outputs, a
  relay and a reader then each call on about √n.
- **A partition that is too large** is cut finer in the same way. A sort always begins as one
  partition, and its relays cut it at keys that its outputs have sampled.
- **A hot key** cannot be cut by its hash. If the fragment allows, its large side is shared out by
  source, and each share reads the other sides' partition whole. If one task must see the whole
  key, as for an aggregation by it, such shares thin its rows first. Otherwise the key is named.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from math import ceil, isqrt, log2
from typing import NamedTuple

from msgspec.structs import replace

from foresum.model.causes import Sorted
from foresum.model.messages.exchange import ByHash, ByRange, HotKey, Together
from foresum.model.table import Column
from foresum.model.tuning import ExchangeTuning
from foresum.scheduler.fragments.datasets import MOST_SAMPLES, Dataset, Order, Read, Relation
from foresum.scheduler.fragments.stage import Program, Stage
from foresum.scheduler.fragments.stepping import MOVE, WAIT, Planning

MOST_LEVELS = 3
"""Of relays, between a writer and a reader."""


def measured(*datasets: Dataset) -> Planning[None]:
    while not all(dataset.is_measured for dataset in datasets):
        yield WAIT


def partitions_for(tasks: float, tuning: ExchangeTuning) -> int:
    """Enough to deal them evenly. Each costs every writer and reader some microseconds."""
    return min(ceil(3 * tasks) + 1, tuning.most_partitions)


def samples_for(tasks: float) -> int:
    return min(ceil(MOST_SAMPLES / max(1, tasks)), 128)


def in_mb(size: float) -> str:
    return f"{size / 2**20:,.{0 if size >= 10 << 20 else 2}f} MB"


@dataclass
class Relays:
    """The stages that move one fragment's inputs, and change no row."""

    fragment: int
    tuning: ExchangeTuning
    new_stage: Callable[[Program], Stage]

    def __post_init__(self) -> None:
        self._stages: dict[tuple[str, tuple[Column, ...]], Stage] = {}

    def stage(self, relation: Relation) -> Stage:
        """A relation that has been thinned keeps its name, but may have other columns."""
        if (key := (relation.name, relation.columns)) not in self._stages:
            program = Program(self.fragment, f"FROM {relation.name}", relation.columns)
            self._stages[key] = self.new_stage(program)
        return self._stages[key]

    def merged(self, relation: Relation, most: int) -> Planning[Relation]:
        """The same rows in at most so many outputs, by a tree of relays."""
        while len(relation.outputs) > most:
            into, step = Dataset(Together()), self.tuning.most_sources
            for start in range(0, len(relation.outputs), step):
                bundle = relation.bundle(start, start + step)
                size = sum(output.size() for output in bundle.outputs)
                self.stage(relation).add_split(into, (start,), size, [Read(relation, bundle, size)])
                yield MOVE
            into.is_closed = True
            yield from measured(into)
            relation = yield from Relation.of(relation.name, relation.columns, [into])
        return relation


class Thinner(NamedTuple):
    """The programs of a `Thinning`."""

    share: Program
    is_alone: bool
    then: Program | None


@dataclass(frozen=True)
class Consumer:
    """The stage that reads an exchange, with all that dividing its work needs."""

    stage: Stage
    into: Dataset
    task_size: float
    splittable: frozenset[str]
    """The relations whose rows may be shared out in any way."""
    thinners: Mapping[str, Thinner]
    key: str
    """What to call the exchange's keys in a message."""
    relays: Relays
    spawn: Callable[[Planning[None]], None]
    name_skew: Callable[[str], None]


class Shuffle:
    """One level of an exchange: relations that are cut into the same partitions."""

    def __init__(self, consumer: Consumer, sides: Sequence[Relation], order: Order = ()) -> None:
        self._consumer, self._sides, self._order = consumer, sides, order
        self._tuning, self._target = consumer.relays.tuning, consumer.task_size
        self._datasets = [dataset for side in sides for dataset in side.datasets]
        self._sources = sum(len(side.outputs) for side in sides)
        self._open_bands = 0

    def divide(self) -> Planning[None]:
        """Ends once the consumer has a split for every row. It has at least one."""
        may_relay = len(self._order) < MOST_LEVELS
        is_wide = may_relay and self._has_too_many_sources()
        for side in self._sides if is_wide else ():
            yield from side.sort_by_holder()
        limit = self._target * (isqrt(self._sources) if is_wide else 1)
        sizes = sum((dataset.sizes for dataset in self._datasets[1:]), self._datasets[0].sizes)
        sizes = sizes[: self._datasets[0].route.count]
        most = 4 * self._target if len(sizes) == 1 else self._tuning.task_bytes
        for first, end, size in runs_of(sizes.tolist(), limit):
            hot = self._hottest(first) if size > 2 * limit else None
            is_large = size - (hot.size if hot else 0) > max(most, 2 * self._target)
            if may_relay and (is_large or (is_wide and not hot)):
                self._open_bands += 1
                self._consumer.spawn(self._relay(first, end, size))
            else:
                yield from self._add_splits(first, end, size, hot)
            yield MOVE
        while self._open_bands:
            yield WAIT

    def _has_too_many_sources(self) -> bool:
        """One call fetches all that a worker holds, so a small pool needs relays less soon."""
        if self._sources <= (most := self._tuning.most_sources):
            return False
        mean = sum(side.size for side in self._sides) / self._datasets[0].route.count
        if self._sources > 4 * most or mean > 2 * self._target:  # the latter need relays anyway
            return True
        holders = (name for side in self._sides for each in side.outputs for name in each.holders)
        return len(set(holders)) > most / 2

    def _add_splits(self, first: int, end: int, size: int, hot: HotKey | None) -> Planning[None]:
        order, reads = (*self._order, first), [side.partitions(first, end) for side in self._sides]
        if self._to_thin(reads, hot):
            self._open_bands += 1
            self._consumer.spawn(self._thin(order, reads, hot))
        else:
            yield from self._assign(order, reads, hot)

    def _assign(self, order: Order, reads: list[Read], hot: HotKey | None) -> Planning[None]:
        consumer, size = self._consumer, sum(read.size for read in reads)
        *others, large = sorted(
            reads, key=lambda r: (r.relation.name in consumer.splittable, r.size)
        )
        rest = size - large.size
        if large.relation.name not in consumer.splittable or large.size <= 2 * max(
            self._target, rest
        ):
            skew = self._judge(size, hot)
            consumer.stage.add_split(consumer.into, order, size, reads, skew=skew)
            return
        yield from self._share(consumer.stage, consumer.into, order, large, others, hot)

    def _share(
        self,
        stage: Stage,
        into: Dataset,
        order: Order,
        large: Read,
        others: list[Read],
        hot: HotKey | None,
    ) -> Planning[None]:
        """Adds splits that each have some of the sources of `large`, and the others whole."""
        side, first, end, rest = large.relation, large.first, large.end, sum(r.size for r in others)
        skew, sizes = self._judge(rest, hot), [output.size(first, end) for output in side.outputs]
        for start, stop, own in runs_of(sizes, max(self._target, rest)):
            share = [Read(side, side.bundle(start, stop), own, first, end), *others]
            stage.add_split(into, (*order, start), own + rest, share, skew=skew)
            yield MOVE

    def _to_thin(self, reads: list[Read], hot: HotKey | None) -> Read | None:
        """Gives the side to thin next. Those that need no other come first."""
        thinners, size = self._consumer.thinners, sum(read.size for read in reads)
        if not hot and size <= self._tuning.task_bytes:
            return None

        def pays(read: Read) -> bool:
            if read.relation not in self._sides or read.relation.name not in thinners:
                return False
            rest = 0 if thinners[read.relation.name].is_alone else size - read.size
            return read.size > 2 * max(self._target, rest)

        return max(
            filter(pays, reads), key=lambda r: thinners[r.relation.name].is_alone, default=None
        )

    def _thin(self, order: Order, reads: list[Read], hot: HotKey | None) -> Planning[None]:
        consumer, then = self._consumer, None
        while not then and (large := self._to_thin(reads, hot)):
            name, into = large.relation.name, Dataset(Together())
            program, is_alone, then = consumer.thinners[name]
            stage, reads = consumer.relays.new_stage(program), [r for r in reads if r is not large]
            yield from self._share(stage, into, order, large, [] if is_alone else reads, hot)
            into.is_closed = True
            yield from measured(into)
            thinned = yield from Relation.of(name, program.columns, [into])
            thinned = yield from consumer.relays.merged(thinned, self._tuning.most_sources)
            reads = [thinned.whole(), *reads]
        if then:
            size, stage = sum(read.size for read in reads), consumer.relays.new_stage(then)
            stage.add_split(consumer.into, order, size, reads, skew=self._judge(size, hot))
        else:
            yield from self._assign(order, reads, hot)
        self._open_bands -= 1

    def _judge(self, size: int, hot: HotKey | None) -> str:
        """Names the key for which a task must read `size` bytes, if that holds the job up."""
        key, most = self._consumer.key, self._tuning.one_node_bytes
        is_ordinary = not hot and size <= self._tuning.task_bytes  # so no split has been tried
        if is_ordinary or not (size > most or (hot and min(hot.size, size) > 4 * self._target)):
            return ""
        which = f"the key {key} = {hot.text}" if hot and hot.text else f"one value of {key}"
        skew = f"{which} has {in_mb(hot.size if hot else size)} of rows, which cannot be split"
        if size > most:
            raise Sorted(f"{skew}, and one worker takes at most {in_mb(most)}. Filter it out")
        self._consumer.name_skew(skew)
        return skew

    def _relay(self, first: int, end: int, size: int) -> Planning[None]:
        """Cut a band of partitions finer, and then divide that."""
        count, relayed = partitions_for(size / self._target, self._tuning), []
        for side in self._sides:
            into, own = Dataset(self._finer(side, first, end, count)), side.size_of(first, end)
            # A power of two lets most bands share their bundles.
            fitting = len(side.outputs) * self._target / max(1, own)
            step = min(1 << round(log2(max(1, fitting))), self._tuning.most_sources)
            for start in range(0, len(side.outputs) * bool(own), step):
                bundle = side.bundle(start, start + step)
                share = own * len(bundle.outputs) // len(side.outputs)
                reads = [Read(side, bundle, share, first, end)]
                self._consumer.relays.stage(side).add_split(into, (start,), share, reads)
                yield MOVE
            into.is_closed = True
            relayed.append(into)
        yield from measured(*relayed)
        sides = []
        for side, into in zip(self._sides, relayed, strict=True):
            sides.append((yield from Relation.of(side.name, side.columns, [into])))
        yield from Shuffle(self._consumer, sides, (*self._order, first)).divide()
        self._open_bands -= 1

    def _finer(self, side: Relation, first: int, end: int, count: int) -> ByHash | ByRange:
        routes = [dataset.route for dataset in side.datasets]
        if isinstance(route := routes[0], ByHash):
            spreads = any(isinstance(each, ByHash) and each.spreads_nulls for each in routes)
            return ByHash(route.keys, count, spreads, route.start(first), route.start(end))
        assert isinstance(route, ByRange)
        samples = self._samples_in(route, first, end)
        below = list(accumulate(weight for _, weight in samples))
        places = (bisect_left(below, below[-1] * n / count) for n in range(1, count) if below)
        cuts = Counter(samples[place][0] for place in places)
        # A key that fills several ranges gets one to itself.
        ends = (key + b"\0" for key, ranges in cuts.items() if ranges > 1)
        return replace(route, cuts=tuple(sorted({*cuts, *ends})), samples=samples_for(count))

    def _hottest(self, partition: int) -> HotKey | None:
        """The partition's largest key, on all sides together."""
        if isinstance(route := self._datasets[0].route, ByRange):
            keys = {key for key, _ in self._samples_in(route, partition, partition + 1)}
            size = sum(side.size_of(partition, partition + 1) for side in self._sides)
            return HotKey(0, size, "") if len(keys) == 1 and self._order else None
        found: dict[int, HotKey] = {}
        for dataset in self._datasets:
            if key := dataset.hottest.get(partition):
                before = found[key.position].size if key.position in found else 0
                found[key.position] = replace(key, size=key.size + before)
        return max(found.values(), key=lambda key: key.size, default=None)

    @cached_property
    def _samples(self) -> list[tuple[bytes, float]]:
        return sorted(sample for side in self._sides for sample in side.samples())

    def _samples_in(self, route: ByRange, first: int, end: int) -> list[tuple[bytes, float]]:
        start = bisect_left(self._samples, (route.cuts[first - 1],)) if first else 0
        stop = bisect_left(self._samples, (route.cuts[end - 1],)) if end < route.count else None
        return self._samples[start:stop]


def runs_of(sizes: Sequence[int], limit: float) -> Iterator[tuple[int, int, int]]:
    """Neighbours whose sizes add up to about `limit`: the first, the end, and their size.

    A run that falls short or goes over is made up for by the next, so there are about as many runs
    as limits in the total. An item that is over the limit by itself is alone. Empty items at the
    start of a run are left out, but there is always a run.
    """
    first, total, owed = 0, 0, 0.0
    for place, size in enumerate(sizes):
        if total and (total + size / 2 > limit + owed or max(size, sizes[first]) > limit):
            yield first, place, total
            owed = 0 if max(size, sizes[first]) > limit else owed + limit - total
            total = 0
        first, total = first if total else place, total + size
    if total or not any(sizes):
        yield first, len(sizes), total
