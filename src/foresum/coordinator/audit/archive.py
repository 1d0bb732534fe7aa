"""Keeps the audit log out of the ledger, which every coordinator holds in memory, and reads it.

    audit/open/<id>     one record
    audit/sealed/<id>   names a blob of many, in Parquet

One coordinator seals the open records once they are many or old, and only then removes them. If it
fails in between, or two do it at once, a record is stored twice, and is shown once. The blobs are
the catalog's, so they are repaired, backed up and swept as those are.

Before a segment expires, its COPYs pass to a lasting one, which has no user, time or SQL. Each
stays there until a purge has seen that its output is gone.
"""

import asyncio
import dataclasses
import io
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from async_lru import alru_cache
from msgspec import Struct, convert
from msgspec.structs import asdict, replace

from foresum.blobs import Blobs
from foresum.coordinator.audit.forgetting import FORGOTTEN, Forgetting
from foresum.coordinator.audit.recorder import REPEAT_SECONDS
from foresum.coordinator.audit.records import OPEN, OUTPUT, of_output, remasked, without_columns
from foresum.coordinator.catalog.entries import OWNER
from foresum.ledger import Change, Mirror, Record, revision_of
from foresum.ledger.batcher import MOST_KEYS
from foresum.model.catalog.audit import AuditFilter, AuditRecord
from foresum.model.catalog.entry import FENCE
from foresum.model.catalog.purge import MOST_NAMED, PURGES, History, Purge, history_key
from foresum.model.codec import decode, encode
from foresum.model.config import Audit
from foresum.model.errors import NotFound, Unavailable

SEALED = "audit/sealed/"
TICK, DAY = 2.0, 86_400.0
MADE, UPLOADED = WRITES = "create_table", "upload_table"
CLEANING = 2
"""Raise it when a purge learns to find more values, so that it looks through all records again."""
OPEN_BYTES = 4 << 20
OPEN_SECONDS = 3600.0
LASTING_COPIES = 10_000
"""In one lasting segment, before another is begun."""
TEXTS = pa.list_(pa.string())
TYPES = {"time": pa.float64(), "tables": TEXTS, "columns": TEXTS}
SCHEMA = pa.schema((name, TYPES.get(name, pa.string())) for name in AuditRecord.__struct_fields__)
BY_COPY = attrgetter("id", "path")
T = TypeVar("T")
log = logging.getLogger(__name__)


class Segment(Struct, frozen=True):
    blob: str
    first: float
    last: float
    """These two are the times of its records."""
    sealed: float
    format: int = 1
    cleaning: int = 0
    """The `CLEANING` by which a purge has seen that its records hold no value."""
    is_lasting: bool = False
    has_passed_on: bool = False
    """Whether a lasting segment has its COPYs, so that it may expire."""

    @property
    def is_clean(self) -> bool:
        return self.cleaning >= CLEANING


class Copied(NamedTuple):
    """From the record of a COPY, for one of the tables that it read."""

    table: str
    path: str
    id: str
    volume: str = ""


