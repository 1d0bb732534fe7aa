"""Tokens from an OpenID Connect provider: an ID token, or an access token in JWT form.

The provider is found from its issuer's URL when a token needs its keys. PyJWT fetches its keys
and checks the token. Nothing in a token chooses where keys come from.
"""

import asyncio
import math
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import aiohttp
import jwt
from async_lru import alru_cache
from msgspec import DecodeError, Struct, json

from foresum.gateway import tokens
from foresum.model.catalog.access import Caller
from foresum.model.config import Oidc
from foresum.model.errors import Denied, Error, Unavailable
from foresum.wire.tls import is_private_url

ALGORITHMS = [f"{kind}{bits}" for kind in ("RS", "PS", "ES") for bits in (256, 384, 512)] + [
    "EdDSA"
]
UNNAMED = "unnamed"
SECONDS = 5.0
CHECKED_SECONDS = 300.0
"""After so long a token is checked again, in case its key has been withdrawn."""
RENEWAL_SECONDS = 60.0
"""Keys that are in use are fetched again after so long, so that a short outage is not felt."""
FETCH_GAP_SECONDS = 1.0
"""So that tokens of unknown keys cannot flood the provider."""
LEEWAY_SECONDS = 60.0
"""For a provider whose clock is ahead. A token's end gets none."""


class Discovery(Struct):
    issuer: str
    jwks_uri: str


class _Keys(jwt.PyJWKClient):
    def fetch_data(self) -> Any:
        """PyJWT passes over a key with no name, which a provider with one key need not give."""
        data = super().fetch_data()
        with suppress(AttributeError, KeyError, TypeError):  # PyJWT says what is wrong with it
            for key in data["keys"]:
                key.setdefault("kid", UNNAMED)
        return data


def _has_signed(key: jwt.PyJWK, token: str) -> bool:
    with suppress(jwt.PyJWTError):
        jwt.api_jws.decode_complete(token, key, ALGORITHMS)
        return True
    return False


class Provider:
    def __init__(self, settings: Oidc) -> None:
        self._settings, self._thread = settings, ThreadPoolExecutor(1, "oidc")
        try:
            self._tls = ssl.create_default_context(cafile=settings.ca)
        except OSError as error:
            raise Error(f"cannot use {settings.ca}: {error}") from error
        self._keys: list[jwt.PyJWK] = []
        self._fetched = self._tried = -math.inf
        self._fetching: asyncio.Task[None] | None = None
        self._checked = alru_cache(4096)(self._identify)

    async def identify(self, token: str) -> Caller:
        """A token's check lasts only as long as the keys that it was made with."""
        if (age := time.monotonic() - self._fetched) < CHECKED_SECONDS:
            if age > RENEWAL_SECONDS:
                self._fetch_once()
            return await self._checked(token, self._fetched)
        return await self._identify(token, self._fetched)

    async def _identify(self, token: str, _: float) -> Caller:
        settings = self._settings
        try:
            if jwt.decode(token, options={"verify_signature": False}).get("iss") != settings.issuer:
                raise jwt.InvalidIssuerError("it is not from this cluster's provider")
            key = await self._signer(token)
            claims = jwt.decode(
                token,
                key,
                ALGORITHMS,
                audience=settings.audience,
                issuer=settings.issuer,
                leeway=LEEWAY_SECONDS,
                options={"require": ["exp", "sub"]},
            )
        except (jwt.PyJWTError, TypeError, ValueError) as error:
            raise Denied.of_token(error, isinstance(error, jwt.ExpiredSignatureError)) from error
        return self._caller(token, claims)

    async def _signer(self, token: str) -> jwt.PyJWK:
        """A key is unknown only if a fetch that began after this call lacks it.

        Its name proves nothing, as a provider may give a new key the old one's name, or none.
        """
        asked, name = time.monotonic(), jwt.get_unverified_header(token).get("kid")
        while True:
            named = (key for key in self._keys if not name or key.key_id in (name, UNNAMED))
            key = next((key for key in named if _has_signed(key, token)), None)
            if key and self._fetched > asked - CHECKED_SECONDS:
                return key
            if self._fetched >= asked:
                raise jwt.InvalidTokenError("the provider does not publish its signing key")
            await asyncio.shield(self._fetch_once())

    def _fetch_once(self) -> asyncio.Task[None]:
        if self._fetching is None or self._fetching.done():
            self._fetching = asyncio.create_task(self._fetch())
            # Its failure matters only to those who wait for it.
            self._fetching.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._fetching

    async def _fetch(self) -> None:
        await asyncio.sleep(max(0, self._tried + FETCH_GAP_SECONDS - time.monotonic()))
        self._tried = time.monotonic()
        client, loop = await self._discover(), asyncio.get_running_loop()  # the keys may move
        try:
            self._keys = await loop.run_in_executor(self._thread, client.get_signing_keys, True)
        except (jwt.PyJWTError, OSError, ValueError) as error:
            raise Unavailable(f"cannot get the keys of {self._settings.issuer}: {error}") from error
        self._fetched = self._tried

    def _caller(self, token: str, claims: dict[str, Any]) -> Caller:
        settings = self._settings
        user, groups = claims.get(settings.user_claim), claims.get(settings.groups_claim)
        if not (isinstance(user, str) and user):
            raise Denied.of_token(f"it has no claim {settings.user_claim}")
        if settings.user_claim == "email" and str(claims.get("email_verified")).lower() in (
            "false",
            "0",
        ):
            raise Denied.of_token("its e-mail address is not verified")
        groups = [
            g for g in (groups if isinstance(groups, list) else [groups]) if isinstance(g, str)
        ]
        is_operator = settings.operators in groups
        return tokens.caller_of(
            token, tokens.checked_name(user), is_operator, groups, claims["exp"], settings.issuer
        )

    async def _discover(self) -> jwt.PyJWKClient:
        issuer, timeout = self._settings.issuer, aiohttp.ClientTimeout(SECONDS)
        url = f"{issuer.rstrip('/')}/.well-known/openid-configuration"
        try:
            async with aiohttp.ClientSession(timeout=timeout, trust_env=True) as session:
                reply = await session.get(url, ssl=self._tls, allow_redirects=False)
                reply.raise_for_status()
                found = json.decode(await reply.read(), type=Discovery)
        except (aiohttp.ClientError, OSError, DecodeError) as error:
            raise Unavailable(f"cannot get {url}: {str(error) or 'timed out'}") from error
        if found.issuer != issuer or not is_private_url(found.jwks_uri):
            raise Unavailable(f"{url} must name the issuer {issuer}, and keys behind HTTPS")
        return _Keys(found.jwks_uri, timeout=SECONDS, ssl_context=self._tls)
