"""Tokens from a real OpenID Connect provider."""

import time

import jwt
import pyarrow as pa
import pytest
from cryptography.hazmat.primitives.asymmetric import rsa

import foresum
from foresum.gateway import oidc
from foresum.model.config import Oidc
from tests.access.provider import Provider

COUNT = "SELECT count(*) AS n FROM events"


def reissued(token, key, algorithm="RS256", **changes):
    claims = jwt.decode(token, options={"verify_signature": False}) | changes
    headers = {"kid": jwt.get_unverified_header(token)["kid"]}
    key = key and jwt.Key.load(key, algorithm)
    return jwt.encode({k: v for k, v in claims.items() if v is not None}, key, algorithm, headers)


def test_it_names_the_user_and_their_groups_in_every_protocol(secured, provider, name):
    secured.root.upload(name, pa.table({"a": [1], "b": [2]}))
    secured.root.grant(name, group="finance", columns=["a"])
    member, other = provider.log_in("ann", "finance"), provider.log_in("bob", "sales")
    assert list(secured.connect(member).table(name).columns()) == ["a"]
    assert secured.connect(member).submit(COUNT).user == "ann"
    with pytest.raises(foresum.Denied, match="private"):
        secured.connect(other).table(name)
    with secured.pg(other) as pg:
        assert pg.execute("SELECT current_user").fetchone() == ("bob",)
        assert pg.execute(COUNT).fetchone()[0] > 0


def test_a_group_makes_operators_and_a_claim_does_not(secured, provider):
    assert len(secured.connect(provider.log_in("cy", "ops")).audit(limit=1)) == 1
    with pytest.raises(foresum.Denied, match="operator"):
        secured.connect(reissued(provider.log_in("cy"), provider.key, operator=True)).audit()


def test_it_is_listed_and_revoked_like_any_other(secured, provider, name):
    db = secured.connect(provider.log_in(name))
    (listed,) = db.tokens()
    assert (listed.user, listed.issuer) == (name, provider.issuer)
    secured.root.revoke_token(listed)
    with pytest.raises(foresum.Denied, match="revoked"):
        db.tables()
    secured.connect(provider.log_in(name)).tables()


def test_a_token_that_is_not_for_this_cluster_now_is_denied(secured, provider):
    good, key = provider.log_in("ann"), provider.key
    for token in (
        provider.log_in("ann", client="another"),
        reissued(good, key, exp=int(time.time()) - 5),
        reissued(good, key, exp=None),
        reissued(good, key, sub=""),
        reissued(good, key, iss=provider.issuer + "/other"),
        reissued(good, rsa.generate_private_key(65537, 2048)),
        reissued(good, None, "none"),
        reissued(good, b"x" * 64, "HS256"),
        reissued(good, b"x" * 64, "HS512"),
        "junk",
    ):
        assert secured.http(token, "GET", "/v1/tables").status == 403
    assert secured.http(reissued(good, key), "GET", "/v1/tables").status == 200


async def test_an_outage_is_waited_out_and_a_new_key_is_found(tmp_path):
    with Provider(tmp_path) as first:
        old, checker = first.log_in("ann"), oidc.Provider(Oidc(first.issuer, "foresum"))
        assert (await checker.identify(old)).user == "ann"
        unseen = first.log_in("bob")
    assert (await checker.identify(unseen)).user == "bob"
    with pytest.raises(foresum.Unavailable):
        await oidc.Provider(Oidc(first.issuer, "foresum")).identify(old)
    with Provider(tmp_path, first.port) as second:
        assert (await checker.identify(second.log_in("cy"))).user == "cy"


@pytest.mark.parametrize("published", [{}, {"kid": "same"}])
@pytest.mark.parametrize("header", [{}, {"kid": "same"}])
async def test_a_new_key_needs_no_new_name(provider, monkeypatch, published, header):
    def signed(key):
        return jwt.encode(claims, jwt.Key.load(key, "RS256"), "RS256", header)

    monkeypatch.setattr(oidc, "FETCH_GAP_SECONDS", 0)
    claims = jwt.decode(provider.log_in("ann"), options={"verify_signature": False})
    checker = oidc.Provider(Oidc(provider.issuer, "foresum"))
    *keys, strangers = (rsa.generate_private_key(65537, 2048) for _ in range(3))
    for key in keys:
        public = jwt.algorithms.RSAAlgorithm.to_jwk(key.public_key(), as_dict=True) | published
        monkeypatch.setattr(jwt.PyJWKClient, "fetch_data", lambda _, p=public: {"keys": [p]})
        assert (await checker.identify(signed(key))).user == "ann"
    with pytest.raises(foresum.Denied, match="signing key"):
        await checker.identify(signed(strangers))


def test_a_provider_needs_certificates_and_https(secured):
    with pytest.raises(foresum.Error, match="needs certificates"):
        foresum.LocalCluster(oidc=Oidc("https://id.invalid", "foresum"))
    with pytest.raises(foresum.Error, match="https"):
        foresum.LocalCluster(certificates=secured.secrets, oidc=Oidc("http://id.invalid", "x"))
