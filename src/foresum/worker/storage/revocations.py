"""A worker's copy of the revoked tokens: see `coordinator.access.revocations`."""

from contextlib import suppress
from pathlib import Path
from threading import Lock

from msgspec import DecodeError

from foresum.model.catalog.access import Token
from foresum.model.codec import decode, encode
from foresum.model.messages.revocations import KeepRevoked
from foresum.system import drafted

FILE = "revoked"
_turn = Lock()


def keep_revoked(order: KeepRevoked, folder: Path) -> list[Token]:
    """A disk that is full or damaged only leaves that to the other workers."""
    old, told = list[Token](), {token.id for token in order.tokens}
    with _turn:
        with suppress(OSError, DecodeError):
            old = decode((folder / FILE).read_bytes(), list[Token])
        others = [token for token in old if token.id not in told and token.expires > order.after]
        if {*told, *(token.id for token in others)} != {token.id for token in old}:
            with suppress(OSError), drafted(folder / FILE, durable=True) as draft:
                draft.write_bytes(encode(order.tokens + others))
    return others
