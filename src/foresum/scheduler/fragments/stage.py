"""The task set that runs one SQL text over each of its splits."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from math import inf

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from foresum.model.errors import ChunkError, QueryError
from foresum.model.job import ANSWERS_EDITION
from foresum.model.messages.exchange import (
    OUTPUT_PREFIX,
    ChunkRead,
    ExchangeRead,
    KeyTest,
    RunFragment,
    Source,
    TaskOutput,
)
from foresum.model.messages.tasks import Failed, Outcome, Produced, Reduced
from foresum.model.synopses.shards import PREFIX
from foresum.model.table import Chunk, Column
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.fragments.datasets import Dataset, Order, Read, ShardedChunks
from foresum.scheduler.fragments.levelling import level
from foresum.scheduler.fragments.lineage import Lineage, Output
from foresum.scheduler.fragments.naming import name_for
from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import Placement, without
from foresum.scheduler.tasks import Policy, TaskSet

SILENCE = 3.0
"""The seconds past a holder's due report, after which what it holds counts as lost."""
TASK_CPU, BYTE_CPU = 0.01, 8e-9
"""The seconds that any task is expected to take, and those for each byte that it reads."""
SERVED_BYTES, LEAST_FAN_OUT = 128 << 20, 4
"""Each holder of a broadcast is asked for about so many bytes at once, or for so many copies."""
MOST_EFFORT, TASK_EFFORT = 512, 16
"""A step sends tasks that name about so many sources in all. A task itself counts as so many."""
LEAST_REDUCTION = 2
"""A partial aggregation is worth its time if it leaves one row of so many."""
_PASSING = "-passing"
"""Ends the id of an output that is made by `passing_sql`, as it has other rows."""
_NO_BYTES = bytes(16)


@dataclass(frozen=True)
class Program:
    """What all the tasks of a stage have in common."""

    fragment: int
    sql: str
    columns: tuple[Column, ...]
    scan: ChunkRead | None = None
    """It has no chunks."""
    wholes: tuple[Read, ...] = ()
    lookups: Mapping[str, str] = field(default_factory=dict)
    test: tuple[KeyTest, Read] | None = None
    """The keys to test, and the Bloom filter."""
    passing_sql: str | None = None
    """The same without its partial aggregation, for when that proves to remove few rows."""
    shards: tuple[ShardedChunks, ...] = ()
    """A split that has shards reads these in place of `scan`. They are all of one sharding."""
    version: str = ""
    """Names the version of the table that it scans."""
    unmatched: KeyTest | None = None


@dataclass
class Outputs:
    """What all the stages of a job share."""

    lineage: Lineage = field(default_factory=Lineage)
    inherited: dict[str, tuple[TaskOutput, list[str]]] = field(default_factory=dict)
    """By id, what the job's earlier owners had made, and its holders."""
    unmade: dict[str, tuple["Stage", "Split"]] = field(default_factory=dict)
    """By id, the splits that have never been done."""
    answers: dict[Output, Reduced] = field(default_factory=dict)
    workers: int = 0
    """The size of pool for which the splits are made. Each id has it, for the job's next owner."""
    lost_workers: int = 0
    chunks_read: float = 0
    effort: int = 0
    """What the current step has spent of `MOST_EFFORT`."""
    cpu_left: float = 0.0
    """The predicted seconds of the splits that have never been done."""
    hashing: int = 0
    """As all the outputs have it."""

    def forget(self) -> None:
        """The job begins again, with other splits."""
        self.lineage, self.unmade, self.answers = Lineage(), {}, {}
        self.chunks_read = self.cpu_left = 0.0

    def require_same_hashing(self, made: TaskOutput) -> None:
        self.hashing = self.hashing or made.hashing
        if made.hashing not in (0, self.hashing):
            raise QueryError(
                "its workers hash keys differently. Install one version of DuckDB on all of them"
            )

    def inherit(self, found: TaskOutput, worker: str) -> None:
        self.workers = self.workers or int(found.id.removeprefix(OUTPUT_PREFIX).partition("-")[0])
        first, holders = self.inherited.setdefault(id := _plain(found.id), (found, []))
        if (first.id, first.digest) == (found.id, found.digest):
            holders.append(worker)
        if id in self.unmade:
            Stage.inherit_late(*self.unmade[id])


