"""The invariants. Each method is told of one kind of event, and raises `Violation`."""

from collections import Counter
from collections.abc import Mapping
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from typing import cast
from weakref import WeakKeyDictionary

from msgspec.structs import replace
from pyroaring import BitMap

from foresum.coordinator.jobs import rules
from foresum.ledger import Record, Update
from foresum.model.codec import decode
from foresum.model.job import Job, Progress
from foresum.model.messages.cells import CellReport
from foresum.model.messages.control import Conclude, Publish
from foresum.model.messages.tasks import Failed, Gathered, Holding, Released, Report, Scanned
from foresum.model.snapshot import Manifest
from foresum.model.units import units_of
from foresum.planner import Planner
from foresum.planner.job import AggregateJob
from foresum.planner.scans.tasks import Scans
from foresum.planner.stage import RunningStage
from foresum.scheduler import Attempt, Dispatcher, TaskSet
from simulation.patching import patched
from simulation.workload import Workload
from simulation.world import World, require

_attempts = WeakKeyDictionary[Dispatcher, dict[int, dict[int, Attempt]]]()
"""Those of each task set. A dispatcher itself knows only the sets whose tasks it still awaits."""


def noting_attempts() -> AbstractContextManager[None]:
    def note(tasks: TaskSet, attempt: Attempt) -> None:
        _attempts.setdefault(tasks.dispatcher, {})[id(tasks.attempts)] = tasks.attempts
        usual(tasks, attempt)

    usual = TaskSet._open
    return patched(TaskSet, _open=note)


@dataclass
class History:
    """What is known of one job."""

    job: Job
    progress: Progress | None = None
    snapshots: dict[int, Manifest] = field(default_factory=dict)
    """All that were committed, by version."""
    shown: int = 0
    """The version that its client holds."""
    was_cancelled: bool = False


class Checker:
    def __init__(self, world: World, load: Workload) -> None:
        self.jobs: dict[str, History] = {}
        self._world, self._load = world, load
        self._refusals: dict[int, set[str]] = {}
        """By chunk, the workers that were made unable to read it."""
        self._spent: set[str] = set()
        """The files that a job may fail on."""

    def spoil(self, chunk: int, worker: str) -> None:
        self._refusals.setdefault(chunk, set()).add(worker)

    def inspect(self, planner: Planner) -> None:
        """After every event that can change a planner's jobs."""
        tasks = Counter[object]()
        for job in planner.jobs.values():
            tasks.update(job.dispatcher.open.values())
            if job.life.is_in("stopping", "over"):
                continue
            _inspect_tasks(job.dispatcher, job.inputs.key)
            if isinstance(job, AggregateJob):
                _inspect_stage(job.output, job.inputs.key)
        for machine in (*planner.pool.machines.values(), *planner.pool.cells.values()):
            require(machine.tasks == tasks.pop(machine, 0), "{} has a wrong task count", machine)
        require(not tasks, "tasks are awaited from workers that have left")

    def reported(self, planner: Planner, report: Report | CellReport) -> None:
        for outcome in report.outcomes:
            found = planner.jobs.get(outcome.job)
            job = found if isinstance(found, AggregateJob) else None
            if isinstance(report, CellReport):
                is_handed = isinstance(outcome, Released) and outcome.late is not None
                self._world.note(
                    f"a group {'handed back' if is_handed else 'sent'} {type(outcome).__name__}"
                )
            if job and isinstance(outcome, Scanned) and (run := outcome.run or outcome.held):
                if run.chunks.intersect(job.output.accumulator.counted):
                    self._world.note("a chunk was reported twice")
            elif job and isinstance(outcome, Gathered):
                self._world.note(f"a gathered run {_fate(job.output, outcome)}")
            elif isinstance(outcome, Holding) and outcome.held:
                what = "a reduce" if outcome.reduces else "a run"
                self._world.note(f"{what} was found or copied")
            elif isinstance(outcome, Failed) and outcome.chunk is not None:
                chunk = self._load.table.by_id[outcome.chunk]
                refusals = self._refusals.get(chunk.id, set())
                is_tried = not chunk.holders and len(refusals) >= self._world.tuning.planner.tries
                if is_tried or refusals.issuperset(chunk.holders or planner.pool.machines):
                    self._spent.add(f"cannot read {chunk.path}")

    def proposed(self, order: Publish | Conclude) -> None:
        """Promises 1, 4 and 5 hold for all that a planner sends, even one that is fenced."""
        if isinstance(order, Conclude):
            is_excused = order.state != "failed" or order.message in self._spent
            require(is_excused, "job {} failed: {}", order.job, order.message)
            return
        m, everything = order.manifest, self._load.table.everything
        self._load.verify(self.jobs[m.job].job.request.sql, m)
        if m.exact and self._load.synopsis and self._load.synopsis.shards:
            self._world.note(f"an answer came from {'shards' if m.shards else 'files instead'}")
        listed = m.scanned | m.sampled | m.pruned
        require(len(listed) == len(m.scanned) + len(m.sampled) + len(m.pruned), "lists overlap")
        require(not m.exact or m.scanned | m.pruned == everything, "an exact answer lacks chunks")
        require(not m.resume or m.resume.chunks == m.scanned, "it resumes from other chunks")

    def committing(
        self, records: Mapping[str, Record], update: Update, blobs: dict[str, Publish]
    ) -> None:
        """Promises 2 and 3: the ledger only ever adds to what it said."""
        for key, record in update.records.items():
            assert record is not None
            if key.startswith(rules.PROGRESS):
                self._advance(key.removeprefix(rules.PROGRESS), decode(record.value, Progress))
                continue
            require(key not in records, "{} was overwritten", key)
            if key.startswith(rules.SNAPSHOT):
                self._add(blobs[decode(record.value, rules.Stored).manifest])

    def submitted(self, job: str) -> None:
        require(self.jobs[job].progress is not None, "{} is not in the ledger", job)

    def acknowledged(self, job: str, version: int) -> None:
        require(version in self.jobs[job].snapshots, "{} v{} is not in the ledger", job, version)

    def offered(self, job: str, progress: Progress) -> None:
        """The job's client may ask a coordinator that has this progress, which may be stale."""
        history = self.jobs[job]
        if progress.version <= history.shown or self._world.random.random() < 0.3:
            return
        version = rules.next_version(progress, history.shown)
        require(version > history.shown, "a client went back to version {}", version)
        self.acknowledged(job, version)
        ready = [v for v, snapshot in history.snapshots.items() if snapshot.answer.ready]
        require(not (ready and history.shown < ready[0] < version), "the first ready was skipped")
        history.shown = version

    def _add(self, order: Publish) -> None:
        new, history = order.manifest, self.jobs[order.manifest.job]
        assert history.progress is not None
        require(order.epoch == history.progress.epoch, "an old owner of {} published", new.job)
        snapshots = history.snapshots
        if snapshots:
            old = snapshots[max(snapshots)]
            require(new.version > old.version, "version {} follows {}", new.version, old.version)
            require(old.scanned <= new.scanned, "the scanned set of {} shrank", new.job)
            require(old.answer.ready <= new.answer.ready, "{} took back ready", new.job)
        snapshots[new.version] = new

    def _advance(self, id: str, new: Progress) -> None:
        history, request = self.jobs[id], self.jobs[id].job.request
        old, history.progress = history.progress, new
        bills = dict(new.bills)
        require(not bills or new.cost == sum(bills.values()), "{} costs other than its bills", id)
        if old is None and new.version:
            self._world.note("a job was recorded with its answer", id)
        if old is not None:
            require(all(bills.get(e, 0) >= cost for e, cost in old.bills), "a bill of {} fell", id)
            require((old.cost or 0) <= (new.cost or 0), "the cost of {} fell", id)
            if old.state != "running" and replace(new, cost=old.cost, bills=old.bills) == old:
                require(new.bills != old.bills, "{} was rewritten after it ended", id)
                return
            require(old.state == "running", "{} changed after it ended", id)
            require(old.version <= new.version and old.epoch <= new.epoch, "{} went back", id)
            if new.epoch > old.epoch:
                self._world.note("a job changed owner", id, new.owner)
        if new.state != "running":
            self._world.note(f"a job ended {new.state}", id, new.message)
        require(new.state != "cancelled" or history.was_cancelled, "nobody cancelled {}", id)
        if new.state == "stopped":
            is_late = (
                request.deadline and self._world.now > history.job.submitted + request.deadline
            )
            is_content = request.stop_when_ready and new.first_ready
            require(is_late or is_content or request.max_cost, "{} stopped: {}", id, new.message)


