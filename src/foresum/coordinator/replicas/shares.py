"""Gives every worker enough of a `workers:` table's files to do its part of a scan.

A worker's *share* is the table's bytes in proportion to its speed. One that holds less is given
extra replicas, of files that have no extra one yet. It keeps each for as long as it would be under
its share without it. So a doubled pool costs half of one more copy of the table.
"""

import heapq
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

from foresum.coordinator.pool.placement import Copy
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import with_piece

LEAST_BYTES = 16 << 20
"""A worker whose share is smaller would spare the others too little."""
BATCH_BYTES, BATCH_FILES = 256 << 20, 64
"""A worker is given about so much at a time."""


class Shares:
    def __init__(self, table: Table, speeds: Mapping[str, float]) -> None:
        self._table, self._load = table.name, Counter[str]()
        each = sum(chunk.size for chunk in table.chunks) / (sum(speeds.values()) or 1)
        self._shares = {n: each * own for n, own in speeds.items() if each * own >= LEAST_BYTES}
        for chunk in table.chunks if self._shares else ():
            for name in chunk.holders:
                self._load[name] += chunk.size

    def needs(self, name: str, chunk: Chunk) -> bool:
        """Whether the worker would be under its share without the file."""
        others = self._load[name] - chunk.size * (name in chunk.holders)
        return name in self._shares and others < self._shares[name]

    def note(self, old: Chunk, new: Chunk) -> None:
        """The file's holders are to change."""
        self._load.subtract(dict.fromkeys(old.holders, old.size))
        self._load.update(dict.fromkeys(new.holders, new.size))

    def copies(
        self, files: list[tuple[Chunk, list[str]]], takers: Iterable[str]
    ) -> Iterator[tuple[Copy, Chunk]]:
        """`files` are those that may have one more copy, each with the workers to copy it from."""
        load, shares, given, counts = self._load, self._shares, Counter[str](), Counter[str]()
        emptiest = sorted((load[n] / shares[n], n) for n in takers if n in shares)
        files = sorted(
            files if emptiest and emptiest[0][0] < 1 else [],
            key=lambda f: zlib.crc32(f[0].path.encode()),
        )
        while emptiest and files:
            (chunk, sources), name = files[-1], emptiest[0][1]
            is_sated = given[name] >= BATCH_BYTES or counts[name] >= BATCH_FILES
            if is_sated or load[name] + given[name] + chunk.size / 2 > shares[name]:
                heapq.heappop(emptiest)
            elif name not in files.pop()[0].holders:
                given[name], counts[name] = given[name] + chunk.size, counts[name] + 1
                heapq.heapreplace(emptiest, ((load[name] + given[name]) / shares[name], name))
                chunk = with_piece(self._table, chunk)
                yield Copy(chunk.piece, name, tuple(sources), chunk.size), chunk
