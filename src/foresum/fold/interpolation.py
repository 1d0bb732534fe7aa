"""A continuous quantile, from the two values that it lies between.

DuckDB rounds each type in its own way, and a decimal's last digit even turns on whether its build
fuses a multiplication with an addition. So none of that is imitated: DuckDB is asked for the
quantile of each pair. It takes only a constant share, but there are few, as they follow from the
groups' sizes. Floats alone are done here, since they promise no last bit.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.fold.limbs import Floats
from foresum.model.sql.types import FLOATS
from foresum.scan import from_state, to_state

_MOST_PARTS = 32
"""In one query."""


def between(
    engine: Engine, kind: str, low: pa.ChunkedArray, high: pa.ChunkedArray, parts: Floats
) -> pa.ChunkedArray:
    """The values of type `kind` that are these parts of the way from `low` to `high`."""
    if not parts.any():
        return low
    if kind in FLOATS:
        a, b = (end.to_numpy().astype(np.float64) for end in (low, high))
        with np.errstate(all="ignore"):
            values = np.where((a == b) | (parts == 0), a, a * (1 - parts) + b * parts)
        mask = low.is_null().to_numpy() if low.null_count else None
        return pa.chunked_array([pa.array(values, mask=mask).cast(low.type, safe=False)])
    shares, numbers = np.unique(parts, return_inverse=True)
    pairs, found = pa.table({"low": low, "high": high, "share": numbers}), []
    batches = numbers // _MOST_PARTS
    for batch, first in enumerate(range(0, len(shares), _MOST_PARTS)):
        own = enumerate(shares[first : first + _MOST_PARTS].tolist(), first)
        branches = " ".join(f"WHEN {n} THEN {_quantile_sql(kind, share)}" for n, share in own)
        sql = f"SELECT {to_state(f'CASE share {branches} END', kind)} FROM pairs"
        found += engine.query(sql, pairs=pairs.filter(batches == batch))[0].chunks
    places = pc.inverse_permutation(np.argsort(batches, kind="stable"))
    return pa.chunked_array(found).take(places)


def _quantile_sql(kind: str, share: float) -> str:
    """Some types have a median, but no other quantile."""
    low, high = from_state("low", kind), from_state("high", kind)
    if share == 0:
        return low
    call = "'median'" if share == 0.5 else f"'quantile_cont', '{share!r}'::DOUBLE"
    return f"list_aggregate([{low}, {high}], {call})"
