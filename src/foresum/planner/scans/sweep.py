"""The sweep: where and how the long tail of a job is scanned.

On an idle pool, chunks are assigned so that all machines finish together. On a busy one each chunk
goes to its usual machine, so that a worker finds many jobs waiting on the same chunks and can scan
for them all at once. Until the job is ready, each worker's chunks are in the order of its ranking.
"""

from collections import defaultdict
from functools import cached_property
from statistics import median

from pyroaring import BitMap

from foresum.estimate import Ranking
from foresum.model.job import Job
from foresum.model.messages.tasks import ALL_ROWS
from foresum.model.table import BYTE_SECONDS
from foresum.model.tuning import PlannerTuning
from foresum.planner.budgets.allotment import Allotment
from foresum.planner.compute.computations import Quick
from foresum.planner.context import Context
from foresum.planner.packs.rounds import EstimationRounds
from foresum.planner.publisher import Publisher
from foresum.planner.scans.tasks import FEW_CHUNKS, Reporting, Scans
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Steps
from foresum.scheduler.pool import NEARLY_IDLE

BUSY_SHARE = 0.4
RACING_MOVES, LEAD = 2, 8


def is_racing(job: Job) -> bool:
    """Whether its files keep going. The oldest go next, and one that is counted may go."""
    return job.moves >= RACING_MOVES


def usual_wait(machines: dict[str, Machine], now: float) -> float:
    return max(0.0, median([m.sweep_free for m in machines.values()] or [now]) - now)


def usual_urgent_wait(machines: dict[str, Machine], now: float) -> float:
    return median([m.wait("urgent", now) for m in machines.values()] or [0.0])


def is_busy(machines: dict[str, Machine], now: float) -> bool:
    return usual_wait(machines, now) > NEARLY_IDLE


def quick_bulk(machines: dict[str, Machine], tuning: PlannerTuning, now: float) -> Quick:
    """On a busy pool scans wait and are shared, so only a few chunks count as quick."""
    speeds = [machine.speed for machine in machines.values()]
    each = tuning.quick_scan / BYTE_SECONDS
    share = BUSY_SHARE if is_busy(machines, now) else 1.0
    return Quick(share * each * sum(speeds), each * max(speeds, default=0.0))


