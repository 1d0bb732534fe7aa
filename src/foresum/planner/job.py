"""One job, under one epoch, from its first sample read to its exact answer.

A job first counts what it can from rollups, and scans the rest at once if that is little.
Otherwise it reads samples, going deeper while that pays, and beside them any covers, which may
prune it down to little after all. If that does not make it ready, its top-ranked chunks are
scanned, and it estimates and ranks again as they arrive. Once it is ready, or if the sweep would
make it so as soon, the rest goes to the sweep.

This module decides which state comes next, as `lifecycle` lists them, and drives the parts that do
each state's work. An event only updates a part and wakes the job. `step` then acts on it.
"""

from math import inf
from typing import Literal

from foresum.estimate import Estimate, Ranking
from foresum.model.codec import ChunkSet
from foresum.model.control import Conclude
from foresum.model.errors import Error, QueryError
from foresum.model.snapshot import Answer, Manifest, Run
from foresum.model.tasks import Brief, Failed, Outcome, Reduced, Released, Scanned
from foresum.planner.accumulator import Accumulator
from foresum.planner.budget import Budget
from foresum.planner.computations import Prepared, is_quick
from foresum.planner.compute import Compute
from foresum.planner.context import Context, Shared
from foresum.planner.dispatch import Dispatcher
from foresum.planner.finishing import Finishing
from foresum.planner.inputs import Inputs
from foresum.planner.lifecycle import Lifecycle, State
from foresum.planner.pacing import Pace
from foresum.planner.pack_tasks import PackTasks
from foresum.planner.pool import Machine
from foresum.planner.priority import PriorityScan
from foresum.planner.publisher import Publisher
from foresum.planner.rollups import RollupReads
from foresum.planner.rounds import EstimationRounds
from foresum.planner.scans import Scans
from foresum.planner.status import Status
from foresum.planner.sweep import Sweep, quick_bulk


