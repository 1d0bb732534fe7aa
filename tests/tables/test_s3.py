"""Tables in a real S3 server: SeaweedFS, on loopback, if its `weed` is on PATH."""

import os
import shutil
import uuid
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

import foresum
from benchmarks.rig.seaweed import Proxy, environment, put, seaweed
from foresum import native
from foresum.model.errors import ChunkError, TableError
from foresum.scan import decode
from foresum.tables.stores import downloads, s3
from tests.tables.rig import PLAIN, SOURCE, add, ask, contents, summary
from tests.tables.test_holding import hold, total
from tests.waiting import eventually

pytestmark = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with seaweed(tmp_path_factory.mktemp("s3")) as (port, store), Proxy(port) as proxy:
        yield store, proxy, port


@pytest.fixture
def store(server, monkeypatch):
    monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
    for name, value in environment(server[1].port).items():
        monkeypatch.setenv(name, value)
    return server[0]


@pytest.fixture
def proxy(server, store):
    """It lies between Foresum and the server."""
    yield server[1]
    server[1].delay, server[1].on_request = 0.0, None


@pytest.fixture
def url(store) -> str:
    return f"s3://logs/{uuid.uuid4().hex}"


def parquet(columns: dict, **options) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), sink, **options)
    return sink.getvalue().to_pybytes()


def fetched(proxy, name="") -> int:
    return sum(end - start for path, start, end in proxy.requests if path.endswith(name))


def add_noise(engine, store, url, files=1, rows=200_000):
    """Columns a to d, of 400 KB in each row group."""
    for number in range(files):
        values = np.random.default_rng(number).integers(2**40, size=(4, rows))
        columns = dict(zip("abc", values, strict=False)) | {"d": values[3].astype("M8[us]")}
        put(store, f"{url}/{number}.parquet", parquet(columns, row_group_size=50_000, **PLAIN))
    return add(engine, url)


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


@pytest.mark.parametrize("name", ["a+b%20&c=d?#~é", "x=a%2Fb/c"])
def test_odd_keys_are_signed_and_found(engine, store, url, name):
    put(store, f"{url}/{name}/{name}.parquet", parquet({"y": [7]}))
    table = add(engine, url)
    assert ask(engine, table, "SELECT y FROM t") == [(7,)]
    assert [found for found, *_ in s3.walk(f"{url}/{name}")] == [table.chunks[0].path]


def test_compressed_text(engine, store, url):
    put(store, f"{url}/a.csv.gz", pa.compress(b"x;y\n1;a\n", "gzip", asbytes=True))
    assert contents(engine, add(engine, url)) == [(1, "a")]


def test_only_the_wanted_columns_are_fetched(engine, store, proxy, url):
    columns = {"wide": [f"{n:0200}" for n in range(20_000)], "x": range(20_000)}
    data = parquet(columns, row_group_size=5000, write_page_index=True, **PLAIN)
    put(store, f"{url}/a.parquet", data)
    table = add(engine, url)
    for names, blocks, least, most in (["x"], None, 0, 0.05), (["wide"], lambda *_: [1], 0.2, 0.3):
        proxy.requests.clear()
        with SOURCE.open(engine, table.layout, table.chunks, names, blocks):
            assert least < fetched(proxy) / len(data) < most
    assert ask(engine, table, "SELECT sum(x) FROM t WHERE x IN (7, 19999)", ["x"]) == [(20_006,)]
    assert ask(engine, table, "SELECT count(*) FROM t", []) == [(20_000,)]
    assert ask(engine, table, "SELECT min(x), count(*) FROM t", ["x"], lambda *_: [1, 3]) == [
        (5000, 10_000)
    ]


def test_near_ranges_merge_and_long_ones_are_cut():
    gap, most = downloads.GAP_BYTES, downloads.REQUEST_BYTES
    spans = [(0, 10), (10 + gap, 20 + gap), (21 + 2 * gap, 21 + 2 * gap + 2 * most)]
    middle = spans[2][0] + most
    assert downloads.requests(spans) == [
        (0, 20 + gap),
        (spans[2][0], middle),
        (middle, spans[2][1]),
    ]


