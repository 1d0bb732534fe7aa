"""Chunks that go bad under a table, and a query that cannot fit in memory."""

import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from faults.cluster import Cluster
from faults.inject import paused
from foresum.coordinator.synopses.traffic import LEAST_NEW
from tests.waiting import PATIENCE, eventually

SQL = "SELECT region, sum(price_micros) AS spend, count(*) AS n FROM {} GROUP BY 1 ORDER BY 1"
VICTIM = "chunk-00003.parquet"


def corrupt(path: Path) -> None:
    content = bytearray(path.read_bytes())
    for place in range(100, len(content) - 10_000, 50):
        content[place] ^= 1
    path.write_bytes(content)


def truncate(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:-1000])


def remove(path: Path) -> None:
    path.unlink()


def rewrite(path: Path) -> None:
    pq.write_table(pq.read_table(path).slice(1), path)


each_damage = pytest.mark.parametrize("damage", [corrupt, truncate, remove, rewrite])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    settings = "planners = 1\n[limits]\nworker_memory_mb = 256"
    folder = tmp_path_factory.mktemp("cluster")
    with Cluster(folder, 1, ["fast", "slow"], settings=settings).running() as cluster:
        yield cluster


@pytest.fixture
def db(cluster: Cluster) -> Iterator[foresum.Connection]:
    with cluster.access.connect() as db:
        yield db


def copy_chunks(chunks: Path, folder: Path) -> Path:
    folder.mkdir(exist_ok=True)
    for file in sorted(chunks.iterdir())[:6]:
        shutil.copyfile(file, folder / file.name)
    return folder


def truth(folder: Path) -> list[dict[str, object]]:
    table: pa.Table = duckdb.sql(SQL.format(f"'{folder}/*.parquet'")).to_arrow_table()
    return list(table.to_pylist())


@each_damage
@pytest.mark.parametrize("path", ["rollup", "scan"])
def test_a_bad_chunk_fails_the_job_by_name(
    cluster: Cluster,
    db: foresum.Connection,
    chunks: Path,
    tmp_path: Path,
    damage: Callable[[Path], None],
    path: str,
) -> None:
    name = f"{path}_{damage.__name__}"  # so that no other test's jobs choose its rollups
    db.add_table(
        name, str(copy_chunks(chunks, tmp_path)), rollups=path == "rollup", pinned=True
    ).wait()
    sound = db.submit(SQL.format(name))
    assert sound.result().to_pylist() == truth(tmp_path)
    assert set(sound.story()["access"].to_pylist()) == {path}
    with paused([pid for worker in cluster.workers for pid in worker.pids()]):
        job = db.submit(SQL.format(name), reuse=False)
        damage(tmp_path / VICTIM)
    with pytest.raises(foresum.JobStopped, match=VICTIM):
        job.wait_exact(timeout=120)


@each_damage
def test_a_bad_copy_is_read_from_its_other_holder(
    cluster: Cluster, db: foresum.Connection, chunks: Path, damage: Callable[[Path], None]
) -> None:
    first, second = (copy_chunks(chunks, cluster.copy_path(w, "")) for w in cluster.workers)
    expected = truth(first)
    db.add_table("events", "workers:logs", replace=True, rollups=False, pinned=True).wait()
    for number, file in enumerate(sorted(first.iterdir())):
        damage((first, second)[number % 2] / file.name)
    job = db.submit(SQL.format("events"), reuse=False, allow_stale=True)
    assert job.result().to_pylist() == expected

    damage(first / VICTIM)
    with pytest.raises(foresum.JobStopped, match=VICTIM):
        db.submit(SQL.format("events"), reuse=False).wait_exact(timeout=120)


def test_a_snapshot_is_verified_from_the_copy_that_is_left(
    cluster: Cluster, db: foresum.Connection, chunks: Path
) -> None:
    folders = [cluster.copy_path(worker, "").with_name("verified") for worker in cluster.workers]
    first, _ = (copy_chunks(chunks, folder) for folder in folders)
    table = db.add_table("verified", "workers:verified", samples=False, pinned=True)
    (job := db.submit(SQL.format("verified"))).wait_exact(timeout=120)
    for file in first.iterdir():
        file.unlink()
    assert [job.verify() for _ in range(5)] == [[]] * 5
    table.drop()


def test_a_rollup_answers_for_bad_copies_as_they_were_added_only_until_they_are_noticed(
    cluster: Cluster, db: foresum.Connection, chunks: Path
) -> None:
    folders = [copy_chunks(chunks, cluster.copy_path(w, "")) for w in cluster.workers]
    expected = truth(folders[0])
    db.add_table("rolled", "workers:logs", pinned=True).wait()
    first = db.submit(SQL.format("rolled"), reuse=False).wait_exact()
    assert first.values.to_pylist() == expected and first.manifest.rolled == first.manifest.scanned
    for folder in folders:
        corrupt(folder / VICTIM)

    def is_noticed() -> bool:
        time.sleep(PATIENCE / (LEAST_NEW - 5))  # or its jobs would bring new rollups, and a scan
        job = db.submit(SQL.format("rolled"), reuse=False)
        try:
            assert job.result().to_pylist() == expected
        except foresum.JobStopped as error:
            assert f"{VICTIM}: it has changed" in str(error)
            return True
        assert not job.snapshot().stale
        return False

    eventually(is_noticed)
    assert VICTIM in db.table("rolled").info.stale
    skipping = db.submit("SELECT count(*) FROM rolled WHERE price_micros < -1", reuse=False)
    assert any(VICTIM in reason for reason in skipping.wait_exact().stale)


def test_a_query_that_exhausts_memory_fails_alone(
    cluster: Cluster, db: foresum.Connection, chunks: Path, tmp_path: Path
) -> None:
    db.add_table("events", str(copy_chunks(chunks, tmp_path)), replace=True).wait()
    glutton = db.submit(
        "SELECT repeat(auction_id::VARCHAR, 100000) AS huge, count(*) FROM events GROUP BY 1"
    )
    others = [db.submit(SQL.format("events"), reuse=False) for _ in range(3)]
    with pytest.raises(foresum.JobStopped, match=r"(?i)memory"):
        glutton.wait_exact(timeout=300)
    others.append(db.submit(SQL.format("events"), reuse=False))
    assert all(job.result().to_pylist() == truth(tmp_path) for job in others)
    assert all(node.is_running() for node in cluster.nodes)
