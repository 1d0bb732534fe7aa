"""Moves a job to its table's new version, if files of its own version have been lost.

It is moved when it fails on such a file, or when its first snapshot is about to be committed and a
loss is already known. A job of a pinned table is never moved for that. A job that an earlier
edition took is moved too, even to the same version, so that it keeps nothing which that one found.
So is one that waits, if a purge must remove a rollup that it pins.

A job whose table could not be looked at in time for its submit publishes nothing until it has been,
unless it allows a stale answer. It is then moved, even to the same version, and is stale no more.
But while the storage is down, one that needs no file has its stale answer at once.

A job that has published keeps its snapshots, and the versions that they name. It then starts again,
as its runs may hold chunks that have left the table. So each snapshot is wholly of one version.

Holders are no part of a version. A job whose files have new ones, as after a repair, does not move.
It is only adopted again, which tells its planner of them.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from math import inf

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.coordinator.files.freshness import MOVE_SECONDS, Following
from foresum.coordinator.files.reconcile import SETTLING_SECONDS
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.purged_jobs import is_doomed
from foresum.coordinator.jobs.repinning import Repinning, Told
from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import Change, View, revision_of
from foresum.model.catalog.entry import FENCE
from foresum.model.codec import ChunkSet
from foresum.model.errors import Error, Fenced, JobStopped, TableError, Unavailable
from foresum.model.job import Job, Pin
from foresum.model.messages.control import Loss
from foresum.model.snapshot import Manifest
from foresum.planner.budgets.budget import Budget

MOST_MOVES, MOST_EARLY_MOVES = 1000, 5
"""Files may go faster than a job reads them. The last moves are kept for one that would fail."""
HASTY_MOVES, LULL_SECONDS, REST_SECONDS = 100, 3.0, 30.0
"""After so many moves, each waits for so long a lull in the losses, but no longer than a rest."""
YOUNG_SECONDS = 1.0
"""An exact answer is right for its version. Only one that took so little is worth doing again."""
LOOK_GAP = 0.25
QUIET_SECONDS = 1.0
"""A job that waits longer for its table to take a loss says so."""
REPAIR_SECONDS = 90.0
"""In which a repair has asked every worker for its replicas, and told the table."""
MOST_REREADS = 5
"""Of files that are back as they were. If they were not seen to be away, it has one."""


def resumable(job: Job, last: Manifest) -> Manifest:
    """If the job has moved since that snapshot, only its number, cost and readiness still bind."""
    if last.moves == len(job.left):
        return last
    if last.moves >= len(job.left) - job.rehomed:
        return _rehomed(job, last)
    counted = dict.fromkeys(("scanned", "sampled", "pruned", "rolled", "laid"), ChunkSet())
    return replace(last, table=job.table, resume=None, basis=b"", stages=[], **counted)


def _rehomed(job: Job, last: Manifest) -> Manifest:
    """The same snapshot, of the versions that now have its chunks."""
    stages = []
    for stage in last.stages:
        version = (job.others.get(stage.table) or job.pins[0]).table
        stages.append(replace(stage, manifest=replace(stage.manifest, table=version)))
    return replace(last, table=job.table, stages=stages)


def _needs_no_file(first: Manifest) -> bool:
    is_covered = first.exact or bool(first.shards and first.sampled <= first.shards.chunks)
    return is_covered and first.scanned <= first.rolled | first.laid


class Moves:
    """Most methods give whether the job was moved. It is then adopted, as it has no planner."""

    def __init__(self, store: JobStore, following: Following, repinning: Repinning) -> None:
        self._store, self._following, self._repinning = store, following, repinning
        self._rereads: LRUCache[tuple[str, float], int] = LRUCache(4096)
        self._followed: LRUCache[str, int] = LRUCache(1 << 16)
        self.holders, self.may_reuse = repinning.holders, repinning.may_reuse

    def is_following(self, job: str, epoch: int) -> bool:
        """Whether that epoch was ended only so that the job would learn of new holders."""
        return self._followed.get(job) == epoch

    def may_move(self, job: Job, began: float) -> bool:
        """Whether `before_first` could have anything to do for an exact answer."""
        is_lost = (self._following.has_lost(pin.lineage, began, True) for pin in job.pins)
        return bool(job.stale and not job.request.allow_stale) or any(is_lost)

    async def before_first(self, job: Job, epoch: int, began: float, first: Manifest) -> bool:
        may_freshen = job.stale and not job.request.allow_stale
        if may_freshen and await self._freshen(job, epoch, began, _needs_no_file(first)):
            return True
        is_done = first.exact and (job.stale or first.elapsed > YOUNG_SECONDS)
        if is_done or job.moves >= MOST_EARLY_MOVES:
            return False
        for pin in job.pins:
            is_held = self._following.races.is_on(pin.lineage)
            if not is_held and self._following.has_lost(pin.lineage, began, first.exact):
                entry = await self._following.catch_up(pin.lineage, is_needed=False)
                with suppress(TableError):  # only new jobs are refused
                    if entry and entry.table != pin.table and await self._move(job, pin, epoch):
                        return True
        return False

    async def after_loss(self, job: Job, epoch: int, loss: Loss, told: Told) -> bool:
        """Raises `JobStopped` at its deadline, and `Fenced` if it is to read the file again."""
        pin = next(pin for pin in job.pins if pin.table == loss.table)
        if job.moves:
            self._following.races.enter(job.id, partial(self._running, job.id))
        async with self._waiting(job, epoch, "its table's files to settle"):
            is_elsewhere = partial(self._repinning.is_elsewhere, pin, told, loss.chunk)
            try:
                is_changed = await self._await_change(job, pin, loss.chunk, is_elsewhere)
            except TableError:
                if not (is_changed := await self._await_repair(pin, told, loss.chunk)):
                    raise
            if not (is_changed or await self._await_repair(pin, told, loss.chunk)):
                return False
            if await is_elsewhere():
                self._followed[job.id] = epoch
                return True
            if job.moves >= MOST_MOVES:
                return False
            if job.moves >= HASTY_MOVES:
                await self._await_lull(pin)
        return await self._move(job, pin, epoch)

    async def from_retired(self, job: Job, epoch: int, told: Told) -> bool:
        """For a job that waits for some files' holders. It was `told` of those that it knows."""
        for pin in job.pins:
            if await self._repinning.has_given_up(job, pin, told):
                return await self._move(job, pin, epoch)
            if await self._repinning.has_new_holders(pin, told):
                self._followed[job.id] = epoch
                return True
        return False

    async def to_rows(self, job: Job, epoch: int) -> bool:
        """For a job that has moved to a version whose rows had yet to be stored, and needs them."""
        if job.whole is not None or len(job.pins) != 1:
            return False
        return await self._move(job, job.pins[0], epoch, with_rows=True)

    async def to_this_edition(self, job: Job, epoch: int, may_wait: bool) -> None:
        """Raises `Unavailable` while its tables cannot be inspected, or why they are refused.

        If the job `may_wait`, that is also raised while a table is stale, as during a refresh.
        """
        fence = await self._fence()
        renewed = await self._repinning.renewed(job)
        if may_wait and renewed.stale and not job.stale:
            raise Unavailable(f"waiting for a refresh, as {renewed.stale[0]}")
        left = [job.table, *(pin.table for pin in job.others.values())]
        await self._commit(renewed, left, epoch, fence)

    async def to_synopses(self, repinned: Job, epoch: int, fence: int) -> bool:
        """Of the same versions. `fence` is from before they were written."""
        await self._commit(repinned, [pin.table for pin in repinned.pins], epoch, fence)
        return True

    async def to_samples(self, repinned: Job, epoch: int, fence: int) -> bool:
        """As `to_synopses`, but what it has counted still holds, and no move is held against it."""
        uncounted = replace(repinned, moves=repinned.moves - 1)
        await self._commit(uncounted, [repinned.table], epoch, fence, is_rehomed=True)
        return True

    async def to_compiled(self, compiled: Job, epoch: int) -> bool:
        """For one whose record lacks its route and what it reads. Nothing else about it changes."""
        await self._record(compiled, epoch, await self._fence())
        return True

    async def to_edited(self, bound: Job, epoch: int, fence: int) -> bool:
        """For an edit that another has overtaken. It has no snapshot, and all its pins are new."""
        await self._commit(bound, [], epoch, fence)
        return True

    async def to_files(self, writing: Job, epoch: int) -> bool:
        """For a job whose answer has proved too large for a lookup. It keeps its versions."""
        await self._commit(
            replace(writing, route=None), [writing.table], epoch, await self._fence()
        )
        return True

    async def _freshen(self, job: Job, epoch: int, began: float, needs_no_file: bool) -> bool:
        """At its deadline, it has the stale answer."""
        with suppress(JobStopped, TableError):
            for entry in self._repinning.stale_tables(job):
                async with self._waiting(job, epoch, "its table's files to be listed"):
                    while True:
                        if needs_no_file and self._following.is_down(entry.lineage):
                            return False
                        if await self._following.has_looked(entry.lineage, began):
                            break
                        await asyncio.sleep(QUIET_SECONDS)
                        status = self._store.running.get(job.id)
                        if status is None or status.progress.epoch != epoch:
                            return False
            fence = await self._fence()
            if fresh := await self._repinning.freshened(job, began):
                await self._commit(fresh, [], epoch, fence)
                return True
        return False

    @asynccontextmanager
    async def _waiting(self, job: Job, epoch: int, why: str) -> AsyncIterator[None]:
        """It has no planner meanwhile, to say why it waits or to heed its deadline."""

        async def say() -> None:
            await asyncio.sleep(QUIET_SECONDS)
            with suppress(Error):
                await self._store.settle(
                    lambda view: rules.conclude(
                        view, job.id, epoch, "running", f"waiting for {why}", 0, "table"
                    )
                )

        budget = Budget(job.request, job.submitted, 0.0)
        saying = asyncio.create_task(say())
        try:
            async with asyncio.timeout(
                budget.seconds(time.time()) if job.request.deadline else None
            ):
                yield
        except TimeoutError:
            raise JobStopped(f"{budget.lateness(inf)}, while it waited for {why}") from None
        finally:
            saying.cancel()

    async def _await_change(
        self, job: Job, pin: Pin, chunk: int, is_elsewhere: Callable[[], Awaitable[bool]]
    ) -> bool:
        """Whether the table now has that file otherwise, or not at all. If not, it is damaged.

        A table keeps a file until its holder has been looked at, and any new one is whole.
        """
        following, began, rereads = self._following, time.monotonic(), 1
        lost, listed = await self._repinning.chunk(pin.table, chunk), began
        while True:
            asked = time.monotonic()
            following.suspect(pin.lineage)
            try:
                entry = await following.catch_up(pin.lineage, is_needed=True)
            except Unavailable:
                entry = None
            else:
                if entry is None:
                    await following.await_losses(pin.lineage)
                    return await is_elsewhere()
                now = await self._repinning.chunk(entry.table, chunk)
                if await is_elsewhere() or now is None or (now != lost and not now.holders):
                    return True
                lost = now
                is_intact = lost and following.is_as_it_was(pin.lineage, lost, began)
                if is_intact or not following.describe(entry, began).refresh_problem:
                    self._reread(job, rereads)
                    return False
            if entry is None or following.describe(entry).refresh_problem:
                rereads = MOST_REREADS
            is_refused = entry and lost and following.is_refused(pin.lineage, lost.holders, asked)
            if entry and lost and not (entry.refresh_problem or is_refused):
                await following.list_whole(entry, lost)
            waited = time.monotonic() - began
            if entry and entry.refresh_problem and waited > SETTLING_SECONDS:
                await following.refuse_lost(entry, lost)
                return False
            if not is_refused:
                listed = time.monotonic()
            elif time.monotonic() - listed > SETTLING_SECONDS:
                return False
            if waited > MOVE_SECONDS:
                if entry and lost and await following.is_endless(pin.lineage, lost):
                    return False
                raise Unavailable("its table's files cannot be checked")
            await asyncio.sleep(LOOK_GAP)

    async def _await_repair(self, pin: Pin, told: Told, chunk: int) -> bool:
        """Whether the table has come to name other copies, if a worker has one that the job was
        not told of. A restored table's holders may all have handed theirs over."""
        known = await self._repinning.known_chunk(pin, told, chunk)
        if not (known and await self._following.has_other_replica(pin.lineage, known)):
            return False
        deadline = time.monotonic() + REPAIR_SECONDS
        while not await self._repinning.is_elsewhere(pin, told, chunk):
            if time.monotonic() > deadline:
                return False
            await asyncio.sleep(LOOK_GAP)
        return True

    def _running(self, id: str) -> Job | None:
        """One that waits for a worker may do so for days, so no deleted file is held for it."""
        status = self._store.running.get(id)
        return status.job if status and status.progress.awaits not in ("holder", "worker") else None

    def _reread(self, job: Job, most: int) -> None:
        """A file that is as it was may only have been away, as when its folder is moved back."""
        key = job.id, job.submitted
        if (count := self._rereads.get(key, 0)) < most:
            self._rereads[key] = count + 1
            raise Fenced("its file is as it was, and is read again")

    async def _await_lull(self, pin: Pin) -> None:
        """A job that cannot keep ahead of a deletion outlasts it, and wastes little work."""
        deadline = time.monotonic() + REST_SECONDS
        while (now := time.monotonic()) < deadline:
            if not self._following.has_lost(pin.lineage, now - LULL_SECONDS, was_told=False):
                return
            await asyncio.sleep(LOOK_GAP)

    async def _move(self, job: Job, pin: Pin, epoch: int, with_rows: bool = False) -> bool:
        fence = await self._fence()
        moved = await self._repinning.newest(job, pin, with_rows)
        if moved is None:
            return False
        moved = replace(moved, whole=moved.whole or "") if with_rows else moved
        if not with_rows and any(each.table == pin.table for each in moved.pins):
            return False
        new = moved.pins[job.pins.index(pin)].table
        is_rehomed = not with_rows and await self._repinning.have_same_rows(pin.table, new)
        await self._commit(moved, [pin.table], epoch, fence, is_rehomed)
        return True

    async def _fence(self) -> int:
        await self._store.mirror.sync()
        return revision_of(self._store.mirror.records, FENCE)

    async def _commit(
        self, job: Job, left: list[str], epoch: int, fence: int, is_rehomed: bool = False
    ) -> None:
        version = self._store.status(job.id).progress.version
        job = replace(job, moves=job.moves + 1, left=(*job.left, *left) if version else ())
        job = replace(job, rehomed=job.rehomed + 1 if is_rehomed and version else 0)
        await self._record(job, epoch, fence)

    async def _record(self, job: Job, epoch: int, fence: int) -> None:
        version = self._store.status(job.id).progress.version

        def rule(view: View) -> Change | None:
            change = rules.move(view, job, epoch, version, fence)
            if change and is_doomed(view, job):  # a purge that begins later raises the fence
                raise Fenced(f"job {job.id} is about to be purged")
            return change

        await self._store.settle(rule)
