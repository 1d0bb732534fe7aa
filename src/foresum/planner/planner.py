"""The jobs of one planner process, and the order in which they get its attention.

Events only mark a job; `step` does the work, a slice at a time, so that reports are never left
unread for long. Jobs that are not ready come first, and among them the analyst served least.
Sweeps begin in the time that is left, and no analyst has more than so many at once.
"""

import logging
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from math import inf

from foresum.engine import Engine
from foresum.model.control import Story
from foresum.model.errors import Error, NotFound
from foresum.model.machine import Hello
from foresum.model.tasks import Report
from foresum.model.tuning import Tuning
from foresum.planner.dispatch import Outlet
from foresum.planner.inputs import Inputs, Shared
from foresum.planner.job import RunningJob
from foresum.planner.pool import Pool
from foresum.planner.story import tell
from foresum.planner.sweep import Affinity
from foresum.sql import compile_query

SLICE = 0.004
SWEEPS_PER_USER = 48
SWEEP_DELAY = 0.25
"""The longest that jobs which are not ready can keep the next sweep from beginning."""
ENDED_KEPT = 16
log = logging.getLogger(__name__)


class Planner:
    def __init__(
        self, engine: Engine, outlet: Outlet, clock: Callable[[], float], tuning: Tuning
    ) -> None:
        self.pool = Pool(tuning.planner)
        self.jobs: dict[str, RunningJob] = {}
        """By id and epoch."""
        self._shared = Shared(
            tuning, engine, self.pool, Affinity(), outlet, clock, lambda: len(self.jobs)
        )
        self._ended: OrderedDict[str, Story] = OrderedDict()
        self._served: dict[str, float] = {}
        """When each analyst last had a turn."""
        self._swept = clock()

    def start(self, inputs: Inputs) -> None:
        """Raises `QueryError` if the SQL is refused."""
        job, table, engine = inputs.job, inputs.table, self._shared.engine
        if inputs.key in self.jobs:
            return
        engine.use_time_zone("UTC")
        plan = compile_query(
            engine, job.request, table.name, table.layout, inputs.lookups, job.submitted
        )
        engine.use_time_zone(plan.time_zone)
        self.jobs[inputs.key] = RunningJob(self._shared, inputs, plan)

    def stop(self, job: str, epoch: int) -> None:
        """Drop a job that was cancelled or fenced."""
        if running := self.jobs.get(f"{job}/{epoch}"):
            running.release()
            self._retire(running)

    def acknowledge(self, job: str, epoch: int) -> None:
        if running := self.jobs.get(f"{job}/{epoch}"):
            running.publisher.acknowledge()

    def join(self, hello: Hello) -> None:
        self.leave(hello.name)
        self.pool.join(hello, self._shared.clock())

    def leave(self, name: str) -> None:
        """The link to a worker has closed, and with it all its work is gone."""
        if machine := self.pool.leave(name):
            for job in self.jobs.values():
                if job.phase != "over":
                    with self._turn(job):
                        job.lose(machine)

    def hear(self, name: str, report: Report) -> None:
        machine = self.pool.machines[name]
        for outcome in report.outcomes:
            if (job := self.jobs.get(outcome.job)) and job.phase != "over":
                with self._turn(job):
                    job.hear(machine, outcome)
        self.pool.hear(name, report, self._shared.clock())

    def story(self, job_id: str) -> Story:
        for job in self.jobs.values():
            if job.inputs.job.id == job_id:
                return tell(job)
        if job_id not in self._ended:
            raise NotFound(f"no planner remembers job {job_id}")
        return self._ended[job_id]

    def step(self) -> float:
        """Do a slice of what is due. Returns the time of the next step."""
        clock = self._shared.clock
        began = clock()
        self.pool.usable(began)  # before any job judges a machine to be silent
        due = [job for job in self.jobs.values() if job.phase != "over" and job.wake <= began]
        for job in sorted(due, key=self._priority):
            self._served[job.inputs.job.user] = clock()
            with self._turn(job):
                job.step()
            if clock() - began > SLICE:
                break
        sweep = self._next_sweep()
        if sweep and (clock() - began <= SLICE or clock() - self._swept > SWEEP_DELAY):
            self._swept = clock()
            with self._turn(sweep):
                sweep.begin_sweep()
        for job in [j for j in self.jobs.values() if j.phase == "over" and j.publisher.is_idle()]:
            self._retire(job)
        wakes = (job.wake for job in self.jobs.values() if job.phase != "over")
        return began if sweep else min(wakes, default=inf)

    def _priority(self, job: RunningJob) -> tuple[bool, float, float]:
        is_patient = job.phase in ("queued", "sweeping")
        is_neglected = self._shared.clock() - job.stepped > SWEEP_DELAY
        return is_patient and not is_neglected, self._served.get(job.inputs.job.user, 0.0), job.born

    def _next_sweep(self) -> RunningJob | None:
        queued = [job for job in self.jobs.values() if job.may_sweep()]
        if not queued:
            return None
        load = Counter(j.inputs.job.user for j in self.jobs.values() if j.phase == "sweeping")
        job = min(queued, key=lambda j: (load[j.inputs.job.user], j.publisher.is_ready, j.born))
        return job if load[job.inputs.job.user] < SWEEPS_PER_USER else None

    def _retire(self, job: RunningJob) -> None:
        del self.jobs[job.inputs.key]
        self._served.pop(job.inputs.job.user, None)
        self._ended[job.inputs.job.id] = tell(job)
        if len(self._ended) > ENDED_KEPT:
            self._ended.popitem(last=False)

    @contextmanager
    def _turn(self, job: RunningJob) -> Iterator[None]:
        """Whatever goes wrong in a job ends that job alone."""
        try:
            self._shared.engine.use_time_zone(job.plan.time_zone)
            yield
        except Error as error:
            cause, _, _ = str(error).partition("\n\nLINE ")  # the SQL that DuckDB quotes is ours
            job.end("failed", cause)
        except Exception as error:
            log.exception("the job failed", extra={"job": job.inputs.job.id})
            job.end("failed", f"internal error: {error!r}")
