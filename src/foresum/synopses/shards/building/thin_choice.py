"""Which thin shards a table should have: those of a small share of each id that jobs may join on.

They have nearly every column, as they are small. All tables keep the same part of the hash, unless
they were given other seeds. So the thin shards of two tables have the same keys as far as the
thinner one goes.

A second generation has all the rows of the null and heavy keys, unless those are too many.
"""

from collections.abc import Iterator, Mapping
from math import ceil, log2
from typing import NamedTuple

from foresum.model.synopses.numbering import PART_BITS
from foresum.model.synopses.placement import COPIES
from foresum.model.synopses.shards import Design, Sharding
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Column
from foresum.synopses.shards.building.calls import Chosen
from foresum.synopses.shards.building.spans import new_name
from foresum.synopses.shards.dealing import MOST_BITS

MOST_ROWS = 128_000_000
"""So many rows give a rate of 2% to within 2% of itself, for a group with a fortieth of them."""
LEAST_THIN, KEY_THIN, MOST_THIN = 4, 5, PART_BITS
"""Thin shards have at most one key in 2⁴. Those of the table's own key have one in 2⁵, as a job
that needs more can go on to the whole shards."""
SHARD_ROWS, LEAST_BITS = 400_000, 4
"""The slowest machine joins a shard of so many rows in a fraction of a second."""
MOST_REPEATS, LEAST_VALUES = 10_000, 20_000
"""An id with more rows for each value, or with fewer values, gives poor samples."""
WIDE_BYTES = 10
"""Any other column that takes more for each row is left out. Those are long ids and free text."""
MOST_SPREAD = 1 / 16
"""The rows of null and heavy keys are all kept if they are no more than this share of the table."""


class Id(NamedTuple):
    values: float
    heavy: bytes
    spread: float
    """This share of the rows have a null or a heavy value."""


def choose_thin(
    choice: Choice, whole: Sharding, ids: Mapping[Column, Id], sizes: Mapping[str, float]
) -> Iterator[Chosen]:
    """`sizes` has the bytes that each column which can be stored would add to a row."""
    least = max(LEAST_VALUES, choice.rows / MOST_REPEATS)
    keys = sorted((key for key in ids if ids[key].values >= least), key=lambda k: k != whole.key)
    room = choice.tuning.thin_budget * choice.tuning.total_budget * choice.size / COPIES
    for place, key in enumerate(keys):
        names = {name for name, size in sizes.items() if size <= WIDE_BYTES or name == key.name}
        columns = tuple(column for column in choice.layout.columns if column.name in names)
        design = Design(columns, row_bytes=sum(map(sizes.__getitem__, names)))
        fitting, is_key = room / (len(keys) - place) / design.row_bytes, key == whole.key
        heavy, spread = whole.heavy if is_key else ids[key].heavy, ids[key].spread * choice.rows
        keeps_spread = spread <= min(MOST_SPREAD * choice.rows, fitting / 2)
        most = min(fitting - spread * keeps_spread, MOST_ROWS)
        thin = min(
            max(ceil(log2(choice.rows / most)), KEY_THIN if is_key else LEAST_THIN), MOST_THIN
        )
        if (rows := (choice.rows >> thin) + spread * keeps_spread) > fitting:
            continue
        bits = min(max(_bits_for(choice.rows >> thin), LEAST_BITS), MOST_BITS - thin)
        yield Chosen(Sharding(new_name(), key, bits, heavy, thin, keeps_spread=False), design)
        if keeps_spread:
            bits = min(_bits_for(spread), MOST_BITS - MOST_THIN)
            yield Chosen(Sharding(new_name(), key, bits, heavy, MOST_BITS - bits), design)
        room -= rows * design.row_bytes


def _bits_for(rows: float) -> int:
    return ceil(log2(max(rows / SHARD_ROWS, 2)))
