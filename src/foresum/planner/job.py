"""One job, under one epoch, from its first sample read to its exact answer.

A job first reads samples, going deeper while that pays. If that does not make it ready, its
top-ranked chunks are scanned in the early lane, and it estimates again and re-ranks as they arrive.
Once it is ready, or if the sweep would make it so as soon, the rest goes to the sweep.
"""

import zlib
from math import inf
from typing import Literal

from pyroaring import AbstractBitMap

from foresum import fold
from foresum.estimate import Estimate, Estimator, Ranking
from foresum.model.codec import ChunkSet
from foresum.model.control import Conclude
from foresum.model.errors import Error, QueryError
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Manifest, Run
from foresum.model.tasks import (
    Brief,
    Failed,
    Gathered,
    Measured,
    Probe,
    Read,
    Reduced,
    Released,
    Scanned,
)
from foresum.planner import sweep
from foresum.planner.accumulator import Accumulator
from foresum.planner.budget import Budget
from foresum.planner.dispatch import Dispatcher
from foresum.planner.gathering import Gathering
from foresum.planner.inputs import Inputs, Shared
from foresum.planner.pool import Machine
from foresum.planner.priority import PriorityScan
from foresum.planner.publisher import Publisher
from foresum.planner.readings import Readings
from foresum.planner.reduction import Reduction, partitions_for
from foresum.planner.rounds import EstimationRounds
from foresum.planner.scans import REST, Reporting, Scans

PLANNER_ROWS = 1_000_000
"""The most groups that a planner finishes by itself."""
SENT_ROWS, LEAST_SENT_ROWS = 2_000_000, 2_000
"""About the most rows that all workers together send in a round of reports, and the least for one.
They share the coordinator's network with its heartbeats."""
UNREADY_SENT_ROWS = 50_000
"""Only state that is sent counts towards being ready."""
RESUME_BYTES = 1 << 20
PLACEMENT_REST, LONGEST_PLACEMENT_REST = 4, 0.15
"""A placement weighs every machine. So a job waits between placements, for a few times as long as
the last took, times the jobs that share the planner."""
STRANDED_REST = 10.0
"""The longest such wait while chunks have no worker. Assigning those again and again would leave
the planner no time to accept the workers that hold them."""
STRAGGLER_CHECK_REST = 50
"""The least time between straggler checks, as a multiple of what the last one took."""
CROWD = 24
"""With more jobs on its planner, a job publishes no estimate that a deeper read will soon replace.
Each snapshot costs the coordinators as much as a submit."""
HEAD_START = 0.15
BUG_SECONDS = 2 * REST

Phase = Literal["sampling", "ranked", "queued", "sweeping", "over"]