class Archive:
    def __init__(self, settings: Audit, mirror: Mirror, blobs: Blobs) -> None:
        self._settings, self._mirror, self._blobs = settings, mirror, blobs
        self._open: dict[str, tuple[bytes, float]] = {}
        """Each with when it was first seen here, oldest first."""
        self._sealed: dict[str, Segment] = {}
        self._turn = asyncio.Lock()
        """Or it could seal what a purge is taking from the open records."""
        self._writes = alru_cache(1 << 14)(self._load_writes)
        self._copies = alru_cache(1 << 14)(self._load_copies)
        mirror.listeners.append(self._follow)

    def ends(self) -> dict[str, float]:
        """The Unix time until which each segment that may expire must be kept."""
        return {key: self._end(each) for key, each in self._sealed.items() if each.has_passed_on}

    def _end(self, segment: Segment) -> float:
        return max(segment.last, segment.sealed) + self._settings.days * DAY

    async def run(self, is_mine: Callable[[], bool]) -> None:
        """`is_mine` says whether it falls to this coordinator to seal."""
        while True:
            await asyncio.sleep(TICK)
            try:
                if is_mine() and self._is_due():
                    async with self._turn:
                        await self.seal()
                for key, segment in [*self._sealed.items()] if is_mine() else ():
                    is_old = not segment.is_lasting and self._end(segment) < time.time()
                    if is_old and not segment.has_passed_on:
                        async with self._turn:
                            await self.pass_on(key)
            except Unavailable as error:
                log.debug("the audit log will be sealed later: %s", error)

    async def seal(self) -> None:
        values = {key: value for key, (value, _) in self._open.items()}
        fence = revision_of(self._mirror.records, FENCE)
        rows = await asyncio.to_thread(_rows, map(remasked, _decoded(values.values())))
        blob = await self._blobs.put(await asyncio.to_thread(_parquet, rows), OWNER)
        span = pc.min_max(rows["time"]).as_py()
        segment = encode(Segment(blob, span["min"], span["max"], time.time()))
        change = Change({FENCE: fence}, {SEALED + secrets.token_hex(8): segment})
        if await self._mirror.commit(change):
            keys = tuple(values)
            for start in range(0, len(keys), MOST_KEYS):
                await self._mirror.commit(Change({}, {}, keys[start : start + MOST_KEYS]))

    async def pass_on(self, key: str) -> None:
        """Add a segment's COPYs to the newest lasting one, less those that are known to be gone."""
        view, segments = self._mirror.records, dict(self._sealed)
        if key not in segments:
            return
        lasting = (each for each in segments if segments[each].is_lasting)
        heir = max(lasting, key=lambda each: segments[each].sealed, default=key)
        expect = {each: revision_of(view, each) for each in (FENCE, key, heir)}
        put = {key: encode(replace(segments[key], has_passed_on=True))}
        if copies := await self._copies_of(segments[key]):
            older = await self._copies_of(segments[heir])
            if heir == key or len({copy.id for copy in older}) >= LASTING_COPIES:
                heir, older = SEALED + secrets.token_hex(8), []
            rows = await asyncio.to_thread(_rows, _lasting(older + copies))
            blob = await self._blobs.put(await asyncio.to_thread(_parquet, rows), OWNER)
            put[heir] = encode(Segment(blob, 0.0, 0.0, time.time(), is_lasting=True))
        await self._mirror.commit(Change(expect, put))

    async def _copies_of(self, segment: Segment) -> list[Copied]:
        with suppress(NotFound):  # it is lost, or has been rewritten, which stops the commit
            return await self._copies(segment.blob)
        return []

    async def remask(self, forget: Forgetting | None = None) -> None:
        """Rewrite the records that may hold values. A purge does this before it sweeps."""
        async with self._turn:
            forget = forget and dataclasses.replace(forget, gone=await self._gone())
            view, clean = self._mirror.records, await self._cleaner(forget)
            opened = [(key, view[key]) for key in self._open if key in view]
            changes = await asyncio.to_thread(_changes, opened, clean)
            for start in range(0, len(changes), MOST_KEYS):
                await asyncio.gather(*map(self._mirror.commit, changes[start : start + MOST_KEYS]))
            while due := [k for k, s in [*self._sealed.items()] if await self._is_dirty(s, forget)]:
                for key in filter(self._sealed.__contains__, due):
                    await self._rewrite(key, clean)

    async def _gone(self) -> set[str]:
        """The ids of the COPYs whose outputs a purge has looked for, and has not found."""
        copies, view, gone = await self.copies(), self._mirror.records, set[str]()
        for key in [key for key in view if key.startswith(PURGES)]:
            purge = decode(view[key].value, Purge)
            has_just_looked = purge.audit_step == "mask"  # 0.5.0's also suspects later COPYs
            if len(purge.outputs) < MOST_NAMED and (purge.ordinal or has_just_looked):
                ids = await self.suspects(purge, copies)
                gone |= {c.id for c in copies if c.id in ids and c.path not in purge.outputs}
        return gone

    async def suspects(self, purge: Purge, copies: list[Copied]) -> set[str]:
        """The ids of the COPYs that may have written its old rows. 0.5.0 did not list them."""
        if not purge.ordinal:
            table = purge.table.lower()
            return {c.id for c in copies if c.table == table or c.path in purge.outputs}
        record = self._mirror.records.get(history_key(purge.table))
        blob = record and decode(record.value, History).copies
        return decode(await self._blobs.get(blob), set[str]) if blob else set()

    async def _is_dirty(self, segment: Segment, forget: Forgetting | None) -> bool:
        if segment.is_clean and forget and forget.gone:
            with suppress(NotFound):
                return any(copy.id in forget.gone for copy in await self._copies(segment.blob))
        return not segment.is_clean

    async def _rewrite(self, key: str, clean: Callable[[AuditRecord], AuditRecord]) -> None:
        expect = {each: revision_of(self._mirror.records, each) for each in (FENCE, key)}
        segment = replace(self._sealed[key], cleaning=CLEANING)
        try:
            old = await asyncio.to_thread(unsealed, await self._blobs.get(segment.blob))
        except NotFound:
            self._copies.cache_invalidate(segment.blob)
        else:
            if (records := await asyncio.to_thread(list, map(clean, old))) != old:
                rows = await asyncio.to_thread(_rows, records)
                blob = await self._blobs.put(await asyncio.to_thread(_parquet, rows), OWNER)
                segment = replace(segment, blob=blob)
        if not await self._mirror.commit(Change(expect, {key: encode(segment)})):
            await self._mirror.sync()

    async def _cleaner(self, forget: Forgetting | None) -> Callable[[AuditRecord], AuditRecord]:
        """Only clocks order the records, so a name that a query has ever made counts as made."""
        made = await self.ever_made()

        def clean(record: AuditRecord) -> AuditRecord:
            for table in record.tables:
                if table.lower() in made:
                    record = without_columns(record, table)
            return forget(remasked(record)) if forget else remasked(record)

        return clean

    async def read(self, wanted: AuditFilter) -> pa.Table:
        """Newest first. It has every record whose call was answered before this one."""
        await self._mirror.sync()
        values = [value for value, _ in self._open.values()]
        segments = [item for item in self._sealed.items() if not item[1].is_lasting]
        segments.sort(key=lambda item: -item[1].last)
        found = await asyncio.to_thread(lambda: _newest(_rows(_decoded(values)), wanted))
        for key, segment in segments:
            is_full = len(found) == wanted.limit and found["time"][-1].as_py() > segment.last
            if is_full or (wanted.since is not None and segment.last < wanted.since):
                break
            if wanted.until is None or segment.first < wanted.until:
                found = await self._with(found, key, segment, wanted)
        micros = pc.round(pc.multiply(found["time"], 1e6)).cast(pa.int64())
        times = micros.cast(pa.timestamp("us", "UTC"))
        return found.set_column(SCHEMA.get_field_index("time"), "time", times)

    async def ever_made(self) -> set[str]:
        """The names, in lower case, under which the log shows that a query has made a table."""
        return {table for table, action in await self._all_writes() if action == MADE}

    async def only_uploaded(self) -> set[str]:
        """Those under which it shows an upload, and no such table."""
        writes = await self._all_writes()
        return {table for table, _ in writes if (table, MADE) not in writes}

    async def _all_writes(self) -> set[tuple[str, str]]:
        return set(await self._gathered(_writes_in, self._writes))

    async def copies(self) -> list[Copied]:
        return await self._gathered(_copies_in, self._copies)

    async def _gathered(
        self, in_rows: Callable[[pa.Table], list[T]], in_blob: Callable[[str], Awaitable[list[T]]]
    ) -> list[T]:
        """From all the records. Raises if the log changed meanwhile."""
        values, segments = [value for value, _ in self._open.values()], [*self._sealed.values()]
        found = await asyncio.to_thread(lambda: in_rows(_rows(_decoded(values))))
        for segment in segments:
            try:
                found += await in_blob(segment.blob)
            except NotFound:
                if segment not in self._sealed.values():
                    raise Unavailable("the audit log is being rewritten") from None
        return found

    async def _load_copies(self, blob: str) -> list[Copied]:
        data = await self._blobs.get(blob)
        return await asyncio.to_thread(lambda: _copies_in(_read(data)))

    async def _load_writes(self, blob: str) -> list[tuple[str, str]]:
        data = await self._blobs.get(blob)
        return await asyncio.to_thread(lambda: _writes_in(_read(data)))

    async def _with(
        self, found: pa.Table, key: str, segment: Segment, wanted: AuditFilter
    ) -> pa.Table:
        def merged(data: bytes) -> pa.Table:
            return _newest(pa.concat_tables([found, _read(data)]), wanted)

        with suppress(NotFound):
            return await asyncio.to_thread(merged, await self._blobs.get(segment.blob))
        await self._mirror.sync()
        if key in self._sealed:
            raise NotFound(f"a part of the audit log is lost: no coordinator has {segment.blob}")
        return found

    def _is_due(self) -> bool:
        if not self._open:
            return False
        age = time.monotonic() - next(iter(self._open.values()))[1]
        return (
            len(self._open) >= self._settings.batch
            or age > min(OPEN_SECONDS, self._settings.days * DAY)
            or sum(len(value) for value, _ in self._open.values()) > OPEN_BYTES
        )

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            if record is None:
                self._open.pop(key, None)
                self._sealed.pop(key, None)
            elif key.startswith(OPEN):
                _, seen = self._open.get(key, (b"", time.monotonic()))
                self._open[key] = record.value, seen
            elif key.startswith(SEALED):
                self._sealed[key] = decode(record.value, Segment)


