"""A gateway's HTTP server. docs/reference/http-api.md describes the routes.

Every request passes one middleware, which checks where it came from, who sent it and how large it
is, and turns a `foresum.Error` into a status and a JSON body. Only `/v1/` needs a token.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext

from aiohttp import web

from foresum.gateway.front import Front
from foresum.gateway.http import groups, jobs, oversight, pool, snapshots, submitting, tables
from foresum.gateway.http.access import IDENTITIES, Gate, is_api
from foresum.gateway.http.calls import CALLER, FRONT, LIMITS, Handler, SlowCalls, failure
from foresum.gateway.http.uploads import InFlight
from foresum.gateway.identity import Identities
from foresum.model.config import Config
from foresum.model.errors import Error, NotFound, Refused, sort_shortage
from foresum.model.messages.api import CROWDED_HEADER, TOKEN_BYTES
from foresum.system import vital
from foresum.web import routes as page

log = logging.getLogger(__name__)

HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'",
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
}


@asynccontextmanager
async def serve(
    config: Config, name: str, front: Front, identities: Identities
) -> AsyncIterator[web.Server]:
    """Gives the maker of each connection's protocol."""
    app = application(config, name, front, identities)
    runner = web.AppRunner(
        app, access_log=None, shutdown_timeout=0.5, max_field_size=TOKEN_BYTES + 1024
    )
    await runner.setup()
    counting = asyncio.create_task(vital(app[pool.REPLIES].run()))
    try:
        assert runner.server is not None
        yield runner.server
    finally:
        counting.cancel()
        await runner.cleanup()


def application(config: Config, name: str, front: Front, identities: Identities) -> web.Application:
    gate, slow_calls, replies = Gate(identities), SlowCalls(), pool.Replies(front)
    most_mb = config.limits.lookup_mb

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            gate.check_origin(request)
            if not is_api(request):
                return await handler(request)
            request[CALLER] = await gate.identify(request)
            if (route := request.match_info.route.name) in snapshots.STREAMS:
                end = request.transport.abort if request.transport else lambda: None
                watch = identities.watching(request[CALLER], end)
                with (
                    identities.streaming(request[CALLER], end),
                    watch if route == "download" else nullcontext(),  # events ask as they go
                ):
                    return await handler(request)
            if request.match_info.route.name == tables.UPLOAD:
                await tables.receive_upload(request)
            return await slow_calls.answer(request, handler)
        except web.HTTPRequestEntityTooLarge:
            return failure(Refused(f"a request may hold {most_mb} MB at most"), 413)
        except web.HTTPNotFound:
            return failure(NotFound(f"there is nothing at {request.path}"))
        except Error as error:
            return failure(error)
        except (web.HTTPException, ConnectionError):
            raise
        except Exception as error:
            log.exception("%s %s failed", request.method, request.path)
            known = sort_shortage(error)
            return failure(
                known if isinstance(known, Error) else Error(f"{name} failed: {error!r}")
            )

    async def finish(_: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(HEADERS)
        if slow_calls.is_crowded:
            response.headers[CROWDED_HEADER] = "true"
        replies.counts[response.status] += 1

    app = web.Application(middlewares=[guard], client_max_size=most_mb << 20)
    app[FRONT], app[LIMITS], app[pool.REPLIES] = front, config.limits, replies
    app[pool.OTHERS] = tuple(member for member in config.coordinators if member.name != name)
    app[tables.IN_FLIGHT], app[IDENTITIES] = InFlight(), identities
    app.on_response_prepare.append(finish)
    for module in (submitting, jobs, snapshots, tables, oversight, groups, pool):
        app.add_routes(module.routes)
    app.add_routes(page)
    return app
