"""The columns of a sharded rollup's segments, and its blocks.

Keys and the time have the table's names. The state has those of `fold.state`, after `STATE`. A
state has only the limbs that its values need, but rows travel in fixed columns. So a few limbs to
spare are declared, which take no room while they are zero.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.fold import limbs
from foresum.fold.state import integers, limb_columns, read_limbs, settled, stand_in
from foresum.model.codec import ChunkSet
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Column, Table
from foresum.model.units import chunk_set
from foresum.scan.columns import is_inexact
from foresum.scan.decode import Unsupported
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.rollups.layout import SHORT, STATE, is_time

WHOLE_PLACES = 0, 1, 2
UNTIMED_BLOCKS = 16
"""A table with no time is cut into so many."""


def columns_for(
    rollup: Rollup, places: Mapping[int, Sequence[int]], sparse: Container[int] = ()
) -> tuple[Column, ...]:
    """`places` has the limbs of each sum of floats. The `sparse` measures are often null."""

    def state() -> Iterator[tuple[str, str]]:
        yield "_rows", "BIGINT"
        for j, measure in enumerate(rollup.measures):
            if measure.function in ("min", "max"):
                yield f"{measure.function}{j}", measure.type
                continue
            names = [f"n{j}" if j in sparse else f"{SHORT}{j}"]
            if measure.function == "avg":
                names += [f"sum{j}:{place}" for place in places.get(j, WHOLE_PLACES)]
                names += [f"up{j}", f"down{j}"] * is_inexact(measure)
            yield from ((name, "BIGINT") for name in names)

    return *rollup.keys, *rollup.ranged, *(Column(STATE + name, kind) for name, kind in state())


def state_names(rollup: Rollup, columns: Sequence[Column]) -> dict[str, str]:
    """Gives the name that each column has in a rollup's pack."""
    keys = len(rollup.keys) + len(rollup.ranged)
    return {
        column.name: f"k{i}" if i < keys else column.name.removeprefix(STATE)
        for i, column in enumerate(columns)
    }


def in_columns(rollup: Rollup, columns: Sequence[Column], state: pa.Table) -> pa.Table:
    """Gives a rollup's rows in these columns and `_chunk`, leaving out some that are all zero.

    Raises `Unsupported` if it needs others.
    """
    state, names, made = settled(state), state_names(rollup, columns), dict[str, np.ndarray]()
    for j, measure in enumerate(rollup.measures):
        if f"{SHORT}{j}" in names.values() and f"n{j}" in state.column_names:
            made[f"{SHORT}{j}"] = integers(state, f"n{j}") - integers(state, "_rows")
        if measure.function == "avg":
            number = {p: limb for p, limb in read_limbs(state, f"sum{j}").items() if limb.any()}
            made |= limb_columns(f"sum{j}", limbs.shrink(number) if len(number) > 1 else number)
    if made.keys() - names.values():
        raise Unsupported("a total that needs more limbs than were foreseen")

    for name in names.values():
        if name.startswith(("k", "min", "max")):
            made[name] = state[name]
        elif stand_in(name) or (name in state.column_names and not name.startswith("sum")):
            made[name] = integers(state, name)
    kept = {own: made[name] for own, name in names.items() if name in made}
    return pa.table(kept | {"_chunk": state["_chunk"]})


class Timeline(NamedTuple):
    """The chunks that have been read, with their rows and the seconds at which they lie."""

    time: Column | None
    ids: np.ndarray
    rows: np.ndarray
    starts: np.ndarray
    ends: np.ndarray

    def blocks(self, chunks: ChunkSet, width: int) -> list[ChunkSet]:
        """Gives these chunks by the bucket in which each begins, the oldest first."""
        at = np.flatnonzero(np.isin(self.ids, chunks.to_array()))
        untimed = at * UNTIMED_BLOCKS // max(len(self.ids), 1)
        buckets = self.starts[at] // width if self.time else untimed
        order = np.argsort(buckets, kind="stable")
        edges = np.flatnonzero(np.diff(buckets[order])) + 1
        return [chunk_set(ids) for ids in np.split(self.ids[at[order]], edges) if len(ids)]

    def rows_of(self, chunks: ChunkSet) -> int:
        at = self.ids.searchsorted(chunks.to_array()).clip(max=len(self.ids) - 1)
        return int(self.rows[at] @ (self.ids[at] == chunks.to_array()))

    def start_of(self, block: ChunkSet, width: int) -> int | None:
        """Gives a whole hour or minute that is in the block, and in its first bucket."""
        at = self.ids.searchsorted(block.to_array())
        first, last = int(self.starts[at].min()), int(self.ends[at].max())
        later = ((first // unit + 1) * unit for unit in (3600, 60))
        able = (each for each in later if each <= last and each // width == first // width)
        return next(able, None) if self.starts[at].all() else None

    def block_rows(self, width: int) -> float:
        """Gives the rows in a bucket of the median row's block, as stray times stretch some."""
        blocks = self.blocks(chunk_set(self.ids), width)
        places = [self.ids.searchsorted(block.to_array()) for block in blocks]
        lengths = [self.ends[at].max() - self.starts[at].min() for at in places]
        rows = np.array([self.rows[at].sum() for at in places])
        each = rows / np.maximum(np.divide(lengths, width), 1)
        order = np.argsort(each)
        return max(1.0, float(each[order[rows[order].cumsum().searchsorted(rows.sum() / 2)]]))


def timeline_of(table: Table, synopsis: Synopsis, time: Column | None) -> Timeline:
    """Chunks whose times are not known lie together, at the epoch."""
    known = Summaries(table.layout, synopsis.summaries)
    at = np.flatnonzero(known.table["id"].is_valid().to_numpy())
    ends = np.zeros((2, len(table.ids)))
    if time and (span := known.seconds(time.name)):
        ends = np.where(np.isfinite(span.low + span.high), [span.low, span.high], 0)
    return Timeline(time, table.ids[at], np.nan_to_num(known.rows[at]), *ends[:, at])


def main_time(table: Table, synopsis: Synopsis) -> Column | None:
    """Gives the time that chunks follow most closely."""
    spans = synopsis.ranged or {}
    times = [c for c in table.layout.columns if c.name in spans and is_time(c.type)]
    return min(times, key=lambda column: spans[column.name], default=None)
