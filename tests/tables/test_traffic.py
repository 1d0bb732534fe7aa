"""When a table's traffic has its rollups chosen again."""

from msgspec.structs import replace

from foresum.coordinator.synopses.traffic import LEAST_NEW, Traffic, settled_until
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
