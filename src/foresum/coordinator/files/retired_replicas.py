"""Keeps the `Retired` record of each name: the files that have ended, and whose replicas may go.

It is written in the commit that takes a file out of its table, and outlasts the table. A replica
that it does not name is never removed for being unknown. So its oldest rows can be let go: a
replica that turns up after that is only set aside, or counted in doubt.
"""

import asyncio
import time
from collections.abc import Collection, Mapping, Sequence

import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files import forgetting, tombstones
from foresum.coordinator.files.forgetting import Sight
from foresum.model.catalog.entry import Entry, Retired, retired_key
from foresum.model.catalog.purge import Purge, purge_key
from foresum.model.codec import decode, encode
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import Reason, Replica, piece_of

ROW = np.dtype([("piece", "<u8"), ("reason", "u1")])
Rows = npt.NDArray[np.void]
TICK = 0.001
REASONS: tuple[Reason, ...] = "deleted", "replaced"
RECENT_BYTES, MOST_KEPT = 4096, 1 << 18


def retirements(before: Table, after: Table, given_up: Collection[str] = ()) -> dict[str, Reason]:
    """By the id of their replicas. A file that was `given_up` for lost counts if one turns up."""
    return {
        piece_of(before.name, old): "replaced" if new else "deleted"
        for old in (before.chunks if before.is_local else ())
        if (new := after.by_path.get(old.path)) != old and old.path not in given_up
        if new is None or piece_of(after.name, new) != piece_of(before.name, old)
    }


def as_restored(record: Retired) -> Retired:
    """Its tombstones stand, as they only ever keep a file out of a stale table."""
    own = Retired(record.recent, record.earlier, record.written)
    restored = *record.restored, *([own] if own != Retired() else [])
    return replace(record, recent=b"", earlier=None, written=0.0, restored=restored)


class Retirements:
    def __init__(self, entries: Entries) -> None:
        self._entries = entries

    async def adding(
        self,
        name: str,
        reasons: Mapping[str, Reason],
        ended: tombstones.Rows = tombstones.NO_ROWS,
        counted: Sequence[Chunk] = (),
        sight: Sight = Sight(),  # noqa: B008
    ) -> dict[str, bytes]:
        """The record to write with the table's new version, in which these are newly `counted`."""
        if not (reasons or len(ended) or counted or sight.settled):
            return {}
        new = old = await self._read(name)
        if reasons or len(ended):
            rows = [(_number(id), REASONS.index(why)) for id, why in reasons.items()]
            recent, written = (
                np.array(rows, ROW).tobytes(),
                max(time.time(), old.written + 2 * TICK),
            )
            new = replace(old, recent=old.recent + recent, written=written)
        if len(new.recent) > RECENT_BYTES:
            new = await self._stored(new, await self._rows(new))
        every = await self._ends(new)
        if len(ended):
            ended = np.concatenate([forgetting.new_bookmarks(every, sight), ended])
            every = np.concatenate([every, ended])
            new = replace(new, recent_ends=new.recent_ends + ended.tobytes())
        rest = forgetting.without_settled(every, sight)
        rest = await asyncio.to_thread(tombstones.without, rest, counted)
        if len(rest) < len(every) or len(new.recent_ends) > RECENT_BYTES:
            rest = await asyncio.to_thread(forgetting.latest, rest, sight)
            recent, blob = await self._parted(rest)
            new = replace(new, recent_ends=recent, earlier_ends=blob)
        return {retired_key(name): encode(new)} if new != old else {}

    async def ended(self, *names: str) -> tombstones.Rows:
        each = [await self._ends(await self._read(name)) for name in names]
        return np.concatenate([tombstones.NO_ROWS, *each])

    async def among(self, name: str, ids: Collection[str]) -> dict[str, Reason]:
        return await self._among(await self._read(name), ids) if ids else {}

    async def known_to_have_ended(self, name: str, replicas: Collection[Replica]) -> set[str]:
        """The ids of those whose files must not count again, though no record lets them go.

        Each was seen to go everywhere, or is retired by a restored record. A backup knows nothing
        of a file that has counted since it was made.
        """
        if not replicas:
            return set()
        own, found, later = await self._read(name), set[str](), set[str]()
        for record in own.restored:
            back = {replica.id for replica in replicas if replica.outlives(record.written)}
            found.update(await self._among(record, {replica.id for replica in replicas} - back))
            later |= back
        labels = {r.id: r.label for r in replicas if r.label and r.id not in later}
        ends = await self._ends(own)
        stones = tombstones.at(ends[~ends["is_away"]], (label.path for label in labels.values()))
        return found | {
            id for id, own in labels.items() if any(s.is_of(own) for s in stones.get(own.path, ()))
        }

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
        return np.frombuffer(await self._joined(record.earlier, record.recent), ROW)

    async def _ends(self, record: Retired) -> tombstones.Rows:
        data = await self._joined(record.earlier_ends, record.recent_ends)
        return np.frombuffer(data, tombstones.ROW)

    async def _joined(self, blob: str | None, recent: bytes) -> bytes:
        return bytes(await self._entries.blobs.get(blob)) + recent if blob else recent

    async def _parted(self, rows: Rows) -> tuple[bytes, str | None]:
        """A few rows lie in the ledger itself, so that a deletion seldom rewrites a blob."""
        data = rows.tobytes()
        return (data, None) if len(data) <= RECENT_BYTES else (b"", await self._entries.put(data))

    async def _stored(self, old: Retired, rows: Rows) -> Retired:
        recent, blob = await self._parted(rows[-MOST_KEPT:])
        return replace(old, recent=recent, earlier=blob)


def _number(id: str) -> int:
    return int(id[-16:], 16)


def _is_among(rows: Rows, numbers: Collection[int]) -> npt.NDArray[np.bool_]:
    return np.isin(rows["piece"], np.array(list(numbers), np.uint64))
