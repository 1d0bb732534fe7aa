"""A census of an id: the most that one value has of rows and of each measure, but for a few."""

from collections.abc import Collection, Iterable
from math import inf

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.model.synopses.shards import SPREAD, Extent, Facts
from foresum.synopses.shards import dealing

MOST_OUTSIZE, OUTSIZE_RATIO = 128, 2
"""Up to so many keys are outsize. Each has over so many times the rows of the next after those."""
MOST_NAMED = 24
"""One shard of a census names no more of its keys."""


def count_keys(dealt: pa.Table, key: str, measures: Iterable[str]) -> Facts:
    """Gives one shard's largest keys as `outsize`, and bounds on any other as its own facts.

    The keys are integers, or a dictionary that has each text once.
    """
    light = dealt.filter(pc.invert(dealt[SPREAD]))
    values, is_coded = light[key].combine_chunks(), pa.types.is_dictionary(light[key].type)
    codes = (values.indices if is_coded else values).to_numpy()
    rising = codes[order := codes.argsort()]
    starts = np.append(0, np.flatnonzero(rising[1:] != rising[:-1]) + 1)[: len(codes)]
    rows, peaks = np.diff(starts, append=len(codes)), {}
    for name in measures:
        sizes = np.abs(light[name].cast(pa.float64(), safe=False).fill_null(0).to_numpy())
        peaks[name] = np.fmin(np.add.reduceat(sizes[order], starts), inf)

    def facts(keys: np.ndarray) -> Facts:
        most = {name: Extent(peak=float(x[keys].max(initial=0))) for name, x in peaks.items()}
        return Facts(0, int(rows[keys].max(initial=1)), most)

    is_named = rows > np.sort(np.append(rows[rows > 1], [1] * (MOST_NAMED + 1)))[-MOST_NAMED - 1]
    outsize = dict[int, Facts]()
    for place in np.flatnonzero(is_named)[:, None]:
        value = values.take(order[starts[place]])
        (mark,) = dealing.marks(dealing.hashes(value.dictionary_decode() if is_coded else value))
        outsize[int(mark)] = outsize.get(int(mark), Facts()) + facts(place)
    return replace(facts(~is_named), rows=len(dealt), outsize=outsize)


def conclude(shards: Collection[Facts]) -> Facts:
    """Gives a `Span.census`, from what `count_keys` gave for every shard."""
    named = {mark: facts for each in shards for mark, facts in each.outsize.items()}
    rising = sorted(each.key_rows for each in named.values())
    usual = max([*(each.key_rows for each in shards), *rising[:-MOST_OUTSIZE]])
    outsize = {mark: own for mark, own in named.items() if own.key_rows > OUTSIZE_RATIO * usual}
    return replace(largest_key(shards, outsize.keys()), outsize=outsize)


def largest_key(censuses: Collection[Facts], but: Collection[int]) -> Facts:
    """Bounds any one key that is in one of the censuses, unless it has one of those marks."""
    keys = [own for each in censuses for mark, own in each.outsize.items() if mark not in but]
    keys += censuses
    most = {name: Extent(peak=max(k.columns[name].peak for k in keys)) for name in keys[0].columns}
    return Facts(0, max(each.key_rows for each in keys), most)
