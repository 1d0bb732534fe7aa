"""One job, under one epoch: it publishes what its work finds, and keeps the budget.

A job decides when to stop short: at its deadline or cost, or once it is ready if it was asked to.
An `AggregateJob` aggregates one table by one plan, and its estimates become snapshots. A
`HostedJob` runs any other `Execution`, which makes its own snapshots.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable
from math import inf
from typing import Literal

from msgspec.structs import replace

from foresum.estimate import Estimate
from foresum.model.causes import Cause
from foresum.model.codec import ChunkSet
from foresum.model.job import Note
from foresum.model.messages.control import Conclude, Loss
from foresum.model.messages.tasks import JobSpec, Outcome
from foresum.model.snapshot import Answer, Manifest, Run
from foresum.model.units import shards_in, units_of
from foresum.planner.budgets.billing import Account
from foresum.planner.budgets.budget import Budget
from foresum.planner.compute.calls import Compute
from foresum.planner.compute.computations import Prepared
from foresum.planner.context import Shared
from foresum.planner.inputs import Inputs
from foresum.planner.lifecycle import Lifecycle
from foresum.planner.publisher import Publisher
from foresum.planner.stage import RunningStage
from foresum.scheduler import Dispatcher, Execution, Host
from foresum.scheduler.critical_path import Path
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Pace


class RunningJob(ABC):
    life: Lifecycle
    dispatcher: Dispatcher

    def __init__(self, shared: Shared, inputs: Inputs, time_zone: str) -> None:
        job, last = inputs.job, inputs.last
        self.inputs, self._shared, self._tuning = inputs, shared, shared.tuning.planner
        self.compute = Compute(inputs, time_zone, shared.outlet, shared.clock)
        self.publisher = Publisher(shared.outlet, inputs.epoch, last, self._tuning)
        spent = max(inputs.spent, last.cost if last else 0.0)
        self.budget = Budget(job.request, shared.clock() - inputs.age, spent)
        self.account = Account(shared, job.id, inputs.epoch)
        self.wake = 0.0
        """When `step` next has something to do. Never, once the job is over."""
        self.stepped = self.woken = shared.clock()
        """When it last had a turn, and when it first had news since."""
        self._uncommitted: dict[str, Path] = {}
        """The paths to its first ready snapshot and its exact one, until those are committed."""

    @abstractmethod
    def step(self) -> None: ...

    @abstractmethod
    def lose(self, machine: Machine) -> None: ...

    def hear(self, machine: Machine, outcome: Outcome) -> None:
        self.rouse(now := self._shared.clock())
        self.dispatcher.hear(machine, outcome, now)

    def rouse(self, now: float) -> None:
        self.wake, self.woken = 0.0, min(self.woken, now)

    def join(self, name: str) -> None:  # noqa: B027
        """A worker has connected, perhaps not for the first time."""

    def charge(self, cost: float) -> None:
        self.budget.spent += cost
        self.account.spent += cost
        if (
            self.account.spent - cost
            <= (self.inputs.job.allowance.cost or inf)
            < self.account.spent
        ):
            self.account.settle()

    def offer(self, manifest: Manifest, *, urgent: bool = False, can_wait: bool = False) -> None:
        was_ready = self.publisher.is_ready
        self.publisher.offer(manifest, urgent=urgent, can_wait=can_wait)
        if self.publisher.is_ready > was_ready:
            self._uncommitted["ready"] = self.compute.trail.at(self._shared.clock())
        if manifest.exact:
            self._uncommitted["exact"] = self.compute.trail.at(self._shared.clock())

    def acknowledge(self) -> None:
        if (sent := self.publisher.acknowledge()) is None:
            return
        for goal, is_met in ("ready", sent.answer.ready), ("exact", sent.exact):
            if is_met and (path := self._uncommitted.pop(goal, None)):
                whole = path.then(self._shared.clock(), "commit")
                self.life.note(f"wait until {goal}: {whole.describe()}")

    def on_message(self, note: Note) -> None:
        self._shared.outlet.to_coordinator(
            Conclude(
                self.inputs.job.id, self.inputs.epoch, "running", note.message, awaits=note.awaits
            )
        )

    def end(
        self,
        state: Literal["stopped", "failed"],
        message: str,
        loss: Loss | None = None,
        *,
        lacks_money: bool = False,
        cause: Cause = "",
    ) -> None:
        self.release(f"{state}: {message}")
        self.account.settle()
        job, epoch = self.inputs.job.id, self.inputs.epoch
        self.publisher.end(Conclude(job, epoch, state, message, loss, "", lacks_money, cause))

    def release(self, why: str, *, is_over: bool = True) -> None:
        for line in (
            () if self.life.is_in("over") else self.dispatcher.timings.lines(self.life.born)
        ):
            self.life.note(line)
        self.dispatcher.dismiss(is_over=is_over)
        self._dismiss("over", why)
        self.wake = inf
        self.compute.dismiss()

    def _dismiss(self, state: Literal["stopping", "over"], why: str) -> None:
        self.life.move(state, why)
        self.dispatcher.dismiss()


class HostedJob(RunningJob):
    """Also the `Host` of its execution."""

    def __init__(
        self,
        shared: Shared,
        inputs: Inputs,
        spec: JobSpec | None,
        make: Callable[[Host], Execution],
    ) -> None:
        super().__init__(shared, inputs, inputs.job.request.time_zone)
        self.life, self.call = Lifecycle(shared.clock, inputs.age, "sweeping"), self.compute.call
        self.dispatcher = Dispatcher(
            inputs.key, spec, shared.pool, shared.outlet, shared.tuning, note=self.life.note
        )
        self.dispatcher.timings.trail = self.compute.trail
        self._checking = Pace(shared, self._tuning.checking_part)
        self._said, self._next_message = Note(), shared.clock() + self._tuning.progress_gap
        self.execution = make(self)

    def lose(self, machine: Machine) -> None:
        self.wake = 0.0
        self.dispatcher.lose(machine, self._shared.clock())
        self.execution.lose(machine, self._shared.clock())

    def publish(self, manifest: Manifest) -> None:
        self.offer(replace(manifest, cost=self.budget.spent, elapsed=self.life.age))
        if self.publisher.is_ready and not self.inputs.job.request.awaits_exact:
            self.dispatcher.demote(self.dispatcher.need)

    def finish(self, manifest: Manifest) -> None:
        manifest = replace(manifest, cost=self.budget.spent, elapsed=self.life.age)
        self.offer(manifest, urgent=True)
        self.release("the answer is exact")

    def step(self) -> None:
        now = self.stepped = self._shared.clock()
        tuning, is_spending = self._tuning, not self.compute.open
        if self.inputs.job.request.stop_when_ready and self.publisher.is_enough:
            self.end("stopped", "it was asked to stop when ready")
            return
        if why := self.budget.lateness(now) or (is_spending and self.budget.overdraft()):
            why = ": ".join(filter(None, (why, self.execution.progress().message)))
            self.end("stopped", why, lacks_money=not self.budget.lateness(now))
            return
        if now >= self._checking.next:
            with self._checking.spending():
                self.dispatcher.check(now)
            gap = min(tuning.check_gap * self.life.age, tuning.longest_check_gap)
            self._checking.keep_within(max(gap, tuning.least_check_gap), tuning.longest_pause)
        wake = self.execution.step(now)
        if self.life.is_in("over"):
            return
        self.wake = min(wake, self._checking.next)
        if now >= self._next_message:
            crowding = max(1.0, self._shared.crowd() / tuning.crowd)
            self._next_message = now + tuning.progress_gap * crowding
            if (note := self.execution.progress()) != self._said:
                self._said = note
                self.on_message(note)


class AggregateJob(RunningJob):
    def __init__(self, shared: Shared, inputs: Inputs, prepared: Prepared) -> None:
        super().__init__(shared, inputs, prepared.plan.time_zone)
        self._demand = prepared.paths.demand
        self._stop_by, self._excuse, self._lacks_money = inf, "", False
        self.output = RunningStage(shared, self, inputs.key, inputs, prepared)
        """The stage that gives the answer."""
        self.life, self.dispatcher = self.output.life, self.output.dispatcher

    # Events

    def lose(self, machine: Machine) -> None:
        self.wake = 0.0
        self.output.lose(machine)

    def join(self, name: str) -> None:
        self.output.salvage.join(name, self._shared.clock())
        if self.output.salvage.waiting:
            self.wake = 0.0

    def on_estimate(self, estimate: Estimate, scanned: ChunkSet, run: Run | None) -> None:
        is_small = run and run.state.nbytes <= self._tuning.resume_bytes
        early = estimate.sampled, estimate.basis, run if is_small else None
        can_wait = estimate.deepen and self._shared.crowd() > self._tuning.crowd
        self.offer(self._manifest(estimate.answer, scanned, early), can_wait=can_wait)

    def on_answer(self, answer: Answer) -> None:
        self.offer(self._manifest(answer, self.output.wanted, None), urgent=True)
        self.release("the answer is exact")

    @property
    def laid(self) -> ChunkSet:
        """The chunks that are counted from shards, or are about to be."""
        stage, last, resumed = self.output, self.inputs.last, self.inputs.resume
        return stage.shards.chunks | (last.laid if last and resumed else ChunkSet())

    # Turns

    def step(self) -> None:
        now = self.stepped = self._shared.clock()
        if not self.life.is_in("stopping"):
            self.output.take_stock()
            if self.output.accumulator.largest > self._tuning.merged_rows:
                self.account.settle_first()  # a next owner looks for runs only if it has a cost
            self._heed_limits(now)
        if self.life.is_in("stopping"):
            self.wake = self._stop_by
            if not self.output.wind_down(now) or now >= self._stop_by:
                self.end("stopped", self._excuse, lacks_money=self._lacks_money)
        elif not self.life.is_in("over"):
            self.wake = self.output.step(now)

    def _heed_limits(self, now: float) -> None:
        stage = self.output
        if stage.costs_no_more:
            why = self.budget.lateness(now)
        elif self.inputs.job.request.stop_when_ready and self.publisher.is_enough:
            self.end("stopped", "it was asked to stop when ready")
            return
        else:
            why = self.budget.lateness(now) or stage.lack_of_money(now)
        if why:
            self._excuse = f"{why}: {stage.status.scanned()}"
            self._lacks_money = not self.budget.lateness(now)
            self._stop_by = now + self._tuning.last_estimate
            self._dismiss("stopping", self._excuse)

    def _manifest(
        self, answer: Answer, scanned: ChunkSet, early: tuple[ChunkSet, bytes, Run | None] | None
    ) -> Manifest:
        job, stage = self.inputs.job, self.output
        sampled, basis, resume = early or (ChunkSet(), b"", None)
        outputs, shards, listed = stage.plan.outputs, stage.shards, None
        if counted := shards_in(scanned):
            scanned, listed = scanned - units_of(counted), shards.listed(counted)
            sampled = (sampled | shards.chunks) - stage.empty
        elif shards.chunks and shards.chunks <= scanned:
            listed = shards.listed(shards.wanted)
        return Manifest(
            job=job.id,
            version=0,
            table=job.table,
            names=[output.name for output in outputs],
            measures=[i for i, output in enumerate(outputs) if output.is_measure],
            subtotals=[i for i, output in enumerate(outputs) if output.subtotal is not None],
            answer=answer,
            exact=early is None,
            confidence=job.request.confidence,
            scanned=scanned,
            sampled=sampled,
            pruned=stage.empty - scanned,
            cost=self.budget.spent,
            elapsed=self.life.age,
            basis=basis,
            resume=resume,
            rolled=scanned & stage.rollups.chunks,
            laid=scanned & self.laid,
            demand=self._demand if self.publisher.is_blank else None,
            shards=listed,
        )
