"""Holds what a survey has found to what purges have erased. See `tables.erased`."""

import asyncio
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.sources.asking import CALL_SECONDS, ask_each
from foresum.coordinator.workers import Workers
from foresum.tables import Findings, Hashed, HashWhole
from foresum.tables.erased import ERASED, Screen, digest, without, without_ranges
from foresum.tables.inspection import Group
from foresum.tables.stores.storage import is_conclusive

HASHED_BYTES_A_SECOND = 1e5
"""At the least."""


async def screened(
    workers: Workers, screen: Screen, findings: list[tuple[str, Findings]]
) -> tuple[list[tuple[str, Findings]], dict[tuple[str, str], str]]:
    """By holder, what may be taken. And by holder and path, why the rest may not."""
    if not screen.is_purged:
        return findings, {}
    denied = await asyncio.to_thread(screen.denials, findings)
    allowed = set(map(tuple, screen.twins.reshape(-1, 2).tolist()))
    doubted = {mark for mark, _ in allowed}
    twins = [
        (holder, file, digest(fingerprint))
        for holder, found in (findings if doubted else ())
        for group in found.groups
        for file, fingerprint in zip(group.files, group.fingerprints, strict=True)
        if not is_conclusive(file.path, file.size) and digest(fingerprint) in doubted
    ]
    hashes = await hash_whole(workers, [(holder, f.path, f.size) for holder, f, _ in twins])
    for (holder, file, mark), hashed in zip(twins, hashes, strict=True):
        if (mark, digest(hashed.digest)) not in allowed:
            denied[holder, file.path] = ERASED

    def taken(holder: str, found: Findings) -> tuple[str, Findings]:
        found = without(found, holder, denied) if denied else found
        return holder, replace(found, groups=list(map(_without_deleted_values, found.groups)))

    return await asyncio.to_thread(lambda: [taken(*each) for each in findings]), denied


async def hash_whole(workers: Workers, copies: Sequence[tuple[str, str, int]]) -> list[Hashed]:
    """Of each holder, path and size."""
    orders = [
        (HashWhole(path), [holder] if holder else [], CALL_SECONDS + size / HASHED_BYTES_A_SECOND)
        for holder, path, size in copies
    ]
    return await ask_each(workers, orders, Hashed)


def _without_deleted_values(group: Group) -> Group:
    if not (shape := group.shape).has_deletes:
        return group
    rows = np.ones(len(group.files), np.bool_)
    return replace(group, summaries=without_ranges(group.summaries, shape.columns, shape, rows))
