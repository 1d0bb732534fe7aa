"""The jobs of one planner process, and the order in which they get its attention.

Events only mark a job; `step` does the work, a little at a time, so that reports are never left
unread for long. The order is the workers' own: jobs that are not ready come first, and among them
the analyst served least. A ready job that has waited long counts as one that is not.
"""

import logging
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from math import inf

from cachetools import LRUCache, TTLCache

from foresum.model.causes import cause_of
from foresum.model.codec import ChunkSet
from foresum.model.config import Limits
from foresum.model.errors import ChunkError, Error, NotFound
from foresum.model.job import STAGE_MARK
from foresum.model.machine import Hello
from foresum.model.messages.cells import CellReport
from foresum.model.messages.control import Loss, Story
from foresum.model.messages.tasks import JobSpec, Report
from foresum.model.tuning import Tuning
from foresum.planner.budgets.billing import Account, payer_of
from foresum.planner.compute.computations import Prepared, Quick
from foresum.planner.context import Shared
from foresum.planner.inputs import Inputs
from foresum.planner.job import AggregateJob, HostedJob, RunningJob
from foresum.planner.outlet import Computation, Outlet
from foresum.planner.scans.affinity import Affinity
from foresum.planner.scans.sweep import quick_bulk
from foresum.planner.story import Record
from foresum.scheduler import Execution, Host
from foresum.scheduler.machines import Machine
from foresum.scheduler.pool import Pool

ENDED_KEPT, ACCOUNTS_KEPT = 512, 8192
PASSED_SECONDS = 60.0
log = logging.getLogger(__name__)


