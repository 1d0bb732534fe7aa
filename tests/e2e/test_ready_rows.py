"""The spellings on a real cluster: ready answers have the right rows, and `verify` agrees."""

import random

import pyarrow.compute as pc
import pytest

import foresum
from foresum.model.config import Limits
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning
from tests.estimate.spellings import FIRSTS, QUESTIONS, SOUND, write_visits

TUNING = Tuning(
    planner=PlannerTuning(quick_scan=0),
    rollups=RollupTuning(least_sharded_rows=0, least_shards=512, total_budget=9),
)
ROWS = {"samples": "sampled", "shards": "(FROM events WHERE visit % 97 > 0)", "slices": FIRSTS}
OPTIONS = {"error": 0.3, "confidence": 0.999, "seed": 1, "reuse": False}
USERS = f"SELECT count(*) FROM {FIRSTS} WHERE price > 50"
OPEN_COUNT = (
    "SELECT land, count(DISTINCT visit // 3) n, count(*) FROM sampled GROUP BY 1 ORDER BY n"
)


@pytest.fixture(scope="module")
def db(tmp_path_factory):
    write_visits(folder := tmp_path_factory.mktemp("visits"))
    with (
        foresum.LocalCluster(workers=2, tuning=TUNING, limits=Limits(lookup_mb=1)) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("sampled", str(folder), seed=1, rollups=False).wait()
        for seed, name in enumerate(["again", "events"]):
            db.add_table(name, str(folder), seed=seed).wait()
        for name in "again", "events":  # a job by the id earns it thin shards
            db.submit(USERS.replace("events", name), **OPTIONS).result(120)
            db.table(name).wait()
        yield db


@pytest.mark.parametrize("route", ROWS)
def test_ready_rows_are_right_and_every_snapshot_is_verified(db, route):
    chance, early = random.Random(route), 0
    for spellings in (*QUESTIONS.values(), SOUND):
        job = db.submit(sql := chance.choice(spellings).format(rows=ROWS[route]), **OPTIONS)
        ready, exact = job.wait_ready(timeout=120), job.wait_exact(timeout=120)
        assert sorted(ready.values[0].to_pylist()) == sorted(exact.values[0].to_pylist()), sql
        assert not any(job.verify(version + 1) for version in range(exact.version)), sql
        early += exact.version - 1
    assert early


def test_an_open_distinct_count_is_verified_like_any_other_column(db, monkeypatch):
    job = db.submit(OPEN_COUNT, targets={"n": None}, stop_when_ready=True, **OPTIONS)
    early = job.wait_ready(timeout=120)
    cells = early.head(early.num_rows)
    assert cells["hi1"].null_count and job.verify(early.version) == []
    tampered = cells.set_column(cells.column_names.index("v1"), "v1", pc.add(cells["v1"], 1))
    monkeypatch.setattr(type(early), "head", lambda *_: tampered)
    assert job.verify(early.version) == ["the values of n differ"]


def test_another_seed_gives_another_estimate_from_thin_shards(db):
    jobs = [db.submit(USERS.replace("events", name), **OPTIONS) for name in ("events", "again")]
    one, other = (job.wait_ready(timeout=120) for job in jobs)
    if one.exact or other.exact:
        pytest.fail("they were not estimated")
    assert one.values != other.values
    assert not jobs[0].verify(one.version) and not jobs[1].verify(other.version)


def test_tables_of_unlike_seeds_are_still_joined_early(db):
    sql = """SELECT count(*) AS n FROM events JOIN again USING (user_id)
        WHERE events.price > 50 AND again.price > 60"""
    job = db.submit(sql, **OPTIONS)
    ready, (exact,) = job.wait_ready(timeout=120), job.result(120).to_pylist()
    (row,) = ready.to_arrow().to_pylist()
    assert not ready.exact and row["n_low"] <= exact["n"] <= row["n_high"]
    assert any("ranges of the key" in each.text for each in job.log())
    assert not job.verify(ready.version)
