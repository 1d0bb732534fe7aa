"""Holds what a survey has found to what purges have erased. See `tables.erased`."""

import asyncio

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.files.deleted import revived
from foresum.coordinator.pool.workers import Workers
from foresum.model.table import Chunk
from foresum.tables import Findings
from foresum.tables.erased import ERASED, Screen, without, without_ranges
from foresum.tables.inspection import Group


async def screened(
    workers: Workers, screen: Screen, findings: list[tuple[str, Findings]]
) -> tuple[list[tuple[str, Findings]], dict[tuple[str, str], str]]:
    """By holder, what may be taken. And by holder and path, why the rest may not."""
    if not screen.is_purged:
        return findings, {}
    denied = await asyncio.to_thread(screen.denials, findings)
    for holder, found in findings if screen.deleted else ():
        files = [
            Chunk(0, f.path, mark, f.size, logged=f.logged, content=group.contents.get(f.path, ""))
            for group in found.groups
            for f, mark in zip(group.files, group.fingerprints, strict=True)
        ]
        denied |= {(holder, path): ERASED for path in await revived(workers, screen, files)}

    def taken(holder: str, found: Findings) -> tuple[str, Findings]:
        found = without(found, holder, denied) if denied else found
        return holder, replace(found, groups=list(map(_without_deleted_values, found.groups)))

    return await asyncio.to_thread(lambda: [taken(*each) for each in findings]), denied


def _without_deleted_values(group: Group) -> Group:
    if not (shape := group.shape).has_deletes:
        return group
    rows = np.ones(len(group.files), np.bool_)
    return replace(group, summaries=without_ranges(group.summaries, shape.columns, shape, rows))
