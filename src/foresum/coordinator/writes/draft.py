"""The catalog as some steps would leave it. Nothing here waits, or writes to the ledger."""

import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Literal

from msgspec.structs import replace

from foresum.coordinator.access import identity, tenures
from foresum.coordinator.access.guards import guard_after, left_behind
from foresum.coordinator.access.rules import Access, made_from, may_change, seen_in
from foresum.coordinator.catalog import quotas, receipts
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.jobs.purged_jobs import origins_of
from foresum.coordinator.jobs.rules import JOB
from foresum.coordinator.writes import sources as bounded
from foresum.ledger import Change as Commit
from foresum.ledger import Record, keys_under, revision_of
from foresum.ledger import View as Records
from foresum.model.catalog.access import UNCOMMITTED, Caller, Grants, Guard, Seen, Source
from foresum.model.catalog.entry import (
    RENAMED,
    RIGHTS,
    TABLES,
    TENURES,
    Entry,
    View,
    former_key,
    grants_key,
    key_of,
    tenure_key,
)
from foresum.model.catalog.schemas import SCHEMAS, Schema, is_reserved, key_above, schema_key
from foresum.model.codec import decode, encode
from foresum.model.errors import Denied, Fenced, NotFound, QueryError, Refused, TableError
from foresum.model.job import Job
from foresum.model.sql.change import Change
from foresum.model.sql.statements import BY_SQL

Reach = Literal["idle", "rows", "whole"]
"""How much of a table its steps have changed, from the least."""


class Overlay(Mapping[str, Record]):
    """A view with some records changed. Each of the others stays as it was when first read."""

    def __init__(self, base: Records) -> None:
        self.base = base
        self.read: dict[str, Record | None] = {}
        self.written: dict[str, bytes | None] = {}
        self._listed: dict[tuple[str, str], set[str]] = {}

    def before(self, key: str) -> Record | None:
        return self.read.setdefault(key, self.base.get(key))

    def write(self, key: str, value: object) -> None:
        self.before(key)
        self.written[key] = None if value is None else encode(value)

    def under(self, kind: str, prefix: str = "") -> list[str]:
        """`kind` is a constant, with which any `prefix` begins."""
        place = kind, prefix or kind
        stored = self._listed.setdefault(place, self._stored(*place))
        keys = {*stored, *(key for key in self.written if key.startswith(place[1]))}
        return sorted(key for key in keys if key in self)

    def has_other_keys(self) -> bool:
        """Whether any has come or gone under a prefix that it has listed."""
        return any(self._stored(*place) != keys for place, keys in self._listed.items())

    def _stored(self, kind: str, prefix: str) -> set[str]:
        return {key for key in keys_under(self.base, kind) if key.startswith(prefix)}

    def __getitem__(self, key: str) -> Record:
        if value := self.written.get(key):
            return Record(value, 0)
        if key in self.written or (record := self.before(key)) is None:
            raise KeyError(key)
        return record

    def __iter__(self) -> Iterator[str]:
        return (
            key for key in {*self.base, *self.written} if self.written.get(key, b"") is not None
        )

    def __len__(self) -> int:
        return sum(1 for _ in self)


