"""A job that an earlier edition took keeps nothing which that edition read or counted."""

import asyncio
import time
from pathlib import Path

import pyarrow as pa
import pytest

import foresum
from foresum.blobs import LocalBlobStore, blob_id
from foresum.coordinator.catalog.entries import OWNER
from foresum.coordinator.jobs import rules
from foresum.ledger.sqlite import SqliteLedger
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import decode, encode, table_to_bytes
from foresum.model.job import Job, Progress, Request
from tests.upgrade.make import MADE, TOTALS

pytestmark = pytest.mark.filterwarnings("ignore:.*new version")
JOINED = "SELECT count(*) FROM hidden, headless"


async def leave_running(questions, *uploads):
    """As the first release recorded them: with no edition, lineage or list of tables."""
    ledger = SqliteLedger(Path("misread/coordinator-0/ledger.sqlite"))
    for upload in uploads:
        await ledger.commit({}, {key_of(upload.name): encode(upload)})

    async def entry(name):
        return decode((await ledger.get(key_of(name))).value, Entry)

    for id, (sql, main, *joined) in questions.items():
        pinned, lookups = await entry(main), {name: (await entry(name)).lookup for name in joined}
        job = Job(id, "ann", time.time(), Request(sql), pinned.table, pinned.synopsis, lookups)
        progress = Progress("coordinator-0")
        await ledger.commit(
            {}, {rules.JOB + id: encode(job), rules.PROGRESS + id: encode(progress)}
        )
    await ledger.close()


@pytest.mark.parametrize("release", ["format-1"], indirect=True)
def test_it_reads_its_tables_as_a_new_job_would():
    questions = {
        "hidden": ("SELECT count(*) FROM hidden WHERE x < 2000", "hidden"),
        "shadowed": (TOTALS.format("shadowed"), "shadowed"),
        "headless": ("SELECT count(*) FROM headless", "headless"),
        "joined": (JOINED, "hidden", "headless"),
    }
    asyncio.run(leave_running(questions))
    with foresum.LocalCluster("misread", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        for id in "hidden", "shadowed":
            assert db.job(id).result(60) == db.submit(questions[id][0], reuse=False).result(60)
        for id in "headless", "joined":
            with pytest.raises(foresum.JobStopped, match=r"older release.*header"):
                db.job(id).result(60)


@pytest.mark.parametrize("release", ["format-1"], indirect=True)
def test_it_counts_again_what_its_snapshots_had_counted():
    with foresum.LocalCluster("one", workers=0, planners=1) as cluster:
        [job] = [j for j in foresum.connect(cluster.url).jobs() if j.progress.state == "running"]
        assert job.snapshot().moves == 0
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        job = foresum.connect(cluster.url).job(job.id)
        assert job.wait_exact(60).moves == 1
        assert job.verify() == []


@pytest.mark.parametrize("release", ["format-1"], indirect=True)
def test_it_reads_an_upload_as_a_new_job_would():
    tags = pa.FixedSizeListArray.from_arrays(pa.array(["red", "blue"]).dictionary_encode(), 2)
    data = table_to_bytes(pa.table({"tags": tags}))
    blob = blob_id(data, OWNER)
    LocalBlobStore(Path("misread/coordinator-0/blobs")).write(blob, data)
    questions = {"tagged": ("SELECT max(tags[2]) FROM hidden, tagged", "hidden", "tagged")}
    asyncio.run(leave_running(questions, Entry(name="tagged", lookup=blob, rows=1)))
    with foresum.LocalCluster("misread", workers=1, planners=1) as cluster:
        assert foresum.connect(cluster.url).job("tagged").result(60)[0].to_pylist() == ["blue"]


@pytest.mark.parametrize("release", ["format-4"], indirect=True)
def test_the_table_that_it_makes_has_origins():
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        [job] = [each for each in db.jobs() if each.request.sql == MADE]
        job.wait_exact(60)
        job.delete()
        assert "made" in db.purge("own").made_tables
