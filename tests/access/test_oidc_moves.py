"""A provider's keys move, are withdrawn, and cannot be had."""

import asyncio
from types import SimpleNamespace

import jwt
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from cryptography.hazmat.primitives.asymmetric import ec

import foresum
from foresum.gateway import oidc
from foresum.model.config import Oidc


class Rig:
    def __init__(self):
        self.now, self.is_up, self.path = 0.0, True, "/keys"
        self.key = ec.generate_private_key(ec.SECP256R1())

    async def serve(self, request):
        pages = {
            "/.well-known/openid-configuration": {
                "issuer": self.url,
                "jwks_uri": self.url + self.path,
            },
            self.path: {
                "keys": [jwt.algorithms.ECAlgorithm.to_jwk(self.key.public_key(), as_dict=True)]
            },
        }
        if not (self.is_up and request.path in pages):
            raise web.HTTPNotFound
        return web.json_response(pages[request.path])

    def token(self, **more):
        claims = {"iss": self.url, "aud": "fs", "sub": "1", "email": "ann@x.org", "exp": 1 << 32}
        return jwt.encode(claims | more, jwt.Key.load(self.key, "ES256"), "ES256")

    async def user(self, token, at):
        self.now = at
        return (await self.checker.identify(token)).user


@pytest.fixture
async def rig(monkeypatch):
    rig, app = Rig(), web.Application()
    monkeypatch.setattr(oidc, "time", SimpleNamespace(monotonic=lambda: rig.now))
    app.router.add_get("/{path:.*}", rig.serve)
    async with Server(app) as server:
        rig.url = f"http://127.0.0.1:{server.port}"
        rig.checker = oidc.Provider(Oidc(rig.url, "fs", user_claim="email"))
        assert await rig.user(rig.token(), at=0) == "ann@x.org"
        yield rig


async def test_keys_are_followed_to_a_new_place_and_the_old_one_is_withdrawn(rig):
    await rig.user(old := rig.token(), at=1)
    rig.path, rig.key = "/v2/keys", ec.generate_private_key(ec.SECP256R1())
    assert await rig.user(rig.token(), at=10) == "ann@x.org"
    with pytest.raises(foresum.Denied, match="signing key"):
        await rig.user(old, at=20)


async def test_no_token_is_taken_over_five_minutes_into_an_outage(rig):
    rig.is_up, late = False, rig.token()
    assert await rig.user(late, at=280) == "ann@x.org"
    with pytest.raises(foresum.Unavailable):
        await rig.user(late, at=340)
    rig.is_up = True
    assert await rig.user(late, at=350) == "ann@x.org"


async def test_a_short_outage_is_not_felt_whenever_it_falls(rig):
    await rig.user(token := rig.token(), at=250)
    await asyncio.gather(*(t for t in asyncio.all_tasks() if "_fetch" in repr(t.get_coro())))
    rig.is_up = False
    for at in 290, 310, 400:
        assert await rig.user(token, at) == "ann@x.org"


@pytest.mark.parametrize("no", [False, "false", "False", 0])
async def test_an_unverified_address_is_denied(rig, no):
    with pytest.raises(foresum.Denied, match="not verified"):
        await rig.user(rig.token(email_verified=no), at=1)
