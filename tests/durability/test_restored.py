"""A restored cluster takes nothing on trust from the history that it has left behind."""

import asyncio

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3
from msgspec.structs import replace

import foresum
from foresum.cluster import operate
from foresum.coordinator import backup as backups
from foresum.coordinator.pool.workers import NAMES
from foresum.coordinator.worker_names import Binding
from foresum.ledger import SqliteLedger
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.catalog.purge import Purge, Removed, purge_key
from foresum.model.codec import decode, encode
from foresum.model.config import Limits
from foresum.model.messages.backup import Dump
from tests.durability.rig import Node, until
from tests.durability.test_restoring import ONE, patient, started
from tests.waiting import eventually


def test_the_oldest_jobs_are_the_first_to_expire_after_a_restore(tmp_path):
    with started(workers=1) as (cluster, _), patient(cluster) as db:
        ids = []
        for number in range(12):
            (job := db.submit(f"SELECT {number}")).result()
            ids.append(job.id)
        operate.backup(cluster.config, tmp_path / "backup.tar")
    with started(tmp_path / "new") as (cluster, _):
        operate.restore(cluster.config, tmp_path / "backup.tar")
    with started(tmp_path / "new", limits=Limits(kept_jobs=6, kept_seconds=0)) as (cluster, _):
        db = patient(cluster)
        eventually(lambda: len(db.jobs()) == 6)
        assert {job.id for job in db.jobs()} == set(ids[6:])


def test_a_folder_without_its_ledger_is_not_swept_and_is_purged_after_a_restore(tmp_path):
    folder, secret = tmp_path / "cluster/coordinator-0", "erase-me@example.com"
    with started(folder.parent, workers=1) as (cluster, _), patient(cluster) as db:
        for _ in range(60):
            db.upload("scratch", ONE, replace=True)
        db.purge("scratch")
        operate.backup(cluster.config, tmp_path / "backup.tar")
    for path in folder.glob("ledger.sqlite*"):
        path.unlink()
    with started(folder.parent, workers=1) as (cluster, db):
        with pytest.raises(foresum.Error, match="their ledger is missing"):
            db.tables()
        operate.restore(cluster.config, tmp_path / "backup.tar")
        (db := patient(cluster)).upload("people", pa.table({"email": [secret]}))
        db.submit(f"SELECT count(*) FROM people WHERE email = '{secret}'").result()
        db.table("people").drop()
        db.purge("people")
        files = list(folder.glob("ledger.sqlite*"))
        assert files and not any(secret.encode() in path.read_bytes() for path in files)


def test_a_restore_that_an_earlier_release_gave_up_holds_up_no_purge(tmp_path):
    async def abandon():
        ledger = SqliteLedger(tmp_path / "coordinator-0/ledger.sqlite")
        (job,) = (await ledger.list("job/")).values()
        await ledger.commit({}, {"cluster/restoring": b"x", "job/half": job.value})
        await ledger.close()

    with started(tmp_path, workers=1) as (cluster, _), patient(cluster) as db:
        db.upload("people", ONE)
        db.submit("FROM people").result()
    asyncio.run(abandon())
    with started(tmp_path, workers=1) as (cluster, _), patient(cluster) as db:
        db.table("people").drop()
        db.purge("people")
        assert list(tmp_path.glob("coordinator-0/blobs/*/catalog*")) == []


def test_a_restored_cluster_knows_which_workers_are_absent(tmp_path):
    for worker in "old/worker-0", "old/worker-1", "new/worker-0":
        (folder := tmp_path / worker / "chunks/logs").mkdir(parents=True)
        pq.write_table(pa.table({"x": [int(worker[-1])]}), folder / f"{worker[-1]}.parquet")
    with started(tmp_path / "old", workers=2) as (cluster, _), patient(cluster) as db:
        db.add_table("logs", "workers:logs", samples=False)
        operate.backup(cluster.config, tmp_path / "backup.tar")
    with started(tmp_path / "new", workers=1) as (cluster, _), patient(cluster) as db:
        operate.restore(cluster.config, tmp_path / "backup.tar")
        with pytest.raises(foresum.TableError, match=r"absent workers hold \(worker-1\)"):
            db.add_table("again", "workers:logs")

    async def paths():
        ledger = SqliteLedger(tmp_path / "new/coordinator-0/ledger.sqlite")
        bindings = await ledger.list(NAMES)
        await ledger.close()
        return {decode(record.value, Binding).path for record in bindings.values()}

    assert asyncio.run(paths()) == {f"{tmp_path}/new/worker-0", f"{tmp_path}/old/worker-1"}


