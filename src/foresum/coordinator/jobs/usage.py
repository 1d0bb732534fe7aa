"""What has been spent, by hour, user, group and label. It costs a job no commit.

A job's cost is in just one of three records at any time: its progress, its tombstone, and then its
hour's. Each move is one commit, so no failure loses a cost or counts it twice. Builds have no job,
so each coordinator process writes its own running totals for those.
"""

import secrets
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial

from msgspec.structs import replace

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import Change, Record, View, revision_of
from foresum.model.catalog.groups import DAY, HOUR, USAGE, Charge
from foresum.model.codec import decode, encode

MOST_ROWS = 4000
"""Of one hour. Past that, its cheapest lose their labels, so that the record fits a commit."""
MOST_TABLES = 24
"""Of the digests in one row. A table has about two."""


def totals(charges: Iterable[Charge]) -> list[Charge]:
    jobs, costs = Counter[tuple[int, str, str, str]](), defaultdict[object, float](float)
    tables = dict[object, frozenset[int] | None]()
    for each in charges:
        jobs[key := (each.hour, each.user, each.group, each.label)] += each.jobs
        costs[key] += each.cost
        if (old := tables.get(key, frozenset())) is not None:
            both = None if each.tables is None or not each.label else old | each.tables
            tables[key] = both if len(both or ()) <= MOST_TABLES else None
    return [Charge(*key, count, costs[key], tables[key]) for key, count in sorted(jobs.items())]


def forget_deletions(view: View, keys: list[str], up_to: int) -> Change | None:
    """As `rules.forget`, but the tombstones' charges move to their hours."""
    if not (change := rules.for_each(view, partial(rules.forget, up_to=up_to), keys)):
        return None
    by_key = defaultdict[str, list[Charge]](list)
    for charge in (each for key in change.delete for each in _charges(key, view[key])):
        by_key[f"{USAGE}{charge.hour}/jobs"].append(charge)
    for key, charges in by_key.items():
        rows = sorted(totals(charges + _charges(key, view.get(key))), key=lambda x: -x.cost)
        rows[MOST_ROWS:] = (replace(each, label="") for each in rows[MOST_ROWS:])
        change.expect[key], change.put[key] = revision_of(view, key), _packed(totals(rows))
    return change


def without_labels(view: View, key: str, is_erased: Callable[[Charge], bool]) -> Change | None:
    """For a tombstone or an hour."""
    old = _charges(key, view.get(key))
    new = [replace(x, label="", tables=None) if x.label and is_erased(x) else x for x in old]
    if new == old:
        return None
    value = _packed(totals(new)) if key.startswith(USAGE) else encode(new[0])
    return Change({key: view[key].revision}, {key: value})


def _packed(charges: list[Charge]) -> bytes:
    return zlib.compress(encode(charges))


def _charges(key: str, record: Record | None) -> list[Charge]:
    """An earlier release's tombstone has none."""
    if not (record and record.value):
        return []
    if key.startswith(USAGE):
        return decode(zlib.decompress(record.value), list[Charge])
    return [decode(record.value, Charge)]


class Usage:
    def __init__(self, store: JobStore) -> None:
        self._store, self._view = store, store.mirror.records
        self._daily = defaultdict[tuple[int, str], float](float)
        """By day and group."""
        self._parts: dict[str, dict[tuple[int, str], float]] = {}
        """By a record's key, what it adds to those."""
        self._writer, self._builds = secrets.token_hex(4), list[Charge]()
        store.listeners.append(self._follow_job)
        store.mirror.listeners.append(self._follow)

    def today(self, group: str, now: float) -> float:
        """What the group's jobs have spent, of those submitted since midnight in UTC."""
        return max(0.0, self._daily.get((int(now // DAY), group), 0.0))

    def charges(self) -> Iterator[Charge]:
        """As of this call. A thread may go through them."""
        statuses = list(self._store.jobs.values())
        records = {key: self._view[key] for key in self._parts if not key.startswith(rules.JOB)}

        def each() -> Iterator[Charge]:
            yield from (rules.charge_of(*status) for status in statuses)
            yield from (x for key, record in records.items() for x in _charges(key, record))

        return each()

    async def record_builds(self, charges: list[Charge], now: float) -> None:
        """If this raises, the next call writes them."""
        kept = [each for each in self._builds if each.hour > now - 2 * HOUR]
        self._builds = totals(kept + charges)
        for hour in {each.hour for each in self._builds}:
            key = f"{USAGE}{hour}/{self._writer}"
            value = _packed([each for each in self._builds if each.hour == hour])
            await self._store.settle(partial(_write, key=key, value=value))

    async def expire(self, before: float) -> None:
        keys = (key for key in self._parts if key.startswith(USAGE))
        if old := [key for key in keys if int(key.split("/")[1]) + HOUR < before][: rules.AT_ONCE]:
            forget = partial(rules.forget, up_to=self._store.mirror.revision)
            await self._store.settle(partial(rules.for_each, rule=forget, names=old))

    def _follow_job(self, id: str) -> None:
        status = self._store.jobs.get(id)
        self._count(rules.JOB + id, [rules.charge_of(*status)] if status else [])

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            if key.startswith((USAGE, rules.DELETED)):
                self._count(key, _charges(key, record))

    def _count(self, key: str, charges: list[Charge]) -> None:
        for place, cost in self._parts.pop(key, {}).items():
            self._daily[place] -= cost
        for each in charges:
            part, place = self._parts.setdefault(key, {}), (each.hour // DAY, each.group)
            part[place] = part.get(place, 0.0) + each.cost
            self._daily[place] += each.cost


def _write(view: View, key: str, value: bytes) -> Change | None:
    is_done = key in view and view[key].value == value
    return None if is_done else Change({key: revision_of(view, key)}, {key: value})
