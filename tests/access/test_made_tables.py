"""A rebuild keeps a made table's grants just if no new private column goes into it."""

import asyncio
from contextlib import nullcontext, suppress
from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.jobs.ownership import OwnedJob, Ownership
from foresum.model.job import Job, Request
from foresum.model.messages.control import Publish
from foresum.model.snapshot import Manifest


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=1, planners=1, gateways=1) as cluster:
        yield cluster


@pytest.fixture
def ann(cluster):
    with foresum.connect(cluster.url, "ann") as db:
        yield db


@pytest.fixture
def source(cluster, name, tmp_path):
    for number in range(3):
        rows = pa.table({"x": range(number, 90_000), "pay": range(number, 90_000)})
        pq.write_table(rows, tmp_path / f"{number}.parquet")
    with foresum.connect(cluster.url) as db:
        table = db.add_table(f"{name}_source", tmp_path, private=True, samples=False)
        db.grant(table.name, "ann")
        yield table


def make(db, name, query):
    """Gives its readers."""
    db.submit(f"CREATE OR REPLACE TABLE {name} AS {query}", allow_stale=True).result(120)
    return db.table(name).info.readers


def test_a_stale_source_neither_ends_nor_widens_a_grant(ann, source, name, tmp_path):
    make(ann, name, nightly := f"SELECT sum(x) AS s FROM {source.name}")
    ann.grant(name, "bob")
    (torn := tmp_path / "torn.parquet").write_bytes(b"PAR1")
    with suppress(foresum.TableError):
        source.refresh()
    with pytest.warns(match=source.name):
        assert make(ann, name, nightly) == ("bob",)
    torn.unlink()
    source.refresh()
    assert make(ann, name, f"SELECT max(pay) AS s FROM {source.name}") == ()


def test_a_rebuild_that_moves_keeps_its_grants(cluster, ann, source, name, tmp_path):
    make(ann, name, f"SELECT sum(x % 3) AS s FROM {source.name}")
    ann.grant(name, "bob")
    cluster.nodes[1].kill()
    job = ann.submit(f"CREATE OR REPLACE TABLE {name} AS SELECT sum(x % 5) AS s FROM {source.name}")
    (tmp_path / "0.parquet").unlink()
    cluster.nodes[1].start()
    job.result(120)
    assert job.compiled().job.moves
    assert ann.table(name).info.readers == ("bob",)


def test_to_name_a_table_passes_on_none_of_its_columns(ann, name):
    ann.upload(staff := f"{name}_staff", pa.table({"pay": [9]}))
    make(ann, name, idle := f"WITH unused AS (FROM {staff}) SELECT 1 AS pay")
    ann.grant(name, "bob")
    assert make(ann, name, idle) == ("bob",)
    assert make(ann, name, f"FROM {staff}") == ()


def test_a_new_column_is_followed_through_a_table_between(ann, name):
    ann.upload(staff := f"{name}_staff", pa.table({"desk": [1], "pay": [9]}))
    make(ann, between := f"{name}_between", f"SELECT desk AS x FROM {staff}")
    make(ann, name, f"FROM {between}")
    ann.grant(name, "bob")
    for column, readers in ("desk + 1", ("bob",)), ("pay", ()):
        make(ann, between, f"SELECT {column} AS x FROM {staff}")
        assert make(ann, name, f"FROM {between}") == readers


async def test_an_answer_that_outruns_its_jobs_record_is_kept_with_what_the_job_reads():
    job = Job("j", "ann", 0.0, Request("FROM staff"), "", None, makes=Mock())
    owned = OwnedJob(job, 1)
    ownership = AsyncMock(moves=None, _owned=lambda *_: owned, _failing=nullcontext)
    ownership._persist.return_value = "", None
    manifest = Manifest(**dict.fromkeys(Manifest.__struct_fields__) | {"exact": True})
    async with owned.turn:
        publishing = asyncio.create_task(Ownership.publish(ownership, Publish(1, manifest)))
        await asyncio.sleep(0)
        owned.job = replace(job, reads={"staff": ("desk",)})
    await publishing
    assert ownership._commit.call_args.args[-1].args[0] is owned.job


@pytest.mark.parametrize("change", ["DROP TABLE {}", "CREATE OR REPLACE TABLE {} AS SELECT 1 AS x"])
def test_what_went_into_a_table_between_is_as_the_job_read_it(cluster, ann, source, name, change):
    ann.upload(staff := f"{name}_staff", pa.table({"desk": [1], "pay": [9]}))
    make(ann, between := f"{name}_between", f"SELECT desk AS x FROM {staff}")
    query = f"SELECT max(b.x) AS x FROM {source.name} s JOIN {between} b ON s.x % 10 = b.x"
    make(ann, name, query)
    ann.grant(name, "bob")
    make(ann, between, f"SELECT pay AS x FROM {staff}")
    cluster.nodes[1].kill()
    try:
        job = ann.submit(f"CREATE OR REPLACE TABLE {name} AS {query}")
        ann.submit(change.format(between)).result(120)
    finally:
        cluster.nodes[1].start()
    assert job.result(120)[0].to_pylist() == [9]
    assert ann.table(name).info.readers == ()


def test_anothers_table_that_takes_a_sources_name_is_a_new_source(cluster, ann, name):
    ann.upload(staff := f"{name}_staff", rows := pa.table({"pay": [9]}))
    make(ann, name, nightly := f"SELECT pay FROM {staff}")
    ann.grant(name, "bob")
    ann.table(staff).drop()
    ann.upload(staff, rows)
    assert make(ann, name, nightly) == ("bob",)
    ann.table(staff).drop()
    with foresum.connect(cluster.url, "eve") as eve:
        eve.upload(staff, rows)
        eve.grant(staff, "ann")
    assert make(ann, name, nightly) == ()