def _fate(stage: RunningStage, outcome: Gathered) -> str:
    gathering = stage.finishing.gathering
    if (attempt := gathering.attempts.get(outcome.number)) is None:
        return "came too late"
    task = gathering.task(list(attempt.left), attempt.machine)
    if any(run.id not in stage.accumulator.held for run in task.held):
        return "outlived a part"
    if task.sketch_rows or task.brackets:
        return "was sketched" if task.sketch_rows else "was thinned"
    if task.span < stage.dispatcher.partitions:
        return "was of some partitions"
    return "was held" if outcome.held else "was sent"


def _inspect_stage(stage: RunningStage, key: str) -> None:
    accumulator, scans = stage.accumulator, stage.scans
    runs = BitMap(accumulator.inline)
    for run in accumulator.held.values():
        require(not runs.intersect(run.chunks), "two runs of {} overlap", key)
        runs |= run.chunks
    require(runs == accumulator.counted, "{} counts chunks that are in no run", key)
    require(not runs.intersect(scans.waiting), "counted chunks of {} are waiting", key)
    runs = runs - units_of(stage.shards.wanted) | stage.shards.chunks
    runs |= scans.waiting | stage.rollups.awaited
    for task in scans.tasks.values():
        if task.is_trusted:
            runs |= task.left
    require(runs == stage.wanted, "some chunks of {} are neither waiting nor assigned", key)
    if stage.shards.chunks:
        _inspect_task_set(stage.shards, key)
    finishing = stage.finishing
    for each in (finishing.gathering, *finishing.reduction.stages):
        _inspect_task_set(each, key)
    for each in (scans, finishing.gathering, *finishing.reduction.stages):
        require(
            each.attempts.keys() <= stage.dispatcher.open.keys(), "{} awaits a closed task", key
        )


def _inspect_tasks(dispatcher: Dispatcher, key: str) -> None:
    sets = cast(list[TaskSet], list(dict.fromkeys(dispatcher.owners.values())))
    tasks = sum(len(each.attempts) for each in sets)
    awaited = sum(map(len, _attempts.get(dispatcher, {}).values()))
    require(awaited == tasks, "{} awaits a closed task", key)
    require(tasks == len(dispatcher.open), "{} has lost track of a task", key)
    for each in sets:
        if not isinstance(each, Scans):  # whose chunks may also be coming from rollups
            _inspect_task_set(each, key)


def _inspect_task_set(tasks: TaskSet, key: str) -> None:
    trusted = (attempt.left for attempt in tasks.attempts.values() if attempt.is_trusted)
    require(tasks.done.union(tasks.waiting, *trusted) == tasks.wanted, "{} forgot a split", key)
    require(not tasks.done.intersect(tasks.waiting), "splits of {} that are done are waiting", key)
