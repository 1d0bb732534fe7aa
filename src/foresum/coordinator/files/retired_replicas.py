"""Keeps the `Retired` record of each name: the files whose replicas may go, and why.

It is written in the commit that takes a file out of its table, and outlasts the table. A replica
that it does not name is never removed for being unknown.
"""

import asyncio
import time
from collections.abc import Collection, Mapping

import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.entry import Entry, Retired, retired_key
from foresum.model.catalog.purge import Purge, purge_key
from foresum.model.codec import decode, encode
from foresum.model.table import Table
from foresum.tables.replicas import Reason, Replica, piece_of

ROW = np.dtype([("piece", "<u8"), ("reason", "u1")])
Rows = npt.NDArray[np.void]
TICK = 0.001
REASONS: tuple[Reason, ...] = "deleted", "replaced"
RECENT_BYTES = 4096


def retirements(before: Table, after: Table, given_up: Collection[str] = ()) -> dict[str, Reason]:
    """By the id of their replicas. A file that was `given_up` for lost counts if one turns up."""
    return {
        piece_of(before.name, old): "replaced" if new else "deleted"
        for old in (before.chunks if before.is_local else ())
        if (new := after.by_path.get(old.path)) != old and old.path not in given_up
        if new is None or piece_of(after.name, new) != piece_of(before.name, old)
    }


def as_restored(record: Retired) -> Retired:
    own = [replace(record, restored=())] if record.recent or record.earlier else []
    return Retired(restored=(*record.restored, *own))


class Retirements:
    def __init__(self, entries: Entries) -> None:
        self._entries = entries

    async def adding(self, name: str, reasons: Mapping[str, Reason]) -> dict[str, bytes]:
        """The record to write with the table's new version."""
        if not reasons:
            return {}
        old = await self._read(name)
        rows = np.array([(_number(id), REASONS.index(why)) for id, why in reasons.items()], ROW)
        written = max(time.time(), old.written + 2 * TICK)
        new = replace(old, recent=old.recent + rows.tobytes(), written=written)
        if len(new.recent) > RECENT_BYTES:
            new = await self._stored(new, await self._rows(new))
        return {retired_key(name): encode(new)}

    async def among(self, name: str, ids: Collection[str]) -> dict[str, Reason]:
        return await self._among(await self._read(name), ids) if ids else {}

    async def ended_in_backups(self, name: str, replicas: Collection[Replica]) -> set[str]:
        """The ids that a restored record retires, unless one of these shows a file to be back."""
        found = set[str]()
        for record in (await self._read(name)).restored if replicas else ():
            back = {replica.id for replica in replicas if replica.outlives(record.written)}
            found.update(await self._among(record, {replica.id for replica in replicas} - back))
        return found

    async def just_after(self, name: str) -> float:
        """The earliest time for a new label. Another coordinator's clock may date the records."""
        own, purge = await self._read(name), await self._entries.ledger.get(purge_key(name))
        began = decode(purge.value, Purge).began if purge else 0.0
        return max(began, *(record.written for record in (own, *own.restored))) + TICK

    async def revoke(self, entry: Entry, ids: Collection[str]) -> None:
        """That version has these files again, as when their folder was moved away and back."""
        now, revision = await self._entries.read(entry.name)
        if now and now.table == entry.table:
            rows = await self._rows(old := await self._read(entry.name))
            new = await self._stored(old, rows[~_is_among(rows, [_number(id) for id in ids])])
            await self._entries.write(now, revision, put={retired_key(entry.name): encode(new)})

    async def _among(self, record: Retired, ids: Collection[str]) -> dict[str, Reason]:
        numbers, rows = {_number(id): id for id in ids}, await self._rows(record)
        rows = rows[await asyncio.to_thread(_is_among, rows, numbers)]
        return {numbers[number]: REASONS[why] for number, why in rows.tolist()}

    async def _read(self, name: str) -> Retired:
        record = await self._entries.ledger.get(retired_key(name))
        return decode(record.value, Retired) if record else Retired()

    async def _rows(self, record: Retired) -> Rows:
        earlier = bytes(await self._entries.blobs.get(record.earlier)) if record.earlier else b""
        return np.frombuffer(earlier + record.recent, ROW)

    async def _stored(self, old: Retired, rows: Rows) -> Retired:
        if rows.nbytes <= RECENT_BYTES:
            return replace(old, recent=rows.tobytes(), earlier=None)
        return replace(old, recent=b"", earlier=await self._entries.put(rows.tobytes()))


def _number(id: str) -> int:
    return int(id[-16:], 16)


def _is_among(rows: Rows, numbers: Collection[int]) -> npt.NDArray[np.bool_]:
    return np.isin(rows["piece"], np.array(list(numbers), np.uint64))
