"""The routes that start, list and end jobs. Anyone may read a job; only its user may end it."""

import logging
import secrets
from contextlib import suppress
from functools import partial
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace

from foresum.coordinator.http.calls import CALLER, NODE, body_of, options_of, reply, require_caller
from foresum.coordinator.jobs.service import Status
from foresum.model.api import JobInfo
from foresum.model.errors import Denied, NotFound, Refused
from foresum.model.job import Request
from foresum.model.parameters import portable

JOB = "/v1/jobs/{id:[A-Za-z0-9_-]{1,64}}"
routes = web.RouteTableDef()
log = logging.getLogger(__name__)


class Listing(Struct):
    user: str | None = None
    limit: Annotated[int, Meta(ge=0)] = 100


def info(status: Status) -> JobInfo:
    job = status.job
    return JobInfo(job.id, job.user, job.submitted, job.request, status.progress)


@routes.post("/v1/jobs")
@routes.put(JOB)
async def submit(request: web.Request) -> web.Response:
    node, user = request.app[NODE], request[CALLER].user
    if len(await request.read()) > (most := node.config.limits.query_bytes):
        raise Refused(f"a query and its options may take {most} bytes at most")
    asked = await body_of(request, Request)
    asked = replace(asked, params=portable(asked.params))  # JSON's integers have no limit
    id = request.match_info.get("id") or secrets.token_hex(8)
    status = await node.jobs.submit(id, user, asked, partial(require_caller, request))
    if (status.job.user, status.job.request) != (user, asked):
        raise Denied(f"another job has the id {id}")
    log.info("job submitted", extra={"job": id, "user": user})
    return reply(info(status))


@routes.get("/v1/jobs")
async def list_jobs(request: web.Request) -> web.Response:
    listing = options_of(request, Listing)
    statuses = await request.app[NODE].jobs.list(listing.user)
    newest = sorted(statuses, key=lambda status: -status.job.submitted)[: listing.limit]
    return reply([info(status) for status in newest])


@routes.get(JOB)
async def get_job(request: web.Request) -> web.Response:
    return reply(info(await request.app[NODE].jobs.status(request.match_info["id"])))


@routes.post(JOB + "/cancel")
async def cancel(request: web.Request) -> web.StreamResponse:
    await request.app[NODE].jobs.cancel(
        await _own_job(request, "cancel"), partial(require_caller, request)
    )
    return await get_job(request)


@routes.delete(JOB)
async def delete(request: web.Request) -> web.Response:
    with suppress(NotFound):  # so that a repeated call succeeds
        await request.app[NODE].jobs.delete(
            await _own_job(request, "delete"), partial(require_caller, request)
        )
    return web.Response(status=204)


async def _own_job(request: web.Request, action: str) -> str:
    caller = request[CALLER]
    job = (await request.app[NODE].jobs.status(request.match_info["id"])).job
    if job.user != caller.user and not caller.manages_all_jobs:
        raise Denied(f"only {job.user} or an operator may {action} job {job.id}")
    log.info("asked to %s the job", action, extra={"job": job.id, "user": caller.user})
    return job.id
