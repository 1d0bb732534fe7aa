"""The catalog on real clusters: adding, refreshing and dropping tables while nodes come and go."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pytest

import foresum
from foresum.model.errors import NotFound, TableError
from foresum.synopses.samples.packfile import PackFile, unfiled
from tests.tables.rig import PLAIN, flip, write
from tests.waiting import eventually

SUM = "SELECT sum(x) AS x FROM {}"


def total(db: foresum.Connection, table: str) -> int:
    return db.submit(SUM.format(table), reuse=False).result(allow_stale=True)["x"][0].as_py()


def workers_of(cluster: foresum.LocalCluster) -> list:
    return [node for node in cluster.nodes if node.role == "worker"]


def sampled_rows(cluster) -> set[tuple]:
    """Each begins with its chunk. Packs are merged and swept at any time, but these stay."""
    rows = set()
    for path in [path for node in workers_of(cluster) for path in node.folder.glob("packs/*.pack")]:
        with suppress(FileNotFoundError):
            if "_weight" in (file := PackFile(unfiled(path.stem, path.read_bytes()))).types:
                table = file.read(sorted(file.types), keep_dictionaries=False)
                rows |= {(row["_chunk"], str(row)) for row in table.to_pylist()}
    return rows


def packs_on(node) -> set[str]:
    return {path.name for path in (node.folder / "packs").rglob("*") if path.is_file()}


def write_log(folder: Path, numbers: range) -> int:
    """Files large enough for 2% of them to make a sample. Gives the sum of `x`."""
    for number in numbers:
        write(folder / f"{number}.parquet", {"x": range(200_000), "n": [number] * 200_000}, **PLAIN)
    return len(numbers) * sum(range(200_000))


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("hasty")), prepend=os.pathsep)
    with foresum.LocalCluster(workers=2, planners=1) as cluster:
        yield cluster


@pytest.fixture
def own(cluster):
    """A connection to a cluster that the test may harm."""
    with foresum.connect(cluster.url) as connection:
        yield connection


def test_adding_again_refreshes_and_adding_otherwise_needs_replace(db, tmp_path):
    write(tmp_path / "a/0.parquet", {"x": [1]})
    write(tmp_path / "b/0.parquet", {"x": [20]})
    first = db.add_table("Again", tmp_path / "a").info
    assert db.add_table("again", tmp_path / "a").info.version == first.version
    write(tmp_path / "a/1.parquet", {"x": [2]})
    db.add_table("again", tmp_path / "a")
    assert total(db, "AGAIN") == 3
    with pytest.raises(TableError, match="already a table Again"):
        db.add_table("again", tmp_path / "b")
    table = db.add_table("again", tmp_path / "b", replace=True)
    assert total(db, "again") == 20
    with pytest.raises(NotFound, match="Did you mean again"):
        total(db, "agian")
    table.drop()
    with pytest.raises(NotFound):
        total(db, "again")


def test_a_timer_picks_up_files_and_outlasts_a_bad_one(db, tmp_path):
    write(tmp_path / "0.parquet", {"x": [1]})
    table = db.add_table("timed", tmp_path, refresh_every=0.2)
    (tmp_path / "1.parquet").write_bytes(b"half written")
    eventually(lambda: "1.parquet" in db.table("timed").info.problem)
    with pytest.warns(UserWarning, match=r"1\.parquet"):
        assert total(db, "timed") == 1
    write(tmp_path / "1.parquet", {"x": [2]})
    eventually(lambda: db.table("timed").info.chunks == 2)
    assert total(db, "timed") == 3
    table.drop()


def test_small_added_tables_and_uploads_can_be_joined(db, tmp_path):
    write(tmp_path / "facts.parquet", {"k": [1, 1, 2], "x": [10, 20, 40]})
    (tmp_path / "names.csv").write_text("k;name\n1;one\n2;two\n")
    db.add_table("facts", tmp_path / "facts.parquet")
    db.add_table("names", tmp_path / "names.csv")
    db.upload("rates", pa.table({"k": [1, 2], "rate": [2, 3]}))
    sql = (
        "SELECT name, sum(x * rate) AS x FROM facts JOIN names ON facts.k = names.k "
        "JOIN rates ON facts.k = rates.k GROUP BY name ORDER BY name"
    )
    assert db.submit(sql).result().to_pydict() == {"name": ["one", "two"], "x": [60, 120]}


def test_a_messy_table_is_sampled_and_exact(db, tmp_path):
    rows = 200_000
    write(
        tmp_path / "day=2024-01-01/0.parquet", {"x": range(rows), "s": [{"a": 1}] * rows}, **PLAIN
    )
    write(
        tmp_path / "day=2024-01-02/0.parquet", {"s": [{"b": 2}] * rows, "x": [0.5] * rows}, **PLAIN
    )
    write(tmp_path / "day=2024-01-03/0.parquet", {"x": pa.array([], pa.int8()), "new": pa.nulls(0)})
    assert db.add_table("messy", tmp_path).wait().info.problem == ""
    sql = "SELECT sum(x) AS x, count(s.b) AS b, count(new) AS new FROM messy"
    assert db.submit(sql).result().to_pylist() == [
        {"x": sum(range(rows)) + rows / 2, "b": rows, "new": 0}
    ]
    job = db.submit("SELECT sum(x) AS x FROM messy WHERE day = '2024-01-02'")
    assert job.result()["x"].to_pylist() == [rows / 2]
    assert len(job.snapshot().chunks.pruned) == 2


def test_json_lines_are_sampled_and_exact(db, tmp_path):
    line = (
        '{"x": %d, "geo": {"city": "c%d", "never": null}, "tags": [], "at": "2024-01-01T10:00Z"}\n'
    )
    for number in range(2):
        (tmp_path / f"{number}.jsonl").write_text("".join(line % (n, n % 2) for n in range(30_000)))
    assert db.add_table("lines", tmp_path, accept_duplicates=True).wait().info.problem == ""
    job = db.submit("SELECT geo.city AS city, sum(x) AS x FROM lines GROUP BY 1 ORDER BY 1")
    sums = [2 * sum(range(first, 30_000, 2)) for first in (0, 1)]
    assert job.result().to_pydict() == {"city": ["c0", "c1"], "x": sums}


def test_a_rewritten_file_fails_the_job_by_name_until_a_refresh(db, tmp_path):
    expected = write_log(tmp_path, range(3))
    table = db.add_table("rewritten", tmp_path, pinned=True).wait()
    write(tmp_path / "1.parquet", {"x": [5], "n": [1]})
    with pytest.raises(foresum.Error, match=r"1\.parquet: it has changed"):
        total(db, "rewritten")
    table.refresh().wait()
    assert total(db, "rewritten") == expected // 3 * 2 + 5


def test_a_refresh_keeps_the_samples_of_unchanged_files(cluster, own, tmp_path):
    expected = write_log(tmp_path, range(8))
    table = own.add_table("t", tmp_path).wait()
    before = sampled_rows(cluster)
    expected += write_log(tmp_path, range(8, 9))
    table.refresh().wait()
    after = sampled_rows(cluster)
    assert before and {row for row in after if row[0] < 8} == before < after
    assert total(own, "t") == expected


def test_chunks_on_workers_disks(cluster, own, tmp_path):
    one, two = workers_of(cluster)
    for node, names in ((one, "ab"), (two, "bc")):
        for name in names:
            write(node.folder / f"chunks/logs/{name}.parquet", {"x": [ord(name)] * 100}, **PLAIN)
    table = own.add_table("t", "workers:logs/*.parquet", samples=False)
    assert (table.info.chunks, total(own, "t")) == (3, 100 * (97 + 98 + 99))
    for node, other in ((one, two), (two, one)):  # whichever copy is tried first
        flip(node.folder / "chunks/logs/b.parquet", 400)
        assert total(own, "t") == 100 * (97 + 98 + 99)
        shutil.copy(other.folder / "chunks/logs/b.parquet", node.folder / "chunks/logs")
    two.kill()
    eventually(lambda: len(own.pool().workers) == 1)
    with pytest.raises(TableError, match=f"absent workers hold .{two.name}"):
        own.add_table("later", "workers:logs")
    assert table.refresh().info.chunks == 3
    assert own.add_table("later", "workers:logs", forget_absent=True).info.chunks == 2


def test_lost_samples_come_back_and_dropped_ones_go(cluster, own, tmp_path):
    write_log(tmp_path, range(4))
    table = own.add_table("t", tmp_path).wait()
    workers = workers_of(cluster)
    packs = set().union(*map(packs_on, workers))
    assert packs
    for node in workers:
        node.kill()
    for node in workers:
        shutil.rmtree(node.folder / "packs")
        node.start()
    eventually(lambda: set().union(*map(packs_on, workers)) == packs)
    holder = max(workers, key=lambda node: len(packs_on(node)))
    holder.kill()
    table.drop()
    holder.start()
    eventually(lambda: not any(map(packs_on, workers)))
