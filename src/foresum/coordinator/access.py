"""Who may read and change what. Every call of every client is decided here, and only here.

A shared table is read by anyone with a token. A private one is read by its owner, by operators and
by those granted it, by name or through a group, in whole or in some columns. A job is read by those
who may read all the columns that it reads, as the grants stand now. So a revoke also closes the
jobs that came before it, and reuse needs no rule of its own: whoever may submit a job may read the
one that it copies.

A job outlives its tables, so it carries their guards. If a private table is dropped, or replaced
by someone else's, its grants go with it, and only its owner and operators read its jobs.

Nothing here waits. `service.dispatch` applies it, and catches up with the ledger for it.
"""

import secrets
from collections.abc import Mapping
from difflib import get_close_matches
from functools import lru_cache
from typing import Literal

from foresum.ledger import View
from foresum.model.access import EVERYONE, Caller, Grant, Grants, Guard
from foresum.model.codec import decode
from foresum.model.entry import TABLES, Entry, grants_key, key_of
from foresum.model.errors import Denied, NotFound
from foresum.model.job import Job
from foresum.model.service import JobAction

TableAction = Literal["read", "refresh", "replace", "drop", "share"]
Allowed = frozenset[str] | None
"""Of a table's columns. None is all."""
NOTHING = frozenset[str]()


class Access:
    def __init__(self, view: View) -> None:
        self._view = view

    def tables(self, caller: Caller) -> list[Entry]:
        """Those that the caller may read, by name."""
        keys = sorted(key for key in self._view if key.startswith(TABLES))
        entries = (decode(self._view[key].value, Entry) for key in keys)
        readable = (each for each in entries if self._may_read(caller, each.name, each.guard))
        return [entry for entry in readable if self.may_know(caller, entry)]

    def may_know(self, caller: Caller, entry: Entry) -> bool:
        """A view's query and columns are for its maker, and those who may read all beneath it."""
        due = list(entry.view.reads) if entry.view and caller.user != entry.uploader else []
        for name in due:
            if beneath := self.entry(name):
                if self.columns(caller, beneath) is not None:
                    return False
                due += set(beneath.view.reads if beneath.view else ()).difference(due)
        return True

    def table(self, caller: Caller, name: str) -> Entry:
        """The table, if the caller may read it."""
        if (entry := self.entry(name)) is None:
            near = get_close_matches(name, [other.name for other in self.tables(caller)], 1)
            hint = f". Did you mean {near[0]}?" if near else ""
            raise NotFound(f"there is no table {name}{hint}")
        self.require_table(caller, entry, "read")
        return entry

    def columns(self, caller: Caller, entry: Entry) -> Allowed:
        return self._allowed(caller, entry.name, entry.guard)

    def require_table(self, caller: Caller, entry: Entry, action: TableAction) -> None:
        name, user = entry.name, caller.user
        if not self._may_read(caller, name, entry.guard):
            raise Denied(f"{name} is private, and {user} has not been granted it")
        if action == "refresh":
            self.require_operator(caller, "refresh a table")
        elif action != "read" and not may_change(caller, entry):
            raise Denied(f"{user} did not upload or add {name}, and so may not {action} it")

    def require_operator(self, caller: Caller, action: str) -> None:
        if not caller.manages_cluster:
            raise Denied(f"only an operator may {action}")

    def may_read_job(self, caller: Caller, job: Job) -> bool:
        for name, guard in job.guards.items():
            if (allowed := self._allowed_pinned(caller, name, guard)) is not None:
                read = _columns_read(job, name.lower())
                if not allowed or read is None or not allowed.issuperset(read):
                    return False
        return True

    def is_limited(self, caller: Caller, job: Job) -> bool:
        """Whether any of its tables has columns that the caller may not read."""
        return len(self.read_whole(caller, job)) < len(job.guards)

    def read_whole(self, caller: Caller, job: Job) -> list[str]:
        """Those of its tables of which the caller may read every column."""
        guards = job.guards.items()
        return [name for name, guard in guards if self._allowed_pinned(caller, name, guard) is None]

    def is_private(self, job: Job) -> bool:
        """Whether any of its tables was private at submit, or is now."""
        return any(self._in_force(*each).private for each in job.guards.items())

    def has_limits(self, caller: Caller) -> bool:
        """Whether the caller has been granted any table only in part."""
        return any(self.columns(caller, entry) is not None for entry in self.tables(caller))

    def require_whole(self, caller: Caller, job: Job) -> None:
        """For a table's summaries and samples, which tell of all its columns."""
        if self.is_limited(caller, job):
            raise Denied(f"only those who may read every column of its tables can verify {job.id}")

    def require_job(self, caller: Caller, job: Job, action: JobAction) -> None:
        """A job's user may always end it, even with no right to read it any more."""
        if action != "read" and (job.user == caller.user or caller.manages_all_jobs):
            return
        if not self.may_read_job(caller, job):
            raise Denied(f"job {job.id} reads private data that {caller.user} may not read")
        if action != "read":
            raise Denied(f"only {job.user} or an operator may {action} job {job.id}")

    def grants(self, caller: Caller, entry: Entry) -> list[Grant]:
        """Only those who may change them are told."""
        is_told = may_change(caller, entry)
        return list(self._granted(entry.name, entry.guard).values()) if is_told else []

    def entry(self, name: str) -> Entry | None:
        """Whoever may read it."""
        record = self._view.get(key_of(name))
        return record and decode(record.value, Entry)

    def _granted(self, name: str, guard: Guard) -> Mapping[tuple[str, str], Grant]:
        record = self._view.get(grants_key(name))
        return _by_grantee(record.value, guard.id) if record else {}

    def _may_read(self, caller: Caller, name: str, guard: Guard) -> bool:
        return self._allowed(caller, name, guard) != NOTHING

    def _allowed(self, caller: Caller, name: str, guard: Guard) -> Allowed:
        """All that any of the caller's grants gives."""
        if not guard.private or caller.manages_all_jobs or caller.user == guard.owner:
            return None
        granted = self._granted(name, guard)
        grantees = (caller.user, ""), *(("", group) for group in (EVERYONE, *caller.groups))
        given = [granted[grantee].columns for grantee in grantees if grantee in granted]
        return None if None in given else NOTHING.union(*filter(None, given))

    def _allowed_pinned(self, caller: Caller, name: str, pinned: Guard) -> Allowed:
        return self._allowed(caller, name, self._in_force(name, pinned))

    def _in_force(self, name: str, pinned: Guard) -> Guard:
        """Making a table private closes its earlier jobs. Making it shared does not open them."""
        if not pinned.private and (entry := self.entry(name)) and entry.guard.id == pinned.id:
            return entry.guard
        return pinned


