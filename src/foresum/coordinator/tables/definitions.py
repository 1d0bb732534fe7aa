"""The catalog's side of CREATE VIEW and DROP. Each is one attempt at a call, as any other write.

A view is an entry with a query and no rows. So it shares the tables' names, their limit on uploads,
their order of writes and their backups. It is shared, and gives nobody a right that they lacked.
"""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from foresum.coordinator.access.guards import guard_after
from foresum.coordinator.access.rules import Access
from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry, View
from foresum.model.errors import Fenced, NotFound, QueryError, TableError
from foresum.model.sql.statements import BY_SQL, Change


class Definitions:
    def __init__(
        self,
        entries: Entries,
        access: Access,
        admit: Callable[[Entry | None, str], Awaitable[dict[str, int]]],
    ) -> None:
        """`admit` counts an upload."""
        self._entries, self._access, self._admit = entries, access, admit

    def is_needed(self, change: Change, caller: Caller, old: Entry | None) -> bool:
        """Whether there is anything to do. Raises if it may not be done."""
        if old is None:
            if change.verb == "drop" and not change.is_lenient:
                raise NotFound(f"there is no {change.kind} {change.name}")
            return change.verb == "create"
        self._access.require_table(caller, old, "read")
        if change.verb == "create" and not (change.replaces or caller.has_dropped(old.name)):
            if change.is_lenient:
                return False
            raise TableError(f"there is already a {old.kind} {old.name}. Write CREATE OR REPLACE")
        if old.kind != change.kind:
            raise TableError(f"{old.name} is a {old.kind}, and not a {change.kind}")
        if not old.is_lookup:  # a tool's stray statement must not cost a table its synopses
            raise QueryError(f"{old.name} is a table of files. {BY_SQL}: use `foresum tables`")
        self._access.require_table(caller, old, "drop" if change.verb == "drop" else "replace")
        return True

    async def apply(
        self, attempt: Attempt, change: Change, view: View | None, caller: Caller
    ) -> None:
        """Store the view, or drop what the change names."""

        async def step() -> None:
            old, revision = await self._entries.read(change.name)
            if not self.is_needed(change, caller, old):
                raise Fenced(f"{change.name} has been written meanwhile")
            if view is None:
                return await attempt.commit(None, revision)
            counted = await self._admit(old, caller.user)
            old = None if caller.has_dropped(change.name) else old
            blank = Entry(name=change.name, uploader=caller.user, kinds=())
            guard = guard_after(old, blank, caller.user, bool(old and old.guard.private))
            version = old.version + 1 if old else 1
            made = replace(view, granted=self._access.granted_beneath(caller, view))
            beneath = self._access.beneath(view.reads)
            made = replace(made, was_shared=not any(each.guard.private for each in beneath))
            new = replace(blank, view=made, guard=guard, version=version)
            return await attempt.commit(new, revision, None, counted)

        await attempt.run(step)
