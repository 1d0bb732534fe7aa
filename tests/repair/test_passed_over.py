"""A deletion that only one worker could tell of outlasts that worker."""

import pytest

import foresum
from tests.repair import rig

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_file_that_was_renamed_between_a_drop_and_an_add_never_counts_twice():
    with foresum.LocalCluster(workers=2, planners=1) as cluster:  # whose repair is in no hurry
        pool = rig.Pool(cluster, foresum.connect(cluster.url))
        pool.put([0], x=[1])
        table = pool.add(copies=2)
        pool.heal()
        table.drop()
        pool.path(0).unlink()
        pool.put([1], "renamed.parquet", x=[1])
        table = pool.add(copies=2)
        pool.lose(0)
        assert table.refresh().info.chunks == 1
