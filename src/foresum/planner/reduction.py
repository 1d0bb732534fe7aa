"""The last part of a job with large state: its stages run on workers, a few partitions to a task.

The first stage reads the runs that were scanned, and each later one what the stage before it left
held. Its tasks are sized when it begins, by the bytes that it has to read. The job is over at the
first stage whose outcomes all have a digest.

A task only ever reads runs that cover the whole table, so what it makes depends on nothing but the
table. One that is finished stays good whatever is lost later, and a run that is lost costs only the
task that made it. A task that fails for a machine's fault is tried again for as long as it takes.

There are two exceptions, in which stages begin again. A row that is listed in no order goes to the
partition of a number that its scan gave it, and another scan may give it another. And a task that
is done again may keep another of two equal values, which a later stage may put elsewhere.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from statistics import median

from msgspec.structs import replace

from foresum import fold
from foresum.model.errors import Error
from foresum.model.plan import Plan
from foresum.model.tasks import Failed, Held, Reduce, Reduced
from foresum.planner.apportioning import Load, equal_shares, level_shares
from foresum.planner.gathering import Gathering, holders_of
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.placement import assign
from foresum.scheduler.pool import Machine

_DOING = {"total": "counting values", "finish": "merging groups", "answer": "sorting groups"}
_DOING["window"] = "evaluating windows"


@dataclass(eq=False)
class Part:
    """One task of a stage, however many attempts it takes."""

    task: Reduce
    """Without its inputs."""
    share: float
    """Of its stage's rows."""
    machine: str | None = None
    """The one that it was sized for, until it is first sent."""
    outcome: Reduced | None = None
    failures: int = 0
    bugs: list[float] = field(default_factory=list)
    """When it met each. No other failure counts against the job."""
    shunned: set[str] = field(default_factory=set)
    """The workers on which it has failed, since it last had been tried on all."""
    outgrown: set[str] = field(default_factory=set)
    """Those whose disks were too small for it."""


@dataclass
class Attempt:
    part: Part
    began: float
    predicted: float
    """The seconds until it should end."""
    is_duplicated: bool = False


