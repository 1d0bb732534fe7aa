"""A stage that lists rows, begun again after an earlier owner had published it."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from foresum.model.codec import ChunkSet
from foresum.planner.lineup import Lineup
from foresum.planner.listing import Waves


@pytest.mark.parametrize(
    ("most", "first_wave", "counted"), [(10, 1, {0, 2, 5, 9}), (None, 8, {*range(8), 9})]
)
def test_it_counts_all_that_was_listed_as_scanned_though_fewer_would_do(most, first_wave, counted):
    """Chunk 0 outranks the rest, and 9 could be pruned."""

    def judge(_, __, ___, take, ____):
        take((None, ChunkSet(range(1, 10) if 0 in runs.counted else ())))

    runs = SimpleNamespace(counted=BitMap(), parts=[], held={}, rows=0, size=0)
    scans, context = Mock(waiting=BitMap()), Mock()
    scans.add, scans.withdraw = scans.waiting.update, scans.waiting.difference_update
    context.plan.listing.most, context.shared.limits.result_mb = most, 1
    context.compute.call = judge
    lineup, floor = Lineup(list(range(8)), first_wave), ChunkSet([2, 5, 9])
    waves = Waves(context, runs, scans, Mock(), lineup, floor, ChunkSet())
    for _ in range(20):
        wanted = waves.review()
        if scans.waiting:
            runs.counted.add(chunk := scans.waiting.min())
            scans.waiting.remove(chunk)
    assert set(wanted) == set(runs.counted) == counted
