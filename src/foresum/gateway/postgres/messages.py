"""The protocol's frames. All that a client sends is read through `Fields`, which cannot overrun.

After its opening packet, a message is a letter, a length that counts itself, and a body.
"""

import asyncio
import re
import struct
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from foresum.model import errors
from foresum.model.sql.statements import BY_SQL

OPENING_BYTES = 10_000
CHANGED = "cached plan must not change result type"
STATES: dict[type, str] = {
    errors.OutOfMemory: "53200",
    errors.Crashed: "XX000",
    errors.QueryError: "42000",
    errors.Stale: "55000",
    errors.TableError: "58030",
    errors.NotFound: "42P01",
    errors.Denied: "42501",
    errors.Fenced: "40001",
    errors.Overloaded: "53000",
    errors.Refused: "54000",
    errors.Unavailable: "57P03",
}
"""Each error's SQLSTATE. A subclass comes before its base."""
QUERY_STATES = {
    BY_SQL: "25006",
    "the answer is stale": "55000",
    "Parser Error": "42601",
    "is not supported": "0A000",
    "or not supported": "0A000",
    "no column": "42703",
    "Referenced column": "42703",
    "no table": "42P01",
    "Table with name": "42P01",
    "Function with name": "42883",
    "No function matches": "42883",
    "Conversion Error": "22P02",
    "Out of Range Error": "22003",
    "Division by zero": "22012",
}
"""By the first phrase in its message, which is all that SQL's `error()` gives."""
IN_A_CAST = " is not supported over Postgres. "
"""A translated query refuses a row by casting a text that says this, so it comes as a quote."""
VIOLATION, UNSUPPORTED = "08P01", "0A000"


class SqlError(errors.Error):
    """One whose SQLSTATE is known."""

    def __init__(self, state: str, message: str) -> None:
        super().__init__(message)
        self.state = state


def state_of(error: Exception) -> str:
    if isinstance(error, SqlError):
        return error.state
    if type(error) in (errors.QueryError, errors.JobStopped):
        if IN_A_CAST in str(error):
            return UNSUPPORTED
        first = re.search("|".join(map(re.escape, QUERY_STATES)), str(error))
        return QUERY_STATES[first[0]] if first else "42000"
    return next((state for kind, state in STATES.items() if isinstance(error, kind)), "XX000")


class Fields:
    def __init__(self, body: bytes) -> None:
        self._body, self._at = body, 0

    def take(self, size: int) -> bytes:
        if not 0 <= size <= len(self._body) - self._at:
            raise SqlError(VIOLATION, "a message is shorter than its fields")
        self._at += size
        return self._body[self._at - size : self._at]

    def number(self, size: int, signed: bool = True) -> int:
        return int.from_bytes(self.take(size), signed=signed)

    def numbers(self, size: int) -> list[int]:
        return [self.number(size, signed=False) for _ in range(self.number(2, signed=False))]

    def value(self) -> bytes | None:
        return None if (size := self.number(4)) == -1 else self.take(size)

    def text(self) -> str:
        return utf8(self.take(self._body.find(b"\0", self._at) + 1 - self._at or -1)[:-1])


def utf8(data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        raise SqlError("22021", f"the text is not UTF-8: {error}") from error


class Reader(asyncio.StreamReader):
    """It knows which reply the client can have seen before it sent the bytes that are held here."""

    _buffer: bytearray

    def __init__(self) -> None:
        super().__init__()
        self.sent_after = self._replied = time.monotonic()

    def note_reply(self) -> None:
        self._replied = time.monotonic()

    def feed_data(self, data: Any) -> None:
        if not self._buffer:
            self.sent_after = self._replied
        super().feed_data(data)


async def read_opening(reader: asyncio.StreamReader) -> Fields:
    return Fields(await _body(reader, OPENING_BYTES))


async def read_message(reader: asyncio.StreamReader, most: int) -> tuple[bytes, Fields]:
    return await reader.readexactly(1), Fields(await _body(reader, most))


async def _body(reader: asyncio.StreamReader, most: int) -> bytes:
    size = int.from_bytes(await reader.readexactly(4)) - 4
    if not 0 <= size <= most:
        raise SqlError(VIOLATION, f"a message may take {most:,} bytes at most")
    return await reader.readexactly(size)


class Heading(NamedTuple):
    """Of a column."""

    name: str
    oid: int
    size: int
    modifier: int = -1


def are_as_told(headings: Sequence[Heading], told: Sequence[Heading], names_vary: bool) -> bool:
    """Whether a client can read them."""

    def fits(new: Heading, old: Heading) -> bool:
        is_renamed = new.name != old.name and not names_vary
        return new.oid == old.oid and old.modifier in (-1, new.modifier) and not is_renamed

    return len(headings) == len(told) and all(map(fits, headings, told))


def message(letter: bytes, *parts: bytes | str) -> bytes:
    """Texts are ended for you."""
    body = b"".join(
        part if isinstance(part, bytes) else part.replace("\0", "").encode(errors="replace") + b"\0"
        for part in parts
    )
    return letter + struct.pack("!I", len(body) + 4) + body


def report(severity: str, state: str, text: str) -> bytes:
    letter = b"N" if severity in ("WARNING", "NOTICE") else b"E"
    routine = ["RRevalidateCachedQuery"] * (text == CHANGED)  # JDBC then prepares it again
    return message(letter, f"S{severity}", f"V{severity}", f"C{state}", f"M{text}", *routine, "")


def row_description(headings: Sequence[Heading], binary: Sequence[bool]) -> bytes:
    parts: list[bytes | str] = [struct.pack("!H", len(headings))]
    for (name, *facts), is_binary in zip(headings, binary, strict=True):
        parts += name, struct.pack("!IHIhih", 0, 0, *facts, is_binary)
    return message(b"T", *parts)


def formats_for(codes: list[int], count: int) -> list[bool]:
    """Whether each of so many values is binary. No code means text, and one stands for all."""
    if len(codes) not in (0, 1, count) or not set(codes) <= {0, 1}:
        raise SqlError(VIOLATION, f"the format codes {codes[:10]} do not fit {count} values")
    return [bool(code) for code in (codes if len(codes) == count else (codes or [0]) * count)]