@lru_cache(maxsize=1024)
def _by_grantee(stored: bytes, guard: str) -> Mapping[tuple[str, str], Grant]:
    grants = decode(stored, Grants)
    return {grant.grantee: grant for grant in grants.all} if grants.guard == guard else {}


def _columns_read(job: Job, table: str) -> tuple[str, ...] | None:
    """None is all. Why a table is stale may quote any column that the job's user could read."""
    return job.reads[table] if table in job.reads and not job.stale else job.visible.get(table)


def guard_after(old: Entry | None, new: Entry, user: str, private: bool) -> Guard:
    """The guard of a table that is added or uploaded, perhaps in place of `old`.

    It stays the same table, with its owner and grants, if files replace files or an uploader
    replaces their own rows. But new private rows do not close the jobs that read shared ones.
    """
    if old is None or old.uploader != new.uploader:
        return Guard(secrets.token_hex(8), user, private)
    if private and not old.guard.private and old.is_lookup and old.lookup != new.lookup:
        return Guard(secrets.token_hex(8), user, private)
    return Guard(old.guard.id, old.guard.owner if old.guard.private else user, private)


def may_change(caller: Caller, entry: Entry) -> bool:
    if entry.guard.private:
        return caller.manages_all_jobs or caller.user == entry.guard.owner
    return caller.manages_cluster or caller.user == entry.uploader
