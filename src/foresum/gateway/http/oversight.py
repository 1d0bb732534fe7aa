"""The routes that read the audit log, and that list and revoke tokens."""

import asyncio
from functools import partial

from aiohttp import web
from msgspec import Struct

from foresum.gateway.http.access import IDENTITIES
from foresum.gateway.http.calls import (
    CALLER,
    FRONT,
    ask,
    body_of,
    is_waiting,
    options_of,
    reply,
)
from foresum.model.arrow.export import MEDIA_TYPES, to_json
from foresum.model.catalog.access import Token
from foresum.model.catalog.audit import AuditFilter, ReadAudit
from foresum.model.codec import table_to_bytes
from foresum.model.errors import Denied, QueryError
from foresum.model.messages.tokens import ListTokens, RevokeToken

routes = web.RouteTableDef()


class Shown(Struct):
    token: str


@routes.get("/v1/audit")
async def read_audit(request: web.Request) -> web.Response:
    rows = await ask(request, ReadAudit(request[CALLER], options_of(request, AuditFilter)))
    if request.headers.get("Accept") == MEDIA_TYPES["arrow"]:
        return web.Response(body=table_to_bytes(rows), content_type=MEDIA_TYPES["arrow"])
    body = await asyncio.to_thread(lambda: to_json(rows.to_pylist()))
    return web.Response(body=body, content_type=MEDIA_TYPES["json"])


@routes.get("/v1/tokens")
async def list_tokens(request: web.Request) -> web.Response:
    return reply(await ask(request, ListTokens(request[CALLER])))


@routes.delete("/v1/tokens/{id:[0-9a-f]{16}}")
async def revoke_by_id(request: web.Request) -> web.Response:
    return await _revoke(request, request.match_info["id"], None)


@routes.post("/v1/tokens/revoke")
async def revoke_shown(request: web.Request) -> web.Response:
    shown = await body_of(request, Shown)
    try:
        token = (await request.app[IDENTITIES].verify(shown.token.strip())).token
    except Denied as error:
        raise QueryError(f"there is nothing to revoke, as {error}") from error
    assert token
    return await _revoke(request, token.id, token)


async def _revoke(request: web.Request, id: str, token: Token | None) -> web.Response:
    with request.app[FRONT].ticket(partial(is_waiting, request)) as ticket:
        await ask(request, RevokeToken(request[CALLER], id, token, ticket))
    return web.Response(status=204)
