"""Grants and jobs list columns by name, and a lake can pass a name from one column to another."""

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.access import Grants
from foresum.model.catalog.entry import Entry, grants_key
from foresum.model.codec import decode, encode
from foresum.model.table import Table
from foresum.tables.lakes.evolution import former_names


async def with_renames(
    entries: Entries, entry: Entry, before: Table, after: Table
) -> tuple[Entry, dict[str, bytes]]:
    """The entry to commit, and each grant, less the names that hidden or new columns have taken.

    Call it after reading the entry's revision, which any change to the grants also raises.
    """
    had, has = ({column.name for column in table.layout.columns} for table in (before, after))
    former = former_names(before, after)
    if not (before.field_ids and after.field_ids):  # the others are known only by their names
        former = {name: name for name in had.difference(former.values())} | former
    if any(former.get(name) != name for name in had):
        entry = replace(entry, guard=replace(entry.guard, renames=entry.guard.renames + 1))
    elif not after.field_ids or has <= had:
        return entry, {}
    if (record := await entries.ledger.get(key := grants_key(entry.name))) is None:
        return entry, {}
    former = dict.fromkeys(has, "") | former
    grants, kept = decode(record.value, Grants), []
    for grant in grants.others:
        if grant.columns is None:
            kept.append(grant)
        elif columns := tuple(c for c in grant.columns if former.get(c, c) in grant.columns):
            kept.append(replace(grant, columns=columns))
    return entry, {key: encode(replace(grants, others=tuple(kept)))}
