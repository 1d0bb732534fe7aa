"""The last part of a job with large state: its stages run on workers, a few partitions to a task.

The first stage reads the runs that were scanned, and each later one what the stage before it left
held. Its tasks are sized when it begins, by the bytes that it has to read. The job is over at the
first stage whose outcomes all have a digest.

A task only ever reads runs that cover the whole table, so what it makes depends on nothing but the
table. One that is finished stays good whatever is lost later, and a run that is lost costs only the
task that made it.

There are three exceptions, in which stages begin again. A row that is listed in no order goes to
the partition of a number that its scan gave it, and another scan may give it another. Two reads of
a shard may put its rows in different partitions, as when one counts its keys and the other lists
them. And a task that is done again may keep another of two equal values, which a later stage may
put elsewhere.
"""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from foresum import fold
from foresum.model.job import Note
from foresum.model.messages.custody import ResumeReduce
from foresum.model.messages.tasks import Failed, Held, Outcome, Reduce, Reduced
from foresum.model.plan import Plan
from foresum.model.units import has_shards
from foresum.planner.reduce.apportioning import Load, equal_shares, level_shares, without_partitions
from foresum.planner.reduce.custody import Spares
from foresum.planner.reduce.gathering import Gathering, holders_of
from foresum.scheduler import Policy, TaskSet
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Steps, step_on
from foresum.scheduler.placement import without

_DOING = {"total": "counting values", "finish": "merging groups", "answer": "sorting groups"}
_DOING["window"] = "evaluating windows"


class Split(NamedTuple):
    task: Reduce
    """Without its inputs."""
    share: float
    """Of its stage's rows."""
    machine: str | None = None
    """The one that it was sized for."""
    is_begun: bool = False
    """Whether an earlier owner gave that machine the task."""


class ReduceStage(TaskSet):
    def __init__(self, whole: "Reduction", load: Load, splits: list[Split]) -> None:
        super().__init__(
            whole.dispatcher, Policy(depth=whole.dispatcher.tuning.worker.open_reduces)
        )
        self._whole, self._number, self._load = whole, len(whole.stages), load
        self.splits = splits
        self.outcomes: dict[int, Reduced] = {}
        self.add(range(len(splits)))

    def cost(self, split: int) -> float:
        return self.splits[split].share * self._load.cpu

    def speed(self, machine: Machine) -> float:
        return self._load.cpu / self._load.seconds(machine.speed)

    def preferred(self, split: int) -> list[str]:
        return [name] if (name := self.splits[split].machine) else []

    def runnable(self, splits: AbstractBitMap) -> Iterable[int]:
        return splits if self._whole.has_inputs(self._number) else ()

    def inputs(self, split: int) -> dict[str, str]:
        held = self._whole.sources(self._number, self.splits[split].task.partition)
        return {run.id: run.worker for run in held}

    def task(self, splits: list[int], machine: Machine) -> Reduce:
        split = self.splits[splits[0]]
        return self._whole.complete(self._number, split.task)

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Reduced)
        self.outcomes[splits.min()] = outcome
        if outcome.held and outcome.digest is None:
            self._whole.spares.protect(outcome.held)

    def lose_inputs(self, ids: set[str], outcome: Failed, now: float) -> None:
        self._whole.on_missing(ids, outcome.unreached)

    def schedule(self, now: float) -> None:
        if self.waiting and (speed := self.dispatcher.pool.speed(now)):
            self.dispatcher.need = (1 - len(self.done) / len(self.splits)) * self._load.cpu / speed
        super().schedule(now)

    def _send(self, splits: list[int], machine: Machine, now: float) -> int:
        split = self.splits[splits[0]]
        self.splits[splits[0]] = Split(split.task, split.share)
        if split.is_begun and split.machine == machine.name:
            return self.dispatcher.ask(machine, partial(ResumeReduce, task=split.task), now)
        return super()._send(splits, machine, now)

    def _peers(self, splits: Iterable[int]) -> set[str]:
        held = self._whole.sources(self._number, self.splits[min(splits)].task.partition)
        return holders_of(held).union(run.spare for run in held)

    def _shunned(self, now: float) -> set[str]:
        return super()._shunned(now) | self._whole.gathering.shunned


