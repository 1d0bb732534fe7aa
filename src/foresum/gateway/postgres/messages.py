"""The protocol's frames. All that a client sends is read through `Fields`, which cannot overrun.

After its opening packet, a message is a letter, a length that counts itself, and a body.
"""

import asyncio
import struct
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from foresum.model import errors
from foresum.model.causes import TOO_LONG, Cause, cause_of

OPENING_BYTES, LONGEST = 10_000, 2**30 - 1
"""Postgres has the same limits on a first message and on any other."""
CHANGED = "cached plan must not change result type"
STATES: dict[Cause, str] = {
    "": "42000",
    "query": "42000",
    "syntax": "42601",
    "unsupported": "0A000",
    "column": "42703",
    "table": "42P01",
    "function": "42883",
    "conversion": "22P02",
    "range": "22003",
    "length": "22001",
    "division": "22012",
    "read_only": "25006",
    "memory": "53200",
    "size": "42000",
    "stale": "55000",
    "files": "58030",
    "denied": "42501",
    "conflict": "40001",
    "overload": "53000",
    "limit": "54000",
    "unavailable": "57P03",
    "internal": "XX000",
}
"""The SQLSTATE of each cause."""
VIOLATION, UNSUPPORTED = "08P01", "0A000"


class SqlError(errors.Error):
    """One whose SQLSTATE is known."""

    def __init__(self, state: str, message: str) -> None:
        super().__init__(message)
        self.state = state


def state_of(error: Exception) -> str:
    return error.state if isinstance(error, SqlError) else STATES[cause_of(error)]


class Fields:
    def __init__(self, body: bytes) -> None:
        self._body, self._at = body, 0

    def __len__(self) -> int:
        return len(self._body)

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


async def read_or_skip(reader: asyncio.StreamReader, most: int) -> tuple[bytes, Fields | None]:
    """A longer one is passed over, so that it can be refused on a connection that still works."""
    letter, size = await reader.readexactly(1), await _size(reader, LONGEST)
    if size <= most:
        return letter, Fields(await reader.readexactly(size))
    while size:
        size -= len(await reader.readexactly(min(size, 1 << 16)))
    return letter, None


async def _body(reader: asyncio.StreamReader, most: int) -> bytes:
    return await reader.readexactly(await _size(reader, most))


async def _size(reader: asyncio.StreamReader, most: int) -> int:
    size = int.from_bytes(await reader.readexactly(4)) - 4
    if not 0 <= size <= most:
        raise SqlError(VIOLATION, f"a message may take {most:,} bytes at most")
    return size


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
    if state == STATES["division"]:  # DuckDB's advice is a setting that no client can make
        text = text.partition("Division by zero")[0].removesuffix("Invalid Input Error: ")
        text += " " * text.endswith(")") + "division by zero. Write x / nullif(y, 0) to get a null."
    elif state == STATES["length"]:  # it came as a quote in a cast's error
        text = TOO_LONG + text.partition(TOO_LONG)[2].partition("'")[0]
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
