"""Analysts' and operators' tokens: JSON Web Tokens, signed with a key that coordinators share.

A token proves itself, and the coordinator knows which are revoked. Replacing the key revokes all.
A token's id is a hash of what is signed. So every token has one, whoever made it, and no other
spelling of its signature gives another.
"""

import asyncio
import hashlib
import secrets
import time
from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path

import jwt

from foresum.model.catalog.access import Caller, Token
from foresum.model.errors import Denied, Error, Refused
from foresum.model.messages.api import checked_token
from foresum.wire.accounts import is_ours

KEY = "tokens.key"
ALGORITHM = "HS256"
LOCAL = Caller("local", manages_cluster=True, manages_all_jobs=True, is_everyone=True)
"""A caller who gives no name, on loopback."""
LONGEST_NAME = 128


def read_key(certificates: str | Path) -> jwt.Key:
    try:
        return jwt.Key.load((Path(certificates) / KEY).read_bytes(), ALGORITHM)
    except OSError as error:
        raise Error(f"cannot read the key that signs tokens: {error}") from error


def issue(key: jwt.Key, user: str, operator: bool, days: float, groups: Sequence[str] = ()) -> str:
    claims = {"sub": user, "operator": operator, "exp": int(time.time() + days * 86400)}
    claims |= {"groups": list(groups), "jti": secrets.token_hex(8)}
    return checked_token(jwt.encode(claims, key, ALGORITHM))


def checked_name(user: str) -> str:
    if len(user) > LONGEST_NAME:
        raise Refused(f"a user's name may have {LONGEST_NAME} characters at most")
    return user


def on_trust(transport: asyncio.BaseTransport | None, user: str) -> Caller:
    """A cluster without certificates has no tokens, and takes its own account's word."""
    if transport is None or not is_ours(transport):
        raise Denied(
            "without certificates, a cluster serves only the account that runs it: "
            "start your own, or ask its owner to share it with certificates and tokens"
        )
    return (
        Caller(checked_name(user), manages_cluster=True, manages_all_jobs=False) if user else LOCAL
    )


def verify(key: jwt.Key, token: str) -> Caller:
    return unexpired(_decoded(key, token))


def unexpired(caller: Caller) -> Caller:
    if caller.token and time.time() >= caller.token.expires:
        raise Denied.of_token("it has expired", has_expired=True)
    return caller


def id_of(token: str) -> str:
    return hashlib.sha256(token.rpartition(".")[0].encode()).hexdigest()[:16]


def caller_of(
    token: str, user: str, operator: bool, groups: Sequence[str], expires: float, issuer: str = ""
) -> Caller:
    said = Token(id_of(token), user, operator, tuple(groups), float(expires), issuer)
    return Caller(user, operator, operator, groups=frozenset(groups), token=said)


@lru_cache(maxsize=1024)
def is_own(token: str) -> bool:
    """Whether it claims to be. No provider's is signed in this way."""
    try:
        return jwt.get_unverified_header(token).get("alg") == ALGORITHM
    except (jwt.InvalidTokenError, UnicodeError):
        return False


@lru_cache(maxsize=4096)
def _decoded(key: jwt.Key, token: str) -> Caller:
    try:
        claims = jwt.decode(token, key, [ALGORITHM], options={"require": ["sub", "exp"]})
    except (jwt.InvalidTokenError, UnicodeError) as error:
        raise Denied.of_token(error, isinstance(error, jwt.ExpiredSignatureError)) from error
    operator, groups = claims.get("operator") is True, claims.get("groups", ())
    return caller_of(token, claims["sub"], operator, groups, claims["exp"])
