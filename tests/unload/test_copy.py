"""`COPY ... TO`, on a cluster that may write to a folder and to a real S3 server."""

import shutil
import uuid
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from pyarrow import fs

import foresum
from benchmarks.seaweed import environment, seaweed
from foresum.model.config import Limits
from foresum.model.tuning import ExchangeTuning, Tuning
from tests.waiting import eventually

pytestmark = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
CHUNKS, ROWS = 12, 40_000
KINDS = ["a/b", "é =%", None]


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with seaweed(tmp_path_factory.mktemp("s3")) as (port, store), pytest.MonkeyPatch.context() as m:
        m.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in environment(port).items():
            m.setenv(name, value)
        yield store


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    (logs := (root := tmp_path_factory.mktemp("root")) / "logs").mkdir()
    for n in range(CHUNKS):
        ids = range(n * ROWS, (n + 1) * ROWS)
        rows = pa.table({"id": ids, "kind": [KINDS[id % 3] for id in ids]})
        pq.write_table(rows, logs / f"{n}.parquet")
    return root


@pytest.fixture(scope="module")
def cluster(root, bucket):
    tuning = Tuning(exchange=ExchangeTuning(task_bytes=1 << 20))
    options = {"limits": Limits(lookup_mb=1), "tuning": tuning, "planners": 1}
    with foresum.LocalCluster(None, 3, 3, outputs=[root, "s3://logs/out"], **options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def db(cluster, root):
    with foresum.connect(cluster.url) as db:
        db.add_table("t", root / "logs", samples=False)
        yield db


class Place:
    """A destination, in a folder that holds nothing else."""

    def __init__(self, store, scheme, parent):
        self.store, self.parent, self.url = store, parent, f"{scheme}{parent}/it is"

    def files(self):
        found = self.store.get_file_info(fs.FileSelector(self.parent, True, True))
        is_local = isinstance(self.store, fs.LocalFileSystem)
        return sorted(f.path[len(self.parent) + 1 :] for f in found if f.is_file or is_local)

    def is_tidy(self):
        return all(name.startswith("it is") for name in self.files())

    def read(self):
        path = f"{self.parent}/it is"
        return ds.dataset(path, filesystem=self.store, partitioning="hive").to_table()


@pytest.fixture(params=["folder", "s3"])
def place(request, root, bucket):
    if request.param == "s3":
        return Place(bucket, "s3://", f"logs/out/{uuid.uuid4().hex}")
    return Place(fs.LocalFileSystem(), "", f"{root}/{uuid.uuid4().hex}")


def test_sorted_rows_are_written_in_order_and_only_once(db, place):
    sql = f"COPY (SELECT id, kind FROM t WHERE id >= ? ORDER BY id DESC) TO '{place.url}/'"
    (report,) = db.query(sql, [5]).values.to_pylist()
    assert place.read()["id"].to_pylist() == list(range(CHUNKS * ROWS - 1, 4, -1))
    assert all(field.nullable for field in place.read().schema)
    assert report["rows"] == CHUNKS * ROWS - 5 and report["path"] == place.url
    eventually(place.is_tidy)
    assert report["files"] == sum(name.endswith(".parquet") for name in place.files()) > 1
    with pytest.raises(foresum.Refused, match="is not empty"):
        db.query(sql, [5])


def test_partitions_keep_their_values(db, place):
    db.query(f"copy t to '{place.url}' (format parquet, partition_by (KIND), compression 'zstd')")
    assert place.read().sort_by("id")["kind"].to_pylist() == KINDS * (CHUNKS * ROWS // 3)
    assert place.read().schema.field("id").nullable
    db.add_table("back", place.url, samples=False, replace=True)
    sql = "SELECT kind, sum(id) FROM {} GROUP BY 1 ORDER BY 1"
    assert db.submit(sql.format("back")).result() == db.submit(sql.format("t")).result()


def test_a_large_sum_is_not_rounded_and_no_rows_keep_their_columns(db, root):
    db.query(f"COPY (SELECT sum(id) + {2**60 + 1} AS s FROM t) TO '{root}/sum'")
    assert pq.read_table(root / "sum")["s"].to_pylist() == [sum(range(CHUNKS * ROWS)) + 2**60 + 1]
    db.query(f"COPY (FROM t WHERE id < 0) TO '{root}/none'")
    assert pq.read_table(root / "none").to_pydict() == {"id": [], "kind": []}
    db.query(f"COPY (SELECT 1 AS x) TO '{root}/constant'")
    assert pq.read_table(root / "constant").to_pydict() == {"x": [1]}


@pytest.mark.parametrize(
    ("query", "options", "words"),
    [
        ("SELECT if(id = 470000, error('bad'), id) AS id FROM t", "", "bad"),
        ("FROM t", "(PARTITION_BY id)", "over 2,000 folders"),
    ],
)
def test_a_job_that_fails_leaves_nothing(db, place, query, options, words):
    with pytest.raises(foresum.Error, match=words):
        db.query(f"COPY ({query}) TO '{place.url}' {options}")
    eventually(lambda: not place.files())


@pytest.mark.parametrize(
    ("rest", "words"),
    [
        ("t TO '{root}x/a'", "only to a new folder under"),
        ("t TO '{root}'", "only to a new folder under"),
        ("t TO '{root}/away/a'", "only to a new folder under"),
        ("t TO 's3://logs/other/a'", "only to a new folder under"),
        ("t TO '{root}/../a'", "absolute path"),
        ("t TO 'a'", "absolute path"),
        ("t TO '{root}/logs/more'", "among a table's files"),
        ("t TO '{root}/alias/more'", "among a table's files"),
        ("t TO '{root}/a.csv'", "not supported"),
        ("t TO '{root}/a' (OVERWRITE)", "not supported"),
        ("t TO '{root}/a' (PARTITION_BY (nope))", "must name some"),
        ("(SELECT id, id FROM t) TO '{root}/a'", "name of its own"),
    ],
)
def test_what_is_refused_changes_nothing(db, root, rest, words):
    for name, target in ("away", root.parent), ("alias", root / "logs"):
        if not (root / name).exists():
            (root / name).symlink_to(target)
    before = set(root.iterdir())
    with pytest.raises(foresum.Error, match=words):
        db.submit(f"COPY {rest.format(root=root)}")
    assert set(root.iterdir()) <= before and not (root.parent / "a").exists()


def test_of_two_jobs_with_one_destination_one_writes(db, place):
    jobs = []
    for n in 1, 2:
        try:
            jobs.append(db.submit(f"COPY (SELECT id, {n} AS n FROM t) TO '{place.url}'"))
        except foresum.Refused:
            assert jobs
    eventually(lambda: all(job.refresh().state != "running" for job in jobs) and place.is_tidy())
    (winner,) = (n for n, job in enumerate(jobs, 1) if job.progress.state == "exact")
    assert place.read()["n"].to_pylist() == [winner] * (CHUNKS * ROWS)


def test_over_postgres(cluster, db, root):
    with psycopg.connect(cluster.postgres_url) as connection:
        sql = f"COPY (SELECT id FROM t WHERE kind LIKE 'a\\/b') TO '{root}/pg'"
        assert connection.execute(sql).statusmessage == f"COPY {CHUNKS * ROWS // 3}"
        assert len(pq.read_table(root / "pg")) == CHUNKS * ROWS // 3
        connection.commit()
        connection.read_only = True
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute(f"COPY t TO '{root}/pg2'")
    assert not Path(root, "pg2").exists()


def test_the_output_is_whole_and_single_though_a_worker_and_the_owner_are_killed(
    cluster, db, place
):
    slow = "len(sha256(repeat(id::VARCHAR, 200)))"
    job = db.submit(f"COPY (SELECT id, {slow} AS n FROM t) TO '{place.url}'")
    eventually(lambda: len(place.files()) > 1)
    victims = [n for n in cluster.nodes if n.name == job.progress.owner] + cluster.nodes[-1:]
    for node in victims:
        node.kill()
    try:
        job.result()
        eventually(place.is_tidy)
    finally:
        for node in victims:
            node.start()
    assert sorted(place.read()["id"].to_pylist()) == list(range(CHUNKS * ROWS))
    port = next(m.port for m in cluster.config.coordinators if m.name == victims[0].name)
    with foresum.connect(f"http://127.0.0.1:{port}") as back:
        assert back.job(job.id).refresh().state == "exact"
