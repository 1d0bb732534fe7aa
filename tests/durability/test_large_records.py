"""Records that are larger than the 1.5 MB which etcd takes unless it is told otherwise."""

import io
import tarfile
from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

import foresum
from foresum.cluster import operate
from foresum.ledger.base import MOST_RESTORED_MB
from foresum.model.catalog.entry import Entry, View, key_of
from foresum.model.codec import decode, encode
from foresum.model.errors import Refused
from foresum.model.job import Job
from foresum.model.messages.backup import Dumped, LoadRecords

WIDE = pa.table({f"c{n}{'x' * 50_000}": [n] for n in range(36)})


def test_a_large_record_is_restored_into_three_and_stored_there(tmp_path):
    with foresum.LocalCluster(workers=1, planners=1) as one, foresum.connect(one.url) as db:
        db.upload("wide", WIDE)
        db.submit("CREATE VIEW old AS FROM wide").result()
        dumped = operate.backup(one.config, path := tmp_path / "backup.tar")
    assert max(map(len, dumped.records.values())) > 1.5 * 2**20

    with foresum.LocalCluster(None, 3, workers=1, planners=1) as three:
        operate.restore(three.config, path)
        with foresum.connect(three.url) as db:
            db.submit("CREATE VIEW new AS FROM wide").result()
            assert db.submit("FROM old UNION FROM new").result() == WIDE
            dumped = operate.backup(three.config, tmp_path / "again.tar")
    assert max(len(v) for key, v in dumped.records.items() if key.startswith("job/")) < 2**20


def test_a_view_that_is_too_large_to_record_is_refused_by_name(db):
    table = db.upload("long_named", pa.table({"s": [{"x" * 100_000: 1}]}))
    columns = ", ".join(f"s AS s{n}" for n in range(45))
    try:
        with pytest.raises(Refused, match=r"the view too_large takes .* 4 MB"):
            db.submit(f"CREATE VIEW too_large AS SELECT {columns} FROM long_named")
    finally:
        table.drop()


def backup_of_a_view(path, size, padding=0):
    """`size` is that of its list of columns, and `padding` of its text."""
    view = View("SELECT 1 AS x" + " " * padding, (), {"x" * size: "INTEGER"})
    entry = Entry(name="v", view=view)
    ledger = encode(Dumped({key_of("v"): encode(entry)}, [], format=3))
    with tarfile.open(path, "w") as tar:
        (header := tarfile.TarInfo(operate.LEDGER)).size = len(ledger)
        tar.addfile(header, io.BytesIO(ledger))
    return path


def test_an_earlier_releases_long_lists_of_columns_are_restored_into_three(tmp_path):
    with foresum.LocalCluster(workers=1, planners=1) as one, foresum.connect(one.url) as db:
        db.upload("t", {"x": [5]})
        db.submit("CREATE VIEW v AS FROM t").result()
        (job := db.submit("FROM t")).result()
        dumped = operate.backup(one.config, path := tmp_path / "backup.tar")
    name, records = "x" * (MOST_RESTORED_MB << 20), dumped.records
    entry, kept = decode(records[key_of("v")], Entry), decode(records[f"job/{job.id}"], Job)
    records[key_of("v")] = encode(replace(entry, view=replace(entry.view, columns={name: "INT"})))
    records[f"job/{job.id}"] = encode(replace(kept, reads={"t": ("x", name)}))
    with tarfile.open(path, "a") as tar:  # a later member takes the place of its namesake
        ledger = encode(dumped)
        for member, data in (operate.LEDGER, ledger), (operate.CHECKSUM, operate._checksum(ledger)):
            (header := tarfile.TarInfo(member)).size = len(data)
            tar.addfile(header, io.BytesIO(data))

    with foresum.LocalCluster(None, 3, workers=1, planners=1) as three:
        operate.restore(three.config, path)
        with foresum.connect(three.url) as db:
            assert db.job(job.id).result().to_pylist() == [{"x": 5}]
            assert db.submit("FROM v").result().to_pylist() == [{"x": 5}]
            listed = "SELECT column_name FROM information_schema.columns WHERE table_name = 'v'"
            assert db.submit(listed).result().to_pylist() == [{"column_name": "x"}]


def test_the_largest_record_that_is_restored_outlasts_a_restart(tmp_path):
    most, path = MOST_RESTORED_MB << 20, tmp_path / "backup.tar"
    with foresum.LocalCluster(tmp_path / "three", 3, workers=1, planners=1) as cluster:
        with pytest.raises(foresum.Error, match="record catalog/tables/v takes"):
            operate.restore(cluster.config, backup_of_a_view(path, 1, padding=most))
        operate.restore(cluster.config, backup_of_a_view(path, most - 2000))
    with (
        foresum.LocalCluster(tmp_path / "three", 3, workers=1, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        assert db.submit("FROM v").result().to_pylist() == [{"x": 1}]


@pytest.mark.xfail(raises=foresum.Error, strict=True, reason="etcd cannot hold so large a record")
def test_a_view_whose_text_outgrows_a_record_is_restored_into_three(tmp_path, monkeypatch):
    most, cluster = MOST_RESTORED_MB << 20, Mock(call=AsyncMock())
    monkeypatch.setattr(operate, "AnyCoordinator", lambda _: cluster)
    path = backup_of_a_view(tmp_path / "backup.tar", 1, padding=most)
    operate.restore(Mock(coordinators=range(3)), path)
    sent = [each.args[0] for each in cluster.call.call_args_list]
    (records,) = (ask.records for ask in sent if isinstance(ask, LoadRecords))
    assert len(records[key_of("v")]) <= most
