"""Runs a graph of fragments, and decides each one's shape once its inputs have been measured.

A fragment's width follows the bytes that it reads, and the size that the pool had when the job
began. So the job has the same splits under any owner, and a new owner takes over the outputs that
the workers still hold.

The large side of a join waits until the other side has been measured. If that is small, it is
broadcast, and the join runs inside the large side's own tasks, whose rows then never move.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from math import inf

import pyarrow as pa
from msgspec import structs

from foresum.model.errors import QueryError
from foresum.model.exchange import (
    AnyRoute,
    ByHash,
    ByRange,
    ChunkRead,
    ToAnswer,
    ToFilter,
    Together,
    over,
)
from foresum.model.fragments import Fragment, FragmentGraph, Input, KeyFilter, TableRead
from foresum.model.snapshot import Answer
from foresum.model.unload import Destination
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.fragments.copying import Copies
from foresum.scheduler.fragments.datasets import Dataset, Read, Relation
from foresum.scheduler.fragments.forecast import Forecast, TableScan
from foresum.scheduler.fragments.inheriting import Inheritance
from foresum.scheduler.fragments.shuffling import (
    Consumer,
    Relays,
    Shuffle,
    in_mb,
    measured,
    samples_for,
)
from foresum.scheduler.fragments.sizing import Sizing
from foresum.scheduler.fragments.stage import SERVED_BYTES, Outputs, Program, Stage
from foresum.scheduler.fragments.stepping import MOVE, WAIT, Planning, Stepper
from foresum.scheduler.pool import Machine

SILENCE = 3.0
"""The seconds past a holder's due report, after which its outputs count as lost."""
INLINE_BYTES = 1 << 20
"""An answer that one task makes is sent in its outcome, up to this size."""
FILTER_BITS, LEAST_FILTER_BITS, MOST_FILTER_BYTES = 16, 6, 16 << 20
"""A Bloom filter's bits for each key, the fewest with which it is of use, and its largest size."""
FRAME_ROWS = 16
"""Frames with fewer rows than this are mostly headers."""
TAIL_GRAINS = 4
"""An input of up to so many times `grain_bytes` is not worth a further exchange."""
FILTERED_BYTES = 64
"""A filter is built only if so many bytes would pass it for each of its keys."""


@dataclass(frozen=True)
class Pipeline:
    """One or more fragments that run in the same tasks, and the rows that those tasks share out."""

    program: Program
    size: float
    scan: TableScan | None = None
    sides: Sequence[Relation] = ()
    splittable: frozenset[str] = frozenset()
    key: str = ""

    @property
    def shared(self) -> int:
        """The bytes that every task reads."""
        return sum(read.size for read in self.program.wholes)


