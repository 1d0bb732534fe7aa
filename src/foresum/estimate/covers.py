"""A job's covers: reading them once, and what they tell of each chunk.

They are exact and owe nothing to either sample, so they may prune, rank and calibrate alike. A
chunk whose pack is lost is just one of which less is known.
"""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.estimate.evidence import places
from foresum.estimate.gamma import Floats
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import CoverRead
from foresum.model.table import Table
from foresum.synopses.rollups.covers import Cover


class CoverReads:
    def __init__(self, table: Table, covers: list[Cover]) -> None:
        self._table, self._unread = table, [cover.task for cover in covers]
        self._rows = {task.packs[0].part: np.full(len(table.ids), np.nan) for task in self._unread}
        """By rollup, and then by chunk."""
        self.conditions = {i for cover in covers for i in cover.conditions}
        """The conjuncts of the job's filter that they count."""
        controlled = next((cover for cover in covers if cover.task.controls), None)
        self.within = controlled.conditions if controlled else ()
        count = len(controlled.task.controls) if controlled else 0
        self.wholes = np.full((count, len(table.ids)), np.nan)
        """Control × chunk: its total over the rows that pass the conjuncts `within`."""
        self.read: list[str] = []
        """The packs that are in hand."""
        self.empty = ChunkSet()
        """The chunks that are proved to hold no matching row."""

    def wants(self, live: ChunkSet) -> list[CoverRead]:
        tasks = (
            replace(task, packs=[pack for pack in task.packs if pack.chunks.intersect(live)])
            for task in self._unread
        )
        return [task for task in tasks if task.packs]

    def receive(self, task: CoverRead, totals: pa.Table) -> None:
        rows, ids = self._rows[task.packs[0].part], self._table.ids
        own, at = (
            places(self._table, task.chunks),
            np.searchsorted(ids, totals["_chunk"].to_numpy()),
        )
        wholes = {f"whole{c}": self.wholes[c] for c in range(len(task.controls))}
        for name, by_chunk in (wholes | {"_rows": rows}).items():
            by_chunk[own], by_chunk[at] = 0, totals[name].to_numpy()
        self.empty |= ChunkSet(ids[rows == 0].tolist())
        self.read = [*self.read, *(pack.id for pack in task.packs)]
        self.lose(task)

    def lose(self, task: CoverRead) -> None:
        self.keep_to({p.id for t in self._unread for p in t.packs} - {p.id for p in task.packs})

    def keep_to(self, packs: set[str]) -> None:
        """Want no others."""
        self._unread = [
            replace(t, packs=[p for p in t.packs if p.id in packs]) for t in self._unread
        ]

    def share(self, rows: Floats) -> Floats | None:
        """By chunk, a guess at the share of its `rows` that pass all covers, if any was read."""
        if not self.read:
            return None
        product = np.ones(len(rows))
        for counts in self._rows.values():
            shares = counts / np.maximum(rows, 1)
            if (is_known := np.isfinite(shares)).any():
                product *= np.where(is_known, shares, shares[is_known].mean())
        return product
