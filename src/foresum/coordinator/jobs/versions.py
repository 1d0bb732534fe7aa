"""The versions of tables by which an isolated transaction is checked: see `postgres.isolation`.

A version changes with a table's rows or a view's query, and not with its synopses or grants.
"""

from collections.abc import Callable, Mapping
from hashlib import sha256

from foresum.coordinator.access.rules import is_given
from foresum.ledger import View as Records
from foresum.ledger import revision_of
from foresum.model.catalog.access import Caller, Uncommitted
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.errors import Fenced
from foresum.model.job import Job
from foresum.model.messages.transactions import OF_FILES, changed, is_of_files

Stored = Callable[[str], Entry | None]


def version_of(entry: Entry | None) -> str:
    if entry is None:
        return ""
    if not entry.is_written:
        return f"{OF_FILES}{entry.lineage} {entry.version}"
    rows = entry.view.sql if entry.view else entry.source if entry.folders else entry.lookup
    return sha256(f"{entry.birth} {rows}".encode()).hexdigest()[:24]


def versions_pinned(caller: Caller, entries: Mapping[str, Entry], stored: Stored) -> dict[str, str]:
    """A table that the transaction has written counts by the version beneath those writes, and
    one that it has renamed by those of its former names too."""
    held = caller.uncommitted or Uncommitted()
    own = {name.lower() for step in held.lasting for name in step.change.names}
    versions = {
        name: version_of(stored(name) if name in own else entry)
        for name, entry in ((name.lower(), entry) for name, entry in entries.items())
        if not (is_given(name) or name in held.temporary)
    }
    for change in (step.change for step in reversed(held.lasting)):
        if change.verb == "rename" and change.to.lower() in versions:
            versions[change.name.lower()] = version_of(stored(change.name))
    return versions


def versions_read(job: Job, stored: Stored) -> dict[str, str]:
    """A job that has moved may have read any version since, which no other is known to have."""
    return {
        name: f"{each} {job.id}" if job.moves and version_of(stored(name)) != each else each
        for name, each in job.versions.items()
    }


def unchanged(records: Records, read: Mapping[str, str], stored: Stored) -> dict[str, int]:
    """What a commit must expect. Files that have come since can count as coming after it."""
    written = {name: version for name, version in read.items() if not is_of_files(version)}
    for name, version in written.items():
        if version_of(stored(name)) != version:
            raise Fenced(changed(name))
    return {key: revision_of(records, key) for key in map(key_of, written)}