class Reduction:
    def __init__(
        self,
        dispatcher: Dispatcher,
        gathering: Gathering,
        plan: Plan,
        spares: Spares,
        on_missing: Callable[[set[str], list[str]], None],
    ) -> None:
        """`on_missing` takes the ids of runs that cannot be had, and their silent holders."""
        self.dispatcher, self.gathering, self.on_missing = dispatcher, gathering, on_missing
        self._plan, self.spares, self._tuning = plan, spares, dispatcher.tuning.state
        self.stages: list[ReduceStage] = []
        """Those that have begun."""
        self.inline: list[fold.Block] | None = None
        """The state that is not held. It is set only while all the runs cover the table."""
        self._restarts, self._lineage, self._has_lost_shards = 0, "", False
        self._begun: list[tuple[Reduce, str]] = []
        self._beginning: Steps[None] | None = None

    def is_done(self) -> bool:
        is_whole = bool(self.stages) and self.stages[-1].is_done
        return is_whole and all(o.digest is not None for o in self.stages[-1].outcomes.values())

    @property
    def step(self) -> int:
        """The plan's, of the latest stage."""
        return self.stages[-1].splits[0].task.step

    @property
    def current(self) -> int:
        """The latest stage whose predecessor is whole. It may not have begun."""
        stage = len(self.stages)
        while stage and not self._is_whole(stage - 1):
            stage -= 1
        return stage

    def outcomes(self, stage: int = -1) -> list[Reduced]:
        """Those that have come, in order."""
        return [self.stages[stage].outcomes[split] for split in self.stages[stage].done]

    def progress(self) -> Note:
        stage = self.stages[min(self.current, len(self.stages) - 1)]
        if stage.setback:
            return Note(f"trying again: {stage.setback}", "retry")
        doing = _DOING[stage.splits[0].task.stage]
        return Note(f"{doing}: {len(stage.done)} of {len(stage.splits)} parts are done")

    def inherit(self, lineage: str, begun: list[tuple[Reduce, str]]) -> None:
        """The first stage has this lineage, and so may take over some tasks from their workers."""
        self._lineage, self._begun = lineage, [each for each in begun if each[0].lineage == lineage]

    def advance(self, now: float) -> None:
        """Call it while the `current` stage has its inputs."""
        if not (machines := self.dispatcher.usable(now)):
            return
        if (stage := self.current) == len(self.stages):
            shunned = self.gathering.shunned | self.dispatcher.bars.at(now)
            sound = without(machines, shunned) or machines
            self._beginning = step_on(self._beginning or self._begin_stage(sound, now))
            self.dispatcher.is_behind = True
            return
        if stage + 1 < len(self.stages) and fold.has_twins(self._plan):
            self._restart(stage + 1)
        self.stages[stage].schedule(now)

    def forget(self, is_lost: Callable[[Held], bool]) -> None:
        """Undo the splits that made these runs, but for those whose digests may yet be enough."""
        for stage in self.stages:
            for split, made in list(stage.outcomes.items()):
                is_needed = stage is not self.stages[-1] or made.digest is None
                if is_needed and made.held and is_lost(made.held):
                    del stage.outcomes[split]
                    stage.reopen([split])

    def take_inputs(self, inline: list[fold.Block]) -> None:
        """All the runs cover the table. No part is kept that rests on a lost read of shards."""
        if self._has_lost_shards and (self.stages or self._beginning):
            self._restart(0)
        self.inline, self._has_lost_shards = inline, False

    def expect_rescans(self, units: AbstractBitMap) -> None:
        """Parts of rows in no order must all come from the same scans, so they begin again."""
        self.inline = None
        self._has_lost_shards |= has_shards(units)
        if self._plan.listing and not self._plan.listing.order and not self.is_done():
            self._restart(0)

    def has_inputs(self, stage: int) -> bool:
        return self._is_whole(stage - 1) if stage else self.inline is not None

    def sources(self, stage: int, partition: int) -> list[Held]:
        if stage:
            runs = [outcome.held for outcome in self.outcomes(stage - 1) if outcome.held]
        else:
            runs = self.gathering.sources(partition)
        return list(map(self.spares.locate, runs)) if self.spares.is_on else runs

    def outputs(self) -> list[Held]:
        return [made.held for stage in self.stages for made in stage.outcomes.values() if made.held]

    def complete(self, stage: int, task: Reduce) -> Reduce:
        """The task, with the inputs that it would read now."""
        task = replace(task, held=self.sources(stage, task.partition), restarts=self._restarts)
        if stage:
            return task
        assert self.inline is not None
        own = fold.select(self.inline, task.partition, task.partition + task.span)
        return replace(task, inline=own, brackets=self.gathering.kept)

    def _is_whole(self, stage: int) -> bool:
        return self.stages[stage].is_done

    def _restart(self, stage: int) -> None:
        """Drop it and all that follow it."""
        for dropped in self.stages[stage:]:
            dropped.cancel()
        del self.stages[stage:]
        self._restarts, self._beginning = self._restarts + 1, None

    def _inherited(self) -> list[Split]:
        """Disjoint tasks of earlier owners, each of which could also be done again as it is."""
        splits, taken, span = [], BitMap(), self.gathering.span
        for task, worker in self._begun:
            own = _partitions(task)
            if own.min() // span == own.max() // span and not own.intersect(taken):
                splits.append(Split(task, task.span / self.dispatcher.partitions, worker, True))
                taken |= own
        if splits:
            self.dispatcher.note(f"took over {len(splits)} reduces from its earlier owner")
        return splits

    def _load_of(self, stage: int) -> Load:
        held, sent = self.sources(stage, 0), [] if stage else self.inline or []
        rows = sum(run.rows for run in held) + sum(len(block.rows) for block in sent)
        size = sum(run.size for run in held) + sum(block.rows.nbytes for block in sent)
        return Load(rows, size, len(holders_of(held)))

    def _begin_stage(self, machines: dict[str, Machine], now: float) -> Steps[None]:
        dispatcher, tuning, number = self.dispatcher, self._tuning, len(self.stages)
        stages, partitions = fold.stages_of(self._plan), dispatcher.partitions
        stage, step, load = stages[number], fold.step_at(stages, number), self._load_of(number)
        if len(machines) > dispatcher.tuning.planner.placed_chunks:
            yield
        # Only runs that were gathered for the same partitions can be fetched together.
        ranges = 1 if number else partitions // self.gathering.span
        reducers = load.reducers(machines, tuning, ranges, is_urgent=dispatcher.is_urgent)
        count = max(reducers, load.least_tasks(tuning), ranges)
        rows_sent = dispatcher.tuning.planner.digest_rows
        if stage == "answer":
            marks = sorted(mark for outcome in self.outcomes() for mark in outcome.marks)
            cuts = sorted({marks[len(marks) * n // count] for n in range(1, count) if marks})
            like = Reduce(0, [], partitions, stage, inline_rows=rows_sent, step=step)
            splits = [
                Split(replace(like, low=low, high=high), 1 / (len(cuts) + 1))
                for low, high in pairwise([None, *cuts, None])
            ]
        else:
            if count > 2 * len(machines):
                shares = equal_shares(count, partitions, ranges)
            else:
                dispatcher.need = load.cpu / dispatcher.pool.speed(now)
                wait = partial(dispatcher.wait, lane="sweep", now=now)
                shares = yield from level_shares(
                    load,
                    count,
                    partitions,
                    ranges,
                    machines,
                    wait,
                    tuning.task_bytes,
                    dispatcher.tuning.planner.placed_chunks,
                )
            splits, lineage = ([], "") if number else (self._inherited(), self._lineage)
            taken = BitMap().union(*(_partitions(split.task) for split in splits))
            for first, span, machine in without_partitions(shares, taken) if taken else shares:
                # What a task leaves either grows with its span, or is the same for all.
                rows = max(rows_sent * span // partitions, rows_sent // len(shares))
                task = Reduce(first, [], span, stage, {}, rows, step=step, lineage=lineage)
                splits.append(Split(task, span / partitions, machine))
                if not len(splits) % (2 * dispatcher.tuning.planner.placed_chunks):
                    yield
            splits.sort(key=lambda split: split.task.partition)
        self.stages.append(ReduceStage(self, load, splits))
        dispatcher.note(f"{_DOING[stage]}: {load.rows:,} rows in {len(splits)} parts")


def _partitions(task: Reduce) -> BitMap:
    return BitMap(range(task.partition, task.partition + task.span))