class Planner:
    def __init__(
        self,
        outlet: Outlet,
        clock: Callable[[], float],
        tuning: Tuning,
        limits: Limits,
    ) -> None:
        self.pool, self._tuning = Pool(tuning.planner), tuning.planner
        self.jobs: dict[str, RunningJob] = {}
        """By id and epoch."""
        self.passed: TTLCache[str, float] = TTLCache(inf, PASSED_SECONDS, clock)
        """When each of the latest was let into an overloaded pool for being small, by id."""
        self._shared = Shared(
            *(tuning, limits, self.pool, Affinity(), outlet, clock),
            crowd=lambda: len(self.jobs),
            dispatchers=lambda: (job.dispatcher for job in self.jobs.values()),
        )
        self._accounts = LRUCache[tuple[str, int], Account](ACCOUNTS_KEPT)
        """Of the jobs that were cut up, by id and epoch."""
        self._closing: dict[str, tuple[float, Account]] = {}
        """For each job that was cut short: when its workers will have reported all that it cost."""
        self._ended: OrderedDict[str, Record] = OrderedDict()
        self._served: dict[str, float] = {}
        """When each analyst last had a turn."""

    def quick(self) -> Quick:
        """For `prepare`."""
        now = self._shared.clock()
        return quick_bulk(self.pool.usable(now), self._tuning, now)

    def start(self, inputs: Inputs, prepared: Prepared) -> None:
        """`prepared` is what `prepare` gave for the job, in an executor."""
        if inputs.key not in self.jobs:
            job = self.jobs[inputs.key] = AggregateJob(self._shared, inputs, prepared)
            if (payer := payer_of(inputs.job.id)) != inputs.job.id:
                job.account = self._accounts.setdefault((payer, inputs.epoch), job.account)

    def host(self, inputs: Inputs, spec: JobSpec | None, make: Callable[[Host], Execution]) -> None:
        """Start a job that brings its own task sets. Each worker gets `spec` with its first."""
        if inputs.key not in self.jobs:
            self.jobs[inputs.key] = HostedJob(self._shared, inputs, spec, make)

    def stop(self, job: str, epoch: int, is_over: bool = True) -> None:
        """Drop a job that was cancelled or fenced. Unless it is over, workers keep its runs."""
        if running := self.jobs.get(f"{job}/{epoch}"):
            running.release("it was cancelled, or has another owner", is_over=is_over)
            running.account.settle()
            self._retire(running)

    def settle(self, job: str, epoch: int) -> None:
        """Bill for the stages of a job that was cut up, which is about to be concluded."""
        if account := self._accounts.get((job, epoch)):
            account.settle()

    def acknowledge(self, job: str, epoch: int) -> None:
        if running := self.jobs.get(f"{job}/{epoch}"):
            running.acknowledge()
            if payer_of(job) == job:
                running.account.recorded_at = self._shared.clock()
            if running.life.is_in("queued"):
                running.wake = 0.0

    def reject(self, job: str, epoch: int, error: BaseException) -> None:
        """The job's snapshot could not be sent or stored."""
        if running := self.jobs.get(f"{job}/{epoch}"):
            running.life.note(f"a snapshot was not stored: {error}")
            if not running.publisher.reject():
                running.end("failed", f"its snapshot cannot be stored: {error}", cause="internal")

    def computed(self, computation: Computation, result: object, error: Exception | None) -> None:
        if (job := self.jobs.get(computation.job)) and computation in job.compute.open:
            job.rouse(now := self._shared.clock())
            seconds = now - job.compute.open[computation].path.end
            job.dispatcher.timings.note_planning(computation.purpose, seconds)
            with self._turn(job):
                if error is None:
                    job.compute.hear(computation, result)
                else:
                    job.compute.fail(computation, error, job.life.note)

    def join(self, hello: Hello) -> None:
        self.leave(hello.name)
        self.pool.join(hello, self._shared.clock())
        for job in filter(_is_working, self.jobs.values()):
            job.join(hello.name)

    def leave(self, name: str) -> None:
        """The link to a worker has closed, and with it all its tasks are gone."""
        if machine := self.pool.leave(name):
            self.pool.note_loss(self._shared.clock())
            self.lose(machine)

    def hear(self, name: str, report: Report) -> None:
        self.hand_out(self.pool.machines[name], report)
        self.pool.hear(name, report, self._shared.clock())

    def story(self, job_id: str) -> Story:
        for job in self.jobs.values():
            if job.inputs.job.id == job_id:
                return Record.of(job).tell()
        if job_id not in self._ended:
            raise NotFound(f"no planner remembers job {job_id}")
        return self._ended[job_id].tell()

    def step(self) -> float:
        """Do a little of what is due. Returns the time of the next step."""
        clock = self._shared.clock
        began = clock()
        self.pool.usable(began)  # before any job judges a machine to be silent
        self.pool.heed_crowd(len(self.jobs), began)
        self.pool.do_chore()
        due = [job for job in self.jobs.values() if job.wake <= began]
        for job in sorted(due, key=lambda job: self._priority(job, began)):
            now = self._served[job.inputs.job.user] = clock()
            job.dispatcher.timings.note_planning("waiting", max(0.0, now - job.woken))
            job.woken = inf
            job.dispatcher.is_behind = False
            with self._turn(job):
                job.step()
            if job.dispatcher.is_behind and _is_working(job):
                job.wake = 0.0
            if _is_working(job) and job.publisher.is_idle():
                job.account.settle_if_due(began)
            if clock() - began > self._tuning.step:
                break
        for job in [job for job in self.jobs.values() if job.wake == inf]:
            if job.life.is_in("over") and job.publisher.is_idle():
                self._retire(job)
        for key in [key for key, (due, _) in self._closing.items() if due <= began]:
            self._closing.pop(key)[1].settle()
        chores = 0.0 if self.pool.chores else inf
        closings = (due for due, _ in self._closing.values())
        return min([chores, *closings, *(job.wake for job in self.jobs.values())])

    def lose(self, machine: Machine) -> None:
        """Tell the jobs of a worker or a cell that has left the pool."""
        for job in filter(_is_working, self.jobs.values()):
            with self._turn(job):
                job.lose(machine)

    def hand_out(self, machine: Machine, report: Report | CellReport) -> None:
        for key, cost in report.spent.items():
            if job := self.jobs.get(key):
                job.charge(cost)
            elif key in self._closing:
                self._closing[key][1].spent += cost
        for outcome in report.outcomes:
            if (job := self.jobs.get(outcome.job)) and _is_working(job):
                with self._turn(job):
                    job.hear(machine, outcome)

    def _priority(self, job: RunningJob, now: float) -> tuple[bool, float, float]:
        can_wait = job.publisher.is_ready and now - job.stepped <= self._tuning.demotion
        return can_wait, self._served.get(job.inputs.job.user, 0.0), job.life.born

    def unscanned(self, job: str, epoch: int, table: str) -> ChunkSet:
        """Answers `AskUnscanned`, for all the stages of a job."""
        left = ChunkSet()
        for each in self.jobs.values():
            own = each.inputs.job.id.partition(STAGE_MARK)[0], each.inputs.epoch
            if isinstance(each, AggregateJob) and (*own, each.inputs.job.table) == (
                job,
                epoch,
                table,
            ):
                left |= each.output.unscanned()
        return left

    def _retire(self, job: RunningJob) -> None:
        del self.jobs[job.inputs.key]
        if not job.publisher.is_exact:
            self._closing[job.inputs.key] = self._shared.clock() + self.pool.silence, job.account
        self._served.pop(job.inputs.job.user, None)
        self._ended[job.inputs.job.id] = Record.of(job)
        if len(self._ended) > ENDED_KEPT:
            self._ended.popitem(last=False)

    @contextmanager
    def _turn(self, job: RunningJob) -> Iterator[None]:
        """Whatever goes wrong in a job ends that job alone."""
        try:
            yield
        except Error as error:
            why, _, _ = str(error).partition("\n\nLINE ")  # the SQL that DuckDB quotes is ours
            loss = None
            if isinstance(error, ChunkError) and error.chunk is not None:
                loss = Loss(error.version or job.inputs.job.table, error.chunk)
            job.end("failed", why, loss, cause=cause_of(error))
        except Exception as error:
            log.exception("the job failed", extra={"job": job.inputs.job.id})
            job.end("failed", f"internal error: {error!r}", cause="internal")


def _is_working(job: RunningJob) -> bool:
    """Whether workers may still have its tasks."""
    return not job.life.is_in("stopping", "over")
