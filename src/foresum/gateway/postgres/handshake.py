"""The opening of a connection: TLS, and who is calling. Or else it only carries a cancel.

The rules are those of HTTP. With certificates, TLS is required and the password is a token, which
alone says who the user is. Without, the caller must be this account, and is taken at their word.
"""

import asyncio
import shlex
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from foresum.gateway import tokens
from foresum.gateway.identity import Identities
from foresum.gateway.postgres.messages import (
    UNSUPPORTED,
    VIOLATION,
    Fields,
    SqlError,
    message,
    read_message,
    read_opening,
)
from foresum.model.catalog.access import Caller
from foresum.model.errors import Denied, Unavailable
from foresum.model.messages.api import TOKEN_BYTES
from foresum.model.messages.tokens import CheckToken

TLS, GSS, CANCEL = 80877103, 80877104, 80877102
MAJOR = 3


class Opening(NamedTuple):
    identify: Callable[[], Caller]
    """It is asked again for each statement, as a token may expire."""
    settings: dict[str, str]


async def open_connection(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    tls: ssl.SSLContext | None,
    identities: Identities,
) -> Opening | bytes:
    """Bytes are the key of another connection, whose statement is to be cancelled."""
    asked = set[int]()
    while (code := (fields := await read_opening(reader)).number(4)) in {TLS, GSS} - asked:
        asked.add(code)
        if code == TLS and tls:
            if reader._buffer:  # type: ignore[attr-defined]  # it would pass for encrypted
                raise SqlError(VIOLATION, "something was sent ahead of the TLS handshake")
            writer.write(b"S")
            await writer.start_tls(tls)
        else:
            writer.write(b"N")
    if code == CANCEL:
        return fields.take(8)
    if code >> 16 != MAJOR:
        raise SqlError(UNSUPPORTED, f"protocol {code >> 16} is not supported, only {MAJOR}")
    given = _pairs(fields)
    if (extensions := [name for name in given if name.startswith("_pq_.")]) or code & 0xFFFF:
        writer.write(message(b"v", struct.pack("!II", MAJOR << 16, len(extensions)), *extensions))
    user, _ = given.pop("user", ""), given.pop("database", "")
    try:
        if not identities.needs_token:
            caller = tokens.on_trust(writer.transport, "" if user == tokens.LOCAL.user else user)
            return Opening(lambda: caller, _settings(given))
        if TLS not in asked:
            raise Denied("this cluster needs TLS, and a token as the password")
        writer.write(message(b"R", struct.pack("!I", 3)))
        letter, fields = await read_message(reader, TOKEN_BYTES + 1024)
        token = fields.text().strip() if letter == b"p" else ""
        caller = await identities.admit(token, writer.transport)
        with suppress(Unavailable):  # each statement is checked too, and waits for the coordinator
            await identities.front.ask(CheckToken(caller))
        return Opening(lambda: tokens.unexpired(caller), _settings(given))
    except Denied as error:
        raise SqlError("28P01" if tls and TLS in asked else "28000", str(error)) from error


def _pairs(fields: Fields) -> dict[str, str]:
    pairs = {}
    while name := fields.text():
        pairs[name] = fields.text()
    return pairs


def _settings(given: dict[str, str]) -> dict[str, str]:
    """`options` has more of them, as `-c name=value` or `--name=value`."""
    try:
        words = shlex.split(given.pop("options", ""))
    except ValueError as error:
        raise SqlError("42601", f"the options cannot be read: {error}") from error
    pairs = (word.removeprefix("-c").removeprefix("--").partition("=") for word in words)
    return given | {name.replace("-", "_"): value for name, _, value in pairs if name}
