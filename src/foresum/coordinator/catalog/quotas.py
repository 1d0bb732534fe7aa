"""The limits on what users keep: uploads, views, and the tables that statements make.

Writes that race must not pass a limit together. So each that adds to a user's or a schema's total
expects and rewrites that holder's stripe, which is one of a few keys. At most one write for each
stripe can then land on a total that it has not seen. That is safe for the cluster's totals while
those are far from their limits. Any other write expects all the stripes, and rewrites `UPLOADS`,
which every write expects.
"""

import zlib
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import NamedTuple

from foresum.coordinator.catalog.turns import Turns
from foresum.ledger import Change, Mirror, Record, revision_of
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.catalog.schemas import Schema, key_above
from foresum.model.codec import decode
from foresum.model.config import Limits
from foresum.model.errors import Denied, Refused

UPLOADS = "catalog/uploads"
STRIPES = tuple(f"{UPLOADS}/{number}" for number in range(8))
NEAR = 0.75
"""A total is near its limit from this share of it."""
EVERYONE = "there are"
Schemas = Callable[[str], Schema | None]
"""By key."""


class _Quota(NamedTuple):
    holder: str
    setting: str
    most: int

    @property
    def is_of_bytes(self) -> bool:
        return "mb" in self.setting

    @property
    def limit(self) -> int:
        return self.most << 20 if self.is_of_bytes else self.most


class _Kind(NamedTuple):
    """Tables that count toward the same quotas."""

    uploader: str | None
    above: str
    is_lookup: bool

    @classmethod
    def of(cls, entry: Entry) -> "_Kind":
        return cls(entry.uploader, key_above(entry.name), entry.is_lookup)


class Held(NamedTuple):
    """Rows that a connection holds."""

    user: str
    is_lookup: bool
    size: int


def require_owner(caller: Caller, schema: Schema | None) -> None:
    if schema and not (caller.user == schema.owner or caller.manages_all_jobs):
        raise Denied(f"only {schema.owner} may create anything in the schema {schema.name}")


