"""Keeps a worker's name to one folder at a time. Tables say by name who holds their files.

The ledger binds each name to the id of a folder. Another folder may take the name, as a replaced
disk does, but not from a worker that still answers. If it tries that, the two are known to be
different workers, and it can never take that name. Nor can a folder elsewhere take a name that it
has only by default.

A folder cannot take another name while tables have files under its old one. They would take those
for out of sight, whatever became of them.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import NAMES, Workers
from foresum.ledger import Change, View, keys_under, revision_of
from foresum.model.codec import decode, encode
from foresum.model.errors import Refused, Unavailable
from foresum.model.machine import Tenancy
from foresum.wire import Ping

RETURN_SECONDS, POLL_SECONDS = 2.0, 0.05
"""For a name's holder to connect, as it may only have lost its link."""
ANSWER_SECONDS = 10.0


class Binding(Struct, frozen=True):
    folder: str
    path: str
    rivals: frozenset[str] = frozenset()
    """The folders that have asked for the name while its holder answered."""


def _binding(view: View, name: str) -> Binding | None:
    return decode(view[NAMES + name].value, Binding) if NAMES + name in view else None


def _rebind(view: View, name: str, old: Binding | None, new: Binding) -> Change | None:
    """None also if it is no longer `old`."""
    if _binding(view, name) != old or old == new:
        return None
    return Change({NAMES + name: revision_of(view, NAMES + name)}, {NAMES + name: encode(new)})


class Names:
    def __init__(
        self, store: JobStore, workers: Workers, is_holder: Callable[[str], Awaitable[bool]]
    ) -> None:
        self._store, self._workers, self._is_holder = store, workers, is_holder
        self._view = store.mirror.records
        self.is_open = asyncio.Event()
        """Set once the mirror has the ledger."""

    async def admit(self, name: str, asker: Tenancy) -> None:
        """Raises `Refused` if the name is another's. A worker that returns needs no quorum."""
        await self.is_open.wait()
        while True:
            old = _binding(self._view, name)
            new = Binding(asker.folder, asker.path, old.rivals if old else frozenset())
            if old and old.folder == asker.folder:
                if await self._answers(name, old, asker, 0.0):
                    raise _taken(name, old, "is running on a copy of this folder")
                if old == new:
                    return
            elif old:
                await self._store.mirror.sync()
                if _binding(self._view, name) != old:
                    continue
                await self._require_vacant(name, old, asker)
            if old is None or old.folder != asker.folder:
                await self._require_unnamed(name, asker)
            await self._store.settle(partial(_rebind, name=name, old=old, new=new))

    async def _require_unnamed(self, name: str, asker: Tenancy) -> None:
        """A copy of a folder whose worker is running is another worker's."""
        view, id = self._view, asker.folder.encode()
        for key in [key for key in keys_under(view, NAMES) if id in view[key].value]:
            old, former = decode(view[key].value, Binding), key.removeprefix(NAMES)
            is_own = old.folder == asker.folder and former != name  # as another may just have bound
            is_own = is_own and await self._is_holder(former)
            if is_own and not await self._answers(former, old, asker, RETURN_SECONDS):
                raise Refused(
                    f"this worker cannot be {name}, as its folder is that of {former}, under which "
                    f"name tables have its files. Give --name {former}. To rename it, first "
                    "start it so, drain it, and refresh those tables with forget_absent"
                )

    async def _require_vacant(self, name: str, old: Binding, asker: Tenancy) -> None:
        if asker.folder in old.rivals or (asker.is_default and asker.path != old.path):
            raise _taken(name, old, "has that name")
        if await self._answers(name, old, asker, RETURN_SECONDS):
            barred = replace(old, rivals=old.rivals | {asker.folder})
            await self._store.settle(partial(_rebind, name=name, old=old, new=barred))
            raise _taken(name, old, "is running under that name")

    async def _answers(self, name: str, holder: Binding, asker: Tenancy, seconds: float) -> bool:
        """Whether the holder's folder has a live process, other than the one that asks."""
        deadline = time.monotonic() + seconds
        while True:
            worker = self._workers.live.get(name)
            its = worker.hello.tenancy if worker else None
            if worker and its and its.folder == holder.folder and its.process != asker.process:
                with suppress(Unavailable):
                    await worker.link.call(Ping(), type(None), ANSWER_SECONDS)
                    return True
            if time.monotonic() >= deadline:
                return False
            await asyncio.sleep(POLL_SECONDS)


def _taken(name: str, holder: Binding, how: str) -> Refused:
    return Refused(
        f"this worker cannot be {name}, as the one at {holder.path} {how}. Give it another --name. "
        f"To replace that one for good, stop it, remove worker.json here, and give --name {name}"
    )
