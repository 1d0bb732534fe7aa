"""A restore begins one new history: whole or not at all, and closed to clients until it ends."""

import io
import tarfile
import time
from collections import Counter
from contextlib import contextmanager
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import asdict, replace

import foresum
from foresum.blobs import blob_id
from foresum.cluster import operate
from foresum.coordinator import backup as backups
from foresum.coordinator.audit.archive import Segment
from foresum.coordinator.restoring import RESTORED, era, own_revision
from foresum.ledger import Record
from foresum.model.catalog.audit import AuditRecord
from foresum.model.codec import decode, encode
from foresum.model.job import Job
from foresum.model.messages.backup import Dumped, EndRestore

MAKE = "CREATE OR REPLACE TABLE {} AS SELECT sum(x) AS x FROM logs"
ONE = pa.table({"x": [1]})


@contextmanager
def started(folder=None, workers=0, **options):
    cluster = foresum.LocalCluster(folder, workers=workers, planners=1, **options)
    with cluster, foresum.connect(cluster.url, timeout=2) as db:
        yield cluster, db


def patient(cluster):
    return foresum.connect(cluster.url)


def rewrite(source, target, change):
    """`change` gives each member's new bytes, or None to leave it out."""
    with tarfile.open(source) as old, tarfile.open(target, "w") as new:
        for member in old:
            if (data := change(member.name, old.extractfile(member).read())) is not None:
                member.size = len(data)
                new.addfile(member, io.BytesIO(data))
    return target


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    """A folder with two backups. In the later one, four jobs that make tables are running."""
    folder = tmp_path_factory.mktemp("saved")
    pq.write_table(pa.table({"x": range(100)}), folder / "logs.parquet")
    with started(workers=1) as (cluster, _), patient(cluster) as db:
        db.upload("monday", ONE)
        operate.backup(cluster.config, folder / "earlier.tar")
        db.table("monday").drop()
        db.add_table("logs", folder / "logs.parquet", samples=False)
        db.submit("CREATE VIEW dear AS FROM logs WHERE x >= 10").result()
        for _ in range(50):  # its revisions are far above a new ledger's
            db.upload("untouched", ONE, replace=True)
        cluster.nodes[-1].kill()
        for name in "untouched", "before", "after", "dropped":
            (folder / name).write_text(db.submit(MAKE.format(name)).id)
        db.upload("before", ONE)
        db.upload("dropped", ONE).drop()
        operate.backup(cluster.config, folder / "later.tar")
    return folder


def as_format_3(name, data):
    if name == operate.LEDGER:
        dumped = decode(data, Dumped)
        kept = (*backups.KEPT, "audit/")
        records = {k: v for k, v in dumped.records.items() if k.startswith(kept)}
        for key in [key for key in records if key.startswith("job/")]:
            if (job := decode(records[key], Job)).makes:
                records[key] = encode(replace(job, makes=job.makes._replace(since=10_000)))
        records = {k: v for k, v in records.items() if not k.startswith("catalog/intents/")}
        return encode(replace(dumped, records=records, format=3))
    return None if name.endswith(".sha256") else data


@pytest.mark.parametrize("format", [3, 4])
def test_a_restored_job_overwrites_no_later_write(saved, tmp_path, format):
    path = saved / "later.tar"
    if format == 3:
        path = rewrite(path, tmp_path / "old.tar", as_format_3)
    with started() as (cluster, _), patient(cluster) as db:
        operate.restore(cluster.config, path)
        db.upload("after", ONE)
        cluster.add_worker()
        for name in "before", "after":
            with pytest.raises(foresum.Error, match="written by someone else"):
                db.job((saved / name).read_text()).result(60)
            assert db.submit(f"FROM {name}").result(60) == ONE
        with pytest.raises(foresum.Error, match="written by someone else"):
            db.job((saved / "dropped").read_text()).result(60)
        assert "dropped" not in [table.name for table in db.tables()]
        if format == 4:  # an earlier backup does not say that this one was not written
            db.job((saved / "untouched").read_text()).result(60)
            assert db.submit("FROM untouched").result(60)["x"].to_pylist() == [4950]


