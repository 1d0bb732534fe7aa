"""`COPY ... TO`, on a cluster that may write to a folder and to a real S3 server."""

import shutil
import time
import uuid
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from pyarrow import fs

import foresum
from benchmarks.rig.seaweed import environment, seaweed
from foresum.model.catalog.purge import FindOutputs
from foresum.model.config import Limits
from foresum.model.tuning import ExchangeTuning, Tuning
from foresum.unload.finding import find_outputs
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


def test_an_output_is_found_for_a_purge_until_its_rows_are_deleted(db, bucket):
    url = f"s3://logs/out/{uuid.uuid4().hex}"
    for path in url, f"{url}-beside":
        db.query(f"COPY (SELECT 1 AS n) TO '{path}'")
    order = FindOutputs([url, f"{url}-never"])
    assert find_outputs(order) == [url]
    bucket.delete_file(f"{url[5:]}/part-0000000.parquet")
    assert find_outputs(order) == []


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


def test_a_cancel_either_leaves_nothing_or_comes_too_late(db, root):
    """The moment of each cancel closes in on the last at which one still succeeds."""
    (parent := root / "cancels").mkdir()
    sql, began = f"COPY (FROM range(9)) TO '{parent}/{{}}'", time.monotonic()
    db.query(sql.format("timed"))
    jobs, wait = [], (time.monotonic() - began) / 4
    for n in range(30):
        jobs.append(job := db.submit(sql.format(n)))
        time.sleep(wait)
        job.cancel()
        wait *= 1.4 if job.progress.state == "cancelled" else 0.5
    eventually(lambda: not any(parent.glob(".*")))
    for n, job in enumerate(jobs):
        assert job.refresh().state == ("exact" if (parent / str(n)).exists() else "cancelled")


def test_the_next_owner_only_finishes_an_output_that_has_begun_to_appear(cluster, db, bucket):
    place = Place(bucket, "s3://", "logs/out/begun")
    job = db.submit(
        f"COPY (SELECT range AS k, 1 FROM range(400)) TO '{place.url}' (PARTITION_BY k)"
    )
    (owner,) = (node for node in cluster.nodes if node.name == job.progress.owner)
    eventually(lambda: bucket.get_file_info(f"{place.parent}/it is/k=0/part-0000000.parquet").size)
    owner.kill()
    try:
        job.cancel()
        assert job.result()["rows"].to_pylist() == [400]
    finally:
        owner.start()
        cluster.wait()
    eventually(place.is_tidy)
    assert sum(name.endswith(".parquet") for name in place.files()) == 400


@pytest.mark.parametrize(
    ("values", "is_key"),
    [
        ("{'HUGEINT': [(1::HUGEINT << 70) + 1], 'm': MAP {1: (1::HUGEINT << 60) + 1}}", False),
        ("INTERVAL '1 month 1192 hours 0.001 seconds', NULL", False),
        ("'NULL', 'NA', '', '7', NULL, '__DEFAULT_PARTITION__'", True),
        ("'02134', '10001'", True),
        ("-5, 12, NULL", True),
        ("'01', '09', '10'", True),
        ("'07', '12', 'NA'", True),
        ("'0x1F', '1_000', '-05'", True),
        ("'epoch', '2026-1-2', 'null', '__HIVE_DEFAULT_PARTITION__'", True),
        ("DATE 'infinity'", True),
        ("DATE '2026-01-02', NULL", True),
        ("TIMESTAMP '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678'", True),
    ],
)
def test_what_is_written_reads_back(db, root, values, is_key):
    query, out = f"SELECT unnest([{values}]) AS k, 1 AS n", root / uuid.uuid4().hex
    db.query(f"COPY ({query}) TO '{out}' {'(PARTITION_BY k)' * is_key}")
    db.add_table("back", out, samples=False, replace=True)
    sql, duck = "SELECT k::VARCHAR AS v FROM {} ORDER BY k", duckdb.connect(config={"threads": 1})
    due = duck.execute(sql.format(f"({query})")).fetchall()
    assert duck.execute(sql.format(f"'{out}/**/*.parquet'")).fetchall() == due
    assert db.submit(sql.format("back")).result()["v"].to_pylist() == [v for (v,) in due]