@dataclass(slots=True, eq=False)
class Split:
    output: Output
    into: Dataset
    chunks: Sequence[Chunk]
    reads: Sequence[Read]
    size: float
    cpu: float
    skew: str
    """Names the key that makes it too large, if one does."""
    shards: tuple[int, ...]
    holders: list[str]
    """The workers that have its chunks or shards, unless all do."""
    was_sent: bool = False
    """From then on, every attempt must run the same SQL."""
    asked: dict[str, dict[Output, str]] = field(default_factory=dict)
    """By the worker of each attempt, the holder that it was sent to for each input."""


class Stage(TaskSet):
    def __init__(self, dispatcher: Dispatcher, outputs: Outputs, program: Program) -> None:
        super().__init__(dispatcher, Policy(depth=2))
        self.program, self._outputs, self._lineage = program, outputs, outputs.lineage
        self.blocked = BitMap()
        self.size = 0
        """The bytes of its outputs so far."""
        self.rows_per_byte = inf
        """Of the splits' sizes, if it is known."""
        self.is_second_scan = False
        """Whether another stage has read its chunks, so that they are no progress."""
        self._grouped_bytes = self._groups = 0.0
        """What the splits that ran the whole SQL have read, and the rows that they gave."""
        self._splits: list[Split] = []
        self._shared = [*program.wholes, *([program.test[1]] if program.test else [])]
        self._broadcasts = [o for r in self._shared if r.is_broadcast for o in r.bundle.outputs]
        self._digest = name_for(ANSWERS_EDITION, dispatcher.time_zone, program)
        self._asked: dict[Output, str] = {}
        """The holders for the attempt that is being sent or heard."""
        self._spares = set[str]()

    def add_split(
        self,
        into: Dataset,
        order: Order,
        size: float,
        reads: Sequence[Read] = (),
        chunks: Sequence[Chunk] = (),
        skew: str = "",
        shards: tuple[int, ...] = (),
    ) -> None:
        """`size` is the bytes of its own reads, chunks or shards. The last have like holders."""
        name = name_for(self._digest, into.route, order, shards, reads, chunks)
        id = f"{OUTPUT_PREFIX}{self._outputs.workers}-{name}"
        output = Output(id, self, len(self._splits), [r.bundle for r in (*reads, *self._shared)])
        cpu = TASK_CPU + BYTE_CPU * (size + sum(read.size for read in self.program.wholes))
        holders = chunks[0].holders if chunks else ()
        holders = self.program.shards[0].holders[shards[0]] if shards else holders
        split = Split(output, into, chunks, reads, size, cpu, skew, shards, list(holders))
        self._splits.append(split)
        into.expect(order, output)
        self._outputs.cpu_left += cpu
        self.add([output.number])
        if not self._inherit(split):
            self._lineage.want(output)
            self._outputs.unmade[id] = self, split

    def fills(self, dataset: Dataset | None) -> bool:
        return any(split.into is dataset for split in self._splits[:1])

    def outputs(self) -> list[Output]:
        return [split.output for split in self._splits]

    def inherit_late(self, split: Split) -> None:
        """An earlier owner's output has been found, for a split that may have been sent."""
        if self._inherit(split):
            self._lineage.made(split.output)

    def _inherit(self, split: Split) -> bool:
        output = split.output
        measured, names = self._outputs.inherited.pop(_plain(output.id), (None, []))
        if not (measured and (holders := [n for n in names if n in self.dispatcher.machines])):
            return False
        output.id = measured.id
        self.withdraw([output.number])
        self.done.add(output.number)
        self.add([output.number])
        self._measure(split, measured)
        for name in holders:
            self._lineage.add_holder(output, name)
        return True

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        split = self._splits[attempt.left.min()]
        self._asked = split.asked.pop(attempt.machine.name, {})
        if split.skew and isinstance(outcome, Failed) and outcome.kind in ("query", "disk"):
            outcome = replace(
                outcome, message=f"{split.skew}, and its task failed: {outcome.message}"
            )
        failed = outcome if split.shards and isinstance(outcome, Failed) else None
        if failed and (PREFIX in failed.missing or failed.kind not in ("missing", "transient")):
            split.holders = [name for name in split.holders if name != attempt.machine.name] or [""]
            self._abandon(attempt)
            return
        try:
            super().hear(outcome, now)
        except ChunkError as error:
            error.version = self.program.version
            raise

    def recall_readers(self, holder: str) -> None:
        """Give up the attempts that may be waiting for a holder that does not answer."""
        for attempt in list(self.attempts.values()):
            asked = self._splits[attempt.left.min()].asked.get(attempt.machine.name, {})
            if holder in asked.values():
                self._abandon(attempt)

    def recall_from(self, worker: str) -> None:
        for attempt in [each for each in self.attempts.values() if each.machine.name == worker]:
            self._abandon(attempt)

    def stranded_shard(self, now: float) -> int | None:
        """A shard that a split waits for, whose holders all lack it, or are gone or long silent."""
        machines = self.dispatcher.machines
        for split in map(self._splits.__getitem__, self.stranded & self.waiting):
            left = (machines[name] for name in split.holders if name in machines)
            if split.shards and all(m.draining or m.is_silent(now - SILENCE) for m in left):
                return split.shards[0]
        return None

    def stranded_files(self) -> list[str]:
        """The first few of the files that wait, as none of their holders is up."""
        splits = islice(self.stranded & self.waiting, 3)
        return [chunk.path for split in splits for chunk in self._splits[split].chunks[:1]]

    # The hooks of a task set

    def cost(self, split: int) -> float:
        return self._splits[split].cpu

    def holders(self, split: int) -> Collection[str]:
        return self._splits[split].holders

    def runnable(self, splits: AbstractBitMap) -> Iterator[int]:
        """Only a duplicate is never put off."""
        is_first, outputs = splits <= self.waiting, self._outputs
        room = min(self._room_for_broadcasts(), self._room_for_trials()) if is_first else inf
        for number in splits - self.blocked:
            if room <= 0:
                return
            if is_first and outputs.effort >= MOST_EFFORT:
                self.dispatcher.is_behind = True
                return
            if self._lineage.can_make(output := self._splits[number].output):
                if number not in self.stranded:  # those must not keep the rest from their turn
                    room -= 1
                    outputs.effort += TASK_EFFORT + sum(len(b.outputs) for b in output.inputs)
                yield number

    def _room_for_broadcasts(self) -> float:
        """A broadcast spreads as a tree: each worker that ends a task then serves it too."""
        fan_outs = (
            len(output.holders) * max(LEAST_FAN_OUT, SERVED_BYTES // output.size())
            for output in self._broadcasts
        )
        return min(fan_outs, default=inf) - len(self.attempts) + len(self._distrusted)

    def _room_for_trials(self) -> float:
        """Until a partial aggregation is seen to pay, no worker has a second task queued."""
        if self.done or not self.program.passing_sql:
            return inf
        return len(self.dispatcher.machines) - len(self.attempts) + len(self._distrusted)

    def _place(
        self, splits: Iterable[int], machines: dict[str, Machine], now: float, room: float = inf
    ) -> Placement[int]:
        placement = super()._place(splits, machines, now, room)
        if self.program.shards and placement.count > 2:
            sound = without(machines, self._shunned(now))
            takers = partial(self._takers, machines=sound, now=now)
            level(placement, takers, self.cost, machines, partial(self._wait, now=now))
        return placement

    def task(self, splits: list[int], machine: Machine) -> RunFragment:
        (number,), program, asked = splits, self.program, dict[Output, str]()
        split = self._splits[number]
        if not (split.was_sent or split.output.measured) and self._groups_in_vain():
            split.output.id += _PASSING
        split.was_sent, is_passing = True, split.output.id.endswith(_PASSING)
        self._asked = split.asked[machine.name] = asked
        self._spares.clear()

        def sources(read: Read) -> list[Source]:
            found, first, end = [], read.first, read.end
            for output in read.bundle.outputs:
                if size := output.offsets[end] - output.offsets[first]:
                    holder, spare = output.holders[0], ""
                    if (count := len(output.holders)) > 1:
                        holder, spare = (output.holders[(number + n) % count] for n in (0, 1))
                        if self._lineage.holds(machine.name, output):
                            holder = machine.name
                        self._spares.add(spare)
                    asked[output] = holder
                    found.append(Source(output.id, holder, size, spare))
            return found

        def message(read: Read) -> ExchangeRead:
            of = read.relation
            rows = of.rows if read.is_repeated else of.rows * read.size // max(1, of.size)
            return ExchangeRead(
                of.name, of.columns, sources(read), rows, *read.parts, read.is_broadcast
            )

        return RunFragment(
            split.output.id,
            program.passing_sql if program.passing_sql and is_passing else program.sql,
            program.columns,
            split.into.route,
            replace(program.scan, chunks=list(split.chunks))
            if program.scan and not split.shards
            else None,
            [message(read) for read in (*split.reads, *self._shared)],
            dict(program.lookups),
            program.test[0] if program.test else None,
            split.cpu,
            [each.of(split.shards) for each in program.shards if split.shards],
            sorted(self._lineage.released.pop(machine.name, ())),
            program.unmatched,
        )

    def inputs(self, split: int) -> Mapping[str, str]:
        """A copy that has been written off since the attempt was sent is left out."""
        holds = self._lineage.holds
        return {output.id: name for output, name in self._asked.items() if holds(name, output)}

    def _peers(self, splits: Iterable[int]) -> set[str]:
        return self._spares.union(self._asked.values())

    def lose_inputs(self, ids: set[str], outcome: Failed, now: float) -> None:
        for output, name in self._asked.items():
            if output.id in ids:
                self._lineage.drop_holder(output, name)

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        split = self._splits[splits.min()]
        output = split.output
        if isinstance(outcome, Reduced):
            self._outputs.answers[output] = outcome
            measured = TaskOutput(output.id, 0, 0, _NO_BYTES)
        else:
            assert isinstance(outcome, Produced)
            (measured,) = outcome.outputs
        if (first := output.measured) is None:
            self._measure(split, measured)
        elif (first.rows, first.digest) != (measured.rows, measured.digest):
            raise QueryError(
                "a worker was lost, and its part of the query gave other rows when it ran again, "
                "as one with random() does. Submit the query again"
            )
        split.asked.clear()
        self._lineage.made(output)
        for kept in (output, *self._broadcasts):
            self._lineage.add_holder(kept, worker)

    def _groups_in_vain(self) -> bool:
        if not (self.program.passing_sql and self._groups):
            return False
        return self._groups * LEAST_REDUCTION > self._grouped_bytes * self.rows_per_byte

    def _measure(self, split: Split, measured: TaskOutput) -> None:
        self._outputs.require_same_hashing(measured)
        self._outputs.unmade.pop(_plain(measured.id), None)
        if not measured.id.endswith(_PASSING):
            self._grouped_bytes += split.size
            self._groups += measured.rows
        split.into.measure(split.output, measured)
        self.size += split.output.size()
        dealt = (e.read for e in self.program.shards if e.read.kind != "spread")
        share = sum(len(read.chunks) / read.sharding.count for read in dealt)
        if not self.is_second_scan:
            self._outputs.chunks_read += len(split.chunks) + share * len(split.shards)
        self._outputs.cpu_left -= split.cpu


def _plain(id: str) -> str:
    """Names an output's split, whichever SQL made it."""
    return id.removesuffix(_PASSING)
