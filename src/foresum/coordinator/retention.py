"""Keeps this coordinator's disk equal to what the ledger names, and the ledger within bounds.

Repair copies in the blobs that the ledger names and the disk lacks. The sweep removes a blob
only when no commit can name it any more. It first condemns what is on disk, and then reads the
ledger; a blob that is written again in between is spared. Of the condemned blobs that nothing
names:

- A job's blob goes unless the job is running. It was written after the job was recorded, and a
  job that has ended takes no commit.
- A table's blob goes if nothing names it even after `FENCE` is written. A commit that newly names
  such a blob expects the fence that it read before it wrote the blob, or saw it named.

A table's version is a root, which names more blobs. They count as named while it is, and no table's
blob is removed while any root is unread. A synopsis is derived, so its root holds up nothing once
every coordinator is known to lack it. The fence restarts the submits in flight, so a table that
grows each second has its old blobs removed in batches. Those that a submit here is using are left,
so that it can store them again under the new fence.

One coordinator, the leader, deletes the jobs that `jobs.excess` chooses. Two only waste commits.
"""

import asyncio
import logging
import sys
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from math import inf

from foresum.blobs import FEW_BLOBS, Blobs, owner_of
from foresum.coordinator.audit.archive import SEALED, Segment
from foresum.coordinator.catalog import entries
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.excess import Kept, excess
from foresum.coordinator.jobs.manifests import owner_for
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.usage import forget_deletions
from foresum.coordinator.memory import Tidier
from foresum.coordinator.restoring import CLOSED, require_open
from foresum.ledger import Record, revision_of
from foresum.model.catalog.entry import FENCE, RETIRED, Entry, Retired
from foresum.model.catalog.purge import HISTORIES, History
from foresum.model.catalog.versions import Root, is_root
from foresum.model.codec import decode
from foresum.model.config import Limits
from foresum.model.errors import NotFound, Unavailable
from foresum.model.job import Job

TICK = 1.0
SWEEP_SECONDS = 30.0
FENCE_SECONDS = 20.0
UNNAMED_SECONDS = 60.0
"""How long a table's new blob is left for its commit. Safety does not rest on it."""
log = logging.getLogger(__name__)


def blobs_named(key: str, value: bytes) -> list[str]:
    names: Iterable[str | None] = ()
    if key.startswith(rules.SNAPSHOT):
        stored = decode(value, rules.Stored)
        names = None if stored.inline else stored.manifest, *stored.pages
    elif key.startswith(rules.JOB):
        names = decode(value, Job).blobs
    elif key.startswith(entries.TABLES):
        names = decode(value, Entry).blobs
    elif key.startswith(HISTORIES):
        names = decode(value, History).blobs
    elif key.startswith(RETIRED):
        names = decode(value, Retired).blobs
    elif key.startswith(SEALED):
        names = [decode(value, Segment).blob]
    return [name for name in names if name]


def _synopses_named(key: str, value: bytes) -> set[str]:
    names: Iterable[str | None] = ()
    if key.startswith(rules.JOB):
        names = (pin.synopsis for pin in decode(value, Job).pins)
    elif key.startswith(entries.TABLES):
        names = [decode(value, Entry).synopsis]
    return {name for name in names if name}


def _is_a_tables(id: str) -> bool:
    return owner_of(id) == entries.OWNER or is_root(id)


def _batches(names: list[str]) -> list[list[str]]:
    return [names[at : at + rules.AT_ONCE] for at in range(0, len(names), rules.AT_ONCE)]


