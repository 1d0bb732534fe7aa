"""A table's blocks, numbered through all its chunks. A chunk that is not divided is one block."""

import numpy as np
import pyarrow as pa

from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.reach import summary
from foresum.model import costs
from foresum.model.messages.tasks import BlockProbe
from foresum.model.synopses.synopsis import Recipe
from foresum.model.table import OPENING_BYTES, Table
from foresum.scan.source import has_row_groups
from foresum.synopses.samples.packfile import UNDIVIDED_BYTES


class Frame:
    """Arrays are by chunk."""

    def __init__(self, table: Table, summaries: pa.Table, recipe: Recipe) -> None:
        self._ids, self._sizes, counts = table.ids, table.sizes, summary(summaries, "blocks")
        self.rows = np.nan_to_num(summary(summaries, "rows"), posinf=0)
        self._summaries, self._columns = summaries, [each.name for each in table.layout.columns]
        by_shape = {chunk.shape: chunk for chunk in table.chunks}
        is_whole = [n for n, chunk in by_shape.items() if not has_row_groups(table.layout, chunk)]
        is_divided = np.isfinite(counts) & (table.sizes > UNDIVIDED_BYTES) & recipe.has_blocks
        if is_whole:
            is_divided &= ~np.isin([chunk.shape for chunk in table.chunks], is_whole)
        self.counts = np.where(is_divided, counts, 1).astype(np.intp)
        self._firsts = np.cumsum(self.counts) - self.counts
        full = summary(summaries, "block_rows")
        is_regular = is_divided & ((counts - 1) * full < self.rows)
        self._full = np.where(is_regular, full, self.rows / self.counts)

    def worth(self, guide: str | None) -> Floats:
        """What a row of each chunk counts for: its mean magnitude in that column, over the table's.

        It is 1 with no guide, and where the summaries do not tell.
        """
        if guide is None:
            return np.ones(len(self.rows))
        masses = summary(self._summaries, f"mass{self._columns.index(guide)}")
        is_known = np.isfinite(masses) & (self.rows > 0)
        worth = masses / self.rows / (masses[is_known].sum() / self.rows[is_known].sum())
        return np.where(np.isfinite(worth), worth, 1)

    def numbers(self, rows: pa.Table) -> Places:
        """Of each row's `_chunk` and `_block`."""
        at = np.searchsorted(self._ids, rows["_chunk"].to_numpy())
        own = np.minimum(rows["_block"].to_numpy(), self.counts[at] - 1)
        return np.asarray(self._firsts[at] + own, np.intp)

    def of(self, chunks: Flags) -> Places:
        return np.flatnonzero(np.repeat(chunks, self.counts))

    def chunks(self, blocks: Places) -> Places:
        return np.searchsorted(self._firsts, blocks, "right") - 1

    def likely_rows(self, blocks: Places) -> Floats:
        """Those of a chunk's blocks add up to its rows. It is only a guess how they are divided."""
        at = self.chunks(blocks)
        before = (blocks - self._firsts[at]) * self._full[at]
        return np.where(
            blocks == self._firsts[at] + self.counts[at] - 1, self.rows[at] - before, self._full[at]
        )

    def listed(self, blocks: Places) -> dict[int, tuple[int, list[int]]]:
        """As `BlockProbe.blocks`. They must be in order."""
        at, starts = np.unique(self.chunks(blocks), return_index=True)
        listed = {}
        for n, own in zip(at, np.split(blocks, starts[1:]), strict=False):
            count = int(self.counts[n])
            listed[int(self._ids[n])] = count, (own - self._firsts[n]).tolist() * (count > 1)
        return listed

    def of_task(self, task: BlockProbe) -> Places:
        pairs = [(c.id, block) for c in task.chunks for block in task.blocks[c.id][1] or [0]]
        return self.numbers(pa.table(list(np.array(pairs).T), ["_chunk", "_block"]))

    def bulk(self, blocks: Places) -> float:
        """Of reading these, as `table.bulk` is of a scan."""
        at, counts = np.unique(self.chunks(blocks), return_counts=True)
        size = float(self._sizes[at] @ (counts / self.counts[at]))
        return costs.BLOCK_SCANS * size + len(at) * OPENING_BYTES
