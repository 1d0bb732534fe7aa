"""Who is calling, and whether they may.

A cluster with certificates knows its callers by their tokens. One without is all on loopback,
serves only the account that runs it, and takes a caller's word for their name. It must also keep
out a page from elsewhere that runs in that account's browser. Such a page gives itself away by its
`Origin`, or, when its own name has been made to resolve to this machine, by its `Host`.
"""

from urllib.parse import unquote

from aiohttp import web

from foresum.gateway import tokens
from foresum.gateway.identity import Identities
from foresum.model.catalog.access import Caller
from foresum.model.catalog.audit import NoteRefusal
from foresum.model.errors import Denied
from foresum.model.messages.api import USER_HEADER
from foresum.wire.tls import is_loopback

IDENTITIES = web.AppKey("identities", Identities)


class Gate:
    def __init__(self, identities: Identities) -> None:
        self._identities = identities

    def check_origin(self, request: web.Request) -> None:
        if not self._identities.needs_token and not is_loopback(request.url.host or ""):
            raise Denied("without certificates, a cluster answers only to a loopback address")
        own = f"{request.scheme}://{request.host}"
        foreign = request.headers.get("Sec-Fetch-Site") in ("cross-site", "same-site")
        if request.headers.get("Origin", own) != own or (foreign and is_api(request)):
            raise Denied("a page from another site may not use this cluster")

    async def identify(self, request: web.Request) -> Caller:
        named = tokens.checked_name(unquote(request.headers.get(USER_HEADER, "")))
        if not self._identities.needs_token:
            return tokens.on_trust(request.transport, named)
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        if scheme.lower() != "bearer":
            await self._identities.note_stranger(request.transport, "no token")
            raise Denied("this cluster needs a token: an operator makes one with `foresum token`")
        caller = await self._identities.admit(token, request.transport)
        if named in ("", caller.user):
            return caller
        if not caller.manages_all_jobs:
            why = f"this token is for {caller.user}, not {named}"
            await self._identities.front.ask(NoteRefusal(caller, why))
            raise Denied(why)
        return Caller(named, caller.manages_cluster, manages_all_jobs=False, token=caller.token)


def is_api(request: web.Request) -> bool:
    return request.path.startswith("/v1/")