def test_a_restored_purge_still_knows_its_table():
    """Or a holder that it had missed would have the table purged again as it returned."""
    purge = Purge("t", "ann", 0.0, Removed(), frozenset(), frozenset(), successor="old")
    records = {key_of("t"): Entry(name="t", lineage="old"), purge_key("t"): purge}
    entry, purge = (
        decode(backups._rebased(key, encode(value), "attempt", 1), type(value))
        for key, value in records.items()
    )
    assert purge.successor == entry.lineage != "old"


async def test_a_backup_waits_until_a_purge_has_deleted_its_jobs(ledger, tmp_path, monkeypatch):
    node, syncs = Node(ledger, tmp_path, Limits()), []
    purge = Purge("people", "ann", 0.0, Removed(), frozenset(), frozenset({"away"}))
    await ledger.commit({}, {"cluster/ledger": b"id", purge_key("people"): encode(purge)})
    revision = ledger.revision
    monkeypatch.setattr(ledger, "revision", lambda: syncs.append(1) or revision())
    dump = backups.Backups(node.store, node.blobs, node.retention).handlers[Dump]
    dumping = node.spawn(dump(None, Dump()))
    await until(lambda: dumping.done() or len(syncs) > 2)
    assert not dumping.done()
    await ledger.commit({}, {purge_key("people"): encode(replace(purge, is_cleared=True))})
    assert decode((await dumping).records[purge_key("people")], Purge).workers == {"away"}
    node.crash()


def test_nothing_from_before_a_restore_into_the_same_cluster_is_believed(tmp_path):
    def write(name, rows):
        pq.write_table(pa.table({"file": [name] * rows, "x": range(rows)}), tmp_path / "draft")
        (tmp_path / "draft").rename(tmp_path / f"logs/{name}.parquet")

    def counts():
        sql = "SELECT file, count(*) AS n, sum(x * x) AS s FROM logs GROUP BY 1 ORDER BY 1"
        return db.submit(sql).result(60)["n"].to_pylist()

    (tmp_path / "logs").mkdir()
    write("a", 70_000)
    with started(workers=1) as (cluster, _), patient(cluster) as db:
        db.add_table("logs", tmp_path / "logs").wait()
        operate.backup(cluster.config, tmp_path / "backup.tar")
        write("z", 140_000)
        db.table("logs").refresh()
        assert counts() == [70_000, 140_000]
        db.table("logs").drop()
        for job in db.jobs():
            job.delete()
        write("b", 210_000)  # it will take the id that z had
        operate.restore(cluster.config, tmp_path / "backup.tar")
        db.table("logs").refresh()
        assert counts() == [70_000, 210_000, 140_000]

        db.upload("newer", ONE)
        late = {"Idempotency-Key": "late", "Foresum-Since": "100000"}  # of a longer history
        reply = urllib3.request("DELETE", f"{cluster.url}/v1/tables/newer", headers=late)
        assert b"too old" in reply.data and len(db.tables()) == 2


def test_a_table_that_was_made_private_since_the_backup_is_restored_as_shared(tmp_path):
    with started(workers=0) as (cluster, _), foresum.connect(cluster.url, "ann") as ann:
        table = ann.upload("t", ONE, private=False)
        operate.backup(cluster.config, tmp_path / "backup.tar")
        table.alter(private=True)
        table.drop()
        operate.restore(cluster.config, tmp_path / "backup.tar")
        with foresum.connect(cluster.url, "bob") as bob:
            assert bob.submit("FROM t").result(60) == ONE