def test_requests_overlap_and_a_footer_is_fetched_once(engine, store, proxy, url):
    table = add_noise(engine, store, url, files=3)
    proxy.requests.clear()
    proxy.delay, proxy.most_waiting = 0.5, 0
    ask(engine, table, "SELECT sum(b), sum(c) FROM t", ["b", "c"])
    assert proxy.most_waiting == 3 * 4 == sum(end > start for _, start, end in proxy.requests)


def test_the_next_chunks_are_fetched_while_one_is_read(engine, store, proxy, url):
    table = add_noise(engine, store, url, files=3)
    layout, (first, *rest) = table.layout, table.chunks
    proxy.requests.clear()
    with SOURCE.reading([first], rest) as source:
        for _ in range(2):
            with source.local(layout, first, ["b"]) as path:
                assert len(pq.read_table(path, columns=["b"])) == 200_000
    assert not Path(path).exists()
    eventually(lambda: fetched(proxy, "2.parquet") > 1_600_000)
    with SOURCE.reading(rest) as source, source.open(engine, layout, rest, ["b"]) as rows:
        found = engine.query(f"SELECT sum(b) AS b FROM {rows.sql}")["b"][0].as_py()
    assert fetched(proxy) < 3 * 1_700_000
    assert [(found,)] == ask(engine, table, "SELECT sum(b) FROM t WHERE _chunk > 0", ["b"])


def test_what_is_fetched_ahead_is_bounded(engine, store, proxy, url, monkeypatch):
    monkeypatch.setattr(downloads, "AHEAD_BYTES", 2_000_000)
    table = add_noise(engine, store, url, files=4)
    proxy.requests.clear()
    first, *rest = table.chunks
    with SOURCE.reading([first], rest) as source, source.local(table.layout, first, ["a"]):
        eventually(lambda: fetched(proxy, "2.parquet"))
    assert not fetched(proxy, "3.parquet")


def test_the_decoder_fetches_a_time_only_if_it_reads_it(engine, store, proxy, url):
    eventually(native.is_ready)
    table = add_noise(engine, store, url)
    proxy.requests.clear()
    with decode.open_chunk(SOURCE, table.layout, table.chunks[0], "bd", decode.Texts()) as file:
        low, high, _ = file.bounds("d", [0])
        assert len(file.read("b", [0]).codes) == 50_000
        assert fetched(proxy) < 1_700_000
        times = file.read("d", [0]).by_row()[1:]
    assert (times.min(), times.max()) == (low, high)


def test_an_object_that_is_rewritten_during_a_fetch_is_refused(engine, store, proxy, url):
    def rewrite(method):
        if method == "GET":
            proxy.on_request = None
            put(store, f"{url}/0.parquet", other)

    table = add_noise(engine, store, url)
    with store.open_input_file(table.chunks[0].path.removeprefix("s3://")) as file:
        other = bytearray(file.read())
    other[4000] ^= 1
    proxy.on_request = rewrite
    with pytest.raises(ChunkError, match=r"0\.parquet: it has changed"):
        ask(engine, table, "SELECT sum(a) FROM t", ["a"])


def test_a_footer_that_is_longer_than_the_first_guess(engine, store, url):
    columns = {f"c{n}": range(n, 1000 + n) for n in range(100)}
    put(store, f"{url}/a.parquet", parquet(columns, row_group_size=50))
    assert ask(engine, add(engine, url), "SELECT max(c70) FROM t", ["c70"]) == [(1069,)]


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


def test_a_failed_checksum_when_the_first_column_is_not_fetched(engine, store, url):
    columns = {"a": range(100_000), "x": range(100_000)}
    data = bytearray(parquet(columns, write_page_checksum=True, **PLAIN))
    data[1_000_000] ^= 1
    put(store, f"{url}/a.parquet", bytes(data))
    with pytest.raises(ChunkError, match=r"a\.parquet: .*checksum"):
        ask(engine, add(engine, url), "SELECT sum(x) FROM t", ["x"])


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


