"""When a table's traffic has its rollups chosen again."""

import time

from msgspec.structs import replace

from foresum.coordinator.synopses.traffic import (
    KNOWN_JOBS,
    LEAST_NEW,
    RECENT_JOBS,
    Traffic,
    settled_until,
)
from foresum.model.catalog.entry import Entry
from foresum.model.synopses.rollup import Demand
from foresum.model.tuning import RollupTuning


def test_a_long_choice_is_followed_by_a_rest_unless_someone_waits():
    traffic, entry = Traffic(RollupTuning()), Entry(name="t", reviewed=0.0)
    for number in range(LEAST_NEW):
        traffic.note(str(number), 1.0 + number, Demand("t/0", (), (), 1.0, ()))
    assert traffic.is_due(replace(entry, settled_until=settled_until(0.0)))
    entry = replace(entry, settled_until=settled_until(200.0))
    assert not traffic.is_due(entry)
    traffic.insist(entry)
    assert traffic.is_due(entry)


def test_a_table_that_does_not_follow_its_traffic_is_reviewed_only_for_one_who_waits():
    traffic, entry = Traffic(RollupTuning(follows_traffic=False)), Entry(name="t", reviewed=0.0)
    for number in range(LEAST_NEW):
        traffic.note(str(number), 1.0 + number, Demand("t/0", (), (), 1.0, ()))
    assert not traffic.is_due(entry)
    traffic.insist(entry)
    assert traffic.is_due(entry)


def play(traffic, count, age=0.0):
    for _ in range(count):
        job = str(traffic.count(Entry(name="t")))
        traffic.note(job, time.time() - age, Demand("t/0", (), (), 1.0, ()))


def test_traffic_must_have_lasted_as_long_as_a_build_would():
    traffic, entry = Traffic(RollupTuning()), Entry(name="t", reviewed=0.0)
    play(traffic, LEAST_NEW, age=1000)
    assert traffic.is_due(entry, lambda: 900) and not traffic.is_due(entry, lambda: 5000)
    play(traffic, 2 * LEAST_NEW)
    assert not traffic.is_due(entry, lambda: 900)
    play(traffic, RECENT_JOBS)
    assert traffic.is_due(entry, lambda: 900)


def test_a_crowd_outdates_a_choice_from_a_few_jobs():
    traffic, entry = Traffic(RollupTuning()), Entry(name="t", reviewed=0.0)
    play(traffic, 3 * LEAST_NEW)
    assert not traffic.has_outdated(entry, LEAST_NEW)
    play(traffic, 4 * KNOWN_JOBS)
    assert traffic.has_outdated(entry, LEAST_NEW) and not traffic.has_outdated(entry, KNOWN_JOBS)
