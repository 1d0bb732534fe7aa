"""Chooses the ended jobs that are past the limits on what is kept.

They expire in the order in which the ledger says they ended. No wall clock is trusted. Those whose
rows a connection holds are not counted.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from foresum.coordinator.catalog import entries
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import Status
from foresum.ledger import View
from foresum.model.config import Limits
from foresum.model.messages.transactions import LEASES


class Kept(NamedTuple):
    """What the ledger kept at one revision. These are copies, so a thread may read them."""

    view: View
    jobs: Mapping[str, Status]
    blobs: Mapping[str, list[str]]
    """Those that each record names."""
    parts: Mapping[str, list[str]]
    """Of each root."""


def excess(kept: Kept, blob_sizes: Mapping[str, int], limits: Limits, horizon: int) -> list[str]:
    """Only jobs that had ended by the revision `horizon`. A shared blob is charged to the newest.

    One that a table still has is charged to none, as deleting jobs would not free it.
    """
    view, most_bytes, sizes = kept.view, limits.kept_mb << 20, dict(blob_sizes)
    sizes |= {k: len(record.value) for k, record in view.items() if k.startswith(rules.SNAPSHOT)}
    if sum(sizes.values()) <= most_bytes and len(kept.jobs) <= limits.kept_jobs:
        return []
    listed = set[str]()

    def unlisted(key: str) -> Iterator[str]:
        """A version's parts are listed once, however many jobs have pinned it."""
        yield key
        for blob in kept.blobs.get(key, ()):
            if blob not in listed:
                listed.add(blob)
                yield blob
                yield from kept.parts.get(blob, ())

    keys_of: dict[str, list[str]] = {}
    for key in view:
        if key.startswith((rules.JOB, rules.SNAPSHOT)):
            keys_of.setdefault(key.split("/")[1], []).append(key)
        elif key.startswith(entries.TABLES):
            sizes |= dict.fromkeys(unlisted(key), 0)
    ended = {  # a restore loads many in one commit
        id: (view[rules.PROGRESS + id].revision, progress.ended or 0.0)
        for id, (_, progress) in kept.jobs.items()
        if progress.state != "running" and LEASES + id not in view
    }
    size, ids = 0, []
    for count, id in enumerate(sorted(ended, key=ended.__getitem__, reverse=True), 1):
        size += sum(sizes.pop(name, 0) for key in keys_of[id] for name in unlisted(key))
        if (count > limits.kept_jobs or size > most_bytes) and ended[id][0] <= horizon:
            ids.append(id)
    return ids
