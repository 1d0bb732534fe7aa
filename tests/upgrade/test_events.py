"""Jobs run on the replicas that 0.4.0 stored. `make_events.py` has the fixture."""

from pathlib import Path

import pytest

import foresum
from foresum.bench.oracle import Oracle, is_same
from foresum.bench.suite import queries

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
ITEMS = "SELECT sum(list_sum(t)) FROM {} WHERE sin(k) < 2"


@pytest.mark.parametrize("release", ["events-5"], indirect=True)
def test_the_benchmarks_jobs_are_right_and_lists_are_held_to_their_types():
    replicas, oracle = set(Path("one").glob("*/file-copies/all/*")), Oracle(Path("truth"), 2)
    with (
        foresum.LocalCluster("one", workers=2, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        with pytest.raises(foresum.TableError, match=r"older release.*unfitting/2\.csv"):
            db.submit(ITEMS.format("unfitting")).result(90)
        stale = db.submit(ITEMS.format("unfitting")).result(90, allow_stale=True)
        assert stale[0][0].as_py() == 110  # of the two files that fit
        assert db.submit(ITEMS.format("fitting")).result(90, allow_stale=True)[0][0].as_py() == 113

        db.table("events").refresh(forget_absent=True).wait()
        for query in (each for each in queries() if each.kind == "broad"):
            job = db.submit(query.sql)
            assert len(job.wait_ready(90).values)
            assert is_same(query.sql, job.result(90), oracle.answer(query.sql)[0]), query.name
        assert len(replicas) >= 16 and all(replica.exists() for replica in replicas)

        db.table("unfitting").drop()
        options = {"types": {"t": "VARCHAR[]"}, "forget_absent": True}
        db.add_table("unfitting", "workers:unfitting", samples=False, **options)
        assert db.submit("SELECT t FROM unfitting WHERE k = 2").result(90)[0][0].as_py()[1] == "b"


@pytest.mark.xfail(raises=foresum.TableError, reason="a replacement cannot take over replicas")
@pytest.mark.parametrize("release", ["events-5"], indirect=True)
def test_an_option_can_be_stated_for_a_file_that_has_only_replicas_with_no_drop():
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        options = {"types": {"t": "VARCHAR[]"}, "forget_absent": True, "replace": True}
        foresum.connect(cluster.url).add_table("unfitting", "workers:unfitting", **options)
