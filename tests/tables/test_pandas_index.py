"""pandas stores an evenly spaced index only in a file's footer."""

import pandas as pd
import pytest

from tests.tables.rig import add, ask


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the footer's note is not read")
def test_a_named_range_is_read_beside_files_that_store_it(engine, tmp_path):
    for n, keys in enumerate([pd.Index([1, 2, 7]), pd.RangeIndex(1, 4)]):
        pd.DataFrame({"x": 1}, keys.rename("store")).to_parquet(tmp_path / f"{n}.parquet")
    assert ask(engine, add(engine, tmp_path), "SELECT count(store) FROM t") == [(6,)]