@pytest.mark.filterwarnings("ignore:.*may differ from its files")
@pytest.mark.parametrize("local", [1, 100_000])
def test_an_erased_object_is_known_however_it_is_put_back(
    server, store, url, tmp_path, monkeypatch, local
):
    for name, value in environment(server[2]).items():  # the proxy passes on no body
        monkeypatch.setenv(name, value)
    random = np.random.default_rng(0)
    old = {f"{n}.parquet": parquet({"x": random.random(n)}) for n in (1, 100_000)}
    kept = parquet({"x": [1.0, 2.0]})
    for name, data in (old | {"kept.parquet": kept}).items():
        put(store, f"{url}/{name}", data)  # in parts
        if name in ("kept.parquet", f"{local}.parquet"):
            (tmp_path / name).write_bytes(data)
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("t", url, samples=False).drop()
        for name in old:
            s3.delete(f"{url}/{name}")
        assert db.purge("t").is_clean
        for name, data in old.items():
            s3.put(f"{url}/{name}", data)
        for source in tmp_path, url:
            info = db.add_table("t", source, samples=False, replace=True).info
            assert info.rows == 2 and "purged" in info.stale


def test_a_build_fetches_most_objects_once_and_passes_over_a_bad_one(engine, store, proxy, url):
    table = add_noise(engine, store, url, files=30, rows=50_000)
    with store.open_input_file(table.chunks[8].path.removeprefix("s3://")) as file:
        put(store, table.chunks[8].path, b"PAR1" + bytes(1000) + file.read()[1004:])
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        proxy.requests.clear()
        problem = db.add_table("t", url).wait().info.problem
    assert problem.startswith("1 of its files") and table.chunks[8].path in problem
    times = sorted(fetched(proxy, chunk.path[4:]) / chunk.size for chunk in table.chunks)
    assert 1 <= times[0] - 1 <= times[15] - 1 < 1.1  # the add has hashed each


@pytest.mark.parametrize("source", ["", "/data", "/data/*.parquet", "/data/a.parquet"])
def test_no_path_inside_an_iceberg_table_is_read(engine, store, url, source):
    put(store, f"{url}/data/a.parquet", parquet({"x": [1]}))
    put(store, f"{url}/metadata/v1.metadata.json", b"{}")
    with pytest.raises(TableError, match="Iceberg"):
        add(engine, url + source)


@pytest.mark.parametrize("format", ["delta", "iceberg"])
def test_a_table_with_a_log_is_read_by_it(engine, store, proxy, url, tmp_path, format):
    setting, given = os.environ, pa.table({"x": [1, 2], "k": ["a b", "c"]})
    if format == "delta":
        write_deltalake(tmp_path, given, partition_by=["k"])
        DeltaTable(tmp_path).delete("x = 2")
        for path in filter(Path.is_file, tmp_path.rglob("*")):
            put(store, f"{url}/{path.relative_to(tmp_path)}", path.read_bytes())
    else:
        access = {
            "s3.endpoint": f"http://127.0.0.1:{proxy._target}",
            "s3.region": "us-east-1",
            "s3.access-key-id": setting["AWS_ACCESS_KEY_ID"],
            "s3.secret-access-key": setting["AWS_SECRET_ACCESS_KEY"],
        }
        catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/catalog.db", **access)
        catalog.create_namespace("n")
        own = catalog.create_table("n.t", given.schema, location=url)
        own.append(given)
        own.delete("x = 2")
        committed = own.metadata_location.rpartition("/")[2]
        put(store, f"{url}/metadata/version-hint.text", committed.encode())
    table = add(engine, url)
    assert contents(engine, table) == [(1, "a b")]
    assert add(engine, url, table).everything == table.everything


def test_a_held_object_is_read_once_it_is_deleted(
    engine, store, url, tmp_path, monkeypatch, server
):
    put(store, f"{url}/a.parquet", parquet({"x": [1, 2]}))
    loan = hold(table := add(engine, url), tmp_path, may_copy=True).loan
    for name, value in environment(server[2]).items():
        monkeypatch.setenv(name, value)
    s3.delete(f"{url}/a.parquet")
    assert total(engine, table, tmp_path, loan) == 3
    with pytest.raises(ChunkError):
        total(engine, table, tmp_path, None)
