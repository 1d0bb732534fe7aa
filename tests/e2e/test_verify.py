import shutil

import pyarrow as pa
import pytest
import urllib3
from msgspec.structs import replace

import foresum
from foresum.bench.adlog import AdLog
from foresum.client.verification import Verification
from foresum.model.codec import ChunkSet, encode
from foresum.model.job import ANSWERS_EDITION
from foresum.model.messages.api import Compiled
from foresum.model.messages.tasks import Read, Scan
from foresum.model.table import Chunk
from tests.waiting import eventually

SPEND = "SELECT region, sum(price_micros) AS spend, avg(bid_cpm) FROM events GROUP BY region"


@pytest.mark.parametrize(
    "sql",
    [
        SPEND,
        "SELECT count(*) FROM events WHERE ts >= '2026-11-20' AND won",
        "SELECT publisher_id, sum(price_micros) s FROM events GROUP BY 1 ORDER BY s DESC LIMIT 5",
        "SELECT user_id, count(*), sum(bid_cpm) FROM events GROUP BY user_id",
        "SELECT device, median(latency_ms), count(DISTINCT country) FROM events GROUP BY ALL",
    ],
)
def test_every_snapshot_of_a_job_matches_its_recomputation(db, sql):
    job = db.submit(sql, reuse=False)
    versions = range(1, job.wait_exact().version + 1)
    assert [job.verify(version) for version in versions] == [[] for _ in versions]


def test_only_an_earlier_releases_float_sum_may_differ_by_its_rounding(db):
    job = db.submit("SELECT sum(bid_cpm) AS bids FROM events")
    true, compiled = job.wait_exact().manifest, job.compiled()

    def faults(edition, factor):
        cells = pa.table({"v0": [true.answer.cells["v0"][0].as_py() * factor]})
        manifest = replace(true, answer=replace(true.answer, cells=cells))
        old = replace(compiled, job=replace(compiled.job, edition=edition))
        return list(Verification(db._transport, old).faults(foresum.Snapshot(manifest, db._store)))

    assert faults(0, 1 + 1e-15) == []
    assert faults(0, 1.001) == faults(ANSWERS_EDITION, 1 + 1e-15) == ["the values of bids differ"]


def test_a_wrong_value_or_chunk_list_is_caught(db):
    job = db.submit(SPEND)
    true, transport = job.wait_exact().manifest, db._transport
    compiled = transport.call("GET", f"/v1/jobs/{job.id}/plan").json(Compiled)

    def faults(**changes):
        snapshot = foresum.Snapshot(replace(true, **changes), db._store)
        return list(Verification(transport, compiled).faults(snapshot))

    cells = true.answer.cells
    doubled = pa.array([value * 2 for value in cells["v1"].to_pylist()], cells["v1"].type)
    wrong = replace(true.answer, cells=cells.set_column(1, "v1", doubled))
    assert faults(answer=wrong) == ["the values of spend differ"]
    first = ChunkSet([true.scanned.min()])
    assert "does not cover" in faults(scanned=true.scanned - first)[0]
    assert "pruned" in faults(scanned=true.scanned - first, pruned=first)[0]


def test_a_file_rewritten_since_is_named(db, ad_log, tmp_path):
    first = min(ad_log.iterdir())
    shutil.copy(first, tmp_path)
    table = db.add_table("copy", tmp_path, samples=False)
    job = db.submit("SELECT sum(price_micros) FROM copy")
    job.result()
    AdLog(chunks=24, rows=100).write(tmp_path, 0)
    with pytest.raises(foresum.ChunkError, match=first.name):
        job.verify()
    table.drop()


def test_an_estimate_is_verified_after_its_samples_have_been_handed_over(ad_log):
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("events", ad_log, seed=1, rollups=False).wait()
        job = db.submit(SPEND, error=0.5, stop_when_ready=True)
        assert job.wait_ready().chunks.sampled
        first = cluster.nodes[-1]
        cluster.add_worker()
        cluster.wait()
        db.drain(first.name)
        eventually(lambda: not first.is_running)
        assert job.verify() == []


def test_an_estimate_is_verified_from_the_files_once_its_samples_have_gone(ad_log):
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        table = db.add_table("events", ad_log, seed=1, rollups=False).wait()
        job = db.submit(SPEND, error=0.5, stop_when_ready=True)
        assert job.wait_ready().chunks.sampled
        table.drop()
        cluster.nodes[-1].kill()
        cluster.add_worker()
        assert job.verify() == []


@pytest.mark.xfail(raises=foresum.Error, strict=True, reason="it does not record its samples")
def test_an_estimate_is_verified_after_its_job_has_moved_to_newer_samples(db, monkeypatch):
    """A real move races with the job, so only its mark on the job's record is made here."""
    job = db.submit(SPEND, error=0.5, stop_when_ready=True, reuse=False)
    estimate, compiled = job.wait_ready(), job.compiled()
    moved = replace(compiled.job, left=(compiled.job.table,), rehomed=1)
    monkeypatch.setattr(job, "compiled", lambda: replace(compiled, job=moved))
    assert job.verify(estimate.version) == []


def test_a_recount_cannot_name_a_file_outside_the_job(db, shared_cluster, tmp_path):
    job = db.submit(SPEND)
    task = Scan([Chunk(0, str(tmp_path / "other.parquet"), "", 1)], 0, 0)
    url = f"{shared_cluster.url}/v1/jobs/{job.id}/recount"
    assert urllib3.request("POST", url, body=encode(task)).status == 403


@pytest.mark.parametrize("field", ["clues", "controls"])
def test_a_recount_cannot_carry_sql(db, shared_cluster, field):
    job = db.submit(SPEND)
    task = Read([], 1.0, ChunkSet(), **{field: ("(SELECT 1)",)})
    url = f"{shared_cluster.url}/v1/jobs/{job.id}/recount"
    assert urllib3.request("POST", url, body=encode(task)).status == 403
