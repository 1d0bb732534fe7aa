"""A table is known by its id. That survives a rename, and a replacement that keeps its owner.

Names change and are reused, so grants, closed guards, jobs, origins and written folders go by the
id. Only a table that has been renamed needs a record, which lists the names that it has had.

Earlier releases knew a table only by its name, and a view has no id before its commit. So the
former names of those are also kept bare, and stand for any table that had them before.
"""

import math
import secrets
from collections import defaultdict
from collections.abc import Iterable, Sequence, Set
from functools import lru_cache
from hashlib import blake2b
from typing import NamedTuple

from msgspec import Struct

from foresum.coordinator.access import tenures
from foresum.coordinator.access.job_tables import tables_of
from foresum.ledger import Change, View, keys_under
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import RENAMED, TABLES, Entry, former_key, key_of
from foresum.model.catalog.purge import origin_key
from foresum.model.codec import decode
from foresum.model.job import Job

ID_BYTES = 10
"""Those of earlier releases have 8."""
ID_MARK = "id:"


class _Guarded(Struct):
    """The part of an `Entry` that says which table it is."""

    name: str
    guard: Guard = Guard()


class Held(NamedTuple):
    """A name in lower case, and the `tenures` in which a table has had it."""

    name: str
    first: int = 0
    last: int = 0


def new_id() -> str:
    return secrets.token_hex(ID_BYTES)


def id_of(name: str, guard: Guard) -> str:
    """0.1.0 drew none, so its tables' come from their names."""
    return guard.id or origin_key(name)


def id_made_by(job: Job) -> str:
    """That of the table which it creates, if the name is free. It is known before the commit."""
    return blake2b(f"{job.id} {job.submitted}".encode(), digest_size=ID_BYTES).hexdigest()


def id_key(id: str) -> str:
    """Stands for that table among origins."""
    return ID_MARK + id


def ids_among(origins: Iterable[str]) -> set[str]:
    return {key.removeprefix(ID_MARK) for key in origins if key.startswith(ID_MARK)}


def ids_in(job: Job) -> set[str]:
    """Of the tables that it reads, names or writes, and of those that they were made from."""
    ids = {id_of(name, guard) for name, guard in tables_of(job)} | ids_among(job.origins)
    return ids | {id_made_by(job)} if job.makes else ids


def is_known_by_name(entry: Entry) -> bool:
    """Whether some jobs or origins may have only its name."""
    return bool(entry.view) or len(entry.guard.id) < 2 * ID_BYTES


def names_held(view: View, id: str) -> tuple[Held, ...]:
    """With its latest last. Empty if it has never been renamed."""
    record = view.get(RENAMED + id)
    return _names_in(record.value) if record else ()


def names_had(view: View, id: str) -> tuple[str, ...]:
    return tuple(held.name for held in names_held(view, id))


def former_names(view: View, table: str) -> list[str]:
    """The bare ones, under which jobs may have read the rows that it has had."""
    record = view.get(former_key(table))
    return decode(record.value, list[str]) if record else []


def guard_under(view: View, name: str) -> Guard | None:
    record = view.get(key_of(name))
    return record and _guarded(record.value).guard


def live_name(view: View, id: str, name: str = "") -> str | None:
    """Where that table is now, if it has not ended. `name` is one that it has had."""
    for each in filter(None, (name, *names_had(view, id)[-1:])):
        if (guard := guard_under(view, each)) and id_of(each, guard) == id:
            return each
    return None


def was_left(view: View, name: str) -> bool:
    """Whether a table that once had that name lives on under another."""
    ids = (key.removeprefix(RENAMED) for key in keys_under(view, RENAMED))
    return any(live_name(view, id) for id in ids if name in names_had(view, id)[:-1])


def live_ids(view: View) -> set[str]:
    tables = (decode(view[key].value, _Guarded) for key in keys_under(view, TABLES))
    return {id_of(table.name, table.guard) for table in tables}


