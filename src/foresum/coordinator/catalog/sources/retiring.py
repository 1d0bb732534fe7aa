"""Keeps the `Retired` record of each name: the files whose replicas may go, and why.

It is written in the commit that takes a file out of its table, and outlasts the table. A replica
that it does not name is never removed for being unknown.
"""

import asyncio
from collections.abc import Collection, Mapping

import numpy as np
import numpy.typing as npt

from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.entry import Entry, Retired, retired_key
from foresum.model.codec import decode, encode
from foresum.model.table import Table
from foresum.tables.replicas import Reason, piece_of

ROW = np.dtype([("piece", "<u8"), ("reason", "u1")])
Rows = npt.NDArray[np.void]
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


class Retirements:
    def __init__(self, entries: Entries) -> None:
        self._entries = entries

    async def adding(self, name: str, reasons: Mapping[str, Reason]) -> dict[str, bytes]:
        """The record to write with the table's new version."""
        if not reasons:
            return {}
        old = await self._read(name)
        rows = np.array([(_number(id), REASONS.index(why)) for id, why in reasons.items()], ROW)
        new = Retired(old.recent + rows.tobytes(), old.earlier)
        if len(new.recent) > RECENT_BYTES:
            new = await self._stored(await self._rows(new))
        return {retired_key(name): encode(new)}

    async def among(self, name: str, ids: Collection[str]) -> dict[str, Reason]:
        numbers = {_number(id): id for id in ids}
        rows = await self._rows(await self._read(name) if ids else Retired())
        rows = rows[await asyncio.to_thread(_is_among, rows, numbers)]
        return {numbers[number]: REASONS[why] for number, why in rows.tolist()}

    async def revoke(self, entry: Entry, ids: Collection[str]) -> None:
        """That version has these files again, as when their folder was moved away and back."""
        now, revision = await self._entries.read(entry.name)
        if now and now.table == entry.table:
            rows = await self._rows(await self._read(entry.name))
            new = await self._stored(rows[~_is_among(rows, [_number(id) for id in ids])])
            await self._entries.write(now, revision, put={retired_key(entry.name): encode(new)})

    async def _read(self, name: str) -> Retired:
        record = await self._entries.ledger.get(retired_key(name))
        return decode(record.value, Retired) if record else Retired()

    async def _rows(self, record: Retired) -> Rows:
        earlier = bytes(await self._entries.blobs.get(record.earlier)) if record.earlier else b""
        return np.frombuffer(earlier + record.recent, ROW)

    async def _stored(self, rows: Rows) -> Retired:
        if rows.nbytes <= RECENT_BYTES:
            return Retired(rows.tobytes())
        return Retired(earlier=await self._entries.put(rows.tobytes()))


def _number(id: str) -> int:
    return int(id[-16:], 16)


def _is_among(rows: Rows, numbers: Collection[int]) -> npt.NDArray[np.bool_]:
    return np.isin(rows["piece"], np.array(list(numbers), np.uint64))