class Retention:
    def __init__(
        self, limits: Limits, store: JobStore, blobs: Blobs, is_leader: Callable[[], bool]
    ) -> None:
        self.named = Counter[str]()
        self._limits, self._store, self._blobs = limits, store, blobs
        self._view, self._is_leader = store.mirror.records, is_leader
        self._parts: dict[str, list[str]] = {}
        """Of each root that is named."""
        self._unread: set[str] = set()
        self._synopses: set[str] = set()
        """Those that are named."""
        self._lost: set[str] = set()
        """Of those, the unread ones that no coordinator had when they were last looked for."""
        self._fenced_at = float("-inf")
        self._by_key: dict[str, list[str]] = {}
        self._newly_named: set[str] = set()
        self._released: set[str] = set()
        """Blobs that the ledger has stopped naming since the last sweep."""
        self._unnamed_since: dict[str, float] = {}
        self._history: deque[tuple[float, int]] = deque()
        """When this process saw some of the ledger's revisions."""
        self._forgot_at = float("-inf")
        self._sweeping = asyncio.Lock()
        self.free: Callable[[], float] = lambda: inf
        """The bytes that are left on a majority of the disks."""
        store.mirror.listeners.append(self._follow)

    async def run(self) -> None:
        swept, memory = float("-inf"), Tidier()
        while True:
            due, self._newly_named = self._newly_named, set()
            await asyncio.sleep(TICK)  # most copies that are missing now are on their way
            await memory.tidy()
            try:
                await self.repair(due)
                await self._try_roots()
                if is_time := time.monotonic() - swept > SWEEP_SECONDS:
                    await self.expire()
                if is_time or any(map(self._may_go, self._released)):
                    await self.sweep()
                if is_time:
                    swept = time.monotonic()
            except (Unavailable, OSError) as error:
                log.debug("the sweep will be tried again: %s", error)

    async def read_roots(self) -> None:
        """Add to `named` the parts of every version. A root that is not found stays unread."""
        missing = set[str]()
        while roots := self._unread - missing:
            for root in roots:
                try:
                    parts = list(map(sys.intern, decode(await self._blobs.get(root), Root).parts))
                except NotFound:  # it is no longer named, or is lost, or is yet to be put back
                    missing.add(root)
                    self._lost |= {root} & self._synopses & self._unread
                    continue
                if root in self._unread:
                    self._unread.remove(root)
                    self._lost.discard(root)
                    self._parts[root] = parts
                    self._name(parts)

    async def _try_roots(self) -> None:
        with suppress(Unavailable):  # jobs' blobs can be swept all the same
            await self.read_roots()

    async def require_roots(self) -> None:
        """When this returns, `named` has all the parts of each root but a lost synopsis's."""
        await self.read_roots()
        while missing := self._unread - self._lost:
            await self._store.mirror.sync()  # the others may have swept what it no longer names
            await self.read_roots()
            if lost := missing & self._unread - self._lost:
                keys = [key for key, names in self._by_key.items() if not lost.isdisjoint(names)]
                raise NotFound(
                    f"no coordinator has the blob {min(lost)}. Put it back, or drop the table and "
                    f"delete the jobs that need it: {in_brief(keys)}"
                )

    def derived(self) -> list[str]:
        """The blobs that are named only as synopses, or as their parts."""
        parts = Counter(part for root in self._synopses for part in self._parts.get(root, ()))
        return [*self._synopses, *(id for id, count in parts.items() if count == self.named[id])]

    async def repair(self, ids: set[str]) -> None:
        lacking = await asyncio.to_thread(self._blobs.local.lacks, ids) if ids else []
        if not (wanted := {id for id in lacking if id in self.named}):
            return
        failed = await self._blobs.restore(wanted)
        self._newly_named.update(failed)
        if nowhere := await asyncio.to_thread(self._blobs.local.lacks, wanted - failed.keys()):
            await self._store.mirror.sync()  # the others may have swept a deleted job's blobs
            for id in self.named.keys() & nowhere:
                log.error("blob %s is lost: the ledger names it, and no coordinator has it", id)
        if len(wanted) > FEW_BLOBS and not failed:
            log.info("copied the %d blobs that this disk lacked", len(wanted) - len(nowhere))

    async def sweep(self, at_once: bool = False) -> None:
        """`at_once`, no blob is left for a commit that may be coming, or for a later batch."""
        if at_once:
            require_open(self._view)
        async with self._sweeping:  # another's list would condemn what has been spared since ours
            await self._sweep(at_once)

    async def _sweep(self, at_once: bool) -> None:
        read_roots = self.require_roots if at_once else self._try_roots
        held = await asyncio.to_thread(self._blobs.local.condemn)
        await self._store.mirror.sync()
        await read_roots()
        self._newly_named |= (self.named.keys() - held) | self._blobs.local.damaged
        released, self._released = self._released, set()
        now = time.monotonic()
        self._unnamed_since = {
            id: -UNNAMED_SECONDS if id in released else self._unnamed_since.get(id, now)
            for id in self._garbage(held)
        }
        garbage = {id for id in self._unnamed_since if not _is_a_tables(id)}
        fenced = {
            id
            for id, since in self._unnamed_since.items()
            if id not in garbage and (at_once or now - since > UNNAMED_SECONDS)
        }
        if fenced and not at_once:
            fenced -= await self._in_use()
        if fenced and not at_once and now - self._fenced_at < FENCE_SECONDS:
            self._released, fenced = self._released | fenced, set()
        if fenced:
            await self._raise_fence()
            self._fenced_at = now
            await read_roots()
        await self._blobs.remove(self._garbage(garbage | fenced))

    async def _in_use(self) -> set[str]:
        ids = set[str]()
        for id in self._blobs.in_use.keys() - self.named.keys():
            with suppress(NotFound):
                ids |= await self._blobs.with_parts({id})
        return ids

    async def expire(self) -> None:
        """Delete the oldest ended jobs beyond the limits, and old records of deletions."""
        await self._store.mirror.sync()
        horizon = self._horizon()  # the others note it too, so that any can take over at once
        if CLOSED in self._view or not self._is_leader():
            return
        sizes = await asyncio.to_thread(self._blobs.local.sizes)
        free = self.free() + sum(map(sizes.__getitem__, self._garbage(set(sizes))))
        kept = Kept(
            self._view.copy(), self._store.jobs.copy(), self._by_key.copy(), self._parts.copy()
        )
        ids = await asyncio.to_thread(excess, kept, sizes, self._limits, horizon, free)
        for batch in _batches(ids):
            await self._store.settle(partial(rules.for_each, rule=rules.delete, names=batch))
            for id in batch:
                log.info("the job has expired", extra={"job": id})
        await self._forget_deletions(horizon)

    async def _forget_deletions(self, horizon: int) -> None:
        """A submit that was held up since before the deletion is stopped by the fence.

        That also makes the submits in flight start again, so it is done seldom.
        """
        view, now = self._view, time.monotonic()
        if now - self._forgot_at < self._limits.kept_seconds:
            return
        if old := [k for k in view if k.startswith(rules.DELETED) and view[k].revision <= horizon]:
            await self._raise_fence()
            for batch in _batches(old):
                await self._store.settle(partial(forget_deletions, keys=batch, up_to=horizon))
            self._forgot_at = now

    def _horizon(self) -> int:
        """A revision that this process saw at least `kept_seconds` ago."""
        now, history = time.monotonic(), self._history
        history.append((now, self._store.mirror.revision))
        while len(history) > 1 and history[1][0] <= now - self._limits.kept_seconds:
            history.popleft()
        return history[0][1] if history[0][0] <= now - self._limits.kept_seconds else 0

    def _may_go(self, id: str) -> bool:
        return not _is_a_tables(id) or time.monotonic() - self._fenced_at >= FENCE_SECONDS

    def _garbage(self, ids: set[str]) -> set[str]:
        if CLOSED in self._view:
            return set()
        running = set(map(owner_for, self._store.running))
        unnamed = {id for id in ids - self.named.keys() if owner_of(id) not in running}
        unread = self._unread - self._lost
        return {id for id in unnamed if not (unread and _is_a_tables(id))}

    async def _raise_fence(self) -> None:
        """Another coordinator's will do, as it too comes after the blobs were condemned."""
        await self._store.mirror.sync()
        before = revision_of(self._view, FENCE)
        await self._store.settle(partial(rules.raise_fence, past=before))

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            old = self._by_key.pop(key, [])
            if record and (names := blobs_named(key, record.value)):
                self._by_key[key] = names
                self._name(names)
                if not key.startswith(rules.SNAPSHOT):
                    self._unread.update(n for n in names if is_root(n) and n not in self._parts)
                    self._synopses |= _synopses_named(key, record.value)
            self._release(old)

    def _name(self, names: list[str]) -> None:
        self._newly_named.update(name for name in names if name not in self.named)
        self.named.update(names)

    def _release(self, names: list[str]) -> None:
        for name in names:
            self.named[name] -= 1
            if not self.named[name]:
                del self.named[name]
                self._released.add(name)
                for ids in self._unread, self._synopses, self._lost:
                    ids.discard(name)
                self._release(self._parts.pop(name, []))