class Quotas:
    """It keeps running totals of the mirror's tables."""

    def __init__(self, limits: Limits, mirror: Mirror, turns: Turns) -> None:
        self.limits, self._mirror, self._turns = limits, mirror, turns
        self._tables: dict[str, tuple[_Kind, int]] = {}
        self._counts, self._sizes = Counter[_Kind](), Counter[_Kind]()
        self.require_disk: Callable[[], None] = lambda: None
        """Raises while the coordinators have no room for more."""
        self._follow(mirror.records)
        mirror.listeners.append(self._follow)

    def schema(self, key: str) -> Schema | None:
        record = self._mirror.records.get(key)
        return record and decode(record.value, Schema)

    def claim(
        self, gone: Sequence[Entry], new: Sequence[Entry], schemas: Schemas, is_whole: bool = False
    ) -> Change:
        """For the commit of the `new` ones in place of some. Raises if there is no room.

        One that `is_whole` races with no other claim at all, as when it changes a schema.
        """
        freed, asked = (self._charges(_each(entries), schemas) for entries in (gone, new))
        held, growths = self._held(new, schemas), asked - freed
        if self._quota(EVERYONE, "uploaded_mb") in growths:
            self.require_disk()
        for quota, growth in growths.items():
            if (total := held[quota] + growth) > quota.limit:
                raise _refusal(quota, held[quota] - freed[quota], asked[quota])
            is_small = growth * len(STRIPES) <= (1 - NEAR) * quota.limit
            is_whole |= quota.holder == EVERYONE and not (is_small and total <= NEAR * quota.limit)
        holders = {quota.holder for quota in asked} - {EVERYONE}
        own = {STRIPES[zlib.crc32(holder.encode()) % len(STRIPES)] for holder in holders}
        keys = UPLOADS, *(STRIPES if is_whole else own)
        expect = {key: revision_of(self._mirror.records, key) for key in keys}
        return Change(expect, dict.fromkeys([UPLOADS] if is_whole else own, b""))

    def require_bytes(self, rows: Sequence[Held]) -> None:
        """Of one user's own quotas. No commit is to store these, so they claim nothing."""
        kinds = ((_Kind(each.user, "", each.is_lookup), 0, each.size) for each in rows)
        held = self._held([Entry(name="", uploader=rows[0].user)], self.schema)
        for quota, asked in self._charges(kinds, self.schema).items():
            if asked and quota.holder != EVERYONE and held[quota] + asked > quota.limit:
                raise _refusal(quota, held[quota], asked)

    @asynccontextmanager
    async def claiming(self, claim: Callable[[], Change], has_lost: bool) -> AsyncIterator[Change]:
        """Makes it anew, in a turn that is for nothing but its commit."""
        if not (stripes := claim().expect.keys() - {UPLOADS}):
            yield claim()
            return
        async with self._turns.of(stripes, insists=has_lost):
            await self._mirror.sync()
            yield claim()

    def _held(self, new: Sequence[Entry], schemas: Schemas) -> Counter[_Quota]:
        """Right for the quotas that these count toward."""
        users, places = {e.uploader for e in new}, {key_above(e.name) for e in new}
        places = {key for key in places if schemas(key)}
        kinds = {k for k in self._counts if k.uploader in users or k.above in places}
        held = self._charges(((k, self._counts[k], self._sizes[k]) for k in kinds), schemas)
        held[self._quota(EVERYONE, "uploaded_tables")] = len(self._tables)
        size = sum(size for kind, size in self._sizes.items() if kind.is_lookup)
        held[self._quota(EVERYONE, "uploaded_mb")] = size
        return held

    def _charges(
        self, totals: Iterable[tuple[_Kind, int, int]], schemas: Schemas
    ) -> Counter[_Quota]:
        charges = Counter[_Quota]()
        for kind, count, size in totals:
            for quota in self._quotas(kind, schemas(kind.above)):
                charges[quota] += size if quota.is_of_bytes else count
        return charges

    def _quotas(self, kind: _Kind, schema: Schema | None) -> Iterator[_Quota]:
        quota, user = self._quota, f"{kind.uploader} has"
        yield quota(EVERYONE, "uploaded_tables")
        if kind.is_lookup:
            yield quota(EVERYONE, "uploaded_mb")
        if schema is None:
            yield quota(user, "uploaded_tables_per_user")
        else:
            own = f"the schema {schema.name} has"
            tables, mb = quota(own, "schema_tables"), quota(own, "written_mb_per_user")
            yield tables if schema.tables is None else _Quota(own, "its quota", schema.tables)
            yield mb if schema.mb is None else _Quota(own, "its quota of mb", schema.mb)
        if kind.is_lookup:
            yield quota(user, "uploaded_mb_per_user")
        elif schema is None:
            yield quota(user, "written_mb_per_user")

    def _quota(self, holder: str, name: str) -> _Quota:
        return _Quota(holder, f"limits.{name}", getattr(self.limits, name))

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key in (key for key in changes if key.startswith(TABLES)):
            if old := self._tables.pop(key, None):
                self._count(old[0], -1, -old[1])
            if (record := changes[key]) and (entry := decode(record.value, Entry)).is_written:
                self._tables[key] = _Kind.of(entry), entry.size
                self._count(_Kind.of(entry), 1, entry.size)

    def _count(self, kind: _Kind, count: int, size: int) -> None:
        self._counts[kind] += count
        self._sizes[kind] += size
        if not self._counts[kind]:
            del self._counts[kind], self._sizes[kind]


def _each(entries: Iterable[Entry]) -> Iterator[tuple[_Kind, int, int]]:
    return ((_Kind.of(entry), 1, entry.size) for entry in entries if entry.is_written)


def _refusal(quota: _Quota, others: int, asked: int) -> Refused:
    holder, setting, most = quota
    if not quota.is_of_bytes:
        return Refused(
            f"{holder} {others} uploaded tables, and {setting} allows {most}: drop or replace one"
        )
    what = "uploads" if "uploaded" in setting else "tables"
    return Refused(
        f"{holder} {others / 2**20:.1f} MB of {what} besides these "
        f"{asked / 2**20:.1f}, and {setting} allows {most}: drop one"
    )
