"""Who may read and change what. Every call of every client is decided here, and only here.

A shared table is read by anyone with a token. A private one is read by its owner, by operators and
by those granted it, by name or through a group, in whole or in some columns. A job is read by those
who may read all the columns that it reads, as the grants stand now. So a revoke also closes the
jobs that came before it, and reuse needs no rule of its own: whoever may submit a job may read the
one that it copies.

A job outlives its tables, so it carries their guards. Their ids lead to the tables' grants,
whatever their names are by then. If a private table is dropped, or replaced by someone else's, its
grants go with it, and only its owner and operators read its jobs. If it was once shared, its guard
stays in the ledger for good, to keep closed the jobs from that time.

What is not known is not allowed. An earlier release left no trace of a table that it dropped, which
may have been private by then. So each job on such a table is left to its own user and operators.

Nothing here waits. `service.dispatch` applies it, and catches up with the ledger for it.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from difflib import get_close_matches
from functools import cache, lru_cache, partial
from itertools import chain, islice, pairwise
from typing import Literal

from cachetools import LRUCache, cached
from msgspec.structs import replace

from foresum.coordinator.access.had_sources import HadSources
from foresum.coordinator.access.identity import guard_under, id_made_by, id_of, live_name, names_had
from foresum.coordinator.access.job_tables import tables_of
from foresum.engine import quote
from foresum.ledger import View, decoded, keys_under
from foresum.model.caching import digest_of
from foresum.model.catalog.access import (
    EVERYONE,
    UNCOMMITTED,
    Caller,
    Grant,
    Grants,
    Guard,
    Seen,
    Source,
)
from foresum.model.catalog.entry import (
    TABLES,
    Entry,
    closed_key,
    closed_key_by_name,
    grants_key,
    key_of,
)
from foresum.model.catalog.entry import View as StoredView
from foresum.model.codec import decode
from foresum.model.errors import Denied, NotFound, QueryError
from foresum.model.job import ColumnsByTable, Job
from foresum.model.messages.service import JobAction
from foresum.model.sql.lexing import statements
from foresum.model.sql.statements import read_statement
from foresum.sql.syntax.parse import GIVEN_SCHEMAS, table_key

TableAction = Literal["read", "refresh", "replace", "drop", "share"]
Allowed = frozenset[str] | None
"""Of a table's columns. None is all."""
NOTHING = frozenset[str]()
AUDIT = "system.audit"
SPELLS_TYPES = re.compile(r"(?i)typeof|\b(describe|desc\s+select|show|summarize)\b")
UNTRACED = "untraced"
"""The id of no table, so that no grant holds for it."""
COMPARED = 64


class _NoTable(NotFound):
    """Its hint is worked out only if it is shown. Most are suppressed."""

    def __init__(self, message: str, hint: Callable[[], str] = str) -> None:
        super().__init__(message)
        self._hint = cache(hint)

    def __str__(self) -> str:
        return super().__str__() + self._hint()


