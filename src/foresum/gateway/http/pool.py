"""The routes that say how the cluster is, and the one that drains a worker."""

import asyncio
from collections import Counter
from contextlib import suppress

from aiohttp import web
from msgspec import Struct

from foresum.gateway.front import Front
from foresum.gateway.http.calls import CALLER, ask, options_of, reply
from foresum.model.catalog.system import GetSystemTable
from foresum.model.config import Member
from foresum.model.errors import Unavailable
from foresum.model.messages.service import CountReplies, DrainWorker, GetHealth, GetMetrics, GetPool

COUNTING_SECONDS = 1.0
routes = web.RouteTableDef()


class Replies:
    """Counts replies by status. The front keeps the totals, so they outlive a gateway."""

    def __init__(self, front: Front) -> None:
        self._front, self.counts = front, Counter[int]()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(COUNTING_SECONDS)
            with suppress(Unavailable):
                await self.report()

    async def report(self) -> None:
        counts, self.counts = self.counts, Counter()
        if counts:
            await self._front.ask(CountReplies(dict(counts)))


REPLIES = web.AppKey("replies", Replies)
OTHERS = web.AppKey("others", tuple[Member, ...])


class Wanted(Struct):
    quick: bool = False
    """Whether a slow coordinator is to count as unhealthy, as a load balancer would have it."""


@routes.get("/health")
async def health(request: web.Request) -> web.Response:
    facts = await ask(request, GetHealth())
    is_too_slow = options_of(request, Wanted).quick and facts.slow
    return reply(facts, 200 if facts.ok and not is_too_slow else 503)


@routes.get("/metrics")
async def metrics(request: web.Request) -> web.Response:
    await request.app[REPLIES].report()
    body, kind = await ask(request, GetMetrics())
    return web.Response(body=body, headers={"Content-Type": kind})


@routes.get("/v1/pool")
async def get_pool(request: web.Request) -> web.Response:
    return reply(await ask(request, GetPool(request[CALLER])))


@routes.get("/v1/coordinators")
async def other_coordinators(request: web.Request) -> web.Response:
    return reply({m.name: f"{request.scheme}://{m.host}:{m.port}" for m in request.app[OTHERS]})


@routes.get("/v1/system/{name}")
async def get_system_table(request: web.Request) -> web.Response:
    rows = await ask(request, GetSystemTable(request[CALLER], request.match_info["name"]))
    return reply(await asyncio.to_thread(rows.to_pylist))


@routes.post("/v1/workers/{name:[^/]+}/drain")
async def drain(request: web.Request) -> web.Response:
    await ask(request, DrainWorker(request[CALLER], request.match_info["name"]))
    return web.Response(status=204)
