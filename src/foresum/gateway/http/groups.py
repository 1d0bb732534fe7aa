"""The routes that list and change groups."""

from functools import partial
from typing import Any

from aiohttp import web

from foresum.gateway.http.calls import CALLER, FRONT, ask, body_of, is_waiting, reply, since_of
from foresum.gateway.postgres.messages import SqlError
from foresum.gateway.postgres.settings import SessionSettings
from foresum.model.catalog.groups import ListGroups, SetGroup
from foresum.model.errors import QueryError

routes = web.RouteTableDef()


@routes.get("/v1/groups")
async def list_groups(request: web.Request) -> web.Response:
    return reply(await ask(request, ListGroups(request[CALLER])))


@routes.patch("/v1/groups/{name:[^/]+}")
async def set_group(request: web.Request) -> web.Response:
    changes = await body_of(request, dict[str, Any])
    if isinstance(settings := changes.get("settings"), dict):
        try:
            SessionSettings({}).inherit({name: str(x) for name, x in settings.items()})
        except SqlError as error:
            raise QueryError(f"bad option: {error}") from error
    return await _write(request, changes)


@routes.delete("/v1/groups/{name:[^/]+}")
async def drop_group(request: web.Request) -> web.Response:
    return await _write(request, None)


async def _write(request: web.Request, changes: dict[str, Any] | None) -> web.Response:
    name, since = request.match_info["name"], since_of(request)
    with request.app[FRONT].ticket(partial(is_waiting, request)) as ticket:
        await ask(request, SetGroup(request[CALLER], name, changes, since, ticket))
    return web.Response(status=204)
