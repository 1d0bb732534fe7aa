"""What a live connection holds stays, and what it has let go of goes."""

import psycopg
import pytest

import foresum
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.excess import Kept, excess
from foresum.coordinator.jobs.store import Status
from foresum.ledger import Record
from foresum.model.config import Limits
from foresum.model.job import Progress
from foresum.model.messages.transactions import LEASES
from tests.waiting import eventually
from tests.writes.rig import files_in

MAKE = "CREATE {} TABLE {} USING iceberg AS FROM range(10) r(x)"


def test_others_jobs_do_not_push_out_one_that_a_connection_holds():
    ids = ["held", "old", "new"]
    view = {
        key + id: Record(b"", n) for n, id in enumerate(ids) for key in (rules.JOB, rules.PROGRESS)
    }
    jobs = dict.fromkeys(ids, Status(None, Progress("c", state="exact")))
    kept = Kept(view | {LEASES + "held": Record(b"c", 0)}, jobs, {}, {})
    assert excess(kept, {}, Limits(kept_jobs=1), horizon=9) == ["old"]


def test_files_stay_for_just_as_long_as_their_connection_needs_them(cluster, db):
    def made(sql):
        before = files_in(cluster)
        pg.execute(sql)
        new = files_in(cluster) - before
        assert new
        return new

    with psycopg.connect(cluster.postgres_url, user="ann", autocommit=True) as pg:
        temporary = made(MAKE.format("TEMPORARY", "kept"))
        pg.execute("BEGIN")
        open_ = made(MAKE.format("", "t"))
        pg.execute("DROP TABLE kept; SAVEPOINT s")
        undone = made(MAKE.format("", "u"))
        pg.execute("ROLLBACK TO s")
        eventually(lambda: undone.isdisjoint(files_in(cluster)))
        assert pg.execute("SELECT sum(x) FROM t").fetchall() == [(45,)]
        with pytest.raises(psycopg.Error):
            pg.execute("SELECT nonsense")
        pg.execute("ROLLBACK")
        eventually(lambda: open_.isdisjoint(files_in(cluster)))
        assert pg.execute("SELECT sum(x) FROM kept").fetchall() == [(45,)]
    eventually(lambda: temporary.isdisjoint(files_in(cluster)))


def test_temporary_tables_count_towards_their_users_quota(tmp_path):
    make = "CREATE TEMPORARY TABLE {} AS SELECT hash(range) AS h FROM range(80000)"
    limits = Limits(uploaded_mb_per_user=1)
    with foresum.LocalCluster(tmp_path, workers=1, planners=1, limits=limits) as up:
        one, other = (psycopg.connect(up.postgres_url, autocommit=True) for _ in range(2))
        with one, other:
            one.execute(make.format("a"))
            for pg in one, other:
                with pytest.raises(psycopg.Error, match="uploaded_mb_per_user allows 1"):
                    pg.execute(make.format("b"))
            one.execute("DROP TABLE a")
            one.execute(make.format("b"))
