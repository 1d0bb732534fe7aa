"""The hash of all a file's bytes needs no room on disk, and is not taken twice."""

from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from deltalake import DeltaTable, Field, write_deltalake
from pyarrow import table as rows_of

import foresum
from benchmarks.rig.seaweed import put
from foresum.tables import Inspect, inspect
from foresum.tables.inspection import identify
from foresum.tables.stores import downloads
from tests.tables import test_s3
from tests.tables.rig import PLAIN
from tests.tables.test_s3 import fetched, parquet
from tests.waiting import eventually

pytestmark = test_s3.pytestmark
server, store, proxy, url = test_s3.server, test_s3.store, test_s3.proxy, test_s3.url


def noise(rows, seed=0):
    return {"x": np.random.default_rng(seed).random(rows)}


def content(engine, path, **options):
    found = inspect(engine, Inspect([path], is_hashed=True, **options), Path())
    return found.groups[0].contents[path]


def test_a_large_object_is_hashed_without_a_local_copy(engine, store, url, tmp_path, monkeypatch):
    put(store, path := f"{url}/a.parquet", data := parquet(noise(1_500_000), **PLAIN))
    (tmp_path / "a").write_bytes(data)
    monkeypatch.setattr(downloads, "_write", write := Mock(wraps=downloads._write))
    monkeypatch.setattr(downloads, "PIECES_AT_ONCE", 3)
    expected = identify("a", tmp_path).content
    assert content(engine, path) == identify(path, tmp_path).content == expected != ""
    assert sum(len(call.args[1]) for call in write.call_args_list) < 1 << 20


@pytest.mark.parametrize("rows", [200_000, 1_100_000])
def test_an_object_is_fetched_once_to_be_hashed(engine, store, proxy, url, rows):
    put(store, path := f"{url}/a.parquet", data := parquet(noise(rows), **PLAIN))
    content(engine, path)
    assert 1 <= fetched(proxy, path[4:]) / len(data) < 1.01


@pytest.mark.parametrize("rows", [100_000, 1_100_000])
def test_the_hash_of_a_rewritten_object_is_not_reused(engine, store, url, rows):
    put(store, path := f"{url}/a.parquet", parquet(noise(rows), **PLAIN))
    old = identify(path, Path())
    put(store, path, parquet(noise(rows, 1), **PLAIN))
    assert content(engine, path, hashed={path: old}) == content(engine, path) != old.content


def test_the_hash_of_a_masked_file_is_not_reused(engine, tmp_path):
    (file := tmp_path / "a.parquet").write_bytes(data := parquet(noise(1_100_000), **PLAIN))
    old = identify(path := str(file), Path())
    file.write_bytes(data.replace(noise(500_000)["x"][-1].tobytes(), np.float64(0.5).tobytes()))
    new = identify(path, Path())
    assert new.fingerprint == old.fingerprint
    assert content(engine, path, hashed={path: old}) == new.content != old.content


def test_a_lakes_new_column_costs_only_footers(store, proxy, url, tmp_path):
    def upload(pattern):
        for file in tmp_path.glob(pattern):
            put(store, f"{url}/{file.relative_to(tmp_path)}", file.read_bytes())

    for rows in 500_000, 1_100_000:
        write_deltalake(tmp_path, rows_of(noise(rows)), mode="append")
    write_deltalake(tmp_path, rows_of(noise(3_000_000)), mode="append")  # too much for a lookup
    upload("*.parquet"), upload("_delta_log/*.json")
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        table = db.add_table("t", url, samples=False, pinned=True)
        first = table.info.version
        eventually(lambda: db.table("t").info.version != first)  # its large files have been hashed
        DeltaTable(tmp_path).alter.add_columns(Field("y", "long"))
        upload("_delta_log/*3.json")
        proxy.requests.clear()
        table.refresh()
        assert 0 < fetched(proxy, ".parquet") < 1 << 20
        assert db.submit("SELECT count(y) AS n FROM t").result(60).to_pylist() == [{"n": 0}]