class Access:
    def __init__(self, view: View) -> None:
        self._view = view

    def tables(self, caller: Caller) -> list[Entry]:
        """Those that the caller may read, by name."""
        return list(self._readable(caller, sorted(keys_under(self._view, TABLES))))

    def _readable(self, caller: Caller, keys: Iterable[str]) -> Iterator[Entry]:
        entries = (decoded(self._view, key, Entry) for key in keys)
        readable = (each for each in entries if self._may_read(caller, each.name, each.guard))
        return (entry for entry in readable if self.may_know(caller, entry))

    def _hint(self, caller: Caller, name: str) -> str:
        """Only the names that share the most pairs of letters with it are compared in full."""
        pairs, keys = set(pairwise(key_of(name))), sorted(keys_under(self._view, TABLES))
        keys.sort(key=lambda key: len(pairs.symmetric_difference(pairwise(key))))
        names = [entry.name for entry in islice(self._readable(caller, keys), COMPARED)]
        return "".join(f". Did you mean {near}?" for near in get_close_matches(name, names, 1))

    def may_know(self, caller: Caller, entry: Entry) -> bool:
        """A view's query and columns are for its maker, and those who may read all beneath it."""
        if not entry.view or caller.user == entry.uploader or caller.manages_all_jobs:
            return True
        due = [*entry.view.reads, *entry.view.mentions]
        for name in due:
            if is_given(name):
                if name == AUDIT:
                    return False
            elif (beneath := self.entry(name)) is None or self.columns(caller, beneath) is not None:
                return False
            elif view := beneath.view:
                due += {*view.reads, *view.mentions}.difference(due)
        return True

    def beneath(self, names: Iterable[str]) -> list[Entry]:
        """Those that are stored, and what their views read. An upload hides no system table."""
        entries, due = list[Entry](), list(names)
        for name in due:
            if not is_given(name) and (entry := self.entry(name)):
                entries.append(entry)
                due += set(entry.view.reads if entry.view else ()).difference(due)
        return entries

    def is_named_by_rows(self, sql: str, reads: Iterable[str]) -> bool:
        """Whether a query's columns can be found only by reading rows, whose values name them."""
        return any(map(finds_values, [sql, *(e.view.sql for e in self.beneath(reads) if e.view)]))

    def guards_of(self, caller: Caller, names: Iterable[str]) -> dict[str, Guard]:
        """For a job that names these and does not read them. What is not stored is private."""
        stored = self.beneath(names := list(names))
        names += chain(*(entry.view.reads for entry in stored if entry.view))
        guards = {
            name: given_guard(name, caller, ()) if is_given(name) else _untraced(caller.user)
            for name in names
            if is_given(name) or self.entry(name) is None
        }
        return guards | {entry.name: entry.guard for entry in stored}

    def granted_beneath(self, caller: Caller, view: StoredView) -> dict[str, list[str]]:
        given = ((e.name.lower(), self.columns(caller, e)) for e in self.beneath(view.reads))
        return {name: sorted(columns) for name, columns in given if columns is not None}

    def is_as_made(self, caller: Caller, entry: Entry) -> bool:
        """Whether the caller made the view, and with the very columns that they have now."""
        view = entry.view if entry.uploader == caller.user else None
        return view is not None and view.granted == self.granted_beneath(caller, view)

    def may_know_plan(self, caller: Caller, job: Job) -> bool:
        """It has the text of each view that the job reads, as that was."""
        if caller.manages_all_jobs or not (job.written and " (view)" in job.request.sql):
            return True
        owners = {quote(f"{table_key(name)} (view)"): g.owner for name, g in job.guards.items()}
        if {owner for cte, owner in owners.items() if cte in job.request.sql} == {caller.user}:
            return True
        views = [entry for name in job.guards if (entry := self.entry(name)) and entry.view]
        return not self.is_limited(caller, job) and all(self.may_know(caller, v) for v in views)

    def table(self, caller: Caller, name: str) -> Entry:
        """The table, if the caller may read it."""
        if (entry := self.entry(name)) is None:
            raise _NoTable(f"there is no table {name}", partial(self._hint, caller, name))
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
        return all(self._may_see(caller, seen) for seen in seen_in(job))

    def is_limited(self, caller: Caller, job: Job) -> bool:
        """Whether any of its tables has columns that the caller may not read."""
        return len(self.read_whole(caller, job)) < len(tables_of(job))

    def read_whole(self, caller: Caller, job: Job) -> list[str]:
        """Those of its tables of which the caller may read every column."""
        tables = tables_of(job)
        return [name for name, guard in tables if self._allowed_pinned(caller, name, guard) is None]

    def grants_to_keep(self, old: Entry, job: Job) -> tuple[tuple[Source, ...], list[Grant]]:
        """The `made_from` and the grants of the table that a job makes in place of `old`.

        A grant passes on only the private columns that the table was made from when it was given.
        """
        name, private = old.name.lower(), self.private_sources(job)
        others = [seen for seen in private if not _is_of(old, seen)]
        new = _not_yet_in(self._view, old, job, others)
        grants = self._granted(old.name, old.guard).values()
        kept = [g for g in grants if all(self._may_see(_holder(g), seen) for seen in new)]
        had = old.made_from if len(others) < len(private) else ()
        return made_from(self._view, name, job, others, had), kept

    def would_show(self, old: Entry, job: Job, caller: Caller) -> bool:
        """Whether an edit would give any reader of the table what they may not read."""
        others = [seen for seen in self.private_sources(job) if not _is_of(old, seen)]
        if others and not old.guard.private:
            return True
        readers = list(self._granted(old.name, old.guard).values())
        readers += [Grant(old.guard.owner)] * (old.guard.owner != caller.user)
        new = _not_yet_in(self._view, old, job, others)
        return not all(self._may_see(_holder(each), seen) for each in readers for seen in new)

    def private_sources(self, job: Job) -> list[Seen]:
        """The tables that it reads which were private at submit, or have been since.

        Why one is stale is told by the job, and is no part of its rows. Nor are its loans,
        unless it may spell out a type.
        """
        tokens = (
            chain(*statements(job.request.sql))
            if job.loans and SPELLS_TYPES.search(job.request.sql)
            else ()
        )
        words = " ".join(token.text for token in tokens if token.kind != "string")
        loans = job.loans if SPELLS_TYPES.search(words) else ()
        sources = seen_in(replace(job, makes=None, stale=(), loans=loans))
        sources = (seen for seen in sources if seen.guard.id != UNCOMMITTED)  # it shows its own
        return [seen for seen in sources if self._in_force(seen.table, seen.guard).private]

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
        return decoded(self._view, key, Entry) if (key := key_of(name)) in self._view else None

    def _granted(self, name: str, guard: Guard) -> Mapping[tuple[str, str], Grant]:
        now = live_name(self._view, id_of(name, guard), name)
        record = self._view.get(grants_key(now)) if now else None
        live = guard_under(self._view, now) if now else None
        return _by_grantee(record.value, live.id) if record and live else {}

    def _live_guard(self, name: str, pinned: Guard) -> Guard | None:
        """That of the same table, whatever its name is now."""
        now = live_name(self._view, id_of(name, pinned), name)
        return guard_under(self._view, now) if now else None

    def _may_see(self, caller: Caller, seen: Seen) -> bool:
        if (allowed := self._allowed_pinned(caller, seen.table, seen.guard)) is None:
            return True
        live = self._live_guard(seen.table, seen.guard)
        if live and live.renames != seen.guard.renames:
            return False
        return bool(allowed) and seen.columns is not None and allowed.issuperset(seen.columns)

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
        if pinned.private:  # an earlier release gave the audit log to whoever was an operator
            return Guard(name, private=True) if name == AUDIT else pinned
        keys = closed_key(id_of(name, pinned), pinned.era), closed_key_by_name(name, pinned)
        later = [decode(self._view[key].value, Guard) for key in keys if key in self._view]
        if (live := self._live_guard(name, pinned)) and live.era == pinned.era:
            later.append(live)
        if later:
            return max(later, key=lambda guard: guard.private)
        return pinned if pinned.is_traced else _untraced(pinned.owner)


