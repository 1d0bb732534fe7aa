"""An answer as a pandas frame in which whole numbers can be computed with, and keep every digit.

Left to itself, Arrow gives a sum of integers as `Decimal` objects, which cannot be divided by a
float, and a column of integers that has a null as doubles, which round.
"""

import pandas as pd
import pyarrow as pa

from foresum.client.converting import converting
from foresum.model.arrow.export import narrowed


def to_pandas(rows: pa.Table) -> pd.DataFrame:
    """Its columns must have distinct names."""
    columns = {}
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        with converting(name, column, "pandas"):
            columns[name] = _series(narrowed(column))
    return pd.DataFrame(columns, copy=False)


def _series(column: pa.ChunkedArray) -> pd.Series:
    kind = column.type
    if pa.types.is_decimal(kind) and not kind.scale:  # too large to be narrowed
        return pd.Series([n if n is None else int(n) for n in column.to_pylist()], dtype=object)
    if pa.types.is_integer(kind) and column.null_count:
        numbers, nulls = column.fill_null(0).to_numpy().copy(), column.is_null().to_numpy().copy()
        return pd.Series(pd.arrays.IntegerArray(numbers, nulls))
    only = pa.table([column], ["only"])  # a column's own series may be read-only
    return only.to_pandas(integer_object_nulls=True)["only"]
