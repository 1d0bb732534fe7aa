"""The replicas that a purge leaves alone, though no table names them any more.

A purge of a table keeps its files. If the table is then dropped while the purge is still open, a
replica may be the last copy of a file that nobody has asked to erase.
"""

from collections.abc import Collection

import numpy as np

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.history import Histories
from foresum.coordinator.files.orphan_replicas import is_settled, trace
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.purge import Purge
from foresum.tables.erased import DIGEST, recorded
from foresum.tables.replicas import Label, Replica, family_of


async def spared(
    entries: Entries, workers: Workers, purges: list[Purge], replicas: Collection[Replica]
) -> set[str]:
    histories, found = Histories(entries), set[str]()
    for purge in (p for p in purges if p.workers and (p.successor or p.is_of_lineage)):
        if labels := await untraced(workers, purge.table, replicas):
            history = await histories.read(purge.table)
            last = await histories.labels(history)  # one on a disk may lack the content
            own = {id: recorded(last.get(id, label)) for id, label in labels.items()}
            asked = np.array([digest for each in own.values() for digest in each], DIGEST)
            departed = await histories.departed(history)
            kept = set(asked[np.isin(asked, departed)].tolist())
            found |= {id for id in labels if kept.issuperset(own[id])}
    return found


async def later_than(workers: Workers, purge: Purge, replicas: Collection[Replica]) -> set[str]:
    """Those of which a restored purge cannot know, unless their files have been deleted since."""
    later = [r for r in replicas if r.outlives(purge.knew_until) and not r.is_removed]
    fates = await trace(workers, {r.id: r.label for r in later if r.label})
    return {r.id for r in later if fates.get(r.id) != "deleted"}


async def untraced(workers: Workers, table: str, replicas: Collection[Replica]) -> dict[str, Label]:
    """Those of a table's whose originals no live worker has, or knows to be deleted."""
    family = family_of(table)
    labels = {
        r.id: r.label for r in replicas if r.label and r.family == family and not r.is_removed
    }
    fates = await trace(workers, labels)
    return {id: label for id, label in labels.items() if not is_settled(fates[id])}
