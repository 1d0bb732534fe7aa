"""The layout outlives the choices and the processes that it was made under."""

import pytest
from msgspec.structs import replace

from foresum.scan.decode import arrow, arrow_type
from tests.layout.rig import Rig


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    rig = Rig(tmp_path_factory.mktemp("growing"))
    rig.update()
    return rig


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT min(ts), max(ts), count(DISTINCT ts) FROM t WHERE shop = 3",
        "SELECT count(*) FROM t WHERE shop = 3 AND second(ts) < 20",
        "SELECT ts FROM t WHERE shop = 3 ORDER BY ts LIMIT 5",
    ],
)
def test_a_time_that_is_no_longer_ranged_still_has_its_seconds(rig, sql):
    trees = [replace(tree, coarse=(*tree.coarse, "ts")) for tree in rig.synopsis.layouts]
    synopsis = replace(rig.synopsis, ranged={"zoned": 1}, layouts=trees)
    assert not rig.paths(sql, "UTC", synopsis)[2].leaves
    assert rig.paths("SELECT count(*) FROM t WHERE shop = 3", "UTC", synopsis)[2].leaves


def test_a_fresh_process_that_looks_up_a_type_keeps_the_jobs_zone(rig, monkeypatch):
    monkeypatch.setattr(arrow, "_types", {})
    rig.engine.use_time_zone("Asia/Tokyo")
    assert arrow_type(rig.engine, "TIMESTAMPTZ").tz == "UTC"
    assert rig.engine.text("hour(TIMESTAMPTZ '2026-01-01 00:00:00+00')") == "9"
