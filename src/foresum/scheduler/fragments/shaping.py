"""Deciding each fragment's shape, once its inputs have been measured.

A fragment's width follows the bytes that it reads, and the size that the pool had when the job
began. So the job has the same splits under any owner, and a new owner takes over the outputs that
the workers still hold.

The large side of a join waits until the other side has been measured. If that is small, it is
broadcast, and the join runs inside the large side's own tasks, whose rows then never move.
Otherwise a Bloom filter of its keys may tell which rows can have no match. Those are dropped or,
if the join keeps them, are joined to nothing in a second scan, and so do not move either.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from math import inf

import pyarrow as pa
from msgspec import structs

from foresum.model.errors import QueryError
from foresum.model.fragments import Fragment, Input
from foresum.model.messages.exchange import (
    AnyRoute,
    ByHash,
    ByRange,
    KeyTest,
    ToAnswer,
    ToFilter,
    Together,
    parts_of,
)
from foresum.model.snapshot import Answer
from foresum.model.synopses.shards import Sharding
from foresum.model.table import Column
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.fragments.colocating import colocations
from foresum.scheduler.fragments.copying import STEADY_LOSSES
from foresum.scheduler.fragments.datasets import Dataset, Read, Relation
from foresum.scheduler.fragments.forecast import Forecast, TableScan, row_bytes
from foresum.scheduler.fragments.programs import (
    Work,
    name_of,
    program_of,
    thinners_of,
    with_light_rows,
)
from foresum.scheduler.fragments.releasing import release_outputs
from foresum.scheduler.fragments.shuffling import (
    Consumer,
    Relays,
    Shuffle,
    Thinner,
    in_mb,
    measured,
    samples_for,
)
from foresum.scheduler.fragments.sizing import MOST_WAVES, Sizing
from foresum.scheduler.fragments.stage import SERVED_BYTES, Outputs, Program, Stage
from foresum.scheduler.fragments.stepping import MOVE, WAIT, Planning, Stepper

INLINE_BYTES = 1 << 20
"""An answer that one task makes is sent in its outcome, up to this size."""
FILTER_BITS, LEAST_FILTER_BITS, MOST_FILTER_BYTES = 16, 3, 16 << 20
"""A Bloom filter's bits for each key, the fewest with which it is of use, and its largest size."""
FRAME_ROWS = 16
"""Frames with fewer rows than this are mostly headers."""
TAIL_GRAINS = 4
"""An input of up to so many times `grain_bytes` is not worth a further exchange."""
FILTERED_BYTES = 64
"""A filter is built only if so many bytes would pass it for each of its keys."""
RESCANNED = 4
"""It needs so many times more, if the rows that fail it must be scanned a second time."""


class Misjudged(QueryError):
    """Some rows are too many to be read whole, and another plan may not need them to be."""


class Unwieldy(Misjudged):
    """One worker could still take them, if no other plan will do."""


@dataclass(frozen=True)
class Pipeline:
    """One or more fragments that run in the same tasks, and the rows that those tasks share out."""

    program: Program
    size: float
    scan: TableScan | None = None
    sides: Sequence[Relation] = ()
    splittable: frozenset[str] = frozenset()
    key: str = ""
    staying: Mapping[str, Program] = field(default_factory=dict)
    """By the name of a side, what makes the rows that it lacks, as they have stayed in shards."""
    thinners: Mapping[str, Thinner] = field(default_factory=dict)
    """By the name of a side, what shrinks a share of its hot key."""
    unmatched: "Pipeline | None" = None
    """A scan that gives the rest of its rows: those of a join's side that were left behind."""

    @property
    def shared(self) -> int:
        """The bytes that every task reads."""
        return sum(read.size for read in self.program.wholes)


