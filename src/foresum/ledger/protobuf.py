"""The few messages of etcd's `rpc.proto` that every job needs, in protobuf's wire format."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from foresum.ledger.sealing import seal

TXN, DELETE_RANGE = "/etcdserverpb.KV/Txn", "/etcdserverpb.KV/DeleteRange"
WATCH = "/etcdserverpb.Watch/Watch"
BY_REVISION = 2
"""`Compare.MOD`."""


class Event(NamedTuple):
    key: bytes
    value: bytes
    revision: int
    is_deletion: bool


class Watched(NamedTuple):
    revision: int
    """That the member had reached when it sent this."""
    is_cancelled: bool
    events: list[Event]


def txn(expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]) -> bytes:
    parts = [
        _nested(1, _number(2, BY_REVISION), _nested(3, key.encode()), _number(6, revision))
        for key, revision in expect.items()
    ]
    for key, value in put.items():
        pair = _nested(1, name := key.encode()), _nested(2, seal(name, value))
        parts.append(_nested(2, _nested(2, *pair)))
    parts += (_nested(2, _nested(3, _span(k) if k[-1] == "/" else deletion(k))) for k in delete)
    return b"".join(parts)


def deletion(key: str) -> bytes:
    return _nested(1, key.encode())


def watch_from(revision: int) -> bytes:
    return _nested(1, _span(""), _number(3, revision))


def ends_of(prefix: str) -> tuple[bytes, bytes]:
    """Of the keys that start so. No key holds the byte 0xff, which is not UTF-8."""
    return prefix.encode() or b"\0", prefix.encode() + b"\xff"


def revision_in(reply: bytes) -> int:
    return _revision(dict(_fields(reply)))


def committed(reply: bytes) -> int | None:
    fields = dict(_fields(reply))
    return _revision(fields) if fields.get(2) else None


def watched(reply: bytes) -> Watched:
    fields, events = list(_fields(reply)), []
    for event in (dict(_fields(value)) for number, value in fields if number == 11):
        pair = dict(_fields(event.get(2, b"")))
        events.append(Event(pair.get(1, b""), pair.get(5, b""), pair.get(3, 0), bool(event.get(1))))
    return Watched(_revision(once := dict(fields)), bool(once.get(4)), events)


def _revision(reply: Mapping[int, Any]) -> int:
    return int(dict(_fields(reply.get(1, b""))).get(3, 0))


def _span(prefix: str) -> bytes:
    first, last = ends_of(prefix)
    return _nested(1, first) + _nested(2, last)


def _nested(field: int, *parts: bytes) -> bytes:
    return b"".join((_varint(field << 3 | 2), _varint(sum(map(len, parts))), *parts))


def _number(field: int, value: int) -> bytes:
    return _varint(field << 3) + _varint(value % (1 << 64))


def _varint(value: int) -> bytes:
    return b"%c" % value if value < 0x80 else b"%c" % (value & 0x7F | 0x80) + _varint(value >> 7)


def _fields(message: bytes) -> Iterator[tuple[int, Any]]:
    """Each one's number, and its value: an integer, or else bytes."""
    at = 0
    while at < len(message):
        tag, at = _read_varint(message, at)
        if tag & 1:  # of a fixed size, as a later etcd might add
            at += 4 if tag & 4 else 8
            continue
        value, at = _read_varint(message, at)
        yield tag >> 3, message[at : (at := at + value)] if tag & 2 else value


def _read_varint(message: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := message[at]) & 0x80:
        value, shift, at = value | (byte & 0x7F) << shift, shift + 7, at + 1
    return value | byte << shift, at + 1
