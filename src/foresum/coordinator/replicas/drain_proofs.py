"""A worker may leave only once, of each of its files, the copies that stay have been read whole.

A replica that is made meanwhile has been. Each other holder must prove its copy. If that fails, the
file is short, and is repaired while the leaving worker still has it. A holder that does not answer
is waited for only if no other has the file.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping

from foresum.coordinator.replicas.members import Member
from foresum.coordinator.replicas.surplus import Surplus
from foresum.model.catalog.entry import SourceState
from foresum.model.table import Chunk, Table
from foresum.tables.inspection import needs_content
from foresum.tables.replicas import with_piece
from foresum.tables.safety import Safety


class Vouching:
    def __init__(self, members: Mapping[str, Member], surplus: Surplus) -> None:
        self._members, self._surplus = members, surplus
        self._read: dict[str, set[Member]] = {}
        """By the id of a file's replicas, the workers whose copies were read during a drain."""
        self._busy: set[Member] = set()

    def note(self, chunk: Chunk, holder: Member) -> None:
        if any(member.is_leaving for member in self._members.values()):
            self._read[chunk.piece] = self._read.get(chunk.piece, set()) | {holder}

    def forget_if_idle(self) -> None:
        if not any(member.is_leaving for member in self._members.values()):
            self._read.clear()

    async def unread(
        self, name: str, table: Table, places: SourceState, stuck: Collection[str]
    ) -> list[str]:
        """The paths that worker must still wait for. Their proofs are begun."""
        staying = {n: member for n, member in self._members.items() if not member.is_leaving}
        safety, witnesses = Safety({}, places, None), set(staying.values())
        passed, due = {*stuck, *places.lost.get(name, ())}, defaultdict[Member, list[Chunk]](list)

        def choose() -> list[str]:
            paths = []
            for old in (c for c in table.chunks if name in c.holders and c.path not in passed):
                chunk = with_piece(table.name, old)
                read = self._read.get(chunk.piece, set()) & witnesses
                holders = [holder for holder in safety.sound(chunk) if holder in staying]
                is_unhashed = needs_content(chunk.path, chunk.size) and not chunk.content
                able = [staying[h] for h in holders if h in chunk.replicas or not is_unhashed]
                unread = [m for m in able if m not in read and m.worker.is_answering]
                unread = unread if unread or read else able[:1]
                for member in unread:
                    due[member].append(chunk)
                if unread or not (holders or read):
                    paths.append(chunk.path)
            return paths

        paths = await asyncio.to_thread(choose)
        for member in {member for member in due if due[member]} - self._busy:
            self._busy.add(member)
            self._surplus.proofs.start(self._prove(member, due[member]))
        return paths

    async def _prove(self, member: Member, chunks: list[Chunk]) -> None:
        try:
            for chunk in chunks:
                if await self._surplus.prove(member, chunk):
                    self.note(chunk, member)
        finally:
            self._busy.remove(member)