class Sweep:
    def __init__(
        self,
        context: Context,
        scans: Scans,
        allotment: Allotment,
        rounds: EstimationRounds,
        publisher: Publisher,
    ) -> None:
        self._context, self._scans, self._allotment = context, scans, allotment
        self._rounds, self._publisher = rounds, publisher
        scans.sweepers = allotment.sweepers
        self._inline_rows = ALL_ROWS
        """It never grows, or the many small tasks at the end could each send as much as all."""
        self.ranking: Ranking | None = None
        """The job's latest."""

    @property
    def is_racing(self) -> bool:
        return is_racing(self._context.source.job)

    @property
    def next_to_go(self) -> list[int]:
        return self._by_age[:LEAD]

    @cached_property
    def _by_age(self) -> list[int]:
        chunks = self._context.source.table.chunks
        return [chunk.id for chunk in sorted(chunks, key=lambda c: min(c.stamps, default=0))]

    def need(self, now: float) -> float:
        """About how many seconds of the pool the job needs to be ready or, if it is, exact."""
        chunks = self._scans.to_scan
        speed = sum(machine.speed for machine in self._scans.machines(now).values()) or 1.0
        is_near = self.ranking and not (self._publisher.is_ready or self._rounds.is_hopeless)
        share = (
            min(1.0, self.ranking.needed / max(1, len(chunks))) if self.ranking and is_near else 1
        )
        return share * self._scans.work(chunks) / speed

    def begin(self, now: float) -> Steps[None]:
        """On a busy pool, assign the chunks whose usual machine can take them. The others wait."""
        scans, context, source = self._scans, self._context, self._context.source
        scans.recall("early")
        yield from self._pause()
        chosen = self._allotment.sweepers(now)
        context.dispatcher.need = max(context.dispatcher.need, self.need(now))  # of shards too
        is_few = len(scans.waiting) <= FEW_CHUNKS and context.dispatcher.is_urgent
        if is_few or not chosen or self._allotment.is_set or not is_busy(chosen, now):
            return
        yield from self._pause()
        affinity = yield from context.shared.affinity.finding(
            source.job.table, source.table, context.dispatcher.machines
        )
        assignments: dict[str, list[int]] = defaultdict(list)
        order, step = self._order(), 8 * context.shared.tuning.planner.placed_chunks
        for first in range(0, len(order), step):
            if first:
                yield
            failed = scans.failed
            for chunk in order[first : first + step]:
                if (name := affinity.get(chunk)) in chosen and chunk not in failed:
                    assignments[name].append(chunk)
        reporting = self._reporting(chosen, now)
        yield from self._pause()
        yield from scans.dispatching(assignments, reporting, context.shared.clock)

    def spread(self, now: float) -> Steps[BitMap]:
        """Assign what waits, where it should end soonest. Returns what no machine can take."""
        yield from self._pause()
        scans, chosen = self._scans, self._allotment.sweepers(now)
        order, reporting = (
            self._allotment.afford(self._order(), chosen),
            self._reporting(chosen, now),
        )
        for machines in (chosen, scans.machines(now)):  # the chosen classes may hold no copy
            yield from self._pause()
            placement = yield from scans.assigning(order, machines, "sweep", now)
            yield from self._pause()
            yield from scans.dispatching(
                placement.assignments, reporting, self._context.shared.clock
            )
            if not (order := placement.stranded):
                break
        return BitMap(order)

    def _pause(self) -> Steps[None]:
        """In a large pool, one pass over the machines is enough for a step."""
        if (
            len(self._context.dispatcher.machines)
            > self._context.shared.tuning.planner.placed_chunks
        ):
            yield

    def _order(self) -> list[int]:
        waiting = self._scans.waiting
        if self.is_racing:
            return [chunk for chunk in self._by_age if chunk in waiting]
        if self.ranking is None or self._publisher.is_ready:
            return list(waiting)
        ranked = [chunk for chunk in self.ranking.order.tolist() if chunk in waiting]
        return ranked + list(waiting - BitMap(ranked))

    def _reporting(self, machines: dict[str, Machine], now: float) -> Reporting:
        """Report often while readiness hangs on it, but the more seldom the more workers do."""
        speed = sum(machine.speed for machine in machines.values()) or 1.0
        seconds = self._scans.work(self._scans.waiting) / speed
        until_done = seconds + usual_wait(machines, now)
        if self._rounds.is_hopeless:
            gap = max(10.0, until_done)
        elif self._publisher.is_ready:
            gap = max(1.0, until_done * min(max(1 / 3, len(machines) / 500), 2))
        else:
            gap = max(0.05, seconds * min(max(1 / 10, len(machines) / 5000), 1 / 3))
        gap = min(gap, self._allotment.report_every)
        if self._rounds.is_hopeless and self._rounds.is_wide:
            return Reporting("sweep", gap, 0, is_direct=self._allotment.is_set)
        tuning, chunks = self._context.shared.tuning, len(self._scans.uncounted)
        senders = max(1, min(len(machines), chunks))
        reports = min(1 + seconds / gap, chunks / senders)
        rows = tuning.planner.inline_rows(len(self._context.dispatcher.machines), senders, reports)
        rows = self._inline_rows = min(rows, self._inline_rows)
        kept = max(tuning.planner.kept_rows, tuning.planner.sent_rows // senders)
        if self._context.plan.counts_distinct:
            is_eager = not (self._rounds.is_hopeless or self._publisher.is_ready)
            kept = tuning.planner.kept_rows if is_eager else tuning.state.sent_pairs
        return Reporting("sweep", gap, min(rows, kept), kept, self._allotment.is_set)
