"""Finds the originals that have rotted, so that their files get other copies.

Each is proved when a read of it fails, and otherwise about once a day. The verdict is kept in its
table's state, and stands until that copy is changed or proves sound.
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress

from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.replicas.members import Member
from foresum.coordinator.replicas.surplus import Surplus
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error, NotFound, Unavailable
from foresum.model.table import Chunk
from foresum.tables.replicas import FoundDamaged, with_piece

FIRST_PASS_SECONDS, PASS_SECONDS, BYTES_S = 600.0, 86_400.0, 4e6


class Originals:
    def __init__(
        self,
        refresher: Refresher,
        tables: Callable[[], list[Entry]],
        members: Mapping[str, Member],
        surplus: Surplus,
    ) -> None:
        self._refresher, self._tables = refresher, tables
        self._members, self._surplus = members, surplus
        self._judged: dict[tuple[str, str], int] = {}
        """By its replicas' id and its holder, the stamp with which each on record was proved."""

    async def hear(self, news: FoundDamaged) -> None:
        if (member := self._members.get(news.name)) is None:
            raise Unavailable(f"this coordinator does not repair the files of {news.name}")
        for entry in self._tables():
            if chunk := await self._original(entry, news.name, news.path):
                self._surplus.proofs.start(self._surplus.prove(member, chunk))

    async def recall(self, entry: Entry) -> None:
        """The verdicts on record, which another coordinator may have reached."""
        if not (rotten := (await self._refresher.places(entry)).rotten):
            return
        table, ids = await self._refresher.table(entry), set[str]().union(*rotten.values())
        spoilt = self._surplus.spoilt
        for chunk in await asyncio.to_thread(lambda: [c for c in table.chunks if c.piece in ids]):
            for name, stamp, _ in (c for c in chunk.copies if chunk.piece in rotten.get(c[0], ())):
                is_new = self._judged.get(key := (chunk.piece, name)) != stamp
                if is_new or key in spoilt:
                    spoilt[key] = None
                if is_new and (member := self._members.get(name)):
                    self._judged[key] = stamp
                    self._surplus.proofs.start(self._surplus.prove(member, chunk))

    async def run(self) -> None:
        while True:
            await asyncio.sleep(FIRST_PASS_SECONDS)
            if self._members:
                for entry in self._tables():
                    with suppress(Error):
                        await self._go_through(entry)
                await asyncio.sleep(PASS_SECONDS - FIRST_PASS_SECONDS)

    async def _go_through(self, entry: Entry) -> None:
        """A file's only copy is left alone, as nothing could be done for it."""
        table, current = await self._refresher.table(entry), entry

        async def prove_all(name: str, paths: list[str]) -> None:
            nonlocal current
            for path in paths:
                current = next((e for e in self._tables() if e.lineage == entry.lineage), current)
                chunk, member = await self._original(current, name, path), self._members.get(name)
                if member and chunk and len(chunk.holders) > 1:
                    await self._surplus.prove(member, chunk)
                    await asyncio.sleep(chunk.size / BYTES_S)

        def shared() -> dict[str, list[str]]:
            several = {chunk.path for chunk in table.chunks if len(chunk.holders) > 1}
            return {name: sorted(several & paths) for name, paths in table.originals.items()}

        await asyncio.gather(
            *(prove_all(*own) for own in (await asyncio.to_thread(shared)).items())
        )

    async def _original(self, entry: Entry, name: str, path: str) -> Chunk | None:
        with suppress(NotFound):
            chunk = (await self._refresher.table(entry)).by_path.get(path)
            if chunk and any(holder == name for holder, _, _ in chunk.copies):
                return with_piece(entry.name, chunk)
        return None
