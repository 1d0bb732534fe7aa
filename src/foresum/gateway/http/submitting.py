"""The route that starts a job. Its reply may carry the answer of one that ends at once."""

import secrets
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from foresum.gateway.http.calls import binary, options_of, reply, session, since_of
from foresum.gateway.http.jobs import JOB, query_of
from foresum.gateway.http.snapshots import Window, render, stored_update
from foresum.model.codec import decode, encode
from foresum.model.messages.api import STORED
from foresum.model.messages.service import Sent
from foresum.model.snapshot import Manifest

routes = web.RouteTableDef()


class Wanted(Struct):
    snapshot: bool = False
    limit: Annotated[int, Meta(ge=0, le=100_000)] = 1000


@routes.post("/v1/jobs")
@routes.put(JOB)
async def submit(request: web.Request) -> web.Response:
    id, queries = request.match_info.get("id") or secrets.token_hex(8), session(request)
    wanted, is_stored = options_of(request, Wanted), request.headers.get("Accept") == STORED
    submission = id, await query_of(request), Sent(since_of(request))
    if not (is_stored or wanted.snapshot):
        return reply(await queries.submit(*submission))
    job, answer = await queries.run(*submission)
    if is_stored:
        update = answer and await stored_update(queries.front, answer, job.progress)
        return binary(encode({"job": job, "update": update})) if update else reply(job)
    snapshot = None
    if answer:
        manifest = decode(await answer.read(queries.front.blob), Manifest)
        snapshot = msgspec.Raw(await render(queries, manifest, Window(limit=wanted.limit)))
    return reply(msgspec.structs.asdict(job) | {"snapshot": snapshot})