def renamed_and_ended(view: View) -> set[str]:
    """But for the last to have had its names, which leads a purge to their earlier tables."""
    ids = [key.removeprefix(RENAMED) for key in keys_under(view, RENAMED)]
    ended = {id for id in ids if live_name(view, id) is None}
    ids.sort(key=lambda id: ([held.last for held in names_held(view, id)], id not in ended))
    return ended.difference({names_had(view, id): id for id in ids}.values())


def forget(view: View, id: str) -> Change | None:
    """For an ended table that nothing mentions any more."""
    record = view.get(key := RENAMED + id)
    return Change({key: record.revision}, {}, (key,)) if record else None


class Identity:
    """What a purge of a name is about: the table that has it, and the ended ones that have had it.
    So are the ended ones that had any of those tables' former names before them.

    A table that lives on under another name is not among them. Its origins have the name.
    """

    def __init__(self, view: View, name: str) -> None:
        self._view, self.name = view, name.lower()
        self.ids = set[str]()
        self._until: dict[str, float] = {self.name: math.inf}
        """By name, the last of its tenures that counts."""
        self._follow_renames()
        for bare in former_names(view, name):
            self._until.setdefault(bare, tenures.current(view, bare) - 1)
        self.former = {origin_key(each): each for each in self._until if each != self.name}
        self._own = {self.name, origin_key(name), *map(id_key, self.ids)}
        self.marks = self._own.union(self.former, self.former.values())
        """All that may stand for it among origins, whatever their stamps say."""

    def is_among(self, marks: Set[str]) -> bool:
        if not self._own.isdisjoint(marks):
            return True
        stamps = tenures.stamps_among(marks) if self.former else {}
        return any(
            stamps[key][0] <= self._until[name]
            if key in stamps
            else key in marks or (name in marks and marks.isdisjoint(self._newcomer(name)))
            for key, name in self.former.items()
        )

    def covers(self, job: Job) -> bool:
        return self.is_among(marks_in(job))

    def _follow_renames(self) -> None:
        view, holders = self._view, defaultdict[str, list[tuple[str, Held]]](list)
        for id in (key.removeprefix(RENAMED) for key in keys_under(view, RENAMED)):
            for held in names_held(view, id):
                holders[held.name].append((id, held))
        due = [(id, self.name) for id in self._id_under(self.name)]
        due += ((id, self.name) for id, _ in holders[self.name] if live_name(view, id) is None)
        seen = set(due)
        while due:
            id, reached = due.pop()
            self.ids.add(id)
            for name, _, last in _held_before(names_held(view, id), reached):
                if last > self._until.get(name, -1):
                    self._until[name] = last
                    earlier = {(own, name) for own, h in holders[name] if h.first <= last} - seen
                    seen |= earlier
                    due += (each for each in earlier if live_name(view, each[0]) is None)

    def _newcomer(self, name: str) -> set[str]:
        """A job that has the id of this table meant no earlier one by that name."""
        return {id_key(id) for id in self._id_under(name) if not names_held(self._view, id)}

    def _id_under(self, name: str) -> set[str]:
        guard = guard_under(self._view, name)
        return {id_of(name, guard)} if guard else set()


def _held_before(names: Sequence[Held], name: str) -> list[Held]:
    """With any that it has come back to, as the order is that of their last tenures."""
    end = next((at for at, held in enumerate(names) if held.name == name), len(names))
    return [held for at, held in enumerate(names) if at < end or held.first != held.last]


def marks_in(job: Job) -> set[str]:
    """The names in lower case, origins and ids by which a purge finds it."""
    names = (name.lower() for name, _ in tables_of(job))
    return {*names, *job.origins, *map(id_key, ids_in(job))}


@lru_cache(maxsize=1 << 14)
def _names_in(stored: bytes) -> tuple[Held, ...]:
    """An upgrade knows no tenures."""
    names = decode(stored, list[str | Held])
    return tuple(Held(each) if isinstance(each, str) else each for each in names)


@lru_cache(maxsize=256)
def _guarded(stored: bytes) -> _Guarded:
    return decode(stored, _Guarded)
