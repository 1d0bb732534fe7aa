"""How far a stopped etcd member's log goes, read from its write-ahead files.

etcd's API cannot tell: a member without a quorum serves nothing. If the format should ever
change, no log is found, and no member starts without a quorum.

A file is a run of frames, each an 8-byte length (the top byte tells the padding) and a protobuf
record of type, running CRC-32C and data. A power cut may tear the last few.
"""

import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

Position = tuple[int, int]
"""The term and index of the last entry. Raft elects only a log that compares highest."""

ENTRY, SNAPSHOT = 2, 5
OPENING_BYTES, OPENING_ENTRIES = 1 << 16, 32


def log_position(data_folder: Path) -> Position | None:
    """None if there is no log."""
    snapshots: list[Position] = []
    for path in sorted(data_folder.glob("member/wal/*.wal"), reverse=True):
        for kind, fields, _ in _records_backwards(path.read_bytes()):
            if kind == SNAPSHOT:
                snapshots.append((fields.get(2, 0), fields.get(1, 0)))
            elif kind == ENTRY:
                return max([(fields.get(2, 0), fields.get(3, 0)), *snapshots])
    return max(snapshots, default=None)


def log_opening(data_folder: Path) -> tuple[tuple[Position, int], ...]:
    """The first entries that a leader wrote, each with a checksum of its data."""
    for path in sorted(data_folder.glob("member/wal/*.wal")):
        with path.open("rb") as file:
            entries = [
                ((fields[2], fields.get(3, 0)), zlib.crc32(data))
                for kind, fields, data in _records_backwards(file.read(OPENING_BYTES))
                if kind == ENTRY and fields.get(2, 0) > 1
            ]
        return tuple(sorted(entries)[:OPENING_ENTRIES])
    return ()


def _records_backwards(data: bytes) -> Iterator[tuple[int, dict[int, int], memoryview]]:
    """The type, numeric fields and data of each entry or snapshot whose checksum holds."""
    frames, at = [], 0
    while 0 < (size := int.from_bytes(data[at : at + 7], "little")) <= len(data) - at:
        frames.append(memoryview(data)[at + 8 : at + 8 + size])
        at += 8 + size + -size % 8
    for number in range(len(frames) - 1, 0, -1):
        with suppress(IndexError):
            header, payload = _parse(frames[number])
            before = _parse(frames[number - 1])[0].get(2, 0)
            if header.get(1) in (ENTRY, SNAPSHOT) and _crc32c(before, payload) == header.get(2):
                yield header[1], *_parse(payload)


def _parse(message: memoryview) -> tuple[dict[int, int], memoryview]:
    """A protobuf message's integers by field number, and its last field of bytes."""
    numbers, payload, at = {}, message[:0], 0
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        if tag & 7 == 0:
            numbers[tag >> 3] = value
        else:
            payload, at = message[at : at + value], at + value
    return numbers, payload


def _varint(data: memoryview, at: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value |= (data[at] & 0x7F) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 0x80:
            return value, at


def _crc32c(crc: int, data: memoryview) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF
