"""The tokens that have been used, and those that are revoked.

A token proves itself to a gateway, so the ledger first hears of it as it is used. That record is
only for listing, and rides on any commit. A revocation has a key of its own, which nothing else
writes, and is kept until a day after the token has expired.

    tokens/used/<id>
    tokens/revoked/<id>
"""

import asyncio
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager

from msgspec.structs import replace

from foresum.ledger import Change, Mirror, Record
from foresum.model.catalog.access import Caller, Token
from foresum.model.codec import decode, encode
from foresum.model.errors import Denied, NotFound

TOKENS = "tokens/"
USED, REVOKED = TOKENS + "used/", TOKENS + "revoked/"
GRACE_SECONDS = 86_400.0
"""For a gateway whose clock is behind."""


class Tokens:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._known: dict[str, Token] = {}
        self._waits: dict[asyncio.Timeout, str] = {}
        mirror.listeners.append(self._follow)

    def is_revoked(self, id: str) -> bool:
        return REVOKED + id in self._known

    def require_valid(self, caller: Caller) -> None:
        if caller.token and self.is_revoked(caller.token.id):
            raise Denied.of_token("it has been revoked")

    @asynccontextmanager
    async def until_revoked(self, caller: Caller) -> AsyncIterator[None]:
        """Cuts a long wait short."""
        limit = asyncio.timeout(None)
        try:
            async with limit:
                if caller.token:
                    self._waits[limit] = REVOKED + caller.token.id
                yield
        except TimeoutError:
            self.require_valid(caller)
            raise
        finally:
            self._waits.pop(limit, None)

    def note_use(self, token: Token) -> None:
        if USED + token.id not in self._known:
            self._mirror.riders.add(USED + token.id, encode(replace(token, first_used=time.time())))

    def of(self, caller: Caller) -> list[Token]:
        """Those that have not expired, and that the caller may revoke."""
        now, ids = time.time(), {token.id for token in self._known.values()}
        tokens = (token for token in map(self._find, ids) if token and token.expires > now)
        own = (token for token in tokens if _may_revoke(caller, token))
        return sorted(own, key=lambda token: (token.user, token.expires, token.id))

    def revocation(self, caller: Caller, id: str, shown: Token | None) -> Change | None:
        """None if it is revoked already."""
        if (token := self._find(id) or shown) is None:
            raise NotFound(f"no token {id} has been used. Give the token itself")
        if not _may_revoke(caller, token):
            raise Denied("only an operator may revoke another user's token")
        revoked = {REVOKED + id: encode(replace(token, revoked=time.time()))}
        return None if token.revoked else Change({REVOKED + id: 0}, revoked)

    def ends(self) -> dict[str, float]:
        known = self._known.items()
        return {key: token.expires + GRACE_SECONDS * bool(token.revoked) for key, token in known}

    def _find(self, id: str) -> Token | None:
        return self._known.get(REVOKED + id) or self._known.get(USED + id)

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            if record is None:
                self._known.pop(key, None)
            elif key.startswith(TOKENS):
                self._known[key] = decode(record.value, Token)
                for limit in [limit for limit, end in self._waits.items() if end == key]:
                    del self._waits[limit]
                    limit.reschedule(0)


def _may_revoke(caller: Caller, token: Token) -> bool:
    return caller.manages_all_jobs or caller.user == token.user
