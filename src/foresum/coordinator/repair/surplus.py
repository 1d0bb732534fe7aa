"""Removes spare replicas, once the copies that are to stay have been read and found sound."""

from collections.abc import Mapping
from math import inf

from cachetools import TTLCache

from foresum.coordinator.repair import strays
from foresum.coordinator.repair.members import Member
from foresum.coordinator.repair.reckoning import Reckoning
from foresum.coordinator.workers import Workers
from foresum.ledger import Mirror
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import decode
from foresum.model.errors import ChunkError, Error
from foresum.model.table import Chunk
from foresum.system import Background
from foresum.tables.replicas import Prove, copying_seconds

PROVED_SECONDS, SPOILT_SECONDS = 60.0, 600.0
"""A copy is taken to be as it was found for so long."""
MOST_PROOFS = 64


class Surplus:
    def __init__(self, mirror: Mirror, workers: Workers, members: Mapping[str, Member]) -> None:
        self._mirror, self._workers, self._members = mirror, workers, members
        self._proved: TTLCache[tuple[str, Member], None] = TTLCache(1 << 20, PROVED_SECONDS)
        self.spoilt: TTLCache[tuple[str, str], None] = TTLCache(1 << 16, SPOILT_SECONDS)
        """Each original that has failed its proof, by the id of its replicas and its holder."""
        self._busy: set[Member] = set()
        self.proofs = Background()

    async def shed(self, entry: Entry, found: Reckoning) -> set[str]:
        """Gives the workers that have removed any."""
        due, unproved = dict[Member, list[Chunk]](), set[str]()
        for id, (chunk, names) in found.witnesses.items():
            for member in map(self._members.get, names):
                if (id, member) not in self._proved:
                    unproved.add(id)
                    if member and member not in self._busy:
                        due.setdefault(member, []).append(chunk)
        for member, chunks in due.items():
            self._busy.add(member)
            self.proofs.start(self._prove_all(member, chunks[:MOST_PROOFS]))
        verdicts: strays.Verdicts = {
            name: dict.fromkeys(ids - unproved, "surplus")
            for name, ids in found.spare.items()
            if ids - unproved
        }
        if verdicts:
            await self._mirror.sync()
            record = self._mirror.records.get(key_of(entry.name))
            if record and decode(record.value, Entry).table == entry.table:
                await strays.remove(self._workers, verdicts)
        return set(verdicts)

    async def prove(self, member: Member, chunk: Chunk) -> None:
        name = member.worker.hello.name
        try:
            await member.worker.link.call(Prove(chunk), type(None), copying_seconds(chunk))
        except ChunkError:
            member.stocked = -inf
            if name not in chunk.replicas:
                self.spoilt[chunk.piece, name] = None
        except Error:
            pass  # it is asked again
        else:
            self._proved[chunk.piece, member] = None

    async def _prove_all(self, member: Member, chunks: list[Chunk]) -> None:
        try:
            for chunk in chunks:
                await self.prove(member, chunk)
        finally:
            self._busy.discard(member)