def test_no_revision_of_one_restore_is_taken_for_anothers():
    views = [{RESTORED: Record(Random(n).randbytes(8), 100)} for n in range(400)]
    given = [era(view) + 100 for view in views]
    for view in views:
        assert Counter(own_revision(view, each) for each in given) == {100: 1, -1: 399}


def test_a_purge_removes_the_values_that_an_earlier_release_left_in_the_audit_log(tmp_path):
    sql = 'SELECT "a b" FROM t WHERE who = "Jane Doe" AND age = 47 LIMIT 5'
    left = [
        AuditRecord(id, time.time(), "ann", "query", tables=("t",), columns=("t.a b",), sql=sql)
        for id in ("open", "sealed")
    ]
    pq.write_table(
        pa.Table.from_pylist([asdict(left[1])]), file := io.BytesIO(), compression="none"
    )
    blob = blob_id(file.getvalue(), "catalog")
    segment = Segment(blob, left[1].time, left[1].time, time.time())
    records = {"audit/open/open": encode(left[0]), "audit/sealed/0": encode(segment)}
    members = {operate.LEDGER: encode(Dumped(records, [blob], format=3))}
    with tarfile.open(tmp_path / "old.tar", "w") as tar:
        for name, data in (members | {f"blobs/{blob}": file.getvalue()}).items():
            (member := tarfile.TarInfo(name)).size = len(data)
            tar.addfile(member, io.BytesIO(data))

    with started(tmp_path / "c") as (cluster, _), patient(cluster) as db:
        operate.restore(cluster.config, tmp_path / "old.tar")
        db.upload("t", {"who": ["ann"], "age": [1]})
        db.purge("t")
        masked = 'SELECT "a b" FROM t WHERE who = ? AND age = ? LIMIT 5'
        assert db.audit(user="ann")["sql"].to_pylist() == [masked] * 2
    files = [path for path in (tmp_path / "c").rglob("*") if path.is_file()]
    assert not [path for path in files if b"Jane Doe" in path.read_bytes()]


def test_a_damaged_backup_is_refused_before_the_cluster_is_touched(saved, tmp_path):
    damages = [
        lambda name, data: data.replace(b"x >= 10", b"x >= 90") if name == operate.LEDGER else data,
        lambda name, data: data + b"?" if name.startswith("blobs/") else data,
        lambda name, data: None if name.endswith(".sha256") else data,
    ]
    with started() as (cluster, _), patient(cluster) as db:
        for damage in damages:
            with pytest.raises(foresum.Error, match="the backup is damaged"):
                operate.restore(
                    cluster.config, rewrite(saved / "later.tar", tmp_path / "x", damage)
                )
            assert db.tables() == []
        operate.restore(cluster.config, saved / "earlier.tar")
        assert [table.name for table in db.tables()] == ["monday"]


def test_an_unfinished_restore_serves_nobody_and_gives_way_to_another(saved, tmp_path, monkeypatch):
    call = operate.AnyCoordinator.call

    async def until_the_end(self, message, *rest):
        if isinstance(message, EndRestore):
            raise InterruptedError
        return await call(self, message, *rest)

    with started(tmp_path) as (cluster, _), monkeypatch.context() as patch:
        patch.setattr(operate.AnyCoordinator, "call", until_the_end)
        with pytest.raises(foresum.Error):
            operate.restore(cluster.config, saved / "later.tar")
    with started(tmp_path) as (cluster, db):
        for step in (
            db.tables,
            lambda: db.upload("new", ONE),
            lambda: db.submit("DROP VIEW dear"),
            lambda: operate.backup(cluster.config, tmp_path / "half.tar"),
        ):
            with pytest.raises(foresum.Error, match="a restore has not ended"):
                step()
        operate.restore(cluster.config, saved / "earlier.tar")
        db = patient(cluster)
        assert ([table.name for table in db.tables()], db.jobs()) == (["monday"], [])


def test_a_backup_has_a_format_that_the_last_release_refuses(saved):
    """0.4.0 restores formats up to 5."""
    with tarfile.open(saved / "later.tar") as backup:
        assert decode(backup.extractfile(operate.LEDGER).read(), dict)["format"] > 5
