"""Jobs that count from shards, on real processes, against the same jobs on the files."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

import foresum
from foresum.bench.adlog import AdLog
from foresum.client.transport import route
from foresum.client.verification import Verification
from foresum.model.codec import ChunkSet, encode
from foresum.model.messages.tasks import ShardRecount
from foresum.model.tuning import PlannerTuning, RollupTuning, StateTuning, Tuning

LOG = AdLog(chunks=8, rows=40_000, users=20_000)
CAPPED = "sum(least(price_micros, 4321)) AS capped, sum(bid_cpm) AS bids"
QUERIES = [
    f"SELECT device, {CAPPED} FROM events WHERE ts >= '2026-11-12 09:41:07' GROUP BY 1",
    "SELECT country, count(DISTINCT user_id), count(DISTINCT campaign_id) FROM events GROUP BY 1",
    "SELECT count(DISTINCT user_id), median(latency_ms) FROM events WHERE ts >= '2026-11-12'",
    f"SELECT user_id, count(DISTINCT campaign_id), {CAPPED} FROM events GROUP BY 1",
    f"SELECT size, {CAPPED} FROM events JOIN screens USING (device) GROUP BY 1",
    "SELECT n, max(u) FROM (SELECT user_id AS u, count(*) AS n FROM events GROUP BY 1) GROUP BY 1",
    "SELECT user_id, price_micros FROM events WHERE won ORDER BY price_micros DESC LIMIT 7",
]


@pytest.fixture(scope="module")
def db(tmp_path_factory):
    folder = tmp_path_factory.mktemp("log")
    for number in range(LOG.chunks):
        LOG.write(folder, number)
    rollups = RollupTuning(least_sharded_rows=0, total_budget=100, key_budget=0)
    planner = PlannerTuning(quick_scan=0, sent_rows=100_000)  # so that even this table is estimated
    tuning = Tuning(planner, rollups=rollups, state=StateTuning(sent_pairs=1000))
    with foresum.LocalCluster(workers=3, planners=1, tuning=tuning) as cluster:
        db = foresum.connect(cluster.url)
        db.add_table("events", folder, seed=1).wait()
        db.add_table("files", folder, samples=False)
        db.upload("screens", pa.table({"device": ["tv", "phone"], "size": ["big", "small"]}))
        yield db


def rows_of(job):
    return sorted(map(str, job.result().to_pylist()))


@pytest.mark.parametrize("sql", QUERIES)
def test_shards_give_the_same_bits_as_the_files(db, sql):
    job = db.submit(sql, reuse=False)
    assert rows_of(job) == rows_of(db.submit(sql.replace("events", "files")))
    last = job.wait_exact().manifest
    last = last.stages[0].manifest if last.stages else last
    assert last.shards.chunks == last.scanned and len(last.shards.counted) == last.shards.total


def test_a_top_of_keys_needs_no_shuffle(db):
    sql = f"SELECT user_id, ts, {CAPPED} FROM events GROUP BY 1, 2 ORDER BY bids DESC LIMIT 10"
    job = db.submit(sql, reuse=False)
    assert rows_of(job) == rows_of(db.submit(sql.replace("events", "files")))
    assert not [event for event in job.log() if "merging groups" in event.text]
    assert job.wait_exact().manifest.shards and job.verify() == []


def test_an_estimate_lists_its_shards_and_is_verified_from_the_files(db):
    job = db.submit(f"SELECT count(DISTINCT user_id), {CAPPED} FROM events", 0.9, reuse=False)
    job.wait_exact()
    early, verification = job.snapshot(1), Verification(db._transport, job.compiled())
    listed = early.manifest.shards
    assert 0 < len(listed.counted) < listed.total
    assert (len(early.chunks.sampled), early.chunks.scanned) == (LOG.chunks, [])
    assert not early.subtotal["capped"][0].as_py()
    assert job.verify(1) == []

    def faults(**changes):
        wrong = foresum.Snapshot(replace(early.manifest, **changes), db._store)
        return list(verification.faults(wrong))

    answer, fewer = early.manifest.answer, replace(listed, counted=listed.counted[1:])
    cells = answer.cells.set_column(answer.cells.column_names.index("v2"), "v2", [[1.0]])
    assert faults(answer=replace(answer, cells=cells)) == ["the values of bids differ"]
    assert faults(shards=fewer) == ["it lists other shards than its estimate rests on"]

    sharding, chunks = verification._synopsis.shards.sharding, verification._table.chunks
    for task in (
        ShardRecount(chunks, replace(sharding, key=None), [ChunkSet([0])]),
        ShardRecount(chunks, sharding, [ChunkSet([listed.total])]),
    ):
        with pytest.raises(foresum.Error, match="only the job's own"):
            db._transport.call("POST", route("jobs", job.id, "recount"), encode(task))
