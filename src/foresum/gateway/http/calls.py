"""What every route shares: reading a call, writing its reply, and keeping a slow one alive.

A client cannot tell a slow coordinator from a paused one. So one that sends `Prefer:
respond-async` and an idempotency key hears within `KEEPALIVE_SECONDS`: either the reply, or 202
while the work goes on, and it then repeats the call to wait some more. Only a coordinator that
reaches a quorum says 202. One that is cut off says 503, and the client goes elsewhere.

Those repeats are a load that grows with the wait. So while many calls wait, replies say that there
is a crowd, and a client may then prefer a longer `wait`.

A coordinator that wakes from a pause finds calls whose clients have long gone elsewhere. So it asks
`is_waiting` before it commits a write.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable
from functools import partial
from math import ceil
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from foresum.gateway.front import Front
from foresum.gateway.queries import QuerySession
from foresum.model import errors
from foresum.model.arrow.export import to_json
from foresum.model.catalog.access import Caller
from foresum.model.config import Limits
from foresum.model.messages.api import (
    CROWD_KEEPALIVE_SECONDS,
    KEEPALIVE_SECONDS,
    KEY_HEADER,
    SINCE_HEADER,
    Failure,
)
from foresum.model.messages.service import Ask, RequireQuorum
from foresum.model.strict import whole

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

FRONT, LIMITS = web.AppKey("front", Front), web.AppKey("limits", Limits)
CALLER = web.RequestKey("caller", Caller)
PROMISED = web.RequestKey("promised", bool)
"""Whether the caller was told 202, and so may hang up and ask again."""
STATUSES: dict[type, int] = {
    errors.QueryError: 400,
    errors.TableError: 400,
    errors.ChunkError: 400,
    errors.Denied: 403,
    errors.NotFound: 404,
    errors.Fenced: 409,
    errors.JobStopped: 409,
    errors.Stale: 409,
    errors.Refused: 429,
    errors.Overloaded: 429,
    errors.Unavailable: 503,
}
MOST_JSON_BYTES = 1 << 20
ABANDONED = 60.0
CROWD = 32
"""So many calls under way at one gateway are a crowd."""
WAIT = re.compile(r"\bwait=([0-9]{1,9})")


def reply(value: object, status: int = 200) -> web.Response:
    return web.Response(body=to_json(value), status=status, content_type="application/json")


def binary(body: bytes) -> web.Response:
    return web.Response(body=body, content_type="application/octet-stream")


def failure(error: errors.Error, status: int | None = None) -> web.Response:
    statuses = (STATUSES[kind] for kind in type(error).__mro__ if kind in STATUSES)
    response = reply(Failure.of(error), status or next(statuses, 500))
    if isinstance(error, errors.Overloaded):
        response.headers["Retry-After"] = str(ceil(error.retry_after))
    return response


async def body_of(request: web.Request, kind: type[T]) -> T:
    most = max(MOST_JSON_BYTES, request.app[LIMITS].query_bytes)
    if len(body := await request.read()) > most:
        raise errors.Refused(f"a request's JSON may take {most} bytes at most")
    try:
        return whole(msgspec.json.decode(body), msgspec.json.decode(body, type=kind))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise errors.QueryError(f"bad request: {error}") from error


def options_of(request: web.Request, kind: type[T]) -> T:
    """The query string, typed."""
    try:
        return msgspec.convert(dict(request.query), kind, strict=False)
    except msgspec.ValidationError as error:
        raise errors.QueryError(f"bad request: {error}") from error


def since_of(request: web.Request) -> int | None:
    since = request.headers.get(SINCE_HEADER)
    if since is not None and not (since.isascii() and since.isdigit() and len(since) < 20):
        raise errors.QueryError(f"bad request: {SINCE_HEADER} must be a revision")
    return None if since is None else int(since)


def session(request: web.Request) -> QuerySession:
    return QuerySession(request.app[FRONT], request[CALLER], partial(is_waiting, request))


async def ask(request: web.Request, question: Ask[T]) -> T:
    return await request.app[FRONT].ask(question)


async def while_waited_for(request: web.Request, call: Awaitable[T]) -> T:
    """For long work that changes nothing. It is withdrawn once its caller has hung up."""
    work = asyncio.ensure_future(call)
    try:
        while not (await asyncio.wait([work], timeout=KEEPALIVE_SECONDS))[0]:
            if not is_waiting(request):
                raise errors.Unavailable("the caller has hung up")
        return work.result()
    finally:
        work.cancel()


def is_waiting(request: web.Request) -> bool:
    return _is_connected(request) or bool(request.get(PROMISED))


def _is_connected(request: web.Request) -> bool:
    return request.transport is not None and not request.transport.is_closing()


class SlowCalls:
    """The calls that are still under way, or whose reply has not been collected."""

    def __init__(self) -> None:
        self._work: dict[
            tuple[Any, ...], tuple[web.Request, asyncio.Future[web.StreamResponse]]
        ] = {}
        self._timers: dict[tuple[Any, ...], asyncio.TimerHandle] = {}
        self._waiting = 0

    @property
    def is_crowded(self) -> bool:
        return self._waiting >= CROWD

    async def answer(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if "respond-async" not in request.headers.get("Prefer", ""):
            return await handler(request)
        if KEY_HEADER not in request.headers:
            raise errors.QueryError(f"bad request: respond-async needs an {KEY_HEADER}")
        key = request[CALLER], request.method, request.path_qs, request.headers[KEY_HEADER]
        await request.read()
        if key not in self._work:
            self._work[key] = request, asyncio.ensure_future(handler(request))
        first, work = self._work[key]
        if timer := self._timers.pop(key, None):
            timer.cancel()
        self._timers[key] = asyncio.get_running_loop().call_later(ABANDONED, self._forget, key)
        if not await self._is_soon_done(request, work):
            if _is_connected(request):
                first[PROMISED] = True
            return web.Response(status=202)
        self._forget(key)
        try:
            return work.result()
        finally:
            del work  # or its error and this frame keep each other alive, and with them an upload

    async def _is_soon_done(self, request: web.Request, work: "asyncio.Future[Any]") -> bool:
        """If it is not, this raises unless the coordinator reaches a quorum."""
        wait = WAIT.search(request.headers["Prefer"])
        seconds = max(KEEPALIVE_SECONDS, min(int(wait[1]) if wait else 0, CROWD_KEEPALIVE_SECONDS))
        self._waiting += 1
        try:
            done, _ = await asyncio.wait([work], timeout=seconds)
            if not done:
                await ask(request, RequireQuorum(self.is_crowded))
            return bool(done)
        finally:
            self._waiting -= 1

    def _forget(self, key: tuple[Any, ...]) -> None:
        if key in self._work:
            self._timers.pop(key).cancel()
            self._work.pop(key)[1].cancel()
