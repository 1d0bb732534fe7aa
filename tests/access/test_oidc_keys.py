"""A provider's keys are followed through a change, and through an outage."""

import asyncio
import time
from contextlib import asynccontextmanager

import jwt
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from cryptography.hazmat.primitives.asymmetric import ec

from foresum.gateway.oidc import Provider
from foresum.model.config import Oidc
from foresum.model.errors import Denied, Unavailable

KEYS = {name: ec.generate_private_key(ec.SECP256R1()) for name in "abc"}


class Issuer:
    def __init__(self):
        self.published, self.page, self.fetches = "a", None, 0
        self.asked, self.is_up = asyncio.Event(), asyncio.Event()
        self.is_up.set()

    async def serve(self, request):
        if request.path != "/keys":
            return web.json_response({"issuer": self.url, "jwks_uri": f"{self.url}/keys"})
        self.fetches += 1
        self.asked.set()
        await self.is_up.wait()
        public = jwt.algorithms.ECAlgorithm.to_jwk
        keys = [public(KEYS[k].public_key(), as_dict=True) | {"kid": k} for k in self.published]
        return web.Response(text=self.page) if self.page else web.json_response({"keys": keys})

    async def user(self, key, name="ann"):
        claims = {"iss": self.url, "aud": "f", "sub": name, "exp": time.time() + 600}
        token = jwt.encode(claims, jwt.Key.load(KEYS[key], "ES256"), "ES256", {"kid": key})
        return await self.provider.identify(token)


@asynccontextmanager
async def started():
    issuer, app = Issuer(), web.Application()
    app.router.add_get("/{path:.*}", issuer.serve)
    async with Server(app) as server:
        issuer.url = f"http://127.0.0.1:{server.port}"
        issuer.provider = Provider(Oidc(issuer=issuer.url, audience="f"))
        assert await issuer.user("a")
        yield issuer


async def test_a_key_is_taken_as_soon_as_it_is_published():
    async with started() as issuer:
        issuer.published = "b"
        assert await issuer.user("b")
        with pytest.raises(Denied):
            await issuer.user("a", "bob")


async def test_tokens_of_unknown_keys_share_their_fetches():
    async with started() as issuer:
        calls = [issuer.user("c", f"u{n}") for n in range(40)]
        assert {type(e) for e in await asyncio.gather(*calls, return_exceptions=True)} == {Denied}
        assert issuer.fetches in (2, 3)


async def test_a_remembered_key_does_not_wait_for_a_provider_that_hangs():
    async with started() as issuer:
        issuer.is_up.clear(), issuer.asked.clear()
        issuer.published = "ab"
        waiting = asyncio.create_task(issuer.user("b"))
        await asyncio.wait_for(issuer.asked.wait(), 20)
        assert await issuer.user("a", "bob")
        assert not waiting.done()
        issuer.is_up.set()
        assert await waiting


@pytest.mark.parametrize("page", ["<h1>Back soon</h1>", "{}", "[]"])
async def test_a_page_in_place_of_the_keys_is_an_outage(page):
    async with started() as issuer:
        issuer.page = page
        with pytest.raises(Unavailable):
            await issuer.user("b")
