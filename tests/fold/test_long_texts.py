"""Texts in dictionaries take the memory that their rows need, and no more."""

import numpy as np
import pyarrow as pa

from foresum.fold.compact import expand

POOL = pa.proxy_memory_pool(pa.default_memory_pool())
"""It must outlive all that it has allocated."""


def test_one_rare_long_key_reserves_nothing_for_the_other_rows():
    codes = (np.arange(10_000) == 7).astype(np.int8)
    column = pa.chunked_array([pa.DictionaryArray.from_arrays(codes, ["a", "x" * 200_000])])
    usual = pa.default_memory_pool()
    pa.set_memory_pool(POOL)
    try:
        expanded = expand(column, pa.string())
    finally:
        pa.set_memory_pool(usual)
    assert expanded.to_pylist() == column.to_pylist() and 0 < POOL.max_memory() < 100 << 20