def unsealed(data: bytes | memoryview) -> list[AuditRecord]:
    """The records in a segment's blob."""
    return convert(_read(data).to_pylist(), list[AuditRecord])


def _read(data: bytes | memoryview) -> pa.Table:
    return pq.ParquetFile(pa.BufferReader(data)).read(use_threads=False).cast(SCHEMA)


def _writes_in(rows: pa.Table) -> list[tuple[str, str]]:
    """The table and action of each."""
    rows = rows.filter(pc.field("action").isin(WRITES) & (pc.field("outcome") == "ok"))
    return [(t.lower(), r["action"]) for r in rows.to_pylist() for t in r["tables"]]


def _copies_in(rows: pa.Table) -> list[Copied]:
    is_accepted = pc.field("action").isin(("query", OUTPUT)) & (pc.field("outcome") == "ok")
    rows = rows.filter(is_accepted & (pc.field("detail") != ""))
    known = (r for r in rows.to_pylist() if not r["detail"].endswith(FORGOTTEN))
    return [
        Copied(table.lower(), r["detail"], r["id"], r["token"] if r["action"] == OUTPUT else "")
        for r in known
        for table in r["tables"] or [""]
    ]


def _lasting(copies: list[Copied]) -> Iterator[AuditRecord]:
    for (id, path), group in groupby(sorted(copies, key=BY_COPY), BY_COPY):
        tables, _, _, volumes = zip(*group, strict=True)
        yield of_output(id, sorted(set(tables)), path, max(volumes))