def _untraced(owner: str) -> Guard:
    return Guard(UNTRACED, owner, private=True)


@cached(LRUCache(1024), key=digest_of)
def finds_values(sql: str) -> bool:
    """Whether it has a PIVOT with a name for its list, as `read_statement` gives one with none."""
    with suppress(QueryError):
        tokens = chain(*statements(read_statement(sql).query)) if "pivot" in sql.lower() else ()
        words = [token.text.lower() for token in tokens]
        starts = (at for at, word in enumerate(words) if word in ("pivot", "pivot_wider"))
        starts = (at for at in starts if not at or words[at - 1] not in ("as", "."))
        return any(_names_its_list(words[at:]) for at in starts)
    return False


def _names_its_list(words: list[str]) -> bool:
    depth, of_lists = 0, -1
    for word, following in pairwise(words):
        if (depth := depth + (word == "(") - (word == ")")) < 0:
            break
        if of_lists < 0 and (word, depth) in (("on", 0), ("for", 1)):
            of_lists = depth
        elif depth < of_lists:
            of_lists = -1
        elif word == "in" and depth == of_lists and following != "(":
            return True
    return False


def is_given(name: str) -> bool:
    """Whether it names a table that is made for each caller at submit."""
    schema, dot, _ = name.partition(".")
    return bool(dot) and schema in GIVEN_SCHEMAS


