"""The jobs that this coordinator runs: starting them, committing for them, and adopting others.

An `OwnedJob` is one epoch of one job, on one planner. It is a belief, and only the ledger's
compare-and-swap decides. So dropping a job is always safe, and is the answer to any trouble:
the ledger then shows a job of ours that nobody here runs, and it is adopted like any orphan.

Every job is compiled and recorded in the same way. One that must wait for its turn is only not run,
and is adopted when that comes.
"""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Any, TypeVar

from msgspec.structs import replace

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.client_liveness import while_wanted
from foresum.coordinator.jobs.copy_to import Unloads
from foresum.coordinator.jobs.ddl import Changes, Check, Rule, Settle, assume_waiting
from foresum.coordinator.jobs.edits import with_all_rows
from foresum.coordinator.jobs.failure_detector import FAILOVER_SECONDS, FailureDetector
from foresum.coordinator.jobs.holds import Answer, Hold, Offer
from foresum.coordinator.jobs.kept_partials import Keeping, afresh
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.repinning import Told
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.jobs.version_moves import Moves, resumable
from foresum.coordinator.planners.supervisor import Planner, Planners
from foresum.coordinator.writes.litter import folder_for
from foresum.ledger import Change, View
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import FENCE, Entry
from foresum.model.causes import cause_of
from foresum.model.codec import decode, encode
from foresum.model.config import Config, Member
from foresum.model.errors import (
    ChunkError,
    Error,
    Fenced,
    JobStopped,
    NeedsRows,
    QueryError,
    Refused,
    TableError,
    Unavailable,
)
from foresum.model.job import ANSWERS_EDITION, Job, Progress
from foresum.model.messages.control import (
    Bill,
    Conclude,
    KeepPartials,
    Publish,
    Start,
    Started,
    Stop,
)
from foresum.model.snapshot import Manifest
from foresum.model.unload import Destination
from foresum.system import Background

T = TypeVar("T")

TICK = 0.1
RETRY_SECONDS, RENEW_SECONDS = 0.2, 1.0
STALE_SECONDS = 15.0
"""After an upgrade, a job that was fresh waits so long for its tables to be fresh again."""
MOST_RESTARTS = 25
LONGEST_TURN = 1.0
"""A job that takes longer to compile no longer keeps others from starting."""
FOLLOWER_SECONDS = 0.01
ADOPTIONS = 64
"""Under way at once. The other orphans wait, and stay with their owner if it comes back."""
MOST_READS_BYTES = 1 << 19
"""A job whose list of columns is longer is recorded as reading all that its user may."""
log = logging.getLogger(__name__)


@dataclass(eq=False)
class OwnedJob:
    job: Job
    epoch: int
    planner: Planner | None = None
    began: float = field(default_factory=time.monotonic)
    kept: KeepPartials | None = None
    carried: float = 0.0
    """What the job was known to have spent when this coordinator took it."""
    holders: Told = field(default_factory=dict)
    """Where its planner is told that its files now are."""
    is_recorded: bool = False
    """Whether the ledger has been seen to hold this epoch."""
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Keeps the job's commits in order, the first being the one that records its owner."""
    is_committing: bool = False
    recorded_at: float = inf
    followed: asyncio.Event = field(default_factory=asyncio.Event)
    """Set once a client has waited here for its snapshots."""
    dropped: asyncio.Future[None] = field(default_factory=asyncio.Future)
    offer: asyncio.Future[Offer | None] = field(default_factory=asyncio.Future)
    """Done once its record is to wait no longer."""
    is_held: bool = False
    """Whether it has begun, and its record waits for its answer or is on its way."""
    is_answered: bool = False
    """Whether it was recorded with its answer."""

    def end_hold(self, offer: Offer | None = None) -> None:
        if not self.offer.done():
            self.offer.set_result(offer)

    def stamped(self, manifest: Manifest) -> Manifest:
        job = self.job
        manifest = replace(manifest, stale=job.stale, checked=job.checked, absent=job.absent)
        manifest = replace(manifest, aside=job.aside)
        return replace(manifest, moves=len(job.left), rehomed=job.rehomed)


StandIn = Callable[[OwnedJob], Awaitable[None]]
"""Publishes for a job in place of a planner. If it leaves the job running, a planner takes over."""


def patience(progress: Progress) -> float:
    """It grows while a job is moved without publishing, in case overload is what moves it."""
    return FAILOVER_SECONDS * float(2 ** min(max(progress.restarts - 2, 0), 5))


