"""A draining worker hands over what it holds. Without proof that its files are safe, it fails."""

import asyncio
import logging
import time
from contextlib import suppress
from math import inf

from foresum.model.errors import Error, Unavailable
from foresum.tables.replicas import (
    LEASE,
    Adding,
    DrainEnded,
    Handed,
    HandOver,
    HandOverFiles,
    IsHolder,
)
from foresum.tables.sources.mounts import has_files
from foresum.wire import Link
from foresum.worker.host import WorkerHost

RETRY_SECONDS, ASK_SECONDS = 0.25, 5.0
COORDINATOR_SECONDS = 15.0
"""It waits so long for a coordinator that may be restarting, and not stopping with the cluster."""
CUT_SECONDS, STALLED_SECONDS = 120.0, 900.0
"""It waits so long for one that does not answer, and so long for any more of its files or synopses
to be handed over."""
ADDS_SECONDS = 60.0
"""It waits no longer for adds and announcements of its files, which may keep coming."""
log = logging.getLogger(__name__)


class Departure:
    def __init__(self, host: WorkerHost) -> None:
        self._host, self._turn = host, asyncio.Lock()
        self._problem = ""
        """What its latest proof lacks."""
        self._awaits_last_proof = False
        self._adds: dict[tuple[Link, str], str] = {}
        """The sources of the tables that are being added. No proof takes those in."""
        self._told, self._synopses_until = 0, 0.0
        self._first_add = inf
        self._heard = self._progressed = self._fewest = inf
        """When a coordinator last answered, when fewer files were last left, and how many."""

    @property
    def problem(self) -> str:
        """What it would leave behind if it stopped now."""
        later = "any files that have come since its first proof" * self._awaits_last_proof
        return self._problem or later

    def note(self, link: Link, news: Adding) -> None:
        self._told += 1
        self._adds[link, news.lineage] = news.source
        if news.has_ended:
            del self._adds[link, news.lineage]

    def _being_added(self) -> list[str]:
        self._adds = {key: at for key, at in self._adds.items() if not key[0].closed.done()}
        return sorted(self._adds.values())

    async def hand_over(self, seconds: float, is_last: bool = False) -> None:
        async def synopses() -> None:
            with suppress(TimeoutError):
                left = self._synopses_until - time.monotonic()
                await asyncio.wait_for(hand_over(self._host, seconds), max(left, ASK_SECONDS))
            if is_last and not (self._turn.locked() or self._problem):
                await self.prove(seconds)  # files may have come since its proof ended

        self._synopses_until = self._synopses_until or time.monotonic() + STALLED_SECONDS
        await asyncio.gather(synopses(), self.prove(seconds, is_last))

    async def prove(self, seconds: float, is_last: bool = True) -> None:
        """Returns once its files are safe, or nothing more can be done for them."""
        async with self._turn:
            folders = self._host.data, self._host.pieces.store.of(LEASE).folder
            held = [str(f) for f in folders if has_files(f, through_links=True)]
            if held:
                unproved = f"the files in {' and '.join(held)}, as no coordinator vouched for them"
                self._problem = self._problem or unproved
            while True:
                while held and (sources := self._being_added()):
                    self._problem = f"any files of {sources[0]}, as a table is being added there"
                    if self._is_tired_of_adds():
                        return
                    await asyncio.sleep(RETRY_SECONDS)
                told = self._told
                await self._ask(seconds, bool(held), is_last)
                self._awaits_last_proof = bool(held) and not is_last
                if not held or told == self._told:
                    return
                self._problem = self._problem or "any files of a table that has just been added"
                if self._is_tired_of_adds():
                    return

    async def tell_end(self, seconds: float) -> None:
        """For the ledger. Whoever asked for the drain takes it for failed unless it is there."""
        deadline = time.monotonic() + COORDINATOR_SECONDS
        while time.monotonic() < deadline:
            told, news = self._told, DrainEnded(self._host.name, self._problem)
            try:
                await self._host.ask_coordinator(news, type(None), seconds)
            except Error:
                await asyncio.sleep(RETRY_SECONDS)
                continue
            if told != self._told and not self._problem:
                self._problem = "any files of a table that has just been added"
            else:
                return

    def _is_tired_of_adds(self) -> bool:
        self._first_add = min(self._first_add, now := time.monotonic())
        return now > self._first_add + ADDS_SECONDS

    async def _ask(self, seconds: float, may_wait: bool, is_last: bool) -> None:
        """A later proof goes on from an earlier one's waits, so that none is sat out twice."""
        call, now = HandOverFiles(self._host.name, ASK_SECONDS, is_last), time.monotonic()
        self._heard, self._progressed = min(self._heard, now), min(self._progressed, now)
        while True:
            try:
                reply = await self._host.ask_coordinator(call, Handed, seconds)
            except Error:
                patience = COORDINATOR_SECONDS if self._host.has_cluster_stopped() else CUT_SECONDS
                if not may_wait or time.monotonic() >= self._heard + patience:
                    return
                await asyncio.sleep(RETRY_SECONDS)
                continue
            if reply.is_final:
                self._problem, self._heard = reply.left, inf
                self._progressed = self._fewest = inf
                return
            self._problem, self._heard = reply.left or self._problem, time.monotonic()
            if 0 < reply.count < self._fewest:
                self._progressed, self._fewest = self._heard, reply.count
                log.info("its drain waits for %d files: %s", reply.count, reply.left)
            if self._heard > self._progressed + STALLED_SECONDS:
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