class Shaper:
    """Makes a graph's stages and their splits, as its `stepper` is stepped."""

    def __init__(
        self, dispatcher: Dispatcher, outputs: Outputs, work: Work, finish: Callable[[Answer], None]
    ) -> None:
        self._dispatcher, self._outputs, self._work = dispatcher, outputs, work
        self._graph, self._tuning = work.graph, dispatcher.tuning.exchange
        self._datasets: dict[int, Dataset] = {}
        """The output of each fragment that has begun."""
        self._staying: dict[int, tuple[Input, ...]] = {}
        """By fragment, its inputs that stay in their shards."""
        self._partial = set[int]()
        """The fragments that make those. Their outputs lack the rows that stay."""
        self._dealt: dict[int, tuple[int, Sharding]] = {}
        """By fragment, the place of the key by which its rows go to shards."""
        self.stages: list[Stage] = []
        self.skew: list[str] = []
        """In words, each key that could not be split."""
        self.stepper = Stepper()
        self.stepper.spawn(self._run_all(finish))

    def _run_all(self, finish: Callable[[Answer], None]) -> Planning[None]:
        while not self._dispatcher.machines:
            yield WAIT
        self._outputs.workers = self._outputs.workers or len(self._dispatcher.machines)
        self._sizing = Sizing(self._tuning, self._outputs.workers)
        self._forecast = forecast = Forecast(self._graph, self._work.scans, self._sizing)
        self._colocate()
        fused = {read.fragments[0] for read in (forecast.large_sides | forecast.tails).values()}
        for fragment in self._graph.fragments:
            if fragment.id not in fused | self._partial:  # their readers begin those
                self.stepper.spawn(self._run(fragment))
        made = self._datasets, self.stages, self._outputs
        self.stepper.spawn(release_outputs(self._graph, *made, self._tuning.task_bytes))
        yield MOVE
        (dataset,) = yield from self._measured([self._graph.fragments[-1].id])
        parts = [self._outputs.answers[output] for output in dataset.outputs()]
        cells = pa.concat_tables([p.digest for p in parts if p.digest] or [parts[0].digest])
        finish(Answer(cells, [], True, [page for part in parts for page in part.pages]))

    def _colocate(self) -> None:
        forecast = self._forecast
        placed = colocations(self._graph, self._work.scans, forecast.sizes, self._tuning)
        for id, (sharding, key, staying) in placed.items():
            hashed = (read for read in self._graph.fragments[id].inputs if not read.is_whole)
            self._dealt |= {each: (key, sharding) for read in hashed for each in read.fragments}
            self._staying[id] = staying
            self._partial.update(read.fragments[0] for read in staying)
            forecast.tails.pop(id, None)
            if staying != (forecast.large_sides.get(id),):
                forecast.large_sides.pop(id, None)

    def _new_stage(self, program: Program) -> Stage:
        self.stages.append(Stage(self._dispatcher, self._outputs, program))
        return self.stages[-1]

    def _relays(self, fragment: Fragment) -> Relays:
        return Relays(fragment.id, self._tuning, self._new_stage)

    def _run(self, fragment: Fragment) -> Planning[None]:
        pipeline = yield from self._pipeline(fragment)
        yield from self._launch(fragment, pipeline)

    def _measured(
        self, fragments: Collection[int], most: float = inf, refusal: QueryError | None = None
    ) -> Planning[list[Dataset]]:
        """Waits for the fragments' outputs. It refuses the job once they pass `most` bytes."""
        while True:
            begun = [self._datasets[id] for id in fragments if id in self._datasets]
            if refusal and sum(dataset.size for dataset in begun) > most:
                raise refusal
            if len(begun) == len(fragments) and all(dataset.is_measured for dataset in begun):
                return begun
            yield WAIT

    def _relation(
        self, fragment: Fragment, read: Input, most: float = inf, refusal: QueryError | None = None
    ) -> Planning[Relation]:
        datasets = yield from self._measured(read.fragments, most, refusal)
        columns = self._graph.fragments[read.fragments[0]].columns
        return (yield from Relation.of(name_of(fragment, read.relation), columns, datasets))

    def _pipeline(self, fragment: Fragment) -> Planning[Pipeline]:
        """Waits until the fragment can run, or until it is known to run in its input's tasks."""
        large, wholes, sides = self._forecast.large_sides.get(fragment.id), [], []
        if not large and (fused := (yield from self._in_one_task(fragment))):
            return fused
        for read in fragment.inputs:
            if read.is_whole:
                wholes.append((yield from self._relation(fragment, read, *self._cap(fragment))))
        stayers, staying = self._staying.get(fragment.id, ()), dict[str, Program]()
        for read in () if large else stayers:
            producer = self._graph.fragments[read.fragments[0]]
            below = yield from self._pipeline(producer)
            staying[name_of(fragment, read.relation)] = below.program
            yield from self._launch(producer, below)
        for read in fragment.inputs:
            if not read.is_whole and read is not large:
                sides.append((yield from self._relation(fragment, read)))
        unmatched = None
        if large:
            producer = self._graph.fragments[large.fragments[0]]
            below = yield from self._pipeline(producer)
            small, has_filter = sum(side.whole_size for side in sides), bool(producer.output.filter)
            pays = self._sizing.broadcasts(small, below.shared, below.size, has_filter=has_filter)
            if pays and small <= self._work.lookup_bytes:
                return (yield from self._fused(fragment, large, below, [*wholes, *sides], small))
            bloom = None if stayers else (yield from self._matches(producer, below, sides))
            if bloom:
                unmatched = yield from self._unmatched(fragment, below, wholes, sides[0], bloom)
                test = _key_test(producer, bloom), bloom
                below = replace(below, program=_tested(below.program, test))
            yield from self._launch(producer, below)
            sides.append((yield from self._relation(fragment, large)))
            if stayers:
                staying[name_of(fragment, large.relation)] = below.program
        scan = self._work.scans[fragment.id] if fragment.scan else None
        size = self._forecast.sizes[fragment.id] if scan else sum(side.size for side in sides)
        size += sum(self._forecast.sizes[read.fragments[0]] for read in stayers)
        reads = yield from self._wholes(fragment, wholes, self._sizing.tasks(size))
        program = program_of(self._work, fragment, reads, {})
        hashed = [read for read in fragment.inputs if not read.is_whole]
        splittable = frozenset(
            name_of(fragment, read.relation) for read in hashed if read.may_split
        )
        labels = (self._graph.fragments[read.fragments[0]].output.labels for read in hashed)
        key = ", ".join(next(filter(None, labels), ["its keys"]))
        thinners = thinners_of(self._work, fragment, reads)
        return Pipeline(program, size, scan, sides, splittable, key, staying, thinners, unmatched)

    def _fused(
        self, fragment: Fragment, large: Input, below: Pipeline, wholes: list[Relation], size: int
    ) -> Planning[Pipeline]:
        """The fragment, run in the tasks of its large side. Each reads `size` more bytes."""
        reads = yield from self._wholes(fragment, wholes, self._tasks(below, size))

        def after(inner: Program) -> Program:
            return program_of(self._work, fragment, [*reads], {large.relation: inner})

        def fused(part: Pipeline) -> Pipeline:
            thinners = {
                name: each._replace(then=each.then and after(each.then))
                for name, each in part.thinners.items()
            }
            unmatched = part.unmatched and fused(part.unmatched)
            return replace(
                part, program=after(part.program), thinners=thinners, unmatched=unmatched
            )

        return fused(below)

    def _matches(
        self, producer: Fragment, below: Pipeline, sides: list[Relation]
    ) -> Planning[Read | None]:
        """For a scan whose rows a join keeps, a Bloom filter of the other side, if one pays."""
        output, tasks = producer.output, self._tasks(below)
        if not (below.scan and output.spreads_nulls and len(sides) == 1 and tasks > 2):
            return None
        routes = [dataset.route for dataset in sides[0].datasets]
        keys, *others = {route.keys for route in routes if isinstance(route, ByHash)}
        if output.filter or others or below.shared * RESCANNED > below.size / tasks:
            return None
        return (yield from self._filter(producer, sides[0], keys, below.size / RESCANNED, tasks))

    def _unmatched(
        self,
        fragment: Fragment,
        below: Pipeline,
        wholes: list[Relation],
        side: Relation,
        bloom: Read,
    ) -> Planning[Pipeline]:
        """The fragment over the large side's rows that fail the filter, and none of the other's."""
        large = self._forecast.large_sides[fragment.id]
        test, rows = _key_test(self._graph.fragments[large.fragments[0]], bloom), below.program
        sql = f"FROM ({rows.passing_sql or rows.sql}) WHERE NOT {test.sql}"
        failing = replace(rows, sql=sql, wholes=(*rows.wholes, bloom), unmatched=test)
        reads = yield from self._wholes(fragment, wholes, self._tasks(below))
        reads.append(Read(side, side.bundle(0, 0), 0))
        program = program_of(self._work, fragment, reads, {large.relation: failing})
        return replace(below, program=program)

    def _in_one_task(self, fragment: Fragment) -> Planning[Pipeline | None]:
        """Fuses the fragment with the one before, if that reads little. Otherwise begins that."""
        if (tail := self._forecast.tails.get(fragment.id)) is None:
            return None
        below = yield from self._pipeline(producer := self._graph.fragments[tail.fragments[0]])
        most = min(TAIL_GRAINS * self._tuning.grain_bytes, self._cap(fragment)[0])
        size = sum(side.whole_size for side in below.sides) + below.shared
        if below.scan or below.staying or below.unmatched or size > most:
            yield from self._launch(producer, below)
            return None
        sides = yield from self._wholes(producer, below.sides, 1)
        first = replace(below.program, wholes=(*below.program.wholes, *sides))
        return Pipeline(program_of(self._work, fragment, [], {tail.relation: first}), 0)

    def _cap(self, fragment: Fragment) -> tuple[int, QueryError]:
        """The most bytes that each whole input may have, and the refusal of more."""
        most, where = max(self._tuning.broadcast_bytes, self._work.lookup_bytes), "to every worker"
        kind = QueryError if fragment.last_resort else Misjudged
        if fragment.is_single:
            limit, where = self._tuning.one_node_bytes, "to one worker"
            most = limit if fragment.last_resort else min(most, limit)
            kind = Unwieldy if most < limit else Misjudged
        why = f"{fragment.last_resort or 'the query'} must bring over {in_mb(most)} of rows {where}"
        return most, kind(f"{why}, which is the limit. Filter or aggregate the rows first")

    def _tasks(self, pipeline: Pipeline, more_shared: int = 0) -> int:
        shared = pipeline.shared + more_shared
        tasks = self._sizing.tasks(pipeline.size, shared, is_scan=bool(pipeline.scan))
        is_losing = self._outputs.lost_workers >= STEADY_LOSSES
        return self._sizing.finer(tasks, pipeline.size, shared) if is_losing else tasks

    def _wholes(
        self, fragment: Fragment, wholes: Sequence[Relation], tasks: int
    ) -> Planning[list[Read]]:
        """How each of so many tasks reads all of each relation.

        A few tasks read it from its makers. For many, a relay first merges it into one output,
        which each worker then copies once and serves.
        """
        relays, most, reads = self._relays(fragment), self._tuning.most_sources, []
        for whole in wholes:
            served = tasks * max((output.size() for output in whole.outputs), default=0)
            is_crowded = tasks * len(whole.outputs) > 4 * most or served > 4 * SERVED_BYTES
            is_long = tasks > 2 * MOST_WAVES * self._sizing.workers
            is_shared = tasks > 1 and (is_crowded or is_long)
            merged = yield from relays.merged(whole, 1 if is_shared else most)
            reads.append(merged.whole(is_broadcast=is_shared))
        return reads

    def _launch(self, fragment: Fragment, pipeline: Pipeline) -> Planning[None]:
        """Ends once the fragment has all its splits."""
        program, tasks = pipeline.program, self._tasks(pipeline)
        if fragment.id in self._partial:
            spread = tuple(each.with_read(kind="spread") for each in program.shards)
            program = replace(program, shards=spread, passing_sql=None)
        keys = fragment.output.filter
        if keys and tasks > 2 and self._partial.isdisjoint([fragment.id, *keys.fragments]):
            rare = yield from self._relation(fragment, Input("rare_side", keys.fragments, True))
            bloom = yield from self._filter(fragment, rare, keys.their_keys, pipeline.size, tasks)
            program = _tested(program, (_key_test(fragment, bloom), bloom)) if bloom else program
        rest = pipeline.unmatched
        every = tasks + (self._tasks(rest) if rest else 0)
        stage = self._stage_of(pipeline, program)
        into = self._datasets[fragment.id] = Dataset(self._route(fragment, every))
        if rest:
            own = _tested(rest.program, program.test) if program.test else rest.program
            (again := self._stage_of(rest, own)).is_second_scan = True
            yield from self._split_scan(again, rest, into)
        if pipeline.scan:
            yield from self._split_scan(stage, pipeline, into)
        elif pipeline.sides:
            if pipeline.staying:
                yield from self._run_on_shards(replace(pipeline, program=program), into)
            consumer = Consumer(
                stage,
                into,
                min(self._target(pipeline), self._tuning.task_bytes),
                pipeline.splittable,
                pipeline.thinners,
                pipeline.key,
                self._relays(fragment),
                self.stepper.spawn,
                self._name_skew,
            )
            yield from Shuffle(consumer, pipeline.sides).divide()
        else:
            stage.add_split(into, (), 0)
        into.is_closed = True
        if isinstance(into.route, ToAnswer) and len(stage.wanted) == 1 and not rest:
            into.route = structs.replace(self._work.answer, inline_bytes=INLINE_BYTES)

    def _target(self, pipeline: Pipeline) -> float:
        """The bytes that each of its tasks should read."""
        return max(pipeline.size / self._tasks(pipeline), self._tuning.grain_bytes / 2)

    def _stage_of(self, pipeline: Pipeline, program: Program) -> Stage:
        stage = self._new_stage(program)
        rows = pipeline.scan.rows if pipeline.scan else sum(side.rows for side in pipeline.sides)
        stage.rows_per_byte = rows / max(1, pipeline.size)
        return stage

    def _split_scan(self, stage: Stage, pipeline: Pipeline, into: Dataset) -> Planning[None]:
        program, target = stage.program, self._target(pipeline)
        assert program.scan and pipeline.scan
        first = (-2,) * stage.is_second_scan
        for sharded in (each for each in program.shards if each.wanted):
            size = pipeline.size / len(sharded.wanted)
            for shards in sharded.groups(target / size):
                stage.add_split(into, (*first, -1, *shards), size * len(shards), shards=shards)
                yield MOVE
        for number, (chunks, size) in enumerate(pipeline.scan.splits(program.scan.columns, target)):
            stage.add_split(into, (*first, number), size, chunks=chunks)
            yield MOVE

    def _run_on_shards(self, pipeline: Pipeline, into: Dataset) -> Planning[None]:
        """Adds a split for each shard, which makes the staying sides and reads what was dealt."""
        sides, program, route = [], pipeline.program, pipeline.sides[0].datasets[0].route
        parts = range(route.count, parts_of(route))
        for side in pipeline.sides:
            dealt = side
            if maker := pipeline.staying.get(side.name):
                dealt = yield from Relation.of(f"{side.name}_dealt", side.columns, side.datasets)
                name = dealt.name if side.size_of(parts.start, parts.stop) else None
                program = with_light_rows(program, side.name, maker, name)
            sides.append(dealt)
        stage, read = self._new_stage(program), program.shards[0].read
        shards = read.slice.homes(read.sharding) if read.slice else range(len(parts))
        for shard in shards:
            part = parts[shard]
            reads = [side.partitions(part, part + 1) for side in sides]
            stage.add_split(into, (part,), pipeline.size / len(shards), reads, shards=(shard,))
            yield MOVE

    def _route(self, fragment: Fragment, tasks: float) -> AnyRoute:
        output = fragment.output
        if fragment is self._graph.fragments[-1]:
            return self._work.answer
        if output.kind == "hash":
            count = self._forecast.partitions[fragment.id]
            whole_rows = FRAME_ROWS * count
            if fragment.id in self._forecast.read_whole:
                whole_rows = int(2 * self._tuning.task_bytes / row_bytes(fragment) / tasks)
            dealt = self._dealt.get(fragment.id)
            by = (output.keys[dealt[0]], dealt[1]) if dealt else None
            return ByHash(output.keys, count, output.spreads_nulls, whole_rows=whole_rows, dealt=by)
        if output.kind == "range":
            return ByRange(output.keys[0], (), samples_for(tasks))
        return Together()

    def _filter(
        self, fragment: Fragment, rare: Relation, keys: tuple[str, ...], size: float, tasks: int
    ) -> Planning[Read | None]:
        """A Bloom filter of the rare side's keys, if they are few enough to make one pay."""
        room = 8 * min(self._work.lookup_bytes, MOST_FILTER_BYTES)
        if rare.rows * FILTERED_BYTES > size or rare.rows * LEAST_FILTER_BITS > room:
            return None
        if rare.size > 4 * self._tuning.task_bytes:
            return None
        rare = yield from self._relays(fragment).merged(rare, self._tuning.most_sources)
        words = max(1, min(rare.rows * FILTER_BITS, room) // 64)
        into = Dataset(ToFilter(keys, words))
        stage = self._new_stage(Program(fragment.id, f"FROM {rare.name}", rare.columns))
        stage.add_split(into, (), rare.size, [rare.whole()])
        into.is_closed = True
        yield from measured(into)
        bloom = yield from Relation.of(name_of(fragment, "filter"), (), [into])
        (read,) = yield from self._wholes(fragment, [bloom], tasks)
        return read

    def _name_skew(self, words: str) -> None:
        self.skew.append(words)
        self._dispatcher.note(words)


def _tested(program: Program, test: tuple[KeyTest, Read]) -> Program:
    """Most rows are about to be dropped, so to group them first would be waste."""
    return replace(program, sql=program.passing_sql or program.sql, test=test, passing_sql=None)


def _key_test(fragment: Fragment, bloom: Read) -> KeyTest:
    output = fragment.output
    keys = output.filter.keys if output.filter else output.keys
    origins = dict(zip(output.keys, output.origins, strict=False))
    is_plain = fragment.scan and len(keys) == 1 and Column(keys[0], "BIGINT") in fragment.columns
    return KeyTest(keys, bloom.relation.name, origins.get(keys[0], "") if is_plain else "")
