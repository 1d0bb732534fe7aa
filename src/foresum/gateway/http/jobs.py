"""The routes that describe, list and end jobs."""

import math
from contextlib import suppress
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from foresum.gateway.http.calls import (
    CALLER,
    LIMITS,
    ask,
    body_of,
    options_of,
    reply,
    session,
    while_waited_for,
)
from foresum.model.errors import NotFound, Refused
from foresum.model.job import Request
from foresum.model.messages.outlook import GetOutlook
from foresum.model.messages.service import GetJob, ListJobs

JOB = "/v1/jobs/{id:[A-Za-z0-9_-]{1,64}}"
routes = web.RouteTableDef()


class Listing(Struct):
    user: str | None = None
    limit: Annotated[int, Meta(ge=0, le=2**62)] = 100
    mine: bool = False
    running: bool = False
    search: Annotated[str, Meta(max_length=200)] = ""
    before: Annotated[float, Meta(ge=0)] = math.inf
    before_id: str | None = None


@routes.post("/v1/describe")
async def describe(request: web.Request) -> web.Response:
    outline = await while_waited_for(request, session(request).describe(await query_of(request)))
    return reply(
        [
            {"name": name, "type": str(kind), "measure": place in outline.measures}
            for place, (name, kind) in enumerate(zip(outline.names, outline.types, strict=True))
        ]
    )


@routes.get("/v1/jobs")
async def list_jobs(request: web.Request) -> web.Response:
    asked, caller = options_of(request, Listing), request[CALLER]
    user = caller.user if asked.mine else asked.user
    page = asked.before, asked.before_id
    listing = ListJobs(caller, user, asked.limit, asked.search, *page, asked.running)
    return reply(await ask(request, listing))


@routes.get(JOB)
async def get_job(request: web.Request) -> web.Response:
    return reply(await ask(request, GetJob(request[CALLER], request.match_info["id"])))


@routes.get(JOB + "/outlook")
async def outlook(request: web.Request) -> web.Response:
    return reply(await ask(request, GetOutlook(request[CALLER], request.match_info["id"])))


@routes.post(JOB + "/cancel")
async def cancel(request: web.Request) -> web.Response:
    return reply(await session(request).cancel(request.match_info["id"]))


@routes.delete(JOB)
async def delete(request: web.Request) -> web.Response:
    with suppress(NotFound):  # so that a repeated call succeeds
        await session(request).delete(request.match_info["id"])
    return web.Response(status=204)


async def query_of(request: web.Request) -> Request:
    if len(await request.read()) > (most := request.app[LIMITS].query_bytes):
        raise Refused(f"a query and its options may take {most} bytes at most")
    return await body_of(request, Request)
