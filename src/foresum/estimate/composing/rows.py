"""Rows whose columns may rest on estimates, and the ranges of those columns."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.estimate import ranges
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.ranges import Range
from foresum.estimate.tally import floats, is_number
from foresum.model.snapshot import Answer


class Unbounded(Exception):
    """The query has no early answers."""


class StageAnswer(NamedTuple):
    """A stage's latest answer, with all its rows in `cells`."""

    answer: Answer
    measures: list[int]
    is_exact: bool = False
    shows_keys: bool = True
    """Whether its columns include all that it is grouped by."""
    is_listed_later: bool = False
    """Whether the query makes a series of its rows, which the stage itself does not know."""


@dataclass(eq=False)
class BoundedRows:
    rows: pa.Table
    ranges: dict[int, Range]
    cells: dict[int, int]
    """These two are by column, for those that rest on estimates."""
    headline: Flags
    in_doubt: Flags
    is_whole: bool
    """Whether it is known to have the same rows when it is exact."""
    obstacle: str = ""
    """Why a row that matters may be missing."""
    arms: int = 1
    """How many relations were stacked to make it."""
    shows_keys: bool = True
    """Whether a doubtful row that has bounds can be told from any that may take its place."""


class Provenance:
    """Which rows of a leaf each row of the result was made from."""

    def __init__(self, numbers: pa.ChunkedArray) -> None:
        self._size, whole = len(numbers), numbers.combine_chunks()
        is_list = pa.types.is_list(whole.type)
        rows = (whole.flatten() if is_list else whole).fill_null(-1).to_numpy()
        owners = whole.value_parent_indices().to_numpy() if is_list else np.arange(len(whole))
        self.rows: Places = rows[rows >= 0]
        self._owners: Places = owners[rows >= 0]

    def any(self, flags: Flags) -> Flags:
        return np.bincount(self._owners[flags[self.rows]], minlength=self._size) > 0

    def _add_up(self, x: Floats) -> Floats:
        return np.bincount(self._owners, x[self.rows], self._size).astype(np.float64)

    def total(self, x: Range, most: int) -> Range:
        """Of one row, that row's own. It is open where more than `most` were added up."""
        is_null, counts = np.isnan(x.value), np.bincount(self._owners, minlength=self._size)
        low, high = x.low, x.high
        if most > 1:  # a null adds nothing
            low = np.where(x.is_null, 0, np.where(x.may_be_null, np.minimum(low, 0), low))
            high = np.where(x.is_null, 0, np.where(x.may_be_null, np.maximum(high, 0), high))
        ends = (np.where(is_null, 0, x.value), low, high)
        value, low, high = map(self._add_up, ends)
        is_settled = ~self.any(~x.is_settled)
        low, high = (
            np.where(counts, np.fmax(low, -np.inf), -np.inf),
            np.where(counts, np.fmin(high, np.inf), np.inf),
        )
        flags = x.by_group
        total = Range(
            np.where(self.any(~is_null), value, np.nan),
            low,
            high,
            is_settled,
            is_null=~self.any(~flags["is_null"]),
            may_vanish=~self.any(~x.may_be_null),
            is_wild=self.any(flags["is_wild"]),
        )
        return ranges.opened(total, (counts > most) & ~is_settled)


def values_of(cells: pa.Table) -> pa.Table:
    return cells.select([name for name in cells.column_names if name.startswith("v")])


def known(column: pa.ChunkedArray) -> Range:
    return replace(ranges.known(column), slopes=None)


def cell(cells: pa.Table, i: int) -> Range:
    value, low, high = (cells[f"{part}{i}"] for part in ("v", "lo", "hi"))
    if not is_number(value.type):
        ends = zip(low.to_pylist(), high.to_pylist(), strict=True)
        return ranges.unknown(np.array([a is not None and a == b for a, b in ends], np.bool_))
    lows = np.fmax(floats(low, np.nan)[:-1], -np.inf)
    highs = np.fmin(floats(high, np.nan)[:-1], np.inf)
    return Range(
        floats(value, np.nan)[:-1],
        lows,
        highs,
        (lows == highs) & value.is_valid().to_numpy(),
        may_vanish=(lows == -np.inf) & (highs == np.inf),
        is_wild=(highs == np.inf) & pa.types.is_floating(value.type),
    )


def has_every_row(part: StageAnswer) -> bool:
    answer = part.answer
    is_open = answer.unseen != 0 or answer.omitted or answer.in_doubt or answer.contenders
    return part.is_exact or not is_open
