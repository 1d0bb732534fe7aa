"""Holds a new table to the files of those that had its source before: dropped, or being replaced.

A file ends only with a witness, whether or not a table counts it just then. One that has no replica
left cannot be counted in doubt, so the add is refused until it is put back or an operator does
without.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping
from math import inf
from time import time

from foresum.coordinator.files import orphan_replicas, remedies, tombstones
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.tombstones import has_same_bytes
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry
from foresum.model.errors import TableError
from foresum.model.messages.api import Waiver
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import BeginsWith, Label, ListReplicas, Replica, copying_seconds
from foresum.tables.sources.listing import as_listed, matches


async def refuse_unwitnessed(
    workers: Workers,
    new: Entry,
    table: Table,
    labels: Mapping[str, Label],
    ended: tombstones.Rows,
    waiver: Waiver,
) -> None:
    """The `labels` are of the earlier tables' files, by id."""
    live = set(workers.live)
    lacked = await asyncio.to_thread(_lacked, new, table, labels, ended, waiver, live)
    kept = await _kept(workers) if lacked else set()
    lacked = {id: label for id, label in lacked.items() if id not in kept}
    fates = await orphan_replicas.trace(workers, lacked)
    unsure = [
        label
        for id, label in lacked.items()
        for is_away in [not label.homes or label.homes.keys() - live]
        for is_absent in [fates[id] == "lost" or label.is_missed or is_away]
        if fates[id] in ("unknown", "lost") and not (waiver.forget_absent and is_absent)
    ]
    grown = await _grown(workers, table, unsure)
    paths = defaultdict[str, set[str]](set)
    for label in unsure:
        if label.path not in grown:
            paths[min(label.homes.keys() & live, default="")].add(label.path)
    if paths:
        raise TableError(in_brief(remedies.for_unwitnessed(paths), "; "))


async def _kept(workers: Workers) -> set[str]:
    """The ids of the sound replicas. A table that lacks the file of one is told so."""
    asks = [(ListReplicas(), [name], CALL_SECONDS) for name in workers.live]
    stocks = await ask_each(workers, asks, list[Replica])
    return {replica.id for stock in stocks for replica in stock if not replica.is_rotten}


def _lacked(
    new: Entry,
    table: Table,
    labels: Mapping[str, Label],
    ended: tombstones.Rows,
    waiver: Waiver,
    live: Collection[str],
) -> dict[str, Label]:
    """Those that only a witness can account for."""
    alike = defaultdict[int, list[Chunk]](list)
    for chunk in table.chunks:
        alike[chunk.size].append(chunk)
    before = {label.path: label for label in labels.values()}
    stones = tombstones.at(ended, before)
    expiry = (time() - new.retention) * 1e9 if new.retention else 0

    def is_unchanged(chunk: Chunk | None, label: Label | None) -> bool:
        return bool(chunk and label and has_same_bytes(chunk, label))

    def is_renamed(label: Label) -> bool:
        twins = (chunk for chunk in alike[label.size] if has_same_bytes(chunk, label))
        return any(not is_unchanged(chunk, before.get(chunk.path)) for chunk in twins)

    def has_expired(label: Label) -> bool:
        stamps = [home.stamp for name, home in label.homes.items() if name in live]
        return max(stamps, default=inf) <= expiry

    return {
        id: label
        for id, label in labels.items()
        if not is_unchanged(table.by_path.get(label.path), label)
        and not has_expired(label)
        and not matches(label.path, waiver.accept)
        and not any(stone.is_of(label) for stone in stones.get(label.path, ()))
        and orphan_replicas.lists(new.source, label.path)
        and not is_renamed(label)
    }


async def _grown(workers: Workers, table: Table, labels: Collection[Label]) -> set[str]:
    """The paths at which a file begins with all the bytes of the earlier one."""
    asks = [
        (BeginsWith(file, old), [holder], copying_seconds(old))
        for label in labels
        if (chunk := table.by_path.get(label.path)) and chunk.size > label.size
        for old in [Chunk(0, label.path, label.fingerprint, label.size, content=label.content)]
        for holder, file in as_listed(chunk).items()
        if holder in label.homes and holder in workers.live
    ]
    replies = await ask_each(workers, asks, bool)
    return {order.file.path for (order, _, _), is_so in zip(asks, replies, strict=True) if is_so}