class RunningJob:
    def __init__(self, shared: Shared, inputs: Inputs, plan: Plan) -> None:
        job, table, last = inputs.job, inputs.table, inputs.last
        self.inputs, self.plan, self._shared, self._request = inputs, plan, shared, job.request
        self.born = shared.clock() - inputs.age
        seed = zlib.crc32(job.id.encode()) if job.request.seed is None else job.request.seed
        self.estimator = Estimator(
            shared.engine, plan, job.request, table, inputs.synopsis, inputs.lookups, seed
        )
        partitions = partitions_for(len(shared.pool.machines))
        brief = Brief(job.user, job.submitted, plan, table.layout, job.lookups, partitions)
        self._dispatcher = Dispatcher(inputs.key, brief, shared.pool, shared.outlet, shared.tuning)
        self.accumulator = Accumulator(shared.engine, plan, last.resume if last else None)
        self.scans = Scans(self._dispatcher, self.accumulator, table, self.estimator.pruned)
        self.publisher = Publisher(shared.outlet, inputs.epoch, last)
        self._readings = Readings(self._dispatcher, self.estimator)
        self._gathering = Gathering(self._dispatcher, self.accumulator, plan)
        self._reduction = Reduction(self._dispatcher, self._gathering)
        self._wanted = table.everything - self.estimator.pruned
        self._budget = Budget(job.request, self.born, last.cost if last else 0.0, self.scans)
        self._priority_scan = PriorityScan(self.scans, self._budget, job.user, len(table.chunks))
        self._rounds = EstimationRounds(self.accumulator, self.born)
        self._next_check = self._next_placement = 0.0
        self._note = ""
        self._first_bug = inf
        self._splits: dict[ChunkSet, list[Run]] = {}
        self.ranking: Ranking | None = None
        self.first_ranking: Ranking | None = None
        self.phase: Phase = "queued" if self.publisher.is_ready else "sampling"
        self.wake = 0.0
        """When `step` next has something to do."""
        self.stepped = shared.clock()

    def hear(
        self, machine: Machine, outcome: Scanned | Released | Measured | Gathered | Reduced | Failed
    ) -> None:
        now, self.wake = self._shared.clock(), 0.0
        self._budget.spent += outcome.seconds * machine.hello.machine.price / 3600
        if isinstance(outcome, Failed) and outcome.kind == "query":
            raise QueryError(outcome.message)
        if isinstance(outcome, Failed) and outcome.kind == "internal":
            self._note_bug(outcome, now)
        elif isinstance(outcome, Scanned | Reduced):
            self._first_bug = inf
        if isinstance(outcome, Measured | Failed) and outcome.number in self._readings.open:
            self._readings.hear(outcome, now)
        elif isinstance(outcome, Gathered | Failed) and outcome.number in self._gathering.open:
            self._gathering.hear(outcome, now)
        elif isinstance(outcome, Reduced | Failed) and outcome.number in self._reduction.open:
            self._reduction.hear(outcome, now)
        elif isinstance(outcome, Scanned | Released | Failed):
            self.scans.hear(machine, outcome, now)
            return
        if isinstance(outcome, Failed):
            self._gathering.forget(outcome.missing)
            self.scans.requeue(self.accumulator.drop(lambda run: run.id in outcome.missing))

    def lose(self, machine: Machine) -> None:
        self.wake = 0.0
        self._readings.lose(machine, self._shared.clock())
        self._gathering.lose(machine)
        self._reduction.lose(machine)
        self.scans.lose(machine)
        self.scans.requeue(self.accumulator.drop(lambda run: run.worker == machine.name))

    def step(self) -> None:
        now = self.stepped = self._shared.clock()
        if self._reduction.is_done() or len(self.accumulator.counted) == len(self._wanted):
            self._finish(now)
        else:
            self._run_round(now)
        if self.phase == "over":
            return
        if self._request.stop_when_ready and self.publisher.is_ready:
            self.end("stopped", "it was asked to stop when ready")
        elif excuse := self._overrun(now):
            run = self.accumulator.run()
            if self._rounds.frozen is None and not self.estimator.wants(run.chunks):
                self._estimate(run)  # a last round, as it needs no reading
            self.end("stopped", excuse)
        else:
            self._keep_scanning(self._shared.clock())

    def may_sweep(self) -> bool:
        """A first or ready answer gets a head start, as the sweep may take the cores it needs."""
        is_first = self.publisher.is_blank and not self.estimator.is_hopeless
        is_on_its_way = (is_first and bool(self._readings.open)) or (
            self.publisher.is_ready and not self.publisher.is_idle()
        )
        is_recent = self._shared.clock() - self._rounds.began < HEAD_START
        return self.phase == "queued" and not (is_on_its_way and is_recent)

    def begin_sweep(self) -> None:
        now, self.phase = self._shared.clock(), "sweeping"
        self.scans.recall("early")
        everyone, chosen = self._shared.pool.machines, self._budget.sweepers(now)
        if chosen and not self._budget.is_set and sweep.is_busy(chosen, now):
            affinity = self._shared.affinity.of(self.inputs.job.table, self.inputs.table, everyone)
            sweep.grant_by_affinity(
                self.scans, self._order(), affinity, self._reporting(chosen, now), now
            )
        self._keep_scanning(now)

    def end(self, state: Literal["stopped", "failed"], message: str) -> None:
        self.release()
        self.publisher.end(Conclude(self.inputs.job.id, self.inputs.epoch, state, message))

    def release(self) -> None:
        self.phase = "over"
        self._dispatcher.dismiss()

    def _note_bug(self, outcome: Failed, now: float) -> None:
        """A sample can be done without, but a scan or a fold that keeps meeting a bug cannot."""
        if outcome.number not in self._readings.open:
            self._first_bug = min(self._first_bug, now)
            if now > self._first_bug + BUG_SECONDS:
                raise Error(f"internal error on a worker: {outcome.message}")

    def _run_round(self, now: float) -> None:
        """Carry the present round forward, or begin one if it is time."""
        if (run := self._rounds.frozen) is None:
            if not self._is_round_due(now):
                return
            run = self._rounds.begin(now)
            self._readings.regain(now)
        while not self._readings.open:
            if tasks := self.estimator.wants(run.chunks):
                if not self._shared.pool.usable(now):
                    return
                for task in tasks:
                    if isinstance(task, Probe) and not self._budget.can_probe(task, now):
                        self.estimator.lose(task)
                        continue
                    self._readings.start(task, now)
                    if isinstance(task, Read) and task.predict is None:
                        self._rounds.must_reread = not task.by_chunk
                is_cold = not any(isinstance(task, Read) for task in tasks)
                if self.phase == "sampling" and (is_cold or self.estimator.is_hopeless):
                    self.phase = "queued"
                continue
            estimate = self._estimate(run)
            if not estimate.deepen or estimate.answer.ready:
                self._rounds.end(run)
                self._steer(run)
                return

    def _is_round_due(self, now: float) -> bool:
        is_eager = not (self.publisher.is_ready or self.estimator.is_hopeless)
        is_wanted = is_eager or now - self.born >= self.publisher.due
        priority_scan = self._priority_scan if self.phase == "ranked" else None
        return self._rounds.is_due(now, priority_scan, is_wanted=is_wanted)

    def _steer(self, run: Run) -> None:
        """After a round: choose the lane, and leave time for other work before the next round."""
        if self.phase in ("sampling", "ranked"):
            if self.publisher.is_ready or self.estimator.is_hopeless:
                self.phase = "queued"
            else:
                machines = self._shared.pool.usable(self._shared.clock())
                self.ranking = self.estimator.rank(run, self.inputs.table.beyond(machines))
                self.first_ranking = self.first_ranking or self.ranking
                stays = self._priority_scan.follow(
                    self.ranking, len(run.chunks), self._shared.clock()
                )
                self.phase = "ranked" if stays else "queued"
        self._rounds.rest(self._shared.clock(), is_priority_scan=self.phase == "ranked")

    def _keep_scanning(self, now: float) -> None:
        is_check_due = now >= self._next_check
        is_unplaced = self.scans.waiting and (is_check_due or not self._note)
        wants_placement = self.phase == "ranked" or (self.phase == "sweeping" and is_unplaced)
        is_put_off = wants_placement and now < self._next_placement
        if wants_placement and not is_put_off:
            (self._push_ranked if self.phase == "ranked" else self._spread)(now)
            placed = self._shared.clock()
            rest = PLACEMENT_REST * (placed - now) * self._shared.crowd()
            is_stranded = self.phase == "sweeping" and self.scans.waiting
            self._next_placement = placed + min(
                rest, STRANDED_REST if is_stranded else LONGEST_PLACEMENT_REST
            )
        if is_check_due:
            began = self._shared.clock()
            self._readings.check_stragglers(now)
            self.scans.check_stragglers(
                self._budget.sweepers(now) if self.phase == "sweeping" else {}, now
            )
            gap = min(max(0.005, 0.03 * (now - self.born)), 0.25)
            self._next_check = now + max(
                gap, min(STRAGGLER_CHECK_REST * (self._shared.clock() - began), 1.0)
            )
            if not self.scans.waiting:
                self._say_why(self.scans.waiting)
        self.wake = self._next_check
        if is_put_off:
            self.wake = min(self.wake, self._next_placement)
        if self._rounds.next > now and not self._rounds.is_current:
            self.wake = min(self.wake, self._rounds.next)
        if (
            self._rounds.frozen is not None
            and not self._readings.open
            and self._shared.pool.usable(now)
        ):
            self.wake = now

    def _spread(self, now: float) -> None:
        chosen = self._budget.sweepers(now)
        order = self._budget.afford(self._order(), chosen)
        self._say_why(sweep.spread(self.scans, order, chosen, self._reporting(chosen, now), now))

    def _push_ranked(self, now: float) -> None:
        if not self._priority_scan.push(now, is_estimated=self._rounds.is_current):
            self.phase = "queued"

    def _order(self) -> list[int]:
        waiting = self.scans.waiting
        if self.ranking is None or self.publisher.is_ready:
            return list(waiting)
        ranked = [chunk for chunk in self.ranking.order.tolist() if chunk in waiting]
        return ranked + list(waiting - ChunkSet(ranked))

    def _reporting(self, machines: dict[str, Machine], now: float) -> Reporting:
        """Report often while readiness hangs on it, but the more seldom the more workers do."""
        speed = sum(machine.speed for machine in machines.values()) or 1.0
        seconds = self.scans.work(self.scans.waiting) / speed
        patience = seconds + sweep.usual_wait(machines, now)
        rows = max(LEAST_SENT_ROWS, SENT_ROWS // max(1, len(machines)))
        if self.estimator.is_hopeless:
            gap, rows = max(10.0, patience), 0 if self.estimator.is_wide else rows
        elif self.publisher.is_ready:
            gap = max(1.0, patience * min(max(1 / 3, len(machines) / 500), 2))
        else:
            gap = max(0.05, seconds * min(max(1 / 10, len(machines) / 5000), 1 / 3))
            rows = max(rows, UNREADY_SENT_ROWS)
        return Reporting("sweep", min(gap, self._budget.report_every), rows)

    def _finish(self, now: float) -> None:
        self._gathering.advance(self.scans.machines(now), SENT_ROWS, now)
        if self._gathering.open:
            self.phase = "sweeping"
            return
        engine, run = self._shared.engine, self.accumulator.run()
        if (
            not self.accumulator.held
            and len(run.state) <= PLANNER_ROWS
            and not self._reduction.done
        ):
            answer = fold.finish(engine, self.plan, run, self._request, self.inputs.lookups)
        elif self._reduction.is_done():
            parts = [part for _, part in sorted(self._reduction.done.items())]
            answer = fold.finish_digests(
                engine, self.plan, parts, self._request, self.inputs.lookups
            )
        else:
            self.phase = "sweeping"
            self._reduction.advance(self._inline_partitions(run), self.scans.machines(now), now)
            return
        self.publisher.offer(self._manifest(answer, self._wanted, None), urgent=True)
        self.release()

    def _inline_partitions(self, run: Run) -> list[Run]:
        if run.chunks and run.chunks not in self._splits:
            parts = fold.split(self._shared.engine, self.plan, run, self._dispatcher.partitions)
            self._splits[run.chunks] = parts
        return self._splits.get(run.chunks, [])

    def _estimate(self, run: Run) -> Estimate:
        estimate = self.estimator.estimate(run)
        if run.chunks or estimate.sampled:
            resume = run if run.state.nbytes <= RESUME_BYTES else None
            early = estimate.sampled, estimate.basis, resume
            can_wait = estimate.deepen and self._shared.crowd() > CROWD
            manifest = self._manifest(estimate.answer, run.chunks, early)
            self.publisher.offer(manifest, can_wait=can_wait)
        return estimate

    def _manifest(
        self, answer: Answer, scanned: ChunkSet, early: tuple[ChunkSet, bytes, Run | None] | None
    ) -> Manifest:
        job, outputs = self.inputs.job, self.plan.outputs
        sampled, basis, resume = early or (ChunkSet(), b"", None)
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
            pruned=self.estimator.pruned,
            cost=self._budget.spent,
            elapsed=self._shared.clock() - self.born,
            basis=basis,
            resume=resume,
        )

    def _overrun(self, now: float) -> str:
        is_published = self._rounds.frozen is None and self._rounds.is_current
        why = self._budget.excuse(now, is_ready=self.publisher.is_ready, is_published=is_published)
        return (
            why
            and f"{why}: {len(self.accumulator.counted)} of {len(self._wanted)} chunks were scanned"
        )

    def _say_why(self, stranded: AbstractBitMap) -> None:
        note = self._budget.warning
        if stranded:
            chunk = self.inputs.table.by_id[stranded.min()]
            where = f"one of {', '.join(chunk.holders)}" if chunk.holders else "a worker"
            note = f"waiting for {where} to read {chunk.path}"
            note += f" and {len(stranded) - 1} more chunks" if len(stranded) > 1 else ""
            note += f" ({self.scans.obstacle})" if self.scans.obstacle else ""
        elif self._shared.clock() > self.scans.setback[0] + REST:
            note = f"trying again: {self.scans.setback[1]}"
        if note != self._note:
            self._note = note
            job = self.inputs
            self._shared.outlet.to_coordinator(Conclude(job.job.id, job.epoch, "running", note))