class Draft:
    def __init__(
        self, records: Records, caller: Caller, room: quotas.Quotas, hidden: str = ""
    ) -> None:
        """`hidden` is a temporary table, which has nothing to do with a stored one of its name."""
        self._records, self.caller, self._quotas, self._hidden = records, caller, room, hidden
        self._committed = Access(records)
        self.clear()

    def clear(self) -> None:
        self.view = Overlay(self._records)
        if self._hidden:
            self.view.read |= dict.fromkeys((key_of(self._hidden), grants_key(self._hidden)))
        self.access = Access(self.view)
        self.reach: dict[str, Reach] = {}
        """Of each name that it writes, in lower case."""
        self.sources: dict[str, int] = {}
        """Its jobs, and the marks of the tables whose guards it has gone by, at their revisions."""
        self.rights = revision_of(self._records, RIGHTS)
        self.schema_names: set[str] = set()
        """Of those that it changes, as in `Change.dated`."""
        self._shows = defaultdict[str, list[Seen]](list)
        self._idle_drops: set[str] = set()

    def entry(self, name: str) -> Entry | None:
        return self.access.entry(name)

    def stored(self, name: str) -> Entry | None:
        """As it was before any step."""
        record = self.view.before(key_of(name))
        return record and decode(record.value, Entry)

    def schema(self, key: str) -> Schema | None:
        return decode(self.view[key].value, Schema) if key in self.view else None

    def schemas(self) -> dict[str, Schema]:
        return {key: decode(self.view[key].value, Schema) for key in self.view.under(SCHEMAS)}

    def has_changed(self, name: str) -> bool:
        return key_of(name) in self.view.written

    def guard_of(self, name: str) -> Guard:
        """For the caller's own jobs. They stay closed to whoever loses what it was made from."""
        return Guard(UNCOMMITTED, self.caller.user, True, shows=tuple(self._shows[name.lower()]))

    def is_needed(self, change: Change) -> bool:
        """Whether there is anything to do. Raises if it may not be done."""
        if change.kind == "schema":
            return self._is_schema_needed(change)
        for name in change.names:
            key_of(name)
        if (old := self.entry(change.name)) is None:
            if change.verb != "create" and not change.is_lenient:
                raise NotFound(f"there is no {change.kind} {change.name}")
            if change.verb == "create" and not change.is_temporary:
                self._require_place(change, change.name)
            return change.verb == "create"
        self.access.require_table(self.caller, old, "read")
        if change.verb == "create" and not change.replaces:
            if change.is_lenient:
                return False
            raise TableError(f"there is already a {old.kind} {old.name}. Write CREATE OR REPLACE")
        if old.kind != change.kind and change.tag != "ALTER TABLE":
            raise TableError(f"{old.name} is a {old.kind}, and not a {change.kind}")
        if not old.is_written:  # a tool's stray statement must not cost a table its synopses
            raise QueryError(f"{old.name} is a table of files. {BY_SQL}: use `foresum tables`")
        action: Literal["drop", "replace"] = "drop" if change.verb == "drop" else "replace"
        self.access.require_table(self.caller, old, action)
        if change.verb not in ("create", "drop") and old.kinds is None:
            raise TableError(f"an early release stored {old.name}. Make or upload it again first")
        if change.verb == "rename":
            self._require_free(change)
        return True

    def pass_over(self, change: Change) -> None:
        """It changes nothing. If its caller could have, it still shuts out their older calls."""
        for name in change.names[:1]:
            self.reach.setdefault(name.lower(), "idle")
            self._idle_drops.update([name.lower()] * (change.verb == "drop"))

    def create_table(self, blank: Entry, job: Job) -> None:
        """`blank` has its rows. What came from a private table stays so."""
        caller, name, old = self.caller, blank.name, self.entry(blank.name)
        private = self._private_sources(job)
        is_private = bool(private) or not caller.is_everyone
        guard = guard_after(old, blank, caller.user, is_private, identity.id_made_by(job))
        sources = made_from(self.view, name, job, private)
        if old and old.guard.id == guard.id:
            sources, grants = self.access.grants_to_keep(old, job)
            self.view.write(grants_key(name), Grants.of(guard.id, grants))
        birth = f"{job.id} {job.submitted}"
        new = replace(blank, version=old.version + 1 if old else 1, guard=guard, birth=birth)
        self._shows[name.lower()] = _seen(job)
        self._put(
            name, self._with_sources(new, sources, tenures.of_rows(job.origins), job), "whole"
        )

    def require_editable(self, old: Entry, job: Job) -> None:
        """Whoever may read the table must have been able to read all that goes into it."""
        self._private_sources(job)
        if not self._hidden and self.access.would_show(old, job, self.caller):
            raise Denied(
                f"the statement reads private data that others who can read {old.name} may not. "
                f"Grant them that, or take {old.name} from them"
            )

    def edit(self, old: Entry, new: Entry, job: Job) -> None:
        sources = made_from(self.view, old.name, job, self._private_sources(job), old.made_from)
        origins = tenures.merged(old.origins or {}, tenures.of_rows(job.origins))
        self._show(old.name, old, _seen(job))
        new = self._with_sources(replace(new, version=old.version + 1), sources, origins, job)
        self._put(old.name, new, "rows")

    def create_view(self, name: str, view: View) -> None:
        """A view is shared, and gives nobody a right that they lacked."""
        beneath, caller, old = self.access.beneath(view.reads), self.caller, self.entry(name)
        self._require_no_circle(name, view)
        blank = Entry(name=name, uploader=caller.user, kinds=())
        guard = guard_after(old, blank, caller.user, bool(old and old.guard.private))
        view = replace(view, granted=self.access.granted_beneath(caller, view))
        view = replace(view, was_shared=not any(each.guard.private for each in beneath))
        version = old.version + 1 if old else 1
        self._put(name, replace(blank, view=view, guard=guard, version=version), "whole")

    def drop(self, name: str) -> None:
        self._put(name, None, "whole")
        self._shows.pop(name.lower(), None)
        self.view.write(grants_key(name), None)

    def rename(self, old: Entry, new: Entry) -> None:
        """It keeps its id and its grants. One of an earlier release may now get an id or a birth,
        which tells it from the table that has had the new name."""
        if new.view:
            self._require_no_circle(new.name, new.view)
        else:
            tenure = tenures.current(self.view, old.name.lower())
            origins = origins_of(self.view.base, {old.name: old}, makes=True, leaves=tenure)
            new = replace(new, origins=origins)
        id, record = identity.id_of(old.name, old.guard), self.view.get(grants_key(old.name))
        new = replace(new, guard=replace(old.guard, id=id), birth=old.birth or id)
        grants = decode(record.value, Grants) if record else None
        is_current = grants and grants.guard == old.guard.id
        self._show(new.name, old, self._shows[old.name.lower()])
        self.drop(old.name)
        self._note_names(id, old, new.name.lower())
        self.view.write(
            grants_key(new.name), replace(grants, guard=id) if grants and is_current else None
        )
        self._put(new.name, new, "whole")

    def change_schema(self, change: Change) -> None:
        key = schema_key(change.name)
        self.schema_names.update(change.dated)
        if change.verb == "create":
            return self.view.write(key, Schema(change.name, change.to or self.caller.user))
        if change.verb == "limit" and (old := self.schema(key)):
            return self.view.write(key, replace(old, **dict(change.quota)))
        for entry in self._within(change.name):
            self.is_needed(Change("drop", "view" if entry.view else "table", entry.name))
            self.drop(entry.name)
        return self.view.write(key, None)

    def require_room(self) -> Commit:
        """Gives its commit's claim on the quotas, by the mirror as it now is."""
        names = [name for name in self.reach if self.has_changed(name)]
        pairs = [(self.stored(name), self.entry(name)) for name in names]
        is_growing = any(new and not (old and _covers(old, new)) for old, new in pairs)
        is_of_schemas = any(key.startswith(SCHEMAS) for key in self.view.written)
        if not (is_growing or is_of_schemas):
            return Commit({}, {})
        gone, new = (
            [each for each in side if each] for side in zip(*pairs, (None, None), strict=True)
        )
        return self._quotas.claim(gone, new, self._schema_now, is_of_schemas)

    def _schema_now(self, key: str) -> Schema | None:
        return self.schema(key) if key in self.view.written else self._quotas.schema(key)

    def turn(self, call: Call) -> Commit:
        """What a commit needs, to follow in order the other calls on that name."""
        name, records, old = call.table.lower(), self.view.base, self.stored(call.table)
        if self.reach[name] == "rows":
            return receipts.take_turn_to_edit(records, call)
        if self.reach[name] == "whole":
            ended = receipts.end_intents(records, call, is_drop=False)
            return receipts.together(receipts.take_turn(records, call), ended)
        with suppress(Fenced, Refused):
            turn = receipts.take_turn(records, call, old is None or may_change(self.caller, old))
            if name in self._idle_drops:
                return receipts.together(turn, receipts.end_intents(records, call, is_drop=True))
            return turn
        return Commit({}, {})

    def as_commit(self) -> Commit:
        """A table's grants are written only with its entry, so they need not be expected."""
        read, written = self.view.read, self.view.written
        keys = {*map(key_of, self.reach), *map(key_above, self.reach), *written}
        keys = {key for key in keys if key in read and key.startswith((TABLES, SCHEMAS, TENURES))}
        expect = {key: record.revision if (record := read[key]) else 0 for key in keys}
        put = {key: value for key, value in written.items() if value}
        changed = list(filter(self.has_changed, self.reach))
        entries = list(map(self.entry, changed))
        for name in changed:
            put |= left_behind(self.stored(name), *entries)
        gone = tuple(key for key, value in written.items() if value is None and read[key])
        return Commit(expect, put, gone)

    def is_outdated(self) -> bool:
        """Whether a record that it went by has been written since."""
        read, base = self.view.read.items(), self._records
        is_changed = any(base.get(key) != record for key, record in read)
        return is_changed or self.view.has_other_keys()

    def _within(self, schema: str) -> list[Entry]:
        keys = self.view.under(TABLES, key_of(f"{schema}."))
        return [decode(self.view[key].value, Entry) for key in keys]

    def _put(self, name: str, entry: Entry | None, reach: Reach) -> None:
        self.view.write(key_of(name), entry)
        self.reach[name.lower()] = "whole" if self.reach.get(name.lower()) == "whole" else reach

    def _note_names(self, id: str, old: Entry, name: str) -> None:
        had = {held.name: held for held in identity.names_held(self.view, id)}
        for each in old.name.lower(), name:
            now = tenures.current(self.view, each)
            had[each] = had.pop(each, identity.Held(each, now))._replace(last=now)
        self.view.write(RENAMED + id, list(had.values()))
        self.view.write(tenure_key(old.name), had[old.name.lower()].last + 1)
        if identity.is_known_by_name(old):
            former = {old.name.lower(), *identity.former_names(self.view, old.name)}
            former.update(identity.former_names(self.view, name))
            self.view.write(former_key(name), sorted(former - {name}))

    def _with_sources(
        self, new: Entry, sources: tuple[Source, ...], origins: dict[str, float], job: Job
    ) -> Entry:
        if not self._hidden:  # which may have read tables that only the transaction has
            drafted = filter(None, map(self.entry, self.reach))
            origins = bounded.origins(self.view.base, origins, drafted, self.view.written)
            sources = bounded.without_ended_ids(self.view, sources)
        sources = bounded.made_from(self.view.base, sources, job)
        return replace(new, made_from=sources, origins=origins)

    def _show(self, name: str, old: Entry, more: Iterable[Seen]) -> None:
        stored = Seen(old.name, old.guard, None, old.made_from, is_beneath=True)
        own = [] if self.has_changed(old.name) else [stored]
        self._shows[name.lower()] = list(dict.fromkeys([*self._shows[name.lower()], *own, *more]))

    def _private_sources(self, job: Job) -> list[Seen]:
        """There may have been a revoke, and a table may have been made private."""
        self._committed.require_job(self.caller, job, "read")
        self.sources.setdefault(JOB + job.id, revision_of(self._records, JOB + job.id))
        self._go_by(job.guards)
        return self._committed.private_sources(job)

    def _go_by(self, names: Iterable[str]) -> None:
        for mark in map(receipts.mark_key, names):
            self.sources.setdefault(mark, revision_of(self.view.base, mark))

    def _require_no_circle(self, name: str, view: View) -> None:
        """Two views that are replaced at once must not each come to read the other."""
        beneath = list(view.reads)
        for each in beneath:  # with those that are missing, as they may be made meanwhile
            self._go_by([each])
            if (entry := self.entry(each)) and entry.view:
                beneath += set(entry.view.reads).difference(beneath)
        if key_of(name) in map(key_of, beneath):
            raise QueryError(f"The view {name} would read itself.")

    def _require_place(self, change: Change, name: str) -> None:
        schema = self.schema(key_above(name))
        if change.schema and schema is None:
            raise NotFound(f"there is no schema {change.schema}")
        quotas.require_owner(self.caller, schema)

    def _require_free(self, rename: Change) -> None:
        if rename.is_temporary:
            raise QueryError("To rename a temporary table is not supported.")
        if taken := self.entry(rename.to):
            self.access.require_table(self.caller, taken, "read")
            raise TableError(f"there is already a {taken.kind} {taken.name}")
        self._require_place(rename, rename.to)

    def _is_schema_needed(self, change: Change) -> bool:
        name, caller, old = change.name, self.caller, self.schema(schema_key(change.name))
        if change.verb == "create" and change.is_lenient and (old or name.lower() == "public"):
            return False
        if is_reserved(name) or "." in name or not (0 < len(name) <= 63 and name.isprintable()):
            raise QueryError(f"A schema of your own cannot be named {name!r}.")
        if change.verb == "create":
            return self._may_create_schema(change, old)
        if old is None:
            if change.is_lenient:
                return False
            raise NotFound(f"there is no schema {name}")
        if change.verb == "limit":
            self.access.require_operator(caller, "set a schema's quota")
        elif not (caller.user == old.owner or caller.manages_all_jobs):
            raise Denied(f"only {old.owner} may drop the schema {name}")
        elif not change.cascades and self._within(name):
            raise TableError(f"the schema {name} is not empty. Drop its tables, or write CASCADE")
        return True

    def _may_create_schema(self, change: Change, old: Schema | None) -> bool:
        owner, most = change.to or self.caller.user, self._quotas.limits.schemas_per_user
        if old:
            raise TableError(f"there is already a schema {old.name}")
        if owner != self.caller.user:
            self.access.require_operator(self.caller, "create a schema for another user")
        if any(e.uploader != owner for e in self._within(change.name)):
            raise TableError(f"another's table has a name that begins with `{change.name}.`")
        if sum(schema.owner == owner for schema in self.schemas().values()) >= most:
            raise Refused(f"{owner} has the {most} schemas that limits.schemas_per_user allows")
        return True


def _covers(old: Entry, new: Entry) -> bool:
    """Whether the new one takes no more of any quota."""
    is_alike = (old.uploader, old.is_lookup) == (new.uploader, new.is_lookup)
    return is_alike and new.size <= old.size


def _seen(job: Job) -> list[Seen]:
    return [seen for seen in seen_in(replace(job, makes=None)) if seen.guard.id != UNCOMMITTED]


def detached(entry: Entry) -> Entry:
    """For a job to pin. It is of no lineage, so it neither follows its files nor moves."""
    if entry.table is None:
        return entry
    entry = replace(entry, lineage=secrets.token_hex(8), source="", synopsis=None, pinned=True)
    return replace(entry, is_retyped=True, is_deferred=False)