def given_guard(name: str, caller: Caller, shown: Iterable[Seen]) -> Guard:
    """Its rows are read only by one who could be given them now. They tell of what is `shown`."""
    if caller.manages_all_jobs:
        return Guard(name, private=True)
    columns: dict[tuple[str, Guard], set[str] | None] = {}
    for seen in shown:
        if not (seen.guard.private and seen.guard.owner == caller.user):
            known = columns.get(key := (seen.table, seen.guard), set())
            columns[key] = (
                None if known is None or seen.columns is None else {*known, *seen.columns}
            )
    shows = (Seen(*key, c if c is None else tuple(sorted(c))) for key, c in columns.items())
    return Guard(name, caller.user, private=True, shows=tuple(shows))


def made_from(
    view: View, name: str, job: Job, sources: Iterable[Seen], besides: Iterable[Source] = ()
) -> tuple[Source, ...]:
    """With all that went into any of them that a query made, as the job read it."""
    found = set(besides)
    for seen in sources:
        found.update(_sources(view, seen, job), seen.made_from)
    return tuple(sorted(each for each in found if each.table != name.lower()))


def _sources(view: View, seen: Seen, job: Job) -> set[Source]:
    """A count of its rows is the empty name, and a mere mention is `*`. Unknown columns are marked
    with their job, so that they stand for no others."""
    unknown = f"*{id_made_by(job)}" if seen.is_unlisted else "*"
    columns = [unknown] if seen.columns is None else ["", *seen.columns]
    guard, id = seen.guard, id_of(seen.table, seen.guard)
    return {
        Source(table, guard.owner, name, guard.renames if name else 0, id)
        for table in {seen.table.lower(), *names_had(view, id)}
        for name in columns
    }


def _is_of(table: Entry, seen: Seen) -> bool:
    """Another table may have had its name earlier in the transaction."""
    return id_of(seen.table, seen.guard) == id_of(table.name, table.guard)


def _not_yet_in(view: View, table: Entry, job: Job, sources: list[Seen]) -> list[Seen]:
    """Those that would bring it private columns which it has not been made from."""
    had_name = (seen for seen in sources if seen.table.lower() == table.name.lower())
    had = HadSources(view, table.made_from)
    return [
        *had_name,
        *(s for s in sources if not had.cover(made_from(view, table.name, job, [s]))),
    ]


def _holder(grant: Grant) -> Caller:
    """One who has only what goes with its grantee. No user's name has a NUL."""
    return Caller(grant.user or "\0", False, False, groups=frozenset(filter(None, [grant.group])))


def seen_in(job: Job) -> Iterator[Seen]:
    for name, guard in tables_of(job):
        columns = _columns_read(job, name.lower())
        is_unlisted = columns is None and _may_be_pinned(job, name)
        yield Seen(name, guard, columns, job.made_from.get(name.lower(), ()), is_unlisted)
        for seen in guard.shows:
            if seen.is_beneath:
                yield Seen(seen.table, seen.guard, columns, seen.made_from, is_unlisted)
            else:
                yield seen


def _may_be_pinned(job: Job, name: str) -> bool:
    """A job names its main table only in its `reads`."""
    named = {each.lower() for each in (*job.lookups, *job.others)}
    is_main_unlisted = bool(job.table) and job.reads.keys() <= named
    return is_main_unlisted or name.lower() in named or name.lower() in job.reads


@lru_cache(maxsize=1024)
def _by_grantee(stored: bytes, guard: str) -> Mapping[tuple[str, str], Grant]:
    grants = decode(stored, Grants)
    return {grant.grantee: grant for grant in grants.all} if grants.guard == guard else {}


def _columns_read(job: Job, table: str) -> tuple[str, ...] | None:
    """None is all. Why a table is stale may quote any column that the job's user could read."""
    if table not in job.reads or job.stale:
        return job.visible.get(table)
    taken = (loan for loan in job.loans if _reads_any(job, loan.takers))
    return *job.reads[table], *(column for loan in taken for column in loan.givers.get(table, ()))


def _reads_any(job: Job, columns: ColumnsByTable) -> bool:
    return any(not {*own}.isdisjoint(job.reads.get(table, own)) for table, own in columns.items())


def may_change(caller: Caller, entry: Entry) -> bool:
    if entry.guard.private:
        return caller.manages_all_jobs or caller.user == entry.guard.owner
    return caller.manages_cluster or caller.user == entry.uploader
