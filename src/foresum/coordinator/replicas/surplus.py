"""Removes spare replicas, once the copies that are to stay have been read and found sound.

A file's copies are read together, and that proves them for the next round alone.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping
from math import inf

from cachetools import TTLCache

from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.replicas import strays
from foresum.coordinator.replicas.copy_counts import Reckoning
from foresum.coordinator.replicas.members import Member
from foresum.ledger import Mirror
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import decode
from foresum.model.errors import ChunkError, Error
from foresum.model.table import Chunk, Table
from foresum.system import Background
from foresum.tables.replicas import Prove, copying_seconds, with_piece

SPOILT_SECONDS = 600.0
"""An original that has failed its proof is taken to be damaged for so long, unless a table has
that on record: see `originals`."""
MOST_PROOFS = 64
Witnesses = frozenset[Member]
log = logging.getLogger(__name__)


class Surplus:
    def __init__(
        self,
        mirror: Mirror,
        workers: Workers,
        members: Mapping[str, Member],
        table_of: Callable[[Entry], Awaitable[Table]],
    ) -> None:
        self._table_of = table_of
        self._mirror, self._workers, self._members = mirror, workers, members
        self._proved: dict[str, dict[str, Witnesses]] = {}
        """By lineage and id, those whose copies have been found sound since its last round."""
        self.spoilt: TTLCache[tuple[str, str], None] = TTLCache(1 << 16, SPOILT_SECONDS)
        """Each original that has failed its proof, by the id of its replicas and its holder."""
        self._busy: set[Member] = set()
        self.proofs = Background()

    async def shed(self, entry: Entry, found: Reckoning) -> set[str]:
        """Gives the workers that have removed any."""
        due, unproved = dict[Witnesses, list[Chunk]](), set(found.witnesses)
        proved = self._proved.pop(entry.lineage, {})
        for id, (chunk, names) in found.witnesses.items():
            if self._members.keys() >= set(names):
                if proved.get(id) == (members := frozenset(self._members[n] for n in names)):
                    unproved.remove(id)
                else:
                    due.setdefault(members, []).append(chunk)
        for members, chunks in due.items():
            if self._busy.isdisjoint(members) and all(m.worker.is_answering for m in members):
                self._busy |= members
                self.proofs.start(self._prove_all(entry.lineage, members, chunks[:MOST_PROOFS]))
        chunks = [found.witnesses[id][0] for id in found.witnesses.keys() - unproved]
        free = await self._unchanged(entry, chunks) if chunks else set()
        verdicts: strays.Verdicts = {
            name: dict.fromkeys(ids & free, "surplus")
            for name, ids in found.spare.items()
            if ids & free
        }
        if verdicts:
            await strays.remove(self._workers, verdicts)
        return set(verdicts)

    async def _unchanged(self, entry: Entry, chunks: list[Chunk]) -> set[str]:
        """The replicas' ids of those that the newest version has with just the same holders."""
        await self._mirror.sync()
        record = self._mirror.records.get(key_of(entry.name))
        newest = decode(record.value, Entry) if record else None
        if newest is None or (newest.lineage, newest.copies) != (entry.lineage, entry.copies):
            return set()
        if newest.table == entry.table:
            return {chunk.piece for chunk in chunks}
        table = await self._table_of(newest)
        now = await asyncio.to_thread(lambda: [table.by_id.get(chunk.id) for chunk in chunks])
        pairs = zip(chunks, now, strict=True)
        return {old.piece for old, new in pairs if new and with_piece(entry.name, new) == old}

    async def prove(self, member: Member, chunk: Chunk) -> bool:
        name = member.worker.hello.name
        try:
            await member.worker.link.call(Prove(chunk), type(None), copying_seconds(chunk))
        except ChunkError:
            member.stocked = -inf
            if name not in chunk.replicas:
                log.warning("%s on %s is damaged or has changed", chunk.path, name)
                self.spoilt[chunk.piece, name] = None
        except Error:
            pass  # it is asked again
        else:
            self.spoilt.pop((chunk.piece, name), None)
            return True
        return False

    async def _prove_all(self, lineage: str, members: Witnesses, chunks: list[Chunk]) -> None:
        try:
            for chunk in chunks:
                if all(await asyncio.gather(*(self.prove(member, chunk) for member in members))):
                    self._proved.setdefault(lineage, {})[chunk.piece] = members
        finally:
            self._busy -= members