class FragmentExecution:
    """An `Execution`. It has no I/O and no clock. A refusal is a `QueryError` from `step`."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        graph: FragmentGraph,
        scans: Mapping[int, TableScan],
        lookups: Mapping[str, str],
        lookup_bytes: int,
        finish: Callable[[Answer], None],
        is_resumed: bool = False,
        files: Destination | None = None,
    ) -> None:
        """`scans` are by fragment, and `lookups` has each small table's blob id, by its name.

        Whatever is within `lookup_bytes` may be broadcast. `finish` is called once, with no
        headline rows. A job that `is_resumed` first asks the workers what they hold of it.
        """
        self._dispatcher, self._graph, self._scans = dispatcher, graph, scans
        self._lookups, self._lookup_bytes, self._finish = lookups, lookup_bytes, finish
        self._tuning = dispatcher.tuning.exchange
        self._to_answer = ToAnswer(0, files, tuple(c.name for c in graph.columns if files))
        self._outputs = Outputs()
        self._inheritance = Inheritance(dispatcher, self._outputs) if is_resumed else None
        self._copies = Copies(dispatcher, self._outputs.lineage)
        self._stages: list[Stage] = []
        self._datasets: dict[int, Dataset] = {}
        """The output of each fragment that has begun."""
        self._stepper, self._next_roll_call = Stepper(), 0.0
        self._stepper.spawn(self._begin())
        self.skew: list[str] = []
        """In words, each key that could not be split."""

    @property
    def scanned(self) -> tuple[int, int]:
        """How many chunks have been read, and how many must be. Each counts once for each scan."""
        return self._outputs.chunks_read, sum(len(scan.chunks) for scan in self._scans.values())

    def step(self, now: float) -> float:
        if self._inheritance and not self._inheritance.step(now):
            return inf
        has_moved = self._stepper.step()
        if self._stepper.is_done:  # the answer has been given
            return inf
        self._dispatcher.need = self._outputs.cpu_left / max(1, len(self._dispatcher.machines))
        if now >= self._next_roll_call:
            self._write_off_silent_holders(now)
        self._outputs.effort = 0
        for stage in self._stages:
            stage.schedule(now)
        return now if self._copies.step(now) or has_moved else inf

    def lose(self, machine: Machine, now: float) -> None:
        self._outputs.lineage.lose(machine.name)

    def progress(self) -> str:
        busy = [stage for stage in self._stages if not stage.is_done]
        if not busy:
            return ""
        if files := [path for stage in busy for path in stage.stranded_files()]:
            return f"waiting for a worker that can read {files[0]}"
        done, wanted = sum(len(s.done) for s in busy), sum(len(s.wanted) for s in busy)
        number, count = busy[-1].program.fragment + 1, len(self._graph.fragments)
        setbacks = [f"trying again: {stage.setback}" for stage in busy if stage.setback]
        state = f"fragment {number} of {count}: {done:,} of {wanted:,} tasks are done"
        return "; ".join([state, *self.skew[:3], *setbacks[:1]])

    def _write_off_silent_holders(self, now: float) -> None:
        """A frozen worker's link stays open, and a fetch from it would wait long to fail."""
        self._next_roll_call, lineage = now + SILENCE / 6, self._outputs.lineage
        for name, machine in self._dispatcher.machines.items():
            if machine.is_silent(now - SILENCE) and lineage.is_holder(name):
                self._dispatcher.note(f"{name} is silent, so its outputs are made again")
                lineage.lose(name)
                for stage in self._stages:
                    stage.recall_readers(name)

    def _new_stage(self, program: Program) -> Stage:
        self._stages.append(Stage(self._dispatcher, self._outputs, program))
        return self._stages[-1]

    def _relays(self, fragment: Fragment) -> Relays:
        return Relays(fragment.id, self._tuning, self._new_stage)

    def _begin(self) -> Planning[None]:
        while not self._dispatcher.machines:
            yield WAIT
        self._outputs.workers = self._outputs.workers or len(self._dispatcher.machines)
        self._sizing = Sizing(self._tuning, self._outputs.workers)
        self._forecast = forecast = Forecast(self._graph, self._scans, self._sizing)
        waiting = {read.fragments[0] for read in (forecast.large_sides | forecast.tails).values()}
        for fragment in self._graph.fragments:
            if fragment.id not in waiting:
                self._stepper.spawn(self._run(fragment))
        self._stepper.spawn(self._conclude())

    def _conclude(self) -> Planning[None]:
        last = self._graph.fragments[-1]
        (dataset,) = yield from self._measured([last.id])
        parts = [self._outputs.answers[output] for output in dataset.outputs()]
        cells = pa.concat_tables(
            [part.digest for part in parts if part.digest] or [parts[0].digest]
        )
        self._finish(Answer(cells, [], True, [page for part in parts for page in part.pages]))

    def _run(self, fragment: Fragment) -> Planning[None]:
        pipeline = yield from self._pipeline(fragment)
        yield from self._launch(fragment, pipeline)

    def _measured(
        self, fragments: Collection[int], most: float = inf, refusal: str = ""
    ) -> Planning[list[Dataset]]:
        """Waits for the fragments' outputs. It refuses the job once they pass `most` bytes."""
        while True:
            begun = [self._datasets[id] for id in fragments if id in self._datasets]
            if sum(dataset.size for dataset in begun) > most:
                raise QueryError(refusal)
            if len(begun) == len(fragments) and all(dataset.is_measured for dataset in begun):
                return begun
            yield WAIT

    def _relation(
        self, fragment: Fragment, read: Input, most: float = inf, refusal: str = ""
    ) -> Planning[Relation]:
        datasets = yield from self._measured(read.fragments, most, refusal)
        columns = self._graph.fragments[read.fragments[0]].columns
        return (yield from Relation.of(_name(fragment, read.relation), columns, datasets))

    def _pipeline(self, fragment: Fragment) -> Planning[Pipeline]:
        """Waits until the fragment can run, or until it is known to run in its input's tasks."""
        large, wholes, sides = self._forecast.large_sides.get(fragment.id), [], []
        if not large and (fused := (yield from self._in_one_task(fragment))):
            return fused
        for read in fragment.inputs:
            if read.is_whole:
                wholes.append((yield from self._relation(fragment, read, *self._cap(fragment))))
        for read in fragment.inputs:
            if not read.is_whole and read is not large:
                sides.append((yield from self._relation(fragment, read)))
        if large:
            producer = self._graph.fragments[large.fragments[0]]
            below = yield from self._pipeline(producer)
            small, has_filter = sum(side.whole_size for side in sides), bool(producer.output.filter)
            if self._sizing.broadcasts(small, below.shared, below.size, has_filter=has_filter):
                tasks = self._tasks(below, small)
                reads = yield from self._wholes(fragment, [*wholes, *sides], tasks)
                program = self._program(fragment, reads, {large.relation: below.program})
                return replace(below, program=program)
            yield from self._launch(producer, below)
            sides.append((yield from self._relation(fragment, large)))
        scan = self._scans[fragment.id] if fragment.scan else None
        size = self._forecast.sizes[fragment.id] if scan else sum(side.size for side in sides)
        reads = yield from self._wholes(fragment, wholes, self._sizing.tasks(size))
        program = self._program(fragment, reads, {})
        hashed = [read for read in fragment.inputs if not read.is_whole]
        splittable = frozenset(_name(fragment, read.relation) for read in hashed if read.may_split)
        labels = (self._graph.fragments[read.fragments[0]].output.labels for read in hashed)
        key = ", ".join(next(filter(None, labels), ["its keys"]))
        return Pipeline(program, size, scan, sides, splittable, key)

    def _in_one_task(self, fragment: Fragment) -> Planning[Pipeline | None]:
        """Fuses the fragment with the one before, if that reads little. Otherwise begins that."""
        if (tail := self._forecast.tails.get(fragment.id)) is None:
            return None
        below = yield from self._pipeline(producer := self._graph.fragments[tail.fragments[0]])
        most = min(TAIL_GRAINS * self._tuning.grain_bytes, self._cap(fragment)[0])
        if below.scan or sum(side.whole_size for side in below.sides) + below.shared > most:
            yield from self._launch(producer, below)
            return None
        sides = yield from self._wholes(producer, below.sides, 1)
        first = replace(below.program, wholes=(*below.program.wholes, *sides))
        return Pipeline(self._program(fragment, [], {tail.relation: first}), 0)

    def _cap(self, fragment: Fragment) -> tuple[int, str]:
        """The most bytes that each whole input may have, and the words of the refusal."""
        most, where = max(self._tuning.broadcast_bytes, self._lookup_bytes), "to every worker"
        if fragment.is_single:
            most, where = self._tuning.one_node_bytes, "to one worker"
        why = f"{fragment.last_resort or 'the query'} must bring over {in_mb(most)} of rows {where}"
        return most, f"{why}, which is the limit. Filter or aggregate the rows first"

    def _tasks(self, pipeline: Pipeline, more_shared: int = 0) -> int:
        shared = pipeline.shared + more_shared
        return self._sizing.tasks(pipeline.size, shared, is_scan=bool(pipeline.scan))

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
            is_shared = tasks > 1 and (
                tasks * len(whole.outputs) > 4 * most
                or served > SERVED_BYTES
                or (tasks / self._sizing.workers - 1) * whole.size > 8 * self._tuning.grain_bytes
            )
            merged = yield from relays.merged(whole, 1 if is_shared else most)
            reads.append(merged.whole(is_broadcast=is_shared))
        return reads

    def _program(self, fragment: Fragment, reads: list[Read], inner: dict[str, Program]) -> Program:
        """`reads` are its whole inputs, and `inner` has those that its tasks compute themselves."""
        named: list[Input | TableRead] = [*fragment.inputs, *fragment.lookups]
        lookups = {_name(fragment, r.relation): self._lookups[r.table] for r in fragment.lookups}
        scan = None
        if read := fragment.scan:
            named.append(read)
            columns, layout = tuple(c.name for c in read.columns), self._scans[fragment.id].layout
            scan = ChunkRead(_name(fragment, read.relation), columns, layout, [])
        relations = {each.relation: f"FROM {_name(fragment, each.relation)}" for each in named}
        for name, program in inner.items():
            relations[name], scan = program.sql, program.scan
            reads += program.wholes
            lookups |= program.lookups
        sql = over(relations, fragment.sql)
        passing = fragment.passing_sql and over(relations, fragment.passing_sql)
        return Program(
            fragment.id, sql, fragment.columns, scan, tuple(reads), lookups, None, passing
        )

    def _launch(self, fragment: Fragment, pipeline: Pipeline) -> Planning[None]:
        """Ends once the fragment has all its splits."""
        program, tasks = pipeline.program, self._tasks(pipeline)
        target = max(pipeline.size / tasks, self._tuning.grain_bytes / 2)
        if (keys := fragment.output.filter) and tasks > 2:
            bloom = yield from self._filter(fragment, keys, pipeline.size, tasks)
            if bloom:  # most rows are about to be dropped, so to group them first would be waste
                sql = program.passing_sql or program.sql
                program = replace(program, sql=sql, test=(keys.keys, bloom), passing_sql=None)
        stage = self._new_stage(program)
        rows = pipeline.scan.rows if pipeline.scan else sum(side.rows for side in pipeline.sides)
        stage.rows_per_byte = rows / max(1, pipeline.size)
        into = self._datasets[fragment.id] = Dataset(self._route(fragment, tasks))
        if pipeline.scan:
            assert program.scan
            stage.version = pipeline.scan.version
            splits = pipeline.scan.splits(program.scan.columns, target)
            for number, (chunks, size) in enumerate(splits):
                stage.add_split(into, (number,), size, chunks=chunks)
                yield MOVE
        elif pipeline.sides:
            consumer = Consumer(
                stage,
                into,
                min(target, self._tuning.task_bytes),
                pipeline.splittable,
                pipeline.key,
                self._relays(fragment),
                self._stepper.spawn,
                self._name_skew,
            )
            yield from Shuffle(consumer, pipeline.sides).divide()
        else:
            stage.add_split(into, (), 0)
        into.is_closed = True
        if isinstance(into.route, ToAnswer) and len(stage.wanted) == 1:
            into.route = structs.replace(self._to_answer, inline_bytes=INLINE_BYTES)

    def _route(self, fragment: Fragment, tasks: float) -> AnyRoute:
        output = fragment.output
        if fragment is self._graph.fragments[-1]:
            return self._to_answer
        if output.kind == "hash":
            count = self._forecast.partitions[fragment.id]
            few = self._tuning.task_bytes / (8 * len(fragment.columns)) / tasks
            whole_rows = (
                int(2 * few) if fragment.id in self._forecast.read_whole else FRAME_ROWS * count
            )
            return ByHash(output.keys, count, output.spreads_nulls, whole_rows=whole_rows)
        if output.kind == "range":
            return ByRange(output.keys[0], (), samples_for(tasks))
        return Together()

    def _filter(
        self, fragment: Fragment, keys: KeyFilter, size: float, tasks: int
    ) -> Planning[Read | None]:
        """A Bloom filter of the rare side's keys, if they are few enough to make one pay."""
        rare = yield from self._relation(fragment, Input("rare_side", keys.fragments, True))
        room = 8 * MOST_FILTER_BYTES
        if rare.rows * FILTERED_BYTES > size or rare.rows * LEAST_FILTER_BITS > room:
            return None
        if rare.size > 4 * self._tuning.task_bytes:
            return None
        rare = yield from self._relays(fragment).merged(rare, self._tuning.most_sources)
        words = max(1, min(rare.rows * FILTER_BITS, room) // 64)
        into = Dataset(ToFilter(keys.their_keys, words))
        stage = self._new_stage(Program(fragment.id, f"FROM {rare.name}", rare.columns))
        stage.add_split(into, (), rare.size, [rare.whole()])
        into.is_closed = True
        yield from measured(into)
        bloom = yield from Relation.of("filter", (), [into])
        (read,) = yield from self._wholes(fragment, [bloom], tasks)
        return read

    def _name_skew(self, words: str) -> None:
        self.skew.append(words)
        self._dispatcher.note(words)


def _name(fragment: Fragment, relation: str) -> str:
    """A name that no other fragment in the same task has."""
    return f"_f{fragment.id}_{relation}"
