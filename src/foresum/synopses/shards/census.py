"""A census of an id: the most rows that one value has, and the few values that have far more."""

from collections import Counter
from collections.abc import Collection

import numpy as np
import pyarrow as pa

from foresum.model.shards import Facts
from foresum.synopses.shards import dealing

MOST_OUTSIZE, OUTSIZE_RATIO = 128, 2
"""Up to so many keys are outsize. Each has over so many times the rows of the next after those."""
MOST_NAMED = 24
"""One shard of a census names no more of its keys."""


def count_keys(keys: pa.ChunkedArray) -> Facts:
    """Gives one shard's largest keys as `outsize`, and the most rows of any other as `key_rows`.

    The keys are integers, or a dictionary that has each text once. None is null.
    """
    values, is_coded = keys.combine_chunks(), pa.types.is_dictionary(keys.type)
    rising = np.sort((values.indices if is_coded else values).to_numpy())
    starts = np.append(0, np.flatnonzero(rising[1:] != rising[:-1]) + 1)
    rows = np.diff(starts, append=len(rising))
    most = int(np.sort(np.append(rows[rows > 1], [1] * (MOST_NAMED + 1)))[-MOST_NAMED - 1])
    largest, outsize = pa.array(rising[starts[rows > most]]), Counter[int]()
    if len(largest):
        marks = dealing.marks(
            dealing.hashes(values.dictionary.take(largest) if is_coded else largest)
        )
        for mark, count in zip(marks.tolist(), rows[rows > most].tolist(), strict=True):
            outsize[mark] += count
    return Facts(len(keys), most, outsize=dict(outsize))


def conclude(shards: Collection[Facts]) -> tuple[int, dict[int, int]]:
    """Gives `Span.key_rows` and `Span.outsize`, from what `count_keys` gave for every shard."""
    named = {mark: rows for each in shards for mark, rows in each.outsize.items()}
    usual = max([1, *(each.key_rows for each in shards), *sorted(named.values())[:-MOST_OUTSIZE]])
    outsize = {mark: rows for mark, rows in named.items() if rows > OUTSIZE_RATIO * usual}
    return max([usual, *(rows for mark, rows in named.items() if mark not in outsize)]), outsize
