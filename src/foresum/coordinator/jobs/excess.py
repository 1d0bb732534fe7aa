"""Chooses the ended jobs that are past the limits on what is kept.

They expire in the order in which the ledger says they ended. No wall clock is trusted. Those whose
rows a connection holds are not counted.

They also expire when the disks are short of room, but only if that frees much and ends the
shortage. Otherwise something else has filled the disks, and every job would be lost for nothing.
"""

from collections.abc import Iterator, Mapping
from math import inf
from typing import NamedTuple

from foresum.blobs.local import RESERVE
from foresum.coordinator.catalog import entries
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import Status
from foresum.ledger import View
from foresum.model.config import Limits
from foresum.model.messages.transactions import LEASES

WANTED_FREE = 2 * RESERVE + (64 << 20)
"""The largest upload fits above the reserve."""
LEAST_GAIN = 64 << 20


class Kept(NamedTuple):
    """What the ledger kept at one revision. These are copies, so a thread may read them."""

    view: View
    jobs: Mapping[str, Status]
    blobs: Mapping[str, list[str]]
    """Those that each record names."""
    parts: Mapping[str, list[str]]
    """Of each root."""


def excess(
    kept: Kept, blob_sizes: Mapping[str, int], limits: Limits, horizon: int, free: float = inf
) -> list[str]:
    """Only jobs that had ended by the revision `horizon`. A shared blob is charged to the newest.

    One that a table or a spared job still has is charged to none, as expiry would not free it.
    `free` is the room on the disks.
    """
    view, most_bytes, sizes = kept.view, limits.kept_mb << 20, dict(blob_sizes)
    sizes |= {k: len(record.value) for k, record in view.items() if k.startswith(rules.SNAPSHOT)}
    is_within = sum(sizes.values()) <= most_bytes and len(kept.jobs) <= limits.kept_jobs
    if is_within and free >= WANTED_FREE:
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
    for id in keys_of.keys() - ended.keys():
        sizes |= {name: 0 for key in keys_of[id] for name in unlisted(key)}
    size, ids, on_disk = 0, [], {}
    for count, id in enumerate(sorted(ended, key=ended.__getitem__, reverse=True), 1):
        own = {name: sizes.pop(name, 0) for key in keys_of[id] for name in unlisted(key)}
        size += sum(own.values())
        if ended[id][0] <= horizon:
            on_disk[id] = sum(own[name] for name in own if name in blob_sizes)
            if count > limits.kept_jobs or size > most_bytes:
                ids.append(id)
    return list(dict.fromkeys(ids + _for_room(on_disk, free)))


def _for_room(sizes: dict[str, int], free: float) -> list[str]:
    """The oldest of these, which are given newest first, up to the last that frees anything."""
    gain = sum(sizes.values())
    if gain < LEAST_GAIN or free + gain <= RESERVE:
        return []
    ids, count = list(reversed(sizes)), 0
    for number, id in enumerate(ids, 1):
        if sizes[id] and free < WANTED_FREE:
            count, free = number, free + sizes[id]
    return ids[:count]