@pytest.mark.parametrize(
    ("values", "is_key"),
    [
        ("INTERVAL '1.000001 seconds'", False),
        ("INTERVAL '1300 hours'", False),
        ("[INTERVAL '1 day']", False),
        ("{'at': TIMETZ '01:00:00+02'}", False),
        ("{'at': 'POINT(1 2)'::GEOMETRY}", False),
        ("{'a': 1}", True),
    ],
)
def test_what_would_not_read_back_is_not_written(db, root, values, is_key):
    query, out = f"SELECT unnest([{values}]) AS k, 1 AS n", root / uuid.uuid4().hex
    with pytest.raises(foresum.Error, match=r"would (change|be read back)"):
        db.query(f"COPY ({query}) TO '{out}' {'(PARTITION_BY k)' * is_key}")
    assert not out.exists()


def test_partitions_are_numbered_in_the_order_of_the_rows(db, root):
    query = "SELECT range AS k, 1 AS n FROM range(12) ORDER BY k DESC"
    db.query(f"COPY ({query}) TO '{root}/numbered' (PARTITION_BY k)")
    files = sorted((root / "numbered").rglob("*.parquet"), key=lambda file: file.name)
    assert [file.parent.name for file in files] == [f"k={k}" for k in range(11, -1, -1)]


@pytest.mark.parametrize("below", ["", "/new/er"])
def test_an_output_is_as_open_as_its_folder(db, root, below):
    (folder := root / uuid.uuid4().hex).mkdir()
    folder.chmod(0o750)
    db.query(f"COPY (SELECT 1 AS k, 2 AS n) TO '{folder}{below}' (PARTITION_BY k)")
    paths = [path for path in (folder, *folder.rglob("*")) if ".foresum-" not in str(path)]
    assert {(p.is_dir(), p.stat().st_mode & 0o777) for p in paths} == {(1, 0o750), (0, 0o640)}


def test_a_refused_query_leaves_no_folder(db, root):
    with pytest.raises(foresum.QueryError):
        db.submit(f"COPY (SELECT misspelt FROM t) TO '{root}/year/month/day'")
    eventually(lambda: not (root / "year").exists())


def test_no_output_goes_where_a_tables_link_leads(db, root):
    for name in "linking/recent", "archive":
        (root / name).mkdir(parents=True)
    pq.write_table(pa.table({"id": [1]}), root / "linking/recent/a.parquet")
    (root / "linking/recent/older").symlink_to(root / "archive")
    db.add_table("linking", root / "linking", samples=False)
    with pytest.raises(foresum.Refused, match="among a table's files"):
        db.submit(f"COPY (SELECT 2 AS id) TO '{root}/archive/more'")


@pytest.mark.parametrize(
    ("key", "kind", "value"), [("k", "TIMESTAMP", "epoch"), ("é", "BIGINT", 1)]
)
def test_duckdb_reads_a_partitions_name_and_type(db, root, key, kind, value):
    query, out = f"""SELECT 1 AS n, {kind} '{value}' AS "{key}" """, root / uuid.uuid4().hex
    db.query(f"""COPY ({query}) TO '{out}' (PARTITION_BY "{key}")""")
    described = duckdb.connect(config={"threads": 1}).execute(f"DESCRIBE '{out}/**/*.parquet'")
    assert described.fetchall()[1][:2] == (key, kind)


KEYS = {
    "flag": "true, false, NULL",
    "floor": "2.50, 9.00, 10.00",
    "share": "0.1::DOUBLE, 'nan', 1e300",
    "month": "'10', '11', '9'",
    "day": "'2026-01-02', '2026-01-03', 'NA'",
    "instant": "TIMESTAMPTZ '2026-10-25 00:30:00+00', '2026-10-25 01:30:00+00', NULL",
    "moment": "TIMESTAMP '2026-01-02 03:04:05.678', '2026-01-02', NULL",
    "fine": "TIMESTAMP_NS '2026-01-02 03:04:05.123456789', NULL, NULL",
    "hour": "TIME '03:00:00', '23:59:59.5', NULL",
    "gap": "INTERVAL '1 month', '30 days', '1 microsecond'",
    "hash": "18446744073709551615::UBIGINT, 1, 2",
    "uuid": "UUID '00000000-0000-0000-0000-000000000001', NULL, NULL",
    "bytes": "BLOB 'a\\xFF', '7', NULL",
    "word": "BLOB 'NULL', 'NA', ''",
    "tags": "['a, b', 'NULL', NULL], [], NULL",
    ".g": "1::BIGINT, 2, 3",
    "é /=%": "'a', 'b', 'c'",
}


