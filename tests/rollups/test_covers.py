"""What a job gains from rollups that cannot answer it."""

import duckdb
import pytest
from msgspec.structs import replace

import foresum
from foresum.bench import calibration_shops as shops
from foresum.bench.calibration import Bench, misses_too_often
from foresum.bench.calibration_job import Rehearsal
from foresum.bench.oracle import is_same
from foresum.model.codec import ChunkSet
from foresum.model.job import Job, Request
from foresum.model.messages.tasks import CoverRead
from foresum.model.tuning import PlannerTuning, Tuning
from foresum.planner.compute import checkpoint
from foresum.planner.inputs import Source

SEASON = f"SELECT sum(price) AS s FROM events WHERE shop = {shops.SEASONAL} AND score > 0.1"
OFF_SEASON = ChunkSet(range(shops.CHUNKS)) - ChunkSet(range(10, 22))


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    shops.SHOPS.write(folder := tmp_path_factory.mktemp("shops"))
    return folder


@pytest.fixture(scope="module")
def bench(folder):
    return Bench("shops", folder)


@pytest.fixture(scope="module")
def synopsis(bench):
    return bench.synopsis("warm", 1)


def job_of(bench, sql, **options):
    like, lookups = bench.jobs["shops by a lookup"], shops.SHOPS.lookups if "chain" in sql else {}
    request = Request(sql, **options)
    return Rehearsal(like.engine, like.source, like.store, like.table, request, lookups)


def pruned(bench, synopsis, rest):
    job = job_of(bench, f"SELECT count(*) FROM events {rest}")
    job.look(estimator := job.estimator(synopsis, 0), job.run([]))
    return estimator.pruned


def test_it_comes_with_the_first_read_and_prunes(bench, synopsis):
    job = job_of(bench, SEASON)
    estimator = job.estimator(synopsis, 0)
    assert not estimator.pruned
    for task in (tasks := estimator.wants(ChunkSet())):
        estimator.receive(task, job.moments(task))
    assert sorted(type(task).__name__ for task in tasks) == ["CoverRead", "Read"]
    assert (estimator.pruned, estimator.wants(ChunkSet())) == (OFF_SEASON, [])
    assert estimator.estimate(job.run([])).sampled == ChunkSet(range(10, 22))


@pytest.mark.parametrize(
    ("rest", "count"),
    [
        ("WHERE shop = 301 AND (kind = 'a' OR score > 0.5)", 28),
        ("WHERE shop = 301 OR score > 2", 0),
        ("WHERE shop = 307 AND score > 0.5", 40),
        ("WHERE shop + 1 = 302 AND score > 0.5", 28),
        ("WHERE shop = 301 AND score * price > 5", 28),
        ("WHERE shop + 1 = 302 AND price * price > 5", 0),
        ("WHERE (10 // (shop - 2)::UTINYINT) = 7 AND score > 5", 40),
        ("JOIN chain USING (shop) WHERE score > 0.5", 14),
        ("LEFT JOIN chain USING (shop) WHERE score > 0.5", 0),
        ("JOIN chain USING (shop) WHERE price * price > 5", 0),
        ("WHERE shop = 301 AND price IN (SELECT shop FROM chain)", 28),
    ],
)
def test_it_keeps_only_what_hides_no_row_and_no_error(bench, synopsis, rest, count):
    assert len(pruned(bench, synopsis, rest)) == count


@pytest.mark.parametrize("where", ["kind = 'a' AND score > 0.5", "score > 0.5", "true"])
def test_none_is_read_where_the_summaries_know_as_much(bench, synopsis, where):
    estimator = job_of(bench, f"SELECT avg(price) FROM events WHERE {where}").estimator(synopsis, 0)
    assert not any(isinstance(task, CoverRead) for task in estimator.wants(ChunkSet()))


@pytest.mark.parametrize("measure", ["count(*)", "sum(price)"])
def test_its_total_narrows_a_total_that_is_most_of_it(bench, synopsis, measure):
    sql = f"SELECT {measure} FROM events WHERE shop = {shops.SEASONAL} AND score > 0.02"
    job, widths = job_of(bench, sql, error=0.001), []
    for stored in (synopsis, replace(synopsis, views={})):
        estimator = job.estimator(stored, 0)
        while (estimate := job.look(estimator, job.run([]))).deepen:
            pass
        (row,) = estimate.answer.cells.to_pylist()
        assert row["lo0"] <= job.engine.query(sql)[0][0].as_py() <= row["hi0"]
        widths.append(row["hi0"] - row["lo0"])
    assert widths[0] < widths[1] / 3


