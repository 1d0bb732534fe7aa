"""A draining worker hands over what it holds. Without proof that its files are safe, it fails."""

import asyncio
import time
from contextlib import suppress

from foresum.model.errors import Error, Unavailable
from foresum.tables.replicas import LEASE, Adding, HandOver, HandOverFiles, IsHolder
from foresum.tables.sources.mounts import has_files
from foresum.wire import Link
from foresum.worker.host import WorkerHost

RETRY_SECONDS, ASK_SECONDS = 0.25, 5.0
COORDINATOR_SECONDS = 15.0
"""It waits so long for a coordinator that may be restarting, and not stopping with the cluster."""


class LeftBehind(Error):
    """A drain has ended without proof. The worker must not be started again unasked."""

    exit_status = 3


class Departure:
    def __init__(self, host: WorkerHost) -> None:
        self._host, self._turn = host, asyncio.Lock()
        self.problem = ""
        """What it would leave behind if it stopped now."""
        self._adds: dict[tuple[Link, str], str] = {}
        """The sources of the tables that are being added. No proof takes those in."""
        self._told = 0

    def note(self, link: Link, news: Adding) -> None:
        self._told += 1
        self._adds[link, news.lineage] = news.source
        if news.has_ended:
            del self._adds[link, news.lineage]

    def _being_added(self) -> list[str]:
        self._adds = {key: at for key, at in self._adds.items() if not key[0].closed.done()}
        return sorted(self._adds.values())

    async def hand_over(self, seconds: float, is_last: bool = False) -> None:
        await asyncio.gather(hand_over(self._host, seconds), self.prove(seconds, is_last))

    async def prove(self, seconds: float, is_last: bool = True) -> None:
        """Returns once its files are safe, or nothing more can be done for them."""
        async with self._turn:
            folders = self._host.data, self._host.pieces.store.of(LEASE).folder
            held = [str(f) for f in folders if has_files(f, through_links=True)]
            if held:
                unproved = f"the files in {' and '.join(held)}, as no coordinator vouched for them"
                self.problem = self.problem or unproved
            while True:
                while held and (sources := self._being_added()):
                    self.problem = f"any files of {sources[0]}, as a table is being added there"
                    await asyncio.sleep(RETRY_SECONDS)
                told = self._told
                await self._ask(seconds, COORDINATOR_SECONDS if held else 0.0, is_last)
                if not held or told == self._told:
                    return
                self.problem = self.problem or "any files of a table that has just been added"

    async def _ask(self, seconds: float, patience: float, is_last: bool) -> None:
        call, heard = HandOverFiles(self._host.name, ASK_SECONDS, is_last), time.monotonic()
        while True:
            try:
                left, is_final = await self._host.ask_coordinator(call, tuple[str, bool], seconds)
            except Error:
                if time.monotonic() >= heard + patience:
                    return
                await asyncio.sleep(RETRY_SECONDS)
                continue
            self.problem, heard = left if is_final else left or self.problem, time.monotonic()
            if is_final:
                return


async def hand_over(host: WorkerHost, seconds: float) -> None:
    """Its synopses. It outlasts a change of coordinators, but not the loss of all."""
    with suppress(Error):
        while True:
            with suppress(Unavailable):
                return await host.ask_coordinator(HandOver(host.name), type(None), seconds)
            if not await host.ask_coordinator(IsHolder(host.name), bool, seconds):
                break
            await asyncio.sleep(RETRY_SECONDS)
    return None
