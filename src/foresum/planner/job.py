"""One job, under one epoch: it publishes what its stages find, and keeps the budget.

A stage aggregates one table by one plan. The last gives the job's answer, and its estimates become
the job's snapshots. The job decides when to stop short: at its deadline or cost, or once it is
ready if it was asked to.
"""

from math import inf
from typing import Literal

from foresum.estimate import Estimate
from foresum.model.codec import ChunkSet
from foresum.model.control import Conclude
from foresum.model.snapshot import Answer, Manifest, Run
from foresum.model.tasks import Outcome
from foresum.planner.budget import Budget
from foresum.planner.computations import Prepared
from foresum.planner.compute import Compute
from foresum.planner.context import Shared
from foresum.planner.inputs import Inputs
from foresum.planner.lifecycle import Lifecycle
from foresum.planner.pool import Machine
from foresum.planner.publisher import Publisher
from foresum.planner.stage import RunningStage


class RunningJob:
    def __init__(self, shared: Shared, inputs: Inputs, prepared: Prepared) -> None:
        job, last, plan = inputs.job, inputs.last, prepared.plan
        self.inputs, self._shared, self._tuning = inputs, shared, shared.tuning.planner
        self.compute = Compute(inputs, plan.time_zone, shared.outlet, shared.clock)
        self.publisher = Publisher(shared.outlet, inputs.epoch, last, self._tuning)
        self.budget = Budget(job.request, shared.clock() - inputs.age, last.cost if last else 0.0)
        self._demand = prepared.paths.demand
        self._stop_by, self._excuse = inf, ""
        self.wake = 0.0
        """When `step` next has something to do. Never, once the job is over."""
        self.stepped = shared.clock()
        self.output = RunningStage(shared, self, inputs.key, inputs, prepared)
        """The stage that gives the answer."""
        self.stages = {inputs.key: self.output}
        """By the name that workers know each by."""

    @property
    def life(self) -> Lifecycle:
        return self.output.life

    # Events

    def hear(self, machine: Machine, outcome: Outcome) -> None:
        self.wake = 0.0
        self.budget.spent += machine.cost_of(outcome)
        self.stages[outcome.job].hear(machine, outcome)

    def lose(self, machine: Machine) -> None:
        self.wake = 0.0
        for stage in self.stages.values():
            stage.lose(machine)

    def on_estimate(self, estimate: Estimate, scanned: ChunkSet, run: Run | None) -> None:
        is_small = run and run.state.nbytes <= self._tuning.resume_bytes
        early = estimate.sampled, estimate.basis, run if is_small else None
        can_wait = estimate.deepen and self._shared.crowd() > self._tuning.crowd
        self.publisher.offer(self._manifest(estimate.answer, scanned, early), can_wait=can_wait)

    def on_answer(self, answer: Answer) -> None:
        self.publisher.offer(self._manifest(answer, self.output.wanted, None), urgent=True)
        self.release("the answer is exact")

    def on_message(self, message: str) -> None:
        self._shared.outlet.to_coordinator(
            Conclude(self.inputs.job.id, self.inputs.epoch, "running", message)
        )

    @property
    def laid(self) -> ChunkSet:
        """The chunks that are counted from their blocks, or are about to be."""
        stage = self.output
        return ChunkSet(c for each in stage.leaves for c in each.chunks if stage.scans.home(c))

    # Turns

    def step(self) -> None:
        now = self.stepped = self._shared.clock()
        if not self.life.is_in("stopping"):
            for stage in self.stages.values():
                stage.take_stock()
            self._heed_limits(now)
        if self.life.is_in("stopping"):
            self.wake = self._stop_by
            if not self.output.wind_down(now) or now >= self._stop_by:
                self.end("stopped", self._excuse)
        elif not self.life.is_in("over"):
            self.wake = min([stage.step(now) for stage in self.stages.values()])

    def end(self, state: Literal["stopped", "failed"], message: str) -> None:
        self.release(f"{state}: {message}")
        self.publisher.end(Conclude(self.inputs.job.id, self.inputs.epoch, state, message))

    def release(self, why: str) -> None:
        self._dismiss("over", why)
        self.wake = inf
        self.compute.dismiss()

    def _dismiss(self, state: Literal["stopping", "over"], why: str) -> None:
        for stage in self.stages.values():
            stage.life.move(state, why)
            stage.dispatcher.dismiss()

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
            self._stop_by = now + self._tuning.last_estimate
            self._dismiss("stopping", self._excuse)

    def _manifest(
        self, answer: Answer, scanned: ChunkSet, early: tuple[ChunkSet, bytes, Run | None] | None
    ) -> Manifest:
        job, stage = self.inputs.job, self.output
        sampled, basis, resume = early or (ChunkSet(), b"", None)
        outputs = stage.plan.outputs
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
        )