def _as_compiled(job: Job, started: Started) -> Job:
    reads = started.reads if len(encode(started.reads)) <= MOST_READS_BYTES else {}
    return replace(job, reads=job.reads or reads, route=started.route)


async def _await_follower(owned: OwnedJob) -> None:
    """A job that is exact as its submit returns is about to be asked for, which takes a commit to
    catch up. If the snapshot's own commit begins after that call, one does for both."""
    if (left := owned.recorded_at + FOLLOWER_SECONDS - time.monotonic()) > 0:
        with suppress(TimeoutError):
            await asyncio.wait_for(owned.followed.wait(), min(left, FOLLOWER_SECONDS))


class Ownership:
    def __init__(
        self,
        config: Config,
        me: Member,
        store: JobStore,
        manifests: Manifests,
        planners: Planners,
        detector: FailureDetector,
    ) -> None:
        self.owned_jobs: dict[str, OwnedJob] = {}
        self._me, self._store, self._manifests = me.name, store, manifests
        self.planners, self._detector = planners, detector
        names = sorted(member.name for member in config.coordinators)
        self._seat = names.index(me.name), len(names)
        self._most_mb, self._spent = config.limits.lookup_mb, 0
        """The highest epoch that a planner was given and the ledger may not know of."""
        self.is_due: Callable[[str], bool] = lambda _: True
        """Whether the turn has come of a job that waits for it."""
        self.stand_in_for: Callable[[Job], StandIn | None] = lambda _: None
        """For a job whose turn has come, if it may take another's results."""
        self.moves: Moves | None = None
        self.changes: Changes | None = None
        self.unloads: Unloads | None = None
        self.keeping = Keeping(config, me.name)
        self._background = Background()
        self._adopting: set[asyncio.Task[None]] = set()
        store.listeners.append(self._check)

    async def begin(
        self,
        job: Job,
        stand_in: StandIn | None,
        check: Callable[[bool], Awaitable[dict[str, int]]],
        retry_after: float = 0.0,
        kept: KeepPartials | None = None,
        beside: Callable[[Job], dict[str, bytes]] = lambda _: {},
        settle: Settle | None = None,
        require_caller: Check = assume_waiting,
        hold: Hold | None = None,
        must_wait: bool = False,
    ) -> None:
        """Start a new job and record it, while its planner works. Bad SQL leaves no record.

        Nor does a job that would scan, if there is a time to `retry_after`, or a `check` that
        raises. That is made between the two. It is told whether the job is to be recorded with its
        answer, and gives the revisions for the commit to expect, among them the fence's.
        Raises `Fenced` if it must be tried again from the start. What `beside` makes of the
        compiled job is written in the same commit, which a statement makes through its `settle`.
        """
        owned = self._open(job, 0)
        epoch, owned.kept = owned.epoch, kept
        hold = None if must_wait else hold
        is_brief = bool(hold and hold.is_brief)
        try:
            async with owned.turn:
                if stand_in is None:
                    async with while_wanted(require_caller):
                        started = await self._start(owned, None, retry_after, must_wait)
                    job = owned.job = _as_compiled(job, started)
                    is_brief |= started.is_brief
                elif is_brief:
                    self._background.start(self._stand_in(owned, stand_in))
                answer = await self._await_answer(owned, hold) if hold and is_brief else None
                premises, more = await check(bool(answer)), beside(job)
                more = more | hold.shown(job) if hold and answer else more
                rule = partial(self._creation, owned, premises, more, answer)
                queuing = partial(rules.enqueue, rule, job.id)
                await (settle or self._store.settle)(queuing if must_wait else rule)
                owned.is_answered = bool(answer and self._has(owned, answer))
        except BaseException as error:
            if not isinstance(error, QueryError):
                self._spent = max(self._spent, epoch)
            self._drop(owned)
            raise
        self._confirm(owned)
        if must_wait:
            self._drop(owned)
        elif owned.dropped.done() and not owned.is_answered:  # another try at it came first
            self._spent = max(self._spent, epoch)
        elif stand_in is not None and not is_brief:
            self._background.start(self._stand_in(owned, stand_in))

    async def await_record(self, id: str) -> None:
        """If that job is held here, it is recorded now."""
        if (owned := self.owned_jobs.get(id)) and not owned.is_recorded:
            owned.end_hold()
            async with owned.turn if owned.is_held else nullcontext():
                pass

    async def publish(self, order: Publish, source: str | None = None) -> None:
        """`source` is the key of the snapshot that this one copies."""
        owned = self._owned(order.manifest.job, order.epoch)
        owned.end_hold(Offer(order.manifest, source))
        async with owned.turn:
            if owned.is_answered:
                return
            job, epoch = owned.job, owned.epoch  # only now is it sure to say what it reads
            manifest = owned.stamped(order.manifest)
            is_decided = rules.decision(self._store.mirror.records, job)
            if self.moves and manifest.version == 1 and not is_decided:
                await self._move(owned, self.moves.before_first(job, epoch, owned.began, manifest))
            answer = manifest
            if job.makes and self.changes:
                if not manifest.exact and (job.edit or job.unloads):  # it would tell of other rows
                    return
                if manifest.exact:
                    manifest = await self._made(owned, self.changes, manifest)
            elif job.unloads and self.unloads:
                async with self._failing(owned):
                    commit = partial(self.unloads.commit, job, epoch, manifest)
                    manifest = await self._persist(owned, commit)
            if manifest.exact and manifest.version == 1:
                await _await_follower(owned)
            blob, inline = await self._persist(owned, lambda: self._manifests.put(manifest))

            def rule(view: View) -> Change | None:
                facts = blob, time.time(), source, inline, owned.carried
                return rules.publish(view, order.epoch, manifest, *facts)

            if manifest.exact and job.makes and self.changes:
                async with self._failing(owned):
                    await self._commit(owned, rule, partial(self.changes.keep, job, answer))
            else:
                await self._commit(owned, rule)

    async def open_table(self, job: str, caller: Caller, table: Entry | None) -> Destination:
        """A staging for the next files of this table, or for the first of a new one."""
        if not (self.unloads and self.unloads.places):
            raise Refused("to store a table as files, the cluster's configuration needs `outputs`")
        folder = folder_for(self._store.mirror.records, self.unloads.places[0], table)
        return await self.unloads.open(job, caller, Destination(folder, is_table=True))

    async def note_size(self, id: str, size: int) -> None:
        """A job whose answer is plainly too large for its lookup need not finish it."""
        owned = self.owned_jobs.get(id)
        if owned and owned.job.makes and not owned.job.unloads and size > self._most_mb << 20:
            async with owned.turn, self._failing(owned):
                await self._enlarge(owned)

    async def _made(self, owned: OwnedJob, changes: Changes, answer: Manifest) -> Manifest:
        """The snapshot that is to end a statement's job. If it is too large, this raises."""
        job = owned.job
        async with self._failing(owned):
            is_large = partial(changes.contents.is_too_large, job, answer)
            if not job.unloads and await self._persist(owned, is_large):
                await self._enlarge(owned)
            return await self._persist(owned, partial(changes.published, job, answer))

    async def _enlarge(self, owned: OwnedJob) -> None:
        """Raises `Fenced` once the job is to start again, and write its table as files."""
        job, most = owned.job, self._most_mb
        assert job.makes
        if not (self.moves and self.unloads and self.unloads.places):
            raise Refused(
                f"{job.makes.name} is larger than the {most} MB that limits.lookup_mb allows, and "
                "the cluster has no `outputs` to store it in"
            )
        opening = partial(self.open_table, job.id, job.makes.caller, None)
        writing = replace(with_all_rows(job), unloads=await self._persist(owned, opening))
        await self._move(owned, self.moves.to_files(writing, owned.epoch))

    async def conclude(self, order: Conclude) -> None:
        with suppress(Fenced):
            owned = self._owned(order.job, order.epoch)
            owned.end_hold()
            async with owned.turn:
                state, message, cause = order.state, order.message, order.cause
                if cause == "size" and owned.job.makes and not owned.job.unloads:
                    async with self._failing(owned):
                        await self._enlarge(owned)
                if self.moves and order.loss:
                    try:
                        moving = self.moves.after_loss(
                            owned.job, order.epoch, order.loss, owned.holders
                        )
                        await self._move(owned, moving)
                    except TableError as refusal:
                        message = f"{message}, and {refusal}"
                    except JobStopped as late:
                        state, message, cause = "stopped", str(late), ""
                facts = order.job, order.epoch, state, message[:4000]
                try:
                    await self._commit(
                        owned,
                        lambda v: rules.conclude(v, *facts, time.time(), order.awaits, cause),
                    )
                except Exception:  # its planner will not say so again
                    self._drop(owned)
                    raise

    async def bill(self, bill: Bill) -> None:
        """A bill that cannot be committed is dropped, as the next one includes it."""
        owned = self.owned_jobs.get(bill.job)
        async with owned.turn if owned else nullcontext():
            with suppress(Unavailable):
                await self._store.settle(lambda v: rules.bill(v, bill.job, bill.epoch, bill.cost))

    async def move(self, owned: OwnedJob, moving: Callable[[], Awaitable[bool]]) -> None:
        async with owned.turn:
            await self._move(owned, moving())

    def await_commit(self, id: str) -> bool:
        """Note that a client waits on a job. True if its next commit is ours, and yet to begin."""
        if (owned := self.owned_jobs.get(id)) is None or not owned.is_recorded:
            return False
        owned.followed.set()
        return not owned.is_committing

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(TICK)
                self._leave_lost_planners()
                if self.planners.answering and (quick := self._detector.quick):
                    for id, status in self._store.running.items():
                        if id not in self.owned_jobs and self._falls_to_me(status, quick):
                            self._begin_adoption(status)
        finally:
            self._background.cancel()

    async def _await_answer(self, owned: OwnedJob, hold: Hold) -> Answer | None:
        """Its first snapshot, if that comes so soon, is exact, and needs no other step."""
        owned.is_held = True
        timer = asyncio.get_running_loop().call_later(hold.seconds, owned.end_hold)
        offer = await asyncio.shield(owned.offer)
        timer.cancel()
        if not (offer and offer.manifest.exact) or owned.dropped.done():
            return None
        if self.moves and self.moves.may_move(owned.job, owned.began):
            return None
        stowed = self._manifests.inline(manifest := owned.stamped(offer.manifest))
        return Answer(manifest, offer.source, *stowed) if stowed else None

    def _creation(
        self,
        owned: OwnedJob,
        premises: dict[str, int],
        beside: dict[str, bytes],
        answer: Answer | None,
        view: View,
    ) -> Change | None:
        change = rules.create(view, owned.job, self._me, owned.epoch, premises[FENCE], beside)
        if change is None or answer is None:
            return change
        facts = owned.epoch, answer.manifest, answer.blob, time.time(), answer.source, answer.inline
        change = rules.resting_on(view, change, premises)
        return rules.then(view, change, lambda after: rules.publish(after, *facts))

    def _has(self, owned: OwnedJob, answer: Answer) -> bool:
        """Another try at the same submit may have come first."""
        stored = rules.stored(self._store.mirror.records, owned.job.id, answer.manifest.version)
        return stored is not None and stored.manifest == answer.blob

    def _falls_to_me(self, status: Status, quick: list[str]) -> bool:
        owner, verdicts = status.progress.owner, self._detector.verdicts
        if status.progress.awaits == "turn" and not self.is_due(status.job.id):
            return False
        if owner == self._me:
            return True
        allowed = max(patience(status.progress), verdicts.patience(owner))
        is_orphan = verdicts.unfit_for(owner) >= allowed or owner in self._detector.relieved
        has_room = len(self._adopting) < ADOPTIONS
        if not is_orphan and status.progress.awaits == "holder":
            is_able = has_room and self._me in quick
            return is_able and self._detector.handovers.takes(status.job.id, owner)
        return is_orphan and has_room and rules.heir(status.job.id, quick) == self._me

    def _begin_adoption(self, status: Status) -> None:
        owned = self._open(status.job, status.progress.epoch)
        adoption = self._background.start(self._adopt(owned, status.progress))
        if status.progress.owner != self._me:
            self._adopting.add(adoption)
            adoption.add_done_callback(self._adopting.discard)

    def _leave_lost_planners(self) -> None:
        for owned in list(self.owned_jobs.values()):
            planner = owned.planner
            if planner and (planner.link.closed.done() or planner.silence >= FAILOVER_SECONDS):
                if not owned.is_recorded:  # a retried submit must not get the same epoch
                    self._spent = max(self._spent, owned.epoch)
                self._drop(owned)

    async def _adopt(self, owned: OwnedJob, before: Progress) -> None:
        id, epoch = owned.job.id, owned.epoch
        is_setback = not (self.moves and self.moves.is_following(id, before.epoch))
        is_setback &= before.awaits not in ("turn", "holder", "worker")  # it was doing nothing
        if before.owner == self._me:  # if one job ends planners, part it from the innocent ones
            await asyncio.sleep(random.uniform(0, patience(before) - FAILOVER_SECONDS))
        try:
            await self._commit(
                owned, lambda v: rules.adopt(v, id, before.epoch, self._me, epoch, is_setback)
            )
            self._confirm(owned)
            log.info("adopted the job under epoch %d", epoch, extra={"job": id})
            if before.awaits == "turn" and (stand_in := await self._reusing(owned.job)):
                await self._stand_in(owned, stand_in)
            else:
                await self._resume(owned)
        except Fenced:
            self._drop(owned)
        except Exception:  # or the job would have an owner and no planner
            log.exception("cannot adopt the job", extra={"job": id})
            await asyncio.sleep(RETRY_SECONDS)
            self._drop(owned)

    async def _reusing(self, job: Job) -> StandIn | None:
        with suppress(Error):
            if self.moves and self.stand_in_for(job) and await self.moves.may_reuse(job):
                return self.stand_in_for(job)
        return None

    async def _stand_in(self, owned: OwnedJob, stand_in: StandIn) -> None:
        try:
            await stand_in(owned)
        except Exception:
            log.exception("cannot reuse another job's answer", extra={"job": owned.job.id})
        finally:
            self._drop(owned)

    async def _resume(self, owned: OwnedJob) -> None:
        """Run a recorded job from its last snapshot."""
        id = owned.job.id
        try:
            last, progress = None, self._store.status(id).progress
            owned.carried = progress.cost or 0.0
            if self.unloads and owned.job.unloads:
                decided = await self._persist(owned, partial(self.unloads.resume, owned.job))
                if decided:
                    await self.publish(Publish(owned.epoch, decided))
                    return
            if progress.restarts > MOST_RESTARTS:
                raise Error(f"it lost its planner {MOST_RESTARTS} times without a new snapshot")
            if self.moves and owned.job.edition != ANSWERS_EDITION:
                await self._renew(owned, self.moves)
            if self.moves:
                owned.holders = await self.moves.holders(owned.job)
            if version := progress.version:
                data = await self._persist(owned, lambda: self._manifests.get(id, version))
                last = resumable(owned.job, decode(data, Manifest))
            elif self.moves:  # it starts as a new job does
                owned.kept = kept = await self.keeping.for_job(owned.job)
                if kept and kept.data and not await self.moves.may_reuse(owned.job):
                    owned.kept = afresh(owned.job)
            try:
                await self._require_compiled(owned, last)
                await self._start(owned, last)
            except NeedsRows:
                if self.moves:
                    await self._move(owned, self.moves.to_rows(owned.job, owned.epoch))
                raise
        except (Unavailable, Fenced):
            self._drop(owned)
        except Error as error:
            await self.conclude(
                Conclude(id, owned.epoch, "failed", str(error), cause=cause_of(error))
            )
        except Exception as error:
            log.exception("cannot resume the job", extra={"job": id})
            why = f"internal error: {error!r}"
            await self.conclude(Conclude(id, owned.epoch, "failed", why, cause="internal"))

    async def _require_compiled(self, owned: OwnedJob, last: Manifest | None) -> None:
        """Raises `Fenced` once the job's record says what it reads, and its route.

        It lacks those once it has moved to this edition, or to writing files.
        """
        if self.moves and owned.job.moves and not owned.job.route and not (last and last.scanned):
            compiled = _as_compiled(owned.job, await self._start(owned, last, only_compiles=True))
            await self._move(owned, self.moves.to_compiled(compiled, owned.epoch))

    async def _renew(self, owned: OwnedJob, moves: Moves) -> None:
        """Raises `Fenced` once it has moved. Meanwhile it says what it waits for."""
        until = time.monotonic() + STALE_SECONDS
        while True:
            self._require(owned)
            try:
                await moves.to_this_edition(owned.job, owned.epoch, time.monotonic() < until)
            except Unavailable as error:
                said = Conclude(owned.job.id, owned.epoch, "running", str(error), awaits="table")
                await self.conclude(said)
                await asyncio.sleep(RENEW_SECONDS)
            else:
                raise Fenced(f"job {owned.job.id} starts again in this edition")

    async def _start(
        self,
        owned: OwnedJob,
        last: Manifest | None,
        retry_after: float = 0.0,
        only_compiles: bool = False,
    ) -> Started:
        self._require(owned)
        owned.planner = planner = self.planners.least_busy()
        planner.jobs.add(owned.job.id)
        async with planner.turn_to_start(owned.job.user):
            self._require(owned)
            past = owned.kept, owned.carried, owned.is_recorded
            later = {version: newest for version, (newest, _) in owned.holders.items()}
            order = Start(owned.job, owned.epoch, last, retry_after, *past, later, only_compiles)
            reply = planner.link.begin_call(order, Started)
            owned.dropped.add_done_callback(lambda _: reply.cancel())
            ends: list[asyncio.Future[Any]] = [reply, owned.dropped]
            await asyncio.wait(ends, timeout=LONGEST_TURN, return_when=asyncio.FIRST_COMPLETED)
        if not reply.done():
            await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
        if reply.cancel() or reply.cancelled():
            raise Fenced(f"a planner of {self._me} stopped answering")
        return reply.result()

    async def _move(self, owned: OwnedJob, moving: Awaitable[bool]) -> None:
        """Raises `Fenced` if the job has moved, or may have to. It is then adopted."""
        try:
            if not await moving:
                return
        except Error as error:
            if isinstance(error, TableError | JobStopped) and not isinstance(error, ChunkError):
                raise  # it is out of time, or its table would refuse a new job
            log.warning("cannot move the job yet: %s", error, extra={"job": owned.job.id})
        except Exception:  # one job's bug costs it one of its restarts, and the others nothing
            log.exception("cannot move the job", extra={"job": owned.job.id})
        self._drop(owned)
        raise Fenced(f"job {owned.job.id} moves to its table's new version")

    @asynccontextmanager
    async def _failing(self, owned: OwnedJob) -> AsyncIterator[None]:
        """If what the job is to write is refused, the job fails, and this raises `Fenced`."""
        try:
            yield
        except Fenced:
            raise
        except Error as error:
            id, epoch, why, cause = owned.job.id, owned.epoch, str(error), cause_of(error)
            await self._commit(
                owned,
                lambda v: rules.conclude(v, id, epoch, "failed", why, time.time(), cause=cause),
            )
            raise Fenced(why) from error

    async def _commit(self, owned: OwnedJob, rule: Rule, settle: Settle | None = None) -> None:
        owned.is_committing = True
        try:
            await self._persist(owned, partial(settle or self._store.settle, rule))
        finally:
            owned.is_committing = False

    async def _persist(self, owned: OwnedJob, step: Callable[[], Awaitable[T]]) -> T:
        """Try until the step succeeds, or raise `Fenced` once the job is no longer ours."""
        while True:
            self._require(owned)
            try:
                return await step()
            except Fenced:
                self._drop(owned)
                raise
            except Unavailable as error:
                log.warning("will try again: %s", error, extra={"job": owned.job.id})
                await asyncio.sleep(RETRY_SECONDS)

    def _open(self, job: Job, after: int) -> OwnedJob:
        epoch = rules.next_epoch(max(after, self._spent), *self._seat)
        owned = self.owned_jobs[job.id] = OwnedJob(job, epoch)
        return owned

    def _owned(self, id: str, epoch: int) -> OwnedJob:
        owned = self.owned_jobs.get(id)
        if owned is None or owned.epoch != epoch:
            raise Fenced(f"{self._me} does not run job {id} in epoch {epoch}")
        return owned

    def _require(self, owned: OwnedJob) -> None:
        if owned.dropped.done():
            raise Fenced(f"{self._me} no longer runs job {owned.job.id}")

    def _confirm(self, owned: OwnedJob) -> None:
        owned.is_recorded, owned.is_held, owned.recorded_at = True, False, time.monotonic()
        self._check(owned.job.id)

    def _check(self, id: str) -> None:
        """Drop a job that the ledger no longer shows as ours."""
        if (owned := self.owned_jobs.get(id)) and owned.is_recorded:
            job, progress = self._store.jobs.get(id, (None, None))
            is_put_back = progress and progress.awaits == "turn"
            if progress is None or is_put_back or (job, progress.epoch) != (owned.job, owned.epoch):
                self._drop(owned)
            elif progress.state != "running":
                self._drop(owned, tell_planner=progress.state != "exact")

    def _drop(self, owned: OwnedJob, tell_planner: bool = True) -> None:
        if owned.dropped.done():
            return
        owned.dropped.set_result(None)
        owned.end_hold()
        del self.owned_jobs[owned.job.id]
        if planner := owned.planner:
            planner.jobs.discard(owned.job.id)
            if tell_planner:
                running = self._store.running.get(owned.job.id)
                is_over = running is None or running.job != owned.job  # or it has moved
                planner.link.send(Stop(owned.job.id, owned.epoch, is_over))