def _changes(
    opened: list[tuple[str, Record]], clean: Callable[[AuditRecord], AuditRecord]
) -> list[Change]:
    records = ((key, stored, decode(stored.value, AuditRecord)) for key, stored in opened)
    return [
        Change({key: stored.revision}, {key: encode(new)})
        for key, stored, record in records
        if (new := clean(record)) != record
    ]


def _decoded(values: Iterable[bytes]) -> Iterable[AuditRecord]:
    return (decode(value, AuditRecord) for value in values)


def _rows(records: Iterable[AuditRecord]) -> pa.Table:
    return pa.Table.from_pylist(list(map(asdict, records)), SCHEMA)


def _parquet(rows: pa.Table) -> bytes:
    pq.write_table(rows, file := io.BytesIO(), compression="zstd")
    return file.getvalue()


def _newest(rows: pa.Table, wanted: AuditFilter) -> pa.Table:
    """Those that pass, once each."""
    rows = rows.filter(pc.field("action") != OUTPUT)
    for name in ("user", "action", "outcome", "job"):
        if (value := getattr(wanted, name)) is not None:
            rows = rows.filter(pc.equal(rows[name], value))
    for moment, passes in ((wanted.since, pc.greater_equal), (wanted.until, pc.less)):
        if moment is not None:
            rows = rows.filter(passes(rows["time"], moment))
    if wanted.table is not None:
        tables = rows["tables"].combine_chunks()
        is_named = pc.equal(pc.utf8_lower(tables.flatten()), pc.utf8_lower(wanted.table))
        rows = rows.take(pc.list_parent_indices(tables).filter(is_named))
    rows = rows.sort_by([("time", "descending"), ("id", "ascending")])
    is_first = np.ones(len(rows), bool)
    is_first[1:] = pc.not_equal(rows["id"][1:], rows["id"][:-1]).to_numpy()
    return _without_repeats(rows.filter(is_first))[: wanted.limit]


def _without_repeats(rows: pa.Table) -> pa.Table:
    """A call that is slow to be refused is repeated elsewhere, and each coordinator records it."""
    denied = rows.filter(pc.field("outcome") == "denied")
    fields = denied.drop_columns(["id", "time"]).columns
    texts = [pc.binary_join(each, "\0") if each.type == TEXTS else each for each in fields]
    gists = pc.binary_join_element_wise(*texts, "\1").combine_chunks().dictionary_encode()
    columns = denied["time"], denied["id"], gists.indices
    due, repeats = dict[int, float](), list[str]()
    for at, id, gist in sorted(zip(*(each.to_pylist() for each in columns), strict=True)):
        if at < due.get(gist, at):
            repeats.append(id)
        else:
            due[gist] = at + REPEAT_SECONDS
    return rows.filter(~pc.field("id").isin(repeats)) if repeats else rows
