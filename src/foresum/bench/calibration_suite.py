"""What a calibration suite consists of."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from foresum.model.tuning import RollupTuning
from foresum.synopses.samples import Sizes


class Case(NamedTuple):
    name: str
    sql: str
    """It gives every group, so that any row shown early can be looked up in its answer."""
    cut: str = ""
    """What follows it in the job: HAVING, ORDER BY and LIMIT."""
    simultaneous: bool = False
    slowest_first: str | None = None
    """A column whose largest chunks take longest to scan."""
    headline: int | None = None
    every_row: bool = False
    """Whether all the rows shown are scored, and not just the headline rows."""
    modes: tuple[str, ...] = ("warm", "half warm", "cold")


class Suite(NamedTuple):
    write: Callable[[Path], None]
    sizes: Sizes
    lookups: dict[str, pa.Table]
    cases: list[Case]
    views: RollupTuning = RollupTuning(key_budget=0, extremes_budget=0)
    has_rollups: bool = False
    """They serve only as covers, as no case is answered from them."""
    key: str = ""
    """The column by which the table is dealt, in the modes that have shards."""
