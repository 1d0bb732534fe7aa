"""Where tables are kept: an `Entry` in the ledger, changed only by compare-and-swap, and blobs.

Storing a value only drafts its blobs. They reach the disks along with an entry that names them.
"""

import asyncio
from collections.abc import Container, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from typing import Any, TypeVar, cast

from msgspec.structs import replace

from foresum.blobs import Blobs, blob_id, owning_drafts
from foresum.executors.errands import Errands
from foresum.ledger import Change, Ledger
from foresum.model.catalog.entry import (
    FENCE,
    RIGHTS,
    TABLES,
    Entry,
    Retired,
    SourceState,
    grants_key,
    key_of,
    retired_key,
)
from foresum.model.catalog.purge import History, history_key
from foresum.model.catalog.versions import (
    FORMAT,
    ROOT,
    Cut,
    Root,
    V,
    head_of,
    is_root,
    pack,
    pieces_of,
)
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.errors import NotFound, Unavailable
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.synopses.carrying import carry_over

__all__ = ["OWNER", "TABLES", "Entries", "key_of"]

T = TypeVar("T")

OWNER = "catalog"
WRITERS = 16


class Entries:
    def __init__(self, ledger: Ledger, blobs: Blobs, errands: Errands | None = None) -> None:
        self.ledger, self.blobs = ledger, blobs
        self.changed = asyncio.Event()
        """Set by each write that is made through here."""
        self.versions, self._drafts = blobs.versions, blobs.drafts
        self.errands = errands or Errands()

    async def read(self, name: str) -> tuple[Entry | None, int]:
        """The entry, and the revision to expect when writing it."""
        record = await self.ledger.get(key_of(name))
        return (decode(record.value, Entry), record.revision) if record else (None, 0)

    async def require(self, name: str) -> tuple[Entry, int]:
        entry, revision = await self.read(name)
        if entry is None:
            raise NotFound(f"there is no table {name}")
        return entry, revision

    async def all(self) -> list[Entry]:
        return [decode(record.value, Entry) for record in (await self.ledger.list(TABLES)).values()]

    async def write(
        self,
        entry: Entry,
        revision: int,
        fence: Mapping[str, int] = {},
        put: Mapping[str, bytes] = {},
        delete: Sequence[str] = (),
    ) -> bool:
        """False if the entry, or a key of `fence`, has changed since it was read.

        `put` is written, and `delete` removed, in the same commit.
        """
        key = key_of(entry.name)
        old, _ = await self.read(entry.name)
        named, recorded = old.blobs if old else set(), await self._recorded(entry.name, put)
        fence = {**await self._write_anew(entry.name, entry.blobs | recorded, named), **fence}
        expect, put = {key: revision, **fence}, {key: encode(entry), **put}
        if grants_key(entry.name) in put or (old and old.guard.private != entry.guard.private):
            put = {**put, RIGHTS: b""}
        done = await self.ledger.commit(expect, put, delete)
        self.changed.set()
        for blob in entry.blobs if done is not None else ():
            self._drafts.discard(blob)
        return done is not None

    async def remove(self, name: str, revision: int, beside: Change) -> bool:
        key = key_of(name)
        expect, delete = {key: revision, **beside.expect}, [key, grants_key(name), *beside.delete]
        expect = (
            await self._write_anew(name, await self._recorded(name, beside.put), set()) | expect
        )
        done = await self.ledger.commit(expect, beside.put, delete)
        self.changed.set()
        return done is not None

    async def write_ahead(self, new: Entry, old: Entry | None) -> dict[str, int]:
        """Store the blobs that it has and the old one lacks. Gives what its commit must expect."""
        return await self._write_anew(new.name, new.blobs, old.blobs if old else set())

    async def write_together(self, entries: Mapping[str, Entry | None], change: Change) -> bool:
        """The change writes or removes them all, and expects each. These replace its values.

        They must have been written ahead.
        """
        new = {key_of(name): entry for name, entry in entries.items() if entry}
        put = change.put | {key: encode(entry) for key, entry in new.items()}
        done = await self.ledger.commit(change.expect, put, change.delete)
        if entries:
            self.changed.set()
        for entry in new.values() if done is not None else ():
            for blob in entry.blobs:
                self._drafts.discard(blob)
        return done is not None

    async def load(self, blob: str | None, kind: type[T]) -> T:
        assert blob is not None
        if kind in (Table, Synopsis):
            return cast(T, await self.versions.load(blob, cast(Any, kind)))
        return await asyncio.to_thread(decode, await self.blobs.get_or_draft(blob), kind)

    async def synopsis_of(self, entry: Entry) -> Synopsis | None:
        """One that no coordinator has whole is taken from the entry, so that it is built again."""
        if entry.synopsis is None:
            return None
        with suppress(NotFound):
            return await self.load(entry.synopsis, Synopsis)
        while True:
            now, revision = await self.read(entry.name)
            if now is None or now.synopsis != entry.synopsis:
                return None
            await self.load(now.table, Table)  # without which it could not be built
            if await self.write(replace(now, synopsis=None, sampled=False), revision):
                return None

    async def store(self, value: Table | SourceState, like: str | None = None) -> str:
        """An id for an entry to name. `like` is an earlier version of a table, to share with."""
        if isinstance(value, SourceState) or not value.chunks:  # there is nothing to share
            return await self.put(await asyncio.to_thread(encode, value))
        old = await self.load(like, Table) if is_root(like) else None
        are_rows_kept = old is not None and old.layout.columns == value.layout.columns
        return await self._draft(value, value, like, are_rows_kept)

    async def store_synopsis(self, synopsis: Synopsis, table: Table, like: str | None) -> str:
        return await self._draft(synopsis, table, like, False)

    async def write_out(self, draft: str) -> None:
        """For one that no entry is to name. The commit that names it must expect the fence."""
        await self._write_all(await self.blobs.with_parts({draft}))
        self._drafts.discard(draft)

    async def write_again(self, blobs: Set[str], named: Container[str]) -> None:
        """As `write_out`, for those that the ledger has stopped naming, and their parts."""
        lapsed = await self.blobs.with_parts({blob for blob in blobs if blob not in named})
        await self._write_all({blob for blob in lapsed if blob not in named})

    async def store_carried(
        self, synopsis: Synopsis, before: Table, after: Table, like: str | None
    ) -> str:
        """Store what of one version's synopsis still serves a later one."""
        carried = await asyncio.to_thread(carry_over, synopsis, before, after)
        is_stored = is_root(like) and synopsis is await self.load(like, Synopsis)
        are_rows_kept = is_stored and before.layout.columns == after.layout.columns
        return await self._draft(carried, after, like, are_rows_kept)

    async def put(self, data: bytes | memoryview) -> str:
        blob = await asyncio.to_thread(blob_id, data, OWNER)
        self._drafts.add(blob, {blob: data})
        return blob

    @contextmanager
    def drafted(self, blob: str, data: bytes | memoryview) -> Iterator[None]:
        """As `put`, for one commit. Uploads that were refused must not stay in memory."""
        try:
            with owning_drafts():
                self._drafts.add(blob, {blob: data}, is_spare=False)
                yield
        finally:
            self._drafts.discard(blob)

    async def _draft(self, value: V, table: Table, like: str | None, are_rows_kept: bool) -> str:
        old, stored = None, {}
        if like and is_root(like) and (await self.versions.root(like)).format == FORMAT:
            old, stored = (
                await self.load(like, type(value)),
                (await self.versions.root(like)).segments,
            )
        blobs: dict[str, bytes | memoryview] = {}

        def keep(data: bytes, owner: str = OWNER) -> str:
            blobs[blob := blob_id(data, owner)] = data
            return blob

        def cut_up() -> str:
            cut, segments = Cut(value, table.everything), {}
            if old and old.summaries.schema.equals(value.summaries.schema):
                was = Cut(old, ChunkSet().union(*(piece.ids for piece in pieces_of(old))))
                alike = (
                    n for n in cut.numbers if n in stored and cut.agrees(was, n, are_rows_kept)
                )
                segments = {number: stored[number] for number in alike}
            segments = {n: segments.get(n) or keep(pack(cut.segment(n))) for n in cut.numbers}
            family = f"{type(value).__name__} {table.name}"
            return keep(encode(Root(family, keep(pack(head_of(value))), segments)), ROOT)

        self._drafts.add(root := await asyncio.to_thread(cut_up), blobs)
        return root

    async def _recorded(self, name: str, put: Mapping[str, bytes]) -> set[str]:
        """The blobs that a commit adds to the name's `History` and `Retired`."""
        kinds: dict[str, type[History | Retired]] = {
            history_key(name): History,
            retired_key(name): Retired,
        }
        added = set[str]()
        for key in kinds.keys() & put.keys():
            if new := decode(put[key], kinds[key]).blobs:
                old = await self.ledger.get(key)
                added |= new - decode(old.value, kinds[key]).blobs if old else new
        return added

    async def _write_anew(self, name: str, blobs: Set[str], named: Set[str]) -> dict[str, int]:
        """Write those that are not yet `named`. Gives what their commit must expect.

        A sweep may be about to take them. Written under its fence, they are safe.
        """
        if blobs <= named:
            return {}
        swept = await self.ledger.get(FENCE)
        try:
            new = await self.blobs.with_parts(blobs - named)
            with suppress(NotFound):  # the old entry is damaged, or has been replaced
                new -= await self.blobs.with_parts(named)
            await self._write_all(new)
        except NotFound as error:  # the change is worked out again
            raise Unavailable(f"a part of {name} went before its commit: {error}") from error
        return {FENCE: swept.revision if swept else 0}

    async def _write_all(self, new: set[str]) -> None:
        while batch := [new.pop() for _ in range(min(len(new), WRITERS))]:
            await asyncio.gather(*map(self.blobs.write_out, batch))
