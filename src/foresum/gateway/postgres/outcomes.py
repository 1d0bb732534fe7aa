"""Waiting for a connection's jobs and commits, and telling truly how each ended.

Work that changes nothing is given up at any point. Once a write has been sent, only the
coordinator's word settles it, and without that the client is told that the outcome is unknown.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager, suppress
from itertools import count
from math import inf
from typing import TypeVar

from foresum.gateway.postgres.messages import SqlError
from foresum.gateway.postgres.settings import SessionSettings
from foresum.gateway.queries import QuerySession
from foresum.model.causes import JobFailed
from foresum.model.codec import decode
from foresum.model.errors import Error, JobStopped, Unavailable, Unwanted
from foresum.model.job import Request
from foresum.model.messages.service import CancelByKey, Sent, label_of
from foresum.model.snapshot import Manifest
from foresum.system import Background

T = TypeVar("T")

PATIENCE = 10.0
"""For a coordinator that has lost its quorum. A Postgres client does not try another by itself."""
TIDY_SECONDS = 1.0
"""So long is the reply to a cancel put off, for its job to be listed as cancelled."""
CANCELLED, COMMIT_UNKNOWN, STATEMENT_UNKNOWN = "57014", "08007", "40003"
ASKED_TO_STOP = "canceling statement due to user request"
TIMED_OUT = "canceling statement due to statement timeout"


class StoppedShort(SqlError):
    """The job reached a limit. `best` is its last snapshot."""

    def __init__(self, message: str, best: Manifest | None) -> None:
        super().__init__(CANCELLED, message)
        self.best = best


class Outcomes:
    def __init__(self, settings: SessionSettings, key: bytes, chores: Background) -> None:
        self._settings, self._chores = settings, chores
        self._key, self.label = key, label_of(key)
        self.sent = Sent(series=self.label)
        """What the jobs of the statement in hand are told of its transaction."""
        self.is_cancelled = False
        """Whether the client has cancelled what it has sent since the last reply."""
        self._limit: asyncio.Timeout | None = None
        self._tidying: asyncio.Task[None] | None = None

    def cancel(self) -> None:
        self.is_cancelled = True
        if self._limit and not self._limit.expired():
            self._limit.reschedule(0)

    def require_wanted(self) -> None:
        if self.is_cancelled:
            raise SqlError(CANCELLED, ASKED_TO_STOP)

    @asynccontextmanager
    async def stoppable(self, deadline: float | None = None) -> AsyncIterator[float | None]:
        """Ends at a cancel, or at the deadline, which is by default the statement's timeout."""
        self.require_wanted()
        limit = (
            asyncio.timeout_at(deadline) if deadline else asyncio.timeout(self._settings.timeout)
        )
        try:
            async with limit:
                self._limit = limit
                try:
                    yield limit.when()
                finally:
                    self._limit = None
        except TimeoutError:
            if self._tidying:
                await asyncio.wait([self._tidying], timeout=TIDY_SECONDS)
            raise SqlError(CANCELLED, ASKED_TO_STOP if self.is_cancelled else TIMED_OUT) from None

    async def answer(
        self, session: QuerySession, request: Request, since: int | None = None
    ) -> Manifest:
        """Of a job that changes nothing by itself."""
        id, sent = self._new_id(), self.sent._replace(since=since)
        try:
            if answer := (await patiently(lambda: session.run(id, request, sent)))[1]:
                return decode(await patiently(lambda: answer.read(session.front.blob)), Manifest)
            return await patiently(lambda: _answer(session, id, request.stop_when_ready))
        except (asyncio.CancelledError, Unavailable):
            self._tidying = self._chores.start(self._abandon(session, id))
            raise

    async def commit(
        self, session: QuerySession, sent: int, since: dict[str, int], read: Mapping[str, str] = {}
    ) -> None:
        id = self._new_id()
        await _settled(lambda: session.commit(id, sent, self.label, since, read), COMMIT_UNKNOWN)

    async def unload(
        self, session: QuerySession, request: Request, deadline: float | None
    ) -> Manifest:
        """A cancel may come too late, so the job says how it ended."""
        id, sent = self._new_id(), self.sent
        clock, tries = asyncio.get_running_loop().time, count()

        def is_wanted() -> bool:
            return not self.is_cancelled and clock() < (deadline or inf)

        async def submit() -> None:
            """Only the first try may be given up, as any before another may yet land."""
            if next(tries):
                await session.submit(id, request, sent)
                return
            try:
                await session.only_while(is_wanted).submit(id, request, sent)
            except Unwanted:
                why = ASKED_TO_STOP if self.is_cancelled else TIMED_OUT
                raise SqlError(CANCELLED, why) from None

        try:
            await _settled(submit, STATEMENT_UNKNOWN)
            try:
                return await self._ending(session, id, deadline)
            except (SqlError, JobStopped):
                raise
            except Error as error:
                raise _unknown(STATEMENT_UNKNOWN, error) from error
        except (asyncio.CancelledError, SqlError) as error:
            if not isinstance(error, SqlError) or error.state == STATEMENT_UNKNOWN:
                self._chores.start(self._abandon(session, id))
            raise

    async def _ending(self, session: QuerySession, id: str, deadline: float | None) -> Manifest:
        try:
            async with self.stoppable(deadline):
                return await patiently(lambda: _answer(session, id))
        except SqlError as stop:
            why = str(stop)
        await patiently(lambda: session.cancel(id))
        return await patiently(lambda: _answer(session, id, why=why))

    def _new_id(self) -> str:
        """It cannot be guessed, or another user could take it first."""
        return self.label + secrets.token_hex(8)

    async def _abandon(self, session: QuerySession, id: str) -> None:
        """Nobody waits for it any more."""
        with suppress(Error):
            if self.is_cancelled:
                await session.front.ask(CancelByKey(self._key, id.removeprefix(self.label)))
            else:
                await QuerySession(session.front, session.caller, lambda: True).cancel(id)


async def patiently(call: Callable[[], Awaitable[T]]) -> T:
    failing_since = None
    while True:
        began = asyncio.get_running_loop().time()
        try:
            return await call()
        except Unavailable:
            now = asyncio.get_running_loop().time()
            failing_since = now if now - began > PATIENCE else failing_since or now
            if now - failing_since > PATIENCE:
                raise
            await asyncio.sleep(0.25)


async def _settled(write: Callable[[], Awaitable[object]], unknown: str) -> None:
    """An attempt that got no answer may still land, even after a later one has been refused."""
    is_in_doubt = False

    async def attempt() -> None:
        nonlocal is_in_doubt
        try:
            await write()
        except Error as error:
            is_in_doubt |= isinstance(error, Unavailable) or type(error) is Error
            raise

    try:
        await patiently(attempt)
    except Error as error:
        if is_in_doubt:
            raise _unknown(unknown, error) from error
        raise


def _unknown(state: str, error: Error) -> SqlError:
    advice = "Check whether it took effect before you send it again"
    return SqlError(state, f"the outcome of this write is not known: {error}. {advice}")


async def _answer(
    session: QuerySession, id: str, is_ready_enough: bool = False, why: str = ASKED_TO_STOP
) -> Manifest:
    best = None
    async for manifest, progress in session.follow(id):  # noqa: B007
        if manifest and (manifest.exact or (is_ready_enough and manifest.is_enough)):
            return manifest
        best = manifest or best
    if progress.state == "cancelled":
        raise SqlError(CANCELLED, why)
    how = f"job {id} {progress.state}: {progress.message}"
    if progress.state == "stopped":
        raise StoppedShort(how, best)
    raise JobFailed(how, progress.cause)