class Reduction:
    def __init__(
        self, dispatcher: Dispatcher, gathering: Gathering, plan: Plan, note: Callable[[str], None]
    ) -> None:
        self._note = note
        self._dispatcher, self._gathering, self._plan = dispatcher, gathering, plan
        self._tuning = dispatcher.tuning.state
        self._durations: list[float] = []
        """Of the latest stage's tasks."""
        self._load, self._retry_at = Load(), 0.0
        """The first is of the stage whose tasks were last sent."""
        self._setback = ""
        """The latest failure, if nothing has succeeded since."""
        self.stages: list[list[Part]] = []
        """Those that have begun."""
        self._restarts = 0
        self.open: dict[int, Attempt] = {}

    def is_done(self) -> bool:
        return bool(self.stages) and all(
            part.outcome is not None and part.outcome.digest is not None for part in self.stages[-1]
        )

    @property
    def step(self) -> int:
        """The plan's, of the latest stage."""
        return self.stages[-1][0].task.step

    def outcomes(self, stage: int = -1) -> list[Reduced]:
        """Those that have come, in order."""
        return [part.outcome for part in self.stages[stage] if part.outcome is not None]

    def inputs(self, part: Part) -> list[Held]:
        """The runs that it would read now."""
        stage = next(n for n, parts in enumerate(self.stages) if part in parts)
        return self._sources(stage, part.task.partition)

    def progress(self) -> str:
        if self._setback:
            return f"trying again: {self._setback}"
        stage = self._current()
        parts, done = self.stages[stage], len(self.outcomes(stage))
        return f"{_DOING[parts[0].task.stage]}: {done} of {len(parts)} parts are done"

    def advance(self, inline: list[fold.Block], machines: dict[str, Machine], now: float) -> None:
        """Send out parts that lack a timely attempt. `inline` is the state that is not held."""
        if now < self._retry_at or not machines:
            return
        shunned = self._gathering.shunned | self._dispatcher.bars.at(now)
        if not self.stages or self._is_whole(-1):
            sound = {name: m for name, m in machines.items() if name not in shunned}
            self._begin_stage(inline, sound or machines, now)
        stage = self._current()
        if stage + 1 < len(self.stages) and fold.has_twins(self._plan):
            self._restart(stage + 1)
        parts, late = self.stages[stage], self._late(machines, now)
        running = {a.part for a in self.open.values() if not a.is_duplicated}
        room = self._dispatcher.tuning.worker.open_reduces * len(machines) - len(running)
        todo = [p for p in parts if p.outcome is None and p not in running][: max(0, room)]
        if not todo:
            return
        load = self._load = self._load_of(stage, inline)
        self._set_need(sum(part.share for part in parts if part.outcome is None), machines)
        timely = {name: m for name, m in machines.items() if name not in late} or machines
        others = {name: m for name, m in timely.items() if name not in shunned} or timely
        trying = defaultdict[Part, set[str]](set)
        for number, attempt in self.open.items():
            trying[attempt.part].add(self._dispatcher.open[number].name)

        def takers(part: Part) -> list[str]:
            """It goes round all the workers, the likeliest first. Perhaps only one can do it."""
            if part.machine is not None and part.machine in others:
                return [part.machine]
            busy = trying[part]
            for names in others, timely, machines:
                if untried := [n for n in names if n not in part.shunned and n not in busy]:
                    return untried
            part.shunned.clear()
            return [name for name in machines if name not in busy] or list(machines)

        def wait(machine: Machine) -> float:
            own = loads.get(machine, 0.0) * load.seconds(machine.speed)
            return max(self._dispatcher.wait(machine, "sweep", now), own)

        queue, loads = self._dispatcher.queue("sweep"), self._loads()
        choose = takers if any(part.shunned or part.machine for part in todo) else None
        able = machines if choose else others
        placement = assign(
            todo, lambda p: p.share, able, wait, choose, speed=lambda m: 1 / load.seconds(m.speed)
        )
        for name, assignment in placement.assignments.items():
            machine = machines[name]
            for part in assignment:
                first, held = part.task.partition, self._sources(stage, part.task.partition)
                own = {} if stage else fold.select(inline, first, first + part.task.span)
                kept = {} if stage else self._gathering.kept
                task = replace(
                    part.task, held=held, inline=own, brackets=kept, restarts=self._restarts
                )
                machine.book(queue, part.share * load.cpu / machine.speed, now)
                number = self._dispatcher.send(machine, "sweep", task, now, holders_of(held))
                self.open[number] = Attempt(part, now, placement.finish[name])
                part.machine = None

    def hear(self, outcome: Reduced | Failed, now: float) -> None:
        """Raises `Error` once a part has kept meeting bugs."""
        attempt, worker = self.open.pop(outcome.number), self._dispatcher.open[outcome.number].name
        self._dispatcher.close(outcome.number)
        if isinstance(outcome, Failed):
            self._note_failure(attempt.part, worker, outcome, now)
            return
        attempt.part.outcome, self._setback = outcome, ""
        self._durations.append(now - attempt.began)
        for number in [n for n, other in self.open.items() if other.part is attempt.part]:
            self._abandon(number)

    def lose(self, machine: Machine) -> None:
        for number in [n for n in self.open if self._dispatcher.open[n] is machine]:
            self._abandon(number)

    def forget(self, is_lost: Callable[[Held], bool]) -> None:
        """Undo the parts that made these runs, but for those whose digests may yet be enough."""
        for parts in self.stages:
            for part in parts:
                made = part.outcome
                is_needed = made and (parts is not self.stages[-1] or made.digest is None)
                if is_needed and made and made.held and is_lost(made.held):
                    part.outcome = None

    def expect_rescans(self) -> None:
        """Parts of rows in no order must all come from the same scans, so they begin again."""
        if self._plan.listing and not self._plan.listing.order and not self.is_done():
            self._restart(0)

    def _restart(self, stage: int) -> None:
        """Drop it and all that follow it."""
        dropped = {part for parts in self.stages[stage:] for part in parts}
        for number in [n for n, attempt in self.open.items() if attempt.part in dropped]:
            self._abandon(number)
        del self.stages[stage:]
        self._restarts += 1

    def _is_whole(self, stage: int) -> bool:
        return all(part.outcome is not None for part in self.stages[stage])

    def _current(self) -> int:
        """The latest stage that has all its inputs."""
        stage = len(self.stages) - 1
        while stage and not self._is_whole(stage - 1):
            stage -= 1
        return stage

    def _sources(self, stage: int, partition: int) -> list[Held]:
        if not stage:
            return self._gathering.sources(partition)
        return [outcome.held for outcome in self.outcomes(stage - 1) if outcome.held]

    def _load_of(self, stage: int, inline: list[fold.Block]) -> Load:
        held, sent = self._sources(stage, 0), [] if stage else inline
        rows = sum(run.rows for run in held) + sum(len(block.rows) for block in sent)
        size = sum(run.size for run in held) + sum(block.rows.nbytes for block in sent)
        return Load(rows, size, len(holders_of(held)))

    def _set_need(self, share: float, machines: dict[str, Machine]) -> None:
        self._dispatcher.need = share * self._load.cpu / sum(m.speed for m in machines.values())

    def _begin_stage(
        self, inline: list[fold.Block], machines: dict[str, Machine], now: float
    ) -> None:
        dispatcher, tuning, number = self._dispatcher, self._tuning, len(self.stages)
        stages, partitions = fold.stages_of(self._plan), dispatcher.partitions
        stage, step = stages[number], fold.step_at(stages, number)
        load = self._load = self._load_of(number, inline)
        # Only runs that were gathered for the same partitions can be fetched together.
        ranges = 1 if number else partitions // self._gathering.span
        reducers = load.reducers(machines, tuning, ranges, is_urgent=dispatcher.is_urgent)
        count = max(reducers, load.least_tasks(tuning), ranges)
        rows_sent = dispatcher.tuning.planner.digest_rows
        if stage == "answer":
            marks = sorted(mark for outcome in self.outcomes() for mark in outcome.marks)
            cuts = sorted({marks[len(marks) * n // count] for n in range(1, count) if marks})
            like = Reduce(0, [], partitions, stage, inline_rows=rows_sent, step=step)
            parts = [
                Part(replace(like, low=low, high=high), 1 / (len(cuts) + 1))
                for low, high in pairwise([None, *cuts, None])
            ]
        else:
            if count > 2 * len(machines):
                shares = equal_shares(count, partitions, ranges)
            else:
                self._set_need(1.0, machines)
                wait = partial(dispatcher.wait, lane="sweep", now=now)
                shares = level_shares(
                    load, count, partitions, ranges, machines, wait, tuning.task_bytes
                )
            parts = []
            for first, span, machine in shares:
                # What a task leaves either grows with its span, or is the same for all.
                rows = max(rows_sent * span // partitions, rows_sent // len(shares))
                task = Reduce(first, [], span, stage, {}, rows, step=step)
                parts.append(Part(task, span / partitions, machine))
        self.stages.append(parts)
        self._durations = []
        self._note(f"{_DOING[stage]}: {load.rows:,} rows in {len(parts)} parts")

    def _note_failure(self, part: Part, worker: str, outcome: Failed, now: float) -> None:
        """A holder that has left the pool is not this part's failure."""
        relied_on, tuning = {run.id for run in self.inputs(part)}, self._tuning
        if not outcome.missing or not relied_on.isdisjoint(outcome.missing):
            part.failures += 1
            part.shunned.add(worker)
            self._setback = f"{outcome.message}, on {worker}"
        if outcome.kind == "disk":
            part.outgrown.add(worker)
        elif outcome.kind == "internal":
            part.bugs.append(now)
            is_long = now >= part.bugs[0] + tuning.reduce_patience
            is_open = any(attempt.part is part for attempt in self.open.values())
            if len(part.bugs) >= tuning.reduce_tries and is_long and not is_open:
                raise Error(f"a reduce has failed {len(part.bugs)} times: {self._setback}")
        self._retry_at = now + min(0.125 * 2 ** min(part.failures, 16), tuning.reduce_patience / 8)

    def _abandon(self, number: int) -> None:
        del self.open[number]
        self._dispatcher.abandon(number)

    def _loads(self) -> dict[Machine, float]:
        """The share of the stage that each machine is working on, if any."""
        loads: dict[Machine, float] = defaultdict(float)
        for number, attempt in self.open.items():
            loads[self._dispatcher.open[number]] += attempt.part.share
        return loads

    def _late(self, machines: dict[str, Machine], now: float) -> set[str]:
        """Mark the attempts that need a duplicate, and return their machines.

        A machine that has done its own tasks can take one, whatever other jobs' work it has. It
        does so once the attempt is overdue by as long as the duplicate should take.
        """
        dispatcher, loads, late = self._dispatcher, self._loads(), set()
        is_known = 2 * len(self._durations) >= len(self.stages[-1])
        usual = median(self._durations) if is_known else None
        spare: list[Machine] | None = None

        def seconds(part: Part, machine: Machine) -> float:
            own = part.share * self._load.seconds(machine.speed)
            return dispatcher.wait(machine, "sweep", now) + own

        for number, attempt in self.open.items():
            machine = dispatcher.open[number]
            allowed = dispatcher.speculation.allowance(usual or 2 * attempt.predicted)
            if not attempt.is_duplicated and (overdue := now - attempt.began - allowed) > 0:
                end = partial(seconds, attempt.part)
                if spare is None:
                    free = (m for m in machines.values() if m not in loads)
                    spare = sorted(free, key=end, reverse=True)
                if spare and end(spare[-1]) <= overdue and dispatcher.pool.duplicates.has_room(now):
                    spare.pop()
                    dispatcher.pool.duplicates.spend(1)
                    attempt.is_duplicated = True
            attempt.is_duplicated |= machine.is_silent(now)
            if attempt.is_duplicated:
                late.add(machine.name)
        return late
