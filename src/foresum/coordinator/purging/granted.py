"""Grants list columns, and so do their holders' views. Values may name a made table's columns."""

import asyncio

from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import Change, View, revision_of
from foresum.model.catalog.access import Grants
from foresum.model.catalog.entry import TABLES, Entry, grants_key, key_of
from foresum.model.codec import decode, encode, table_from_bytes
from foresum.model.errors import Unavailable
from foresum.model.table import Table

NO_COLUMN = [""]
"""An empty list would say that a view's maker had all of the table."""


async def forget_lost_columns(
    name: str, store: JobStore, blobs: Blobs, archive: Archive | None
) -> None:
    """Those that a purged upload or saved result no longer has."""
    view = store.mirror.records
    revision, columns = revision_of(view, key := key_of(name)), set[str]()
    entry = decode(view[key].value, Entry) if revision else None
    if (entry and (entry.view or not entry.is_written)) or not _trimmed(view, name, columns):
        return
    if entry and entry.table:
        columns = {c.name for c in (await blobs.versions.load(entry.table, Table)).layout.columns}
    elif entry and entry.lookup:
        rows = await asyncio.to_thread(table_from_bytes, await blobs.get(entry.lookup))
        columns = set(rows.column_names)
    elif not (archive and name.lower() in await archive.ever_made()):
        return

    def rule(view: View) -> Change | None:
        if revision_of(view, key) != revision:
            raise Unavailable(f"{name} has changed meanwhile")
        return _trimmed(view, name, columns)

    while change := rule(view):
        await store.settle(rule)
        if key in change.put:
            return


def _trimmed(view: View, name: str, columns: set[str]) -> Change | None:
    """One view, or else the grants. Their entry is written with them, as it is by a grant."""
    own = key_of(name)
    expect = {own: revision_of(view, own)}
    for key in (key for key in view if key.startswith(TABLES)):
        entry = decode(view[key].value, Entry)
        if not (entry.view and (had := entry.view.granted.get(name.lower()))):
            continue
        if (kept := [each for each in had if each in columns] or NO_COLUMN) != had:
            new = replace(entry.view, granted=entry.view.granted | {name.lower(): kept})
            put = {key: encode(replace(entry, view=new))}
            return Change(expect | {key: view[key].revision}, put)
    if own not in view or (record := view.get(grants_key(name))) is None:
        return None
    grants, others = decode(record.value, Grants), []
    for grant in grants.others:
        if grant.columns is None:
            others.append(grant)
        elif left := tuple(filter(columns.__contains__, grant.columns)):
            others.append(replace(grant, columns=left))
    if tuple(others) == grants.others:
        return None
    stored = encode(replace(grants, others=tuple(others)))
    return Change(expect, {own: view[own].value, grants_key(name): stored})
