"""A stage that lists rows, begun again after an earlier owner had published it."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from foresum.model.codec import ChunkSet
from foresum.planner.scans.lineup import Lineup
from foresum.planner.scans.listing import Waves


def scanned_and_wanted(most, first_wave, sharded=(), loses_shards=False):
    """Chunk 0 outranks the rest, and 9 could be pruned."""

    def judge(_, __, ___, take, ____):
        take((None, ChunkSet(range(1, 10) if 0 in runs.counted else ())))

    runs = SimpleNamespace(counted=BitMap(), parts=[], held={}, rows=0, size=0)
    scans, context = Mock(waiting=BitMap()), Mock()
    scans.add, scans.withdraw = scans.waiting.update, scans.waiting.difference_update
    context.plan.listing.most, context.shared.limits.result_mb = most, 1
    context.compute.call, context.source.job.makes = judge, None
    lineup, floor = Lineup(list(range(8)), first_wave), ChunkSet([2, 5, 9])
    waves = Waves(context, runs, scans, Mock(), lineup, floor, ChunkSet(sharded))
    for turn in range(20):
        scans.add(sharded if loses_shards and turn == 8 else ())
        wanted = waves.review()
        if scans.waiting:
            runs.counted.add(chunk := scans.waiting.min())
            scans.waiting.remove(chunk)
    return set(runs.counted), set(wanted)


@pytest.mark.parametrize(
    ("most", "first_wave", "counted"), [(10, 1, {0, 2, 5, 9}), (None, 8, {*range(8), 9})]
)
def test_it_counts_all_that_was_listed_as_scanned_though_fewer_would_do(most, first_wave, counted):
    assert scanned_and_wanted(most, first_wave) == (counted, counted)


@pytest.mark.parametrize("loses_shards", [False, True])
def test_it_scans_the_chunks_of_its_shards_only_if_those_are_lost(loses_shards):
    scanned, wanted = scanned_and_wanted(10, 1, {2, 3}, loses_shards)
    assert wanted == {0, 2, 3, 5, 9}
    assert scanned == (wanted if loses_shards else {0, 5, 9})