def test_a_partition_keeps_its_type(db, place):
    keys = ", ".join(f'unnest([{values}]) AS "{key}"' for key, values in KEYS.items())
    query, names = f"SELECT unnest([1, 2, 3]) AS rowid, {keys}", '"' + '", "'.join(KEYS) + '"'
    db.query(f"COPY ({query}) TO '{place.url}' (PARTITION_BY ({names}))", time_zone="Europe/Paris")
    db.add_table("back", place.url, replace=True).wait()
    for sql in (
        f"SELECT typeof(COLUMNS(*)), COLUMNS(*)::VARCHAR FROM (SELECT rowid, {names} FROM {{}})",
        "SELECT rowid FROM {} WHERE floor > 9 OR (flag AND month < '9')",
        "SELECT max(floor), min(instant), max(month), count(day) FROM {}",
    ):
        got, due = (db.submit(sql.format(t) + " ORDER BY 1") for t in ("back", f"({query})"))
        assert got.result().columns == due.result().columns


def test_another_writers_folder_keeps_the_type_if_it_fits(db, root):
    db.query(f"COPY (SELECT 2.50 AS k, 1 AS n) TO '{root}/joined' (PARTITION_BY k)")
    table = db.add_table("back", root / "joined", samples=False, replace=True)
    (root / "joined/k=3.75").mkdir()
    pq.write_table(pa.table({"n": [2]}), root / "joined/k=3.75/a.parquet")
    assert table.refresh().columns()["k"] == "DECIMAL(3,2)"


def test_duckdbs_guess_changes_no_partitions_value(db, root):
    texts = "007", "0x0_1", "0x00000000000000001", "0b1_0", "0000-01-01", "2026-1-2", "-epoch", "-0"
    texts += (f"-{7:020}",)
    values = [*(f"'{text}'" for text in texts), "'inf'::DOUBLE", "'-inf'::FLOAT"]
    keys, out = [f"k{n}" for n in range(len(values))], root / uuid.uuid4().hex
    query = "SELECT 1 AS n, " + ", ".join(map("{} AS {}".format, values, keys))
    db.query(f"COPY ({query}) TO '{out}' (PARTITION_BY ({', '.join(keys)}))")
    db.add_table("back", out, samples=False, replace=True)
    sql = f"SELECT [{'::VARCHAR, '.join(keys)}::VARCHAR] AS texts FROM {{}}"
    own = duckdb.connect(config={"threads": 1}).execute(sql.format(f"'{out}/**/*.parquet'"))
    (back,) = db.submit(sql.format("back")).result()["texts"].to_pylist()
    assert own.fetchone()[0] == back == [*texts, "inf", "-inf"]


@pytest.mark.xfail(strict=True, reason="DuckDB only guesses at a folder's type")
def test_duckdb_reads_a_decimal_partition_as_one(db, root):
    test_duckdb_reads_a_partitions_name_and_type(db, root, "k", "DECIMAL(3,2)", 2.5)


def test_the_rows_of_many_partitions_keep_their_order(db, root):
    query = "SELECT id, (hash(id) % 300)::INT AS k FROM t WHERE id < 5000 ORDER BY id DESC"
    db.query(f"COPY ({query}) TO '{root}/many' (PARTITION_BY k)")
    files = [pq.ParquetFile(f).read()["id"].to_pylist() for f in root.glob("many/*/*.parquet")]
    assert sorted(id for ids in files for id in ids) == list(range(5000))
    assert all(ids == sorted(ids, reverse=True) for ids in files)


@pytest.mark.parametrize(
    ("value", "folder"),
    [
        ("TIMESTAMPTZ '2026-01-02 03:04:05+00'", "k=2026-01-02%2003%3A04%3A05%2B00"),
        ("TIMESTAMPTZ 'infinity'", "k=infinity"),
        ("[1, 2]::INT[2]", "k=%5B1%2C%202%5D"),
        ("NULL", "k=__HIVE_DEFAULT_PARTITION__"),
    ],
)
def test_a_folder_has_the_name_that_0_4_0_gave_it(db, root, value, folder):
    out = root / uuid.uuid4().hex
    sql = f"COPY (SELECT 1 AS n, unnest([{value}]) AS k) TO '{out}' (PARTITION_BY k)"
    db.query(sql, time_zone="Europe/Paris")
    assert [path.name for path in out.glob("k=*")] == [folder]