class RunningJob:
    def __init__(self, shared: Shared, inputs: Inputs, prepared: Prepared) -> None:
        job, table, last, plan = inputs.job, inputs.table, inputs.last, prepared.plan
        self.inputs, self.plan, self._shared = inputs, plan, shared
        self._tuning = shared.tuning.planner
        is_direct = prepared.progress.checkpoint is None
        first: State = "direct" if is_direct else "sampling"
        self.life = life = Lifecycle(shared.clock, inputs.age, first)
        size = table.sizes.sum() * table.layout.share(plan.columns)
        partitions = shared.tuning.state.partitions(len(shared.pool.machines), size)
        brief = Brief(job.user, job.submitted, plan, table.layout, job.lookups, partitions)
        self.dispatcher = Dispatcher(inputs.key, brief, shared.pool, shared.outlet, shared.tuning)
        self.compute = Compute(inputs, plan.time_zone, shared.outlet, shared.clock)
        context = Context(shared, inputs, plan, life, self.dispatcher, self.compute)

        self.publisher = publisher = Publisher(shared.outlet, inputs.epoch, last, self._tuning)
        self.pruned = prepared.pruned - publisher.floor
        """A chunk that an earlier owner listed as scanned stays so, though it could be pruned."""
        self._empty = self.pruned
        """Known to hold no matching row. One that is being scanned is pruned if it comes back."""
        self.wanted = table.everything - self.pruned
        self.accumulator = runs = Accumulator(self.compute, plan, inputs.resume)
        self.scans = scans = Scans(context, runs, self.wanted)
        self.pack_tasks = PackTasks(self.dispatcher)
        self.rollups = RollupReads(context, runs, scans, self.pack_tasks, prepared.paths.reads)
        self._demand = prepared.paths.demand
        spent = last.cost if last else 0.0
        self._budget = budget = Budget(job.request, life.born, spent, scans, self._tuning)
        self._rounds = EstimationRounds(
            context, runs, self.pack_tasks, budget, self, prepared.progress
        )
        self._priority_scan = PriorityScan(context, scans, budget)
        self._sweep = Sweep(context, scans, budget, self._rounds, publisher)
        self.finishing = Finishing(context, runs, scans, self._on_answer)
        self._status = Status(context, runs, scans, budget, self.finishing)

        self._placing = Pace(shared, 1 - self._tuning.checking_part)
        self._checking = Pace(shared, self._tuning.checking_part)
        self._first_bug = self._stop_by = inf
        self._excuse = ""
        self._patience = self._tuning.direct_wait * (1 + shared.crowd() / self._tuning.crowd)
        if is_direct:
            self._rounds.put_off = shared.clock() + self._patience
        self.first_ranking: Ranking | None = None
        self.wake = 0.0
        """When `step` next has something to do. Never, once the job is over."""
        self.stepped = shared.clock()
        resumed = f", resumed from version {last.version}" if last else ""
        life.note(f"compiled{resumed}: {len(self.pruned)} of {len(table.chunks)} chunks are pruned")
        self._heed_readiness()

    # Events

    def hear(self, machine: Machine, outcome: Outcome) -> None:
        now, self.wake = self._shared.clock(), 0.0
        self._budget.spent += outcome.seconds * machine.hello.machine.price / 3600
        if isinstance(outcome, Failed):
            self._judge_failure(machine, outcome, now)
        elif isinstance(outcome, Scanned | Reduced):
            self._first_bug = inf
        if outcome.number in self.pack_tasks.open:
            self.pack_tasks.hear(outcome, now)
        elif not self.finishing.hear(outcome, now) and isinstance(
            outcome, Scanned | Released | Failed
        ):
            self.scans.hear(machine, outcome, now)

    def lose(self, machine: Machine) -> None:
        self.wake, counted = 0.0, len(self.accumulator.counted)
        had_tasks = machine in self.dispatcher.open.values()
        self.pack_tasks.lose(machine, self._shared.clock())
        self.scans.lose(machine)
        self.finishing.lose(machine)
        if (lost := counted - len(self.accumulator.counted)) or had_tasks:
            self.life.note(f"lost {machine.name}, with its tasks and the state of {lost} chunks")

    def on_pruned(self, chunks: ChunkSet) -> None:
        if not (fresh := chunks - self._empty - self.publisher.floor):
            return
        self._empty |= fresh
        self._prune()
        self.life.note(f"rollups rule out {len(fresh)} more chunks")
        now, granted = self._shared.clock(), self.scans.uncounted - self.scans.waiting
        if self.life.is_in("sweeping") and 2 * len(granted & fresh) > len(granted):
            self.scans.recall("sweep")
        if self.life.is_in("sampling") and self._is_quick(now):
            self.life.move("queued", f"the {len(self.scans.waiting)} chunks to scan are quick")
            self._rounds.put_off = now + self._patience

    def on_estimate(self, estimate: Estimate, scanned: ChunkSet, run: Run | None) -> None:
        if not (scanned or estimate.sampled):
            return
        answer, is_small = estimate.answer, run and run.state.nbytes <= self._tuning.resume_bytes
        early = estimate.sampled, estimate.basis, run if is_small else None
        can_wait = estimate.deepen and self._shared.crowd() > self._tuning.crowd
        self.publisher.offer(self._manifest(answer, scanned, early), can_wait=can_wait)
        verdict = "ready" if answer.ready else answer.waiting_on or "not ready"
        self.life.note(f"estimated with {len(scanned)} chunks scanned: {verdict}")
        self._heed_readiness()

    def on_round_end(self, ranking: Ranking | None, scanned: int) -> None:
        self._heed_readiness()
        if not self.life.is_in("sampling", "ranked"):
            return
        if ranking is None:
            self.life.move("queued", "it must scan again what its last snapshot listed")
            return
        self._sweep.ranking, self.first_ranking = ranking, self.first_ranking or ranking
        needs = f"it needs about {ranking.needed} more chunks to be ready"
        stays = self._priority_scan.follow(ranking, scanned)
        self.life.move("ranked" if stays else "queued", needs)

    def _on_answer(self, answer: Answer) -> None:
        self.publisher.offer(self._manifest(answer, self.wanted, None), urgent=True)
        self.release("the answer is exact")

    def _judge_failure(self, machine: Machine, outcome: Failed, now: float) -> None:
        """A pack can be done without, and may hold rows that no scan would evaluate."""
        self.life.note(f"a task failed on {machine.name} ({outcome.kind}): {outcome.message}")
        if self.pack_tasks.has_sent(outcome.number):
            return
        if outcome.kind == "query":
            raise QueryError(outcome.message)
        if outcome.kind == "internal":
            self._first_bug = min(self._first_bug, now)
            if now > self._first_bug + self._tuning.bug_seconds:
                raise Error(f"internal error on a worker: {outcome.message}")

    # Turns

    def step(self) -> None:
        now = self.stepped = self._shared.clock()
        if not self.life.is_in("stopping"):
            self._prune()
            self._heed_completeness()
            self._heed_limits(now)
        if self.life.is_in("stopping"):
            self._wind_down(now)
        elif not self.life.is_in("over"):
            if self.life.is_in("finishing"):
                self.finishing.advance(now)
            else:
                self._go_direct(now)
                self._estimate(now)
            self._scan(self._shared.clock())

    def end(self, state: Literal["stopped", "failed"], message: str) -> None:
        self.release(f"{state}: {message}")
        self.publisher.end(Conclude(self.inputs.job.id, self.inputs.epoch, state, message))

    def release(self, why: str) -> None:
        self.life.move("over", why)
        self.wake = inf
        self.dispatcher.dismiss()
        self.compute.dismiss()

    def _heed_readiness(self) -> None:
        """Leave the states that only serve to be ready early, once that is done or cannot be."""
        if self.publisher.is_ready and self.compute.is_urgent:
            self.compute.is_urgent = False
            self.dispatcher.demote(self._sweep.need(self._shared.clock()))
        if self.life.is_in("sampling", "ranked"):
            if self.publisher.is_ready:
                self.life.move("queued", "it is ready")
            elif self._rounds.is_hopeless:
                self.life.move("queued", "it can be ready only when it is exact")

    def _prune(self) -> None:
        if chunks := self._empty & self.scans.waiting:
            self.scans.prune(chunks)
            self.pruned, self.wanted = self.pruned | chunks, self.wanted - chunks

    def _heed_completeness(self) -> None:
        if self.finishing.needs_no_runs or len(self.accumulator.counted) == len(self.wanted):
            self.life.move("finishing", "every chunk is counted")
        elif self.life.is_in("finishing"):
            self.life.move("sweeping", "some state was lost, and is scanned again")

    def _heed_limits(self, now: float) -> None:
        is_ready, rounds = self.publisher.is_ready, self._rounds
        if self.life.is_in("finishing") and not self.accumulator.held:  # it costs no more
            why = self._budget.lateness(now)
        elif self.inputs.job.request.stop_when_ready and is_ready:
            self.end("stopped", "it was asked to stop when ready")
            return
        else:
            is_published = not rounds.is_open and rounds.is_current
            why = self._budget.excuse(now, is_ready=is_ready, is_published=is_published)
        if why:
            self._excuse = f"{why}: {self._status.scanned()}"
            self._stop_by = now + self._tuning.last_estimate
            self.life.move("stopping", self._excuse)
            self.dispatcher.dismiss()

    def _wind_down(self, now: float) -> None:
        """Publish what has been scanned since the last round, if that needs no reading."""
        rounds, self.wake = self._rounds, self._stop_by
        if not (rounds.is_open or rounds.is_current):
            rounds.begin(now)
        rounds.estimate(now, may_rank=False)
        if now >= self._stop_by or not (rounds.is_computing or self.finishing.needs_no_runs):
            self.end("stopped", self._excuse)

    def _go_direct(self, now: float) -> None:
        """Read the rollups. Estimates wait for those, and for the scans too if they are quick."""
        self.rollups.send(now)
        if not self.life.is_in("direct"):
            return
        if self.scans.waiting and self._is_quick(now):
            self.life.move("queued", f"the {len(self.scans.waiting)} chunks to scan are quick")
        elif now >= self._rounds.put_off or (self.scans.waiting and not self.rollups.awaited):
            self.life.move("sampling", f"{len(self.scans.uncounted)} chunks are left to estimate")
            self._rounds.put_off = now

    def _is_quick(self, now: float) -> bool:
        quick = quick_bulk(self.scans.machines(now), self._tuning, now)
        return is_quick(self.inputs.table, self.scans.waiting, quick)

    def _estimate(self, now: float) -> None:
        life, rounds = self.life, self._rounds
        if now < rounds.put_off:
            return
        is_eager = not (self.publisher.is_ready or rounds.is_hopeless)
        is_enough = self._priority_scan.is_nearly_done if life.is_in("ranked") else None
        if (is_eager or life.age >= self.publisher.due) and rounds.is_due(now, is_enough):
            rounds.begin(now)
        rounds.read(now)
        if rounds.is_cold and life.is_in("sampling"):
            life.move("queued", "the table has no stored sample for it")
        rounds.estimate(now, may_rank=life.is_in("sampling", "ranked"))

    def _scan(self, now: float) -> None:
        life, tuning, rounds = self.life, self._tuning, self._rounds
        is_check_due = now >= self._checking.next
        is_unplaced = self.scans.waiting and (is_check_due or not self._status.stranded)
        wants_placement = life.is_in("ranked") or (life.is_in("sweeping") and is_unplaced)
        is_put_off = wants_placement and now < self._placing.next
        if life.is_in("queued") and not self._is_answer_on_its_way(now):
            life.move("sweeping", f"sweeping {len(self.scans.waiting)} chunks")
            self._sweep.begin(now)
            wants_placement, is_put_off = bool(self.scans.waiting), False
        if wants_placement and not is_put_off:
            with self._placing.spending():
                self._place(now)
            # To place stranded chunks again and again would leave no time to accept their holders.
            is_stranded = life.is_in("sweeping") and self.scans.waiting
            most = tuning.give_up if is_stranded else tuning.longest_placement_pause
            self._placing.keep_within(0.0, most)
        if is_check_due:
            with self._checking.spending():
                self._check_stragglers(now)
            gap = min(tuning.check_gap * life.age, tuning.longest_check_gap)
            self._checking.keep_within(max(gap, tuning.least_check_gap), tuning.longest_pause)
        self._status.update(now)
        self.wake = min(self._checking.next, self._placing.next if is_put_off else inf)
        if rounds.next > now and not rounds.is_current:
            self.wake = min(self.wake, rounds.next)
        if life.is_in("queued"):
            self.wake = min(self.wake, max(now, rounds.began + self._head_start))

    def _is_answer_on_its_way(self, now: float) -> bool:
        """A first or ready answer gets a head start, as the sweep may take the cores it needs.

        So does a cover, which may leave the sweep little to do.
        """
        publisher, rounds = self.publisher, self._rounds
        is_first = publisher.is_blank and rounds.is_open and not rounds.is_hopeless
        is_coming = (is_first or rounds.is_pruning) and now >= rounds.put_off
        is_recent = now < rounds.began + self._head_start
        return is_recent and (is_coming or (publisher.is_ready and not publisher.is_idle()))

    @property
    def _head_start(self) -> float:
        return self._patience if self._rounds.is_pruning else self._tuning.head_start

    def _place(self, now: float) -> None:
        if self.life.is_in("sweeping"):
            self._status.stranded = self._sweep.spread(now)
        elif not self._priority_scan.push(now, is_estimated=self._rounds.is_current):
            self.life.move("queued", "its ranked chunks are used up, or out of reach")

    def _check_stragglers(self, now: float) -> None:
        is_reading = self._rounds.is_reading
        self.pack_tasks.check_stragglers(now)
        helpers = self._budget.sweepers(now) if self.life.is_in("sweeping") else {}
        self.scans.check_stragglers(helpers, now)
        if is_reading and not self.life.is_in("finishing"):  # the last read may have been given up
            self._estimate(now)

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
            pruned=self._empty - scanned,
            cost=self._budget.spent,
            elapsed=self.life.age,
            basis=basis,
            resume=resume,
            rolled=scanned & self.rollups.chunks,
            demand=self._demand if self.publisher.is_blank else None,
        )
