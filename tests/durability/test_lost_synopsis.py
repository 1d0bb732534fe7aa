"""A synopsis is derived, so one that no coordinator can read is done without and built again."""

import asyncio
from pathlib import Path

import pytest

import foresum
from foresum.cluster import operate
from foresum.ledger.sqlite import SqliteLedger
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.catalog.versions import Root
from foresum.model.codec import decode
from tests.purge.test_leftovers import purge
from tests.tables.rig import write

ROWS = 30_000
SQL = "SELECT sum(x) FROM {}"


async def damage(folder, names):
    """The first table's root, and a part of each other's."""
    ledger = SqliteLedger(folder / "ledger.sqlite")
    for name in names:
        blob = decode((await ledger.get(key_of(name))).value, Entry).synopsis
        [path] = folder.rglob(Path(blob).name)
        if name != names[0]:
            [path] = folder.rglob(Path(decode(path.read_bytes(), Root).head).name)
        path.write_bytes(path.read_bytes()[:-1])
    await ledger.close()


@pytest.mark.filterwarnings("ignore:.*may differ from its files")
def test_a_lone_coordinators_damaged_copy(tmp_path):
    names = "refreshed", "asked"
    with foresum.LocalCluster(tmp_path / "cluster", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        for seed, name in enumerate(names):
            for number in range(2):
                write(tmp_path / f"{name}/{number}.parquet", {"x": range(ROWS)})
            options = {"pinned": True, "seed": seed, "accept_duplicates": True}
            db.add_table(name, tmp_path / name, **options).wait()
    asyncio.run(damage(tmp_path / "cluster/coordinator-0", names))
    write(tmp_path / "refreshed/2.parquet", {"x": range(ROWS)})
    with foresum.LocalCluster(tmp_path / "cluster", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        assert db.table("refreshed").refresh().info.rows == 3 * ROWS
        for name, files in zip(names, (3, 2), strict=True):
            assert db.submit(SQL.format(name)).result(60)[0][0].as_py() == files * sum(range(ROWS))
            assert db.table(name).wait().info.samples == "stored"


def test_earlier_jobs_that_name_it_hold_up_no_backup_or_purge(tmp_path):
    names, jobs, saved = ("rootless", "partless"), {}, tmp_path / "backup.tar"
    with foresum.LocalCluster(tmp_path / "cluster", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        for seed, name in enumerate(names):
            write(tmp_path / f"{name}/0.parquet", {"x": range(ROWS)})
            db.add_table(name, tmp_path / name, seed=seed).wait()
            job = db.submit(SQL.format(name))
            jobs[job.id] = job.result(60)
        db.upload("other", {"x": [1]})
    asyncio.run(damage(tmp_path / "cluster/coordinator-0", names))

    def check(db):
        assert len(db.submit("FROM system.tables").result(60)) == 3
        for id, answer in jobs.items():
            assert db.job(id).result(60) == answer and db.job(id).compiled().plan

    with foresum.LocalCluster(tmp_path / "cluster", workers=1, planners=1) as cluster:
        assert len(operate.backup(cluster.config, saved).lost) == 2
        check(db := foresum.connect(cluster.url))
        purge(db, "other")
    with foresum.LocalCluster(workers=1, planners=1) as cluster:
        operate.restore(cluster.config, saved)
        check(db := foresum.connect(cluster.url))
        for name in names:
            assert db.table(name).wait().info.samples == "stored"
        operate.backup(cluster.config, saved)