def test_it_ranks_by_true_counts(bench, synopsis):
    job = job_of(bench, f"SELECT count(*) FROM events WHERE shop = {shops.FADING} AND score > 0.5")
    estimator, run = job.estimator(synopsis, 0), job.run([])
    while job.look(estimator, run).deepen:
        pass
    order = estimator.rank(run).order.tolist()
    assert sorted(order) == list(range(26))
    assert max(abs(place - chunk) for place, chunk in enumerate(order)) <= 3


@pytest.mark.parametrize("is_lost", [False, True])
def test_an_estimate_survives_a_checkpoint_and_can_be_replayed(bench, synopsis, is_lost):
    job = job_of(bench, SEASON)
    source = Source(Job("", "", 0.0, job.request, "", None), job.table, synopsis, {})
    estimator, run = job.estimator(synopsis, 0), job.run([3, 11])
    for task in estimator.wants(run.chunks):
        if is_lost and isinstance(task, CoverRead):
            estimator.lose(task)
        else:
            estimator.receive(task, job.moments(task))
    estimator = checkpoint.load(job.engine, source, checkpoint.save(job.engine, source, estimator))
    first, again = job.look(estimator, run), job.estimator(synopsis, 0)
    assert estimator.pruned == (ChunkSet() if is_lost else OFF_SEASON)
    again.replay(first.basis)
    second = job.look(again, run)
    assert (second.answer.cells, second.sampled) == (first.answer.cells, first.sampled)


def test_bounds_hold_where_covers_mislead(folder):
    bench = Bench("shops", folder)
    trials = [trial for seed in range(2) for trial in bench.trials(seed)]
    assert sum(trial.ready is not None for trial in trials) >= 16
    assert not misses_too_often([trial.first for trial in trials])
    assert not misses_too_often([trial.ready for trial in trials if trial.ready])


@pytest.fixture(scope="module")
def db(folder):
    tuning = Tuning(PlannerTuning(quick_scan=0, direct_wait=60), rollups=shops.SHOPS.views)
    with (
        foresum.LocalCluster(workers=2, planners=1, tuning=tuning) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", folder, seed=1).wait()
        yield db


@pytest.mark.parametrize(
    "sql",
    [
        SEASON,
        SEASON.replace("sum(price)", "count(DISTINCT price)"),
        f"SELECT max(s) FROM ({SEASON} GROUP BY kind)",
    ],
)
def test_a_job_scans_no_chunk_that_a_cover_rules_out(db, folder, sql):
    job = db.submit(sql, reuse=False)
    truth = duckdb.sql(sql.replace("events", f"'{folder}/*.parquet'")).to_arrow_table()
    assert is_same(sql, job.result(), truth)
    last = job.snapshot()
    assert (len(last.chunks.scanned), len(last.chunks.pruned)) == (12, 28)
    assert job.story()["access"].to_pylist().count("pruned") == 28
    assert [job.verify(version + 1) for version in range(last.version)] == [[]] * last.version


def test_a_job_that_a_cover_rules_out_altogether_is_exact(db):
    job = db.submit("SELECT count(*) AS n FROM events WHERE shop = 307 AND score > 0.5")
    assert job.result().to_pylist() == [{"n": 0}]
    assert (len(job.snapshot().chunks.pruned), job.verify()) == (40, [])


def test_verify_finds_a_chunk_that_was_wrongly_pruned(db, monkeypatch):
    job = db.submit(SEASON, reuse=False)
    snapshot, wrong = job.wait_exact(), ChunkSet([10])
    true = snapshot.manifest
    false = replace(true, scanned=true.scanned - wrong, pruned=true.pruned | wrong)
    monkeypatch.setattr(snapshot, "manifest", false)
    monkeypatch.setattr(job, "snapshot", lambda _: snapshot)
    assert "it lists a chunk as pruned that holds a matching row" in job.verify()
