"""Tables in a real S3 server: SeaweedFS, on loopback, if its `weed` is on PATH."""

import json
import shutil
import socket
import subprocess
import time
import uuid
from contextlib import ExitStack

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import fs

import foresum
from foresum.model.errors import ChunkError, TableError
from foresum.tables import storage
from foresum.tables.parquet import Wanted
from tests.tables.rig import PLAIN, add, ask, contents, summary

pytestmark = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
KEY, SECRET = "analyst", "a-secret"


def free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [one.getsockname()[1] for one in sockets]


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    folder = tmp_path_factory.mktemp("s3")
    identity = {
        "name": KEY,
        "credentials": [{"accessKey": KEY, "secretKey": SECRET}],
        "actions": ["Admin", "Read", "Write", "List"],
    }
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [
        f"{part}.port{kind}"
        for part in ("s3", "master", "volume", "filer")
        for kind in ("", ".grpc")
    ]
    ports = dict(zip(names, free_ports(len(names)), strict=True))
    command = [
        *("weed", "-logtostderr", "server", "-s3", "-master.telemetry=false"),
        *("-ip=127.0.0.1", "-ip.bind=127.0.0.1"),
        *("-dir=.", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64"),
        *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-volume.minFreeSpace=0"),
        *(f"-{name}={port}" for name, port in ports.items()),
    ]
    endpoint = f"http://127.0.0.1:{ports['s3.port']}"
    with pytest.MonkeyPatch.context() as patch, (folder / "log").open("w") as log:
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("AWS_ENDPOINT_URL_S3", endpoint)
        patch.setenv("AWS_ACCESS_KEY_ID", KEY)
        patch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
        patch.delenv("AWS_SESSION_TOKEN", raising=False)
        server = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        try:
            yield connect_when_up(server, endpoint)
        finally:
            server.kill()
            server.wait()


def connect_when_up(server: subprocess.Popen, endpoint: str) -> fs.S3FileSystem:
    store = fs.S3FileSystem(
        endpoint_override=endpoint,
        region="us-east-1",
        access_key=KEY,
        secret_key=SECRET,
        allow_bucket_creation=True,
    )
    while True:
        try:
            store.create_dir("logs")
            put(store, "s3://logs/ready", b"yes")
            return store
        except OSError:
            assert server.poll() is None
            time.sleep(0.2)


@pytest.fixture
def url(store) -> str:
    return f"s3://logs/{uuid.uuid4().hex}"


def put(store, url: str, data: bytes) -> None:
    with store.open_output_stream(url.removeprefix("s3://"), compression=None) as file:
        file.write(data)


def parquet(columns: dict, **options) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), sink, **options)
    return sink.getvalue().to_pybytes()


def test_folders_globs_and_single_objects(engine, store, url):
    put(store, f"{url}/n=1/a b.parquet", parquet({"x": [1, 2]}))
    put(store, f"{url}/n=2/c.parquet", parquet({"x": [2.5]}))
    put(store, f"{url}/_SUCCESS", b"")
    put(store, f"{url}-other/d.parquet", parquet({"x": [9]}))
    table = add(engine, url + "/")
    assert contents(engine, table) == [(1, 1), (2, 1), (2.5, 2)]
    assert summary(table, "max", "x") == [2, 2.5]
    assert contents(engine, add(engine, f"{url}/*/c.*")) == [(2.5, 2)]
    assert contents(engine, add(engine, f"{url}/n=2/c.parquet")) == [(2.5, 2)]


def test_compressed_text(engine, store, url):
    put(store, f"{url}/a.csv.gz", pa.compress(b"x;y\n1;a\n", "gzip", asbytes=True))
    assert contents(engine, add(engine, url)) == [(1, "a")]


def test_only_the_wanted_columns_are_fetched(engine, store, url):
    columns = {"wide": [f"{n:0200}" for n in range(20_000)], "x": range(20_000)}
    data = parquet(columns, row_group_size=5000, write_page_index=True, **PLAIN)
    put(store, f"{url}/a.parquet", data)
    table = add(engine, url)
    with storage.download(table.chunks[0].path, Wanted([1])) as (path, _):
        assert path.read_bytes().count(b"0" * 100) < data.count(b"0" * 100) / 50
    with storage.download(table.chunks[0].path, Wanted([0], lambda _: [1])) as (path, _):
        assert 0.2 < path.read_bytes().count(b"0" * 100) / data.count(b"0" * 100) < 0.3
    assert ask(engine, table, "SELECT sum(x) FROM t WHERE x IN (7, 19999)", ["x"]) == [(20_006,)]
    assert ask(engine, table, "SELECT count(*) FROM t", []) == [(20_000,)]
    assert ask(engine, table, "SELECT min(x), count(*) FROM t", ["x"], lambda *_: [1, 3]) == [
        (5000, 10_000)
    ]


def test_a_rewritten_or_removed_object_is_named_and_a_refresh_follows_it(engine, store, url):
    put(store, f"{url}/a.parquet", parquet({"x": [1]}))
    first = add(engine, url)
    assert add(engine, url, first) == first
    put(store, f"{url}/a.parquet", parquet({"x": [2]}))
    with pytest.raises(ChunkError, match=r"a\.parquet: it has changed"):
        contents(engine, first)
    second = add(engine, url, first)
    assert (second.chunks[0].id, contents(engine, second)) == (1, [(2,)])
    store.delete_file(f"{url}/a.parquet".removeprefix("s3://"))
    with pytest.raises(ChunkError, match=r"a\.parquet: it is missing"):
        contents(engine, second)


def test_a_failed_page_checksum(engine, store, url):
    data = bytearray(parquet({"x": range(1000)}, write_page_checksum=True, **PLAIN))
    data[4000] ^= 1
    put(store, f"{url}/a.parquet", bytes(data))
    with pytest.raises(ChunkError, match=r"a\.parquet: .*checksum"):
        contents(engine, add(engine, url))


def test_a_wrong_key_is_refused_by_name(engine, store, url, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(TableError, match=f"cannot list {url}"):
        add(engine, url)


def test_a_cluster_queries_it(store, url):
    for number in range(4):
        put(store, f"{url}/{number}.parquet", parquet({"k": ["a", "b"], "x": [number, 10]}))
    with foresum.LocalCluster(workers=2, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("t", url).wait()
        result = db.submit("SELECT k, sum(x) AS x FROM t GROUP BY k ORDER BY k").result()
    assert result.to_pydict() == {"k": ["a", "b"], "x": [6, 40]}


@pytest.mark.parametrize("source", ["", "/data", "/data/*.parquet", "/data/a.parquet"])
def test_no_path_inside_an_iceberg_table_is_read(engine, store, url, source):
    put(store, f"{url}/data/a.parquet", parquet({"x": [1]}))
    put(store, f"{url}/metadata/v1.metadata.json", b"{}")
    with pytest.raises(TableError, match="Iceberg"):
        add(engine, url + source)
