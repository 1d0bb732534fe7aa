"""Prepared statements and their portals, and the messages that describe and carry their rows."""

import struct
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import pyarrow as pa

from foresum.gateway.postgres import types
from foresum.gateway.postgres.fetching import Copy
from foresum.gateway.postgres.messages import (
    Heading,
    formats_for,
    message,
    row_description,
)
from foresum.gateway.postgres.rows import copied_lines, data_rows
from foresum.gateway.postgres.statements import ResultSet, is_query
from foresum.gateway.postgres.types import Argument
from foresum.model.sql.lexing import Token

SIGNATURE = b"PGCOPY\n\xff\r\n\0" + bytes(8)
Encoder = Callable[[pa.Table], memoryview]


class Statement(NamedTuple):
    tokens: list[Token]
    oids: list[int]
    """Of its parameters."""
    promised: list[Heading]
    """Its columns, as it or a portal of it was last described."""
    told: list[int]
    """Its parameters' types with the open ones inferred, once those have been needed."""


@dataclass
class Portal:
    statement: Statement
    params: list[Argument]
    formats: list[int]
    headings: list[Heading] | None = None
    result: ResultSet | None = None
    rest: pa.Table | None = None
    tag: str | None = None
    """Of a statement that is no query, once it has been carried out."""
    number: int = 0
    """As `Transaction.opened`, once its query has run."""


def portal_of(tokens: list[Token], params: list[Argument]) -> Portal:
    return Portal(Statement(tokens, [], [], []), params, [])


def has_rows(tokens: list[Token]) -> bool:
    return is_query(tokens) or (bool(tokens) and tokens[0].name == "fetch")


def encoder(portal: Portal) -> Encoder:
    headings = portal.headings or []
    return partial(data_rows, headings=headings, binary=formats_for(portal.formats, len(headings)))


def description(tokens: list[Token], headings: list[Heading], formats: list[int]) -> bytes:
    if not has_rows(tokens):
        return message(b"n")
    return row_description(headings, formats_for(formats, len(headings)))


async def copy_out(
    portal: Portal,
    copy: Copy,
    put: Callable[[bytes | memoryview], None],
    send_rows: Callable[[Portal, int, Encoder], Awaitable[int]],
) -> int:
    """Send all its rows as a COPY, and give their number. `put` sends any other message."""
    headings, is_binary = portal.headings or [], copy.format == "binary"
    formats = (
        struct.pack("!?H", is_binary, len(headings)),
        is_binary.to_bytes(2) * len(headings),
    )
    put(message(b"H", *formats))
    if is_binary:  # clients expect the signature in one message with what follows it
        encode = partial(data_rows, headings=headings, binary=[True] * len(headings), letter=b"d")
        count = await send_rows(
            portal, 1, lambda row: memoryview(message(b"d", SIGNATURE, bytes(encode(row)[5:])))
        )
        count += await send_rows(portal, 0, encode)
        put(message(b"d", SIGNATURE * (not count), b"\xff\xff"))
    else:
        encode = partial(copied_lines, headings=headings, is_csv=copy.format == "csv")
        if copy.has_header:
            names = [heading.name for heading in headings]
            texts = [types.heading(name, pa.string()) for name in names]
            put(encode(pa.table([[n] for n in names], names), headings=texts))
        count = await send_rows(portal, 0, encode)
    put(message(b"c"))
    return count
