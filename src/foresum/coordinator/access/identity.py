"""A table is known by its id. That survives a rename, and a replacement that keeps its owner.

Names change and are reused, so grants, closed guards, jobs, origins and written folders go by the
id. Only a table that has been renamed needs a record, which lists the names that it has had.

Earlier releases knew a table only by its name, and a view has no id before its commit. So the
former names of those are also kept bare, and stand for any table that has had them and is gone.
"""

import secrets
from collections.abc import Iterable, Set
from functools import lru_cache
from hashlib import blake2b

from msgspec import Struct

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


def names_had(view: View, id: str) -> tuple[str, ...]:
    """In lower case, with its latest last. Empty if it has never been renamed."""
    record = view.get(RENAMED + id)
    return _names_in(record.value) if record else ()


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


def live_ids(view: View) -> set[str]:
    tables = (decode(view[key].value, _Guarded) for key in keys_under(view, TABLES))
    return {id_of(table.name, table.guard) for table in tables}


def renamed_and_ended(view: View) -> set[str]:
    ids = (key.removeprefix(RENAMED) for key in keys_under(view, RENAMED))
    return {id for id in ids if live_name(view, id) is None}


def forget(view: View, id: str) -> Change | None:
    """For an ended table that nothing mentions any more."""
    record = view.get(key := RENAMED + id)
    return Change({key: record.revision}, {}, (key,)) if record else None


class Identity:
    """What a purge of a name is about: the table that has it, and the ended ones that have had it.

    A table that lives on under another name is not among them. Its origins have the name.
    """

    def __init__(self, view: View, name: str) -> None:
        self._view, self.name = view, name.lower()
        renamed = (key.removeprefix(RENAMED) for key in keys_under(view, RENAMED))
        had = (id for id in renamed if self.name in names_had(view, id))
        self.ids = {id for id in had if live_name(view, id) is None} | self._id_under(name)
        self.former = former_names(view, name)
        self._own = {self.name, origin_key(name), *map(id_key, self.ids)}
        self.marks = self._own.union(self.former, map(origin_key, self.former))
        """All that may stand for it among origins, or among the sources of a COPY."""

    def is_among(self, marks: Set[str]) -> bool:
        """A bare former name does not count beside the id of the other table that has it now."""
        return not self._own.isdisjoint(marks) or any(
            (name in marks or origin_key(name) in marks)
            and marks.isdisjoint(map(id_key, self._id_under(name)))
            for name in self.former
        )

    def covers(self, job: Job) -> bool:
        return self.is_among(marks_in(job))

    def _id_under(self, name: str) -> set[str]:
        guard = guard_under(self._view, name)
        return {id_of(name, guard)} if guard else set()


def marks_in(job: Job) -> set[str]:
    """The names in lower case, origins and ids by which a purge finds it."""
    names = (name.lower() for name, _ in tables_of(job))
    return {*names, *job.origins, *map(id_key, ids_in(job))}


@lru_cache(maxsize=1 << 14)
def _names_in(stored: bytes) -> tuple[str, ...]:
    return decode(stored, tuple[str, ...])


@lru_cache(maxsize=256)
def _guarded(stored: bytes) -> _Guarded:
    return decode(stored, _Guarded)
