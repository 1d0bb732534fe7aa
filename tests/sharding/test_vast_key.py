"""A table of billions of rows gets a key from its first, small sample."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.bench.adlog import ranks
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Column, Layout
from foresum.synopses.shards.building import choosing

SAMPLED = 25_000


@pytest.mark.parametrize("rows", [4 * 10**9, 15 * 10**9, 10**12])
@pytest.mark.parametrize(("values", "has_key"), [(10**7, True), (20_000, False)])
def test_a_skewed_id_is_the_key_if_it_has_millions_of_values(rows, values, has_key):
    chance, column = np.random.default_rng(0), Column("user_id", "BIGINT")
    sample = pa.table({"user_id": ranks(chance, values, 0.7, SAMPLED), "_chunk": range(SAMPLED)})
    choice = Choice(Layout("parquet", (column,)), [], 40 * rows, rows, 0, {}, [], [])
    ids = {column: choosing._survey(sample, column.name, rows)}
    assert (choosing._sharding(choice, ids, None).key == column) == has_key
