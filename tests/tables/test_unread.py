"""A large file counts before all its bytes have been read. Purges and proofs catch up with it."""

import os
import struct
import uuid
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest

import foresum
from benchmarks.rig.seaweed import environment, put
from tests.tables import test_s3
from tests.tables.rig import PLAIN
from tests.tables.test_freshness import answer
from tests.tables.test_s3 import parquet
from tests.waiting import eventually

pytestmark = [test_s3.pytestmark, pytest.mark.filterwarnings("ignore:.*may differ from its files")]
server, store, proxy, url = test_s3.server, test_s3.store, test_s3.proxy, test_s3.url
LARGE, LIGHT, SMALL = 2_200_000, 1_200_000, 100_000


@pytest.fixture(scope="module")
def db(server):
    with (
        patch.dict(os.environ, environment(server[1].port)),
        foresum.LocalCluster(workers=1, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        yield db


@pytest.fixture
def name():
    return f"t{uuid.uuid4().hex}"


def numbers(rows, masked=None):
    values = np.arange(rows)
    values[masked or []] += 1
    return parquet({"x": values}, **PLAIN)


@contextmanager
def middles_withheld(proxy):
    """The store hangs up on whoever asks for more than the ends of an object."""

    def refuse(_):
        path, start, end = proxy.requests[-1 - proxy._waiting]  # later ones may have come
        if end - start > 1 << 20:
            raise OSError(path)

    proxy.on_request = refuse
    yield
    proxy.on_request = None


def test_jobs_need_not_wait_for_all_of_a_new_object(db, store, proxy, url, name):
    put(store, f"{url}/a.parquet", numbers(LARGE))
    with middles_withheld(proxy):
        table = db.add_table(name, url, samples=False)
        put(store, f"{url}/b.parquet", numbers(LARGE + 1))
        assert table.refresh().info.rows == 2 * LARGE + 1
        assert answer(db, f"SELECT count(*) FROM {name}") == (2 * LARGE + 1, "")
    table.drop()


@pytest.mark.parametrize("is_dropped", [False, True])
def test_an_object_that_was_masked_before_it_had_been_read_stays_out(
    db, store, proxy, url, name, is_dropped
):
    put(store, f"{url}/a.parquet", old := numbers(LARGE))
    put(store, f"{url}/kept.parquet", numbers(LARGE + 1))
    with middles_withheld(proxy):
        table = db.add_table(name, url, samples=False, pinned=True)
        put(store, f"{url}/a.parquet", numbers(LARGE, masked=[LARGE // 3]))
        table.drop() if is_dropped else table.refresh()
    assert db.purge(name).is_clean
    table = db.add_table(name, url, samples=False, pinned=True)
    assert (table.info.rows, table.info.stale) == (2 * LARGE + 1, "")
    store.move(f"{url[5:]}/a.parquet", f"{url[5:]}/moved.parquet")
    assert table.refresh().info.rows == 2 * LARGE + 1
    with store.open_output_stream(f"{url[5:]}/back.parquet") as parts:  # which gives another ETag
        parts.write(old)
    with pytest.raises(foresum.TableError, match=r"back\.parquet has rows that were purged"):
        table.refresh()
    table.drop()


@pytest.mark.xfail(raises=foresum.TableError, strict=True, reason="only its ends were ever read")
def test_one_that_is_masked_only_after_its_purge_counts(db, store, proxy, url, name):
    put(store, f"{url}/a.parquet", numbers(LARGE))
    put(store, f"{url}/kept.parquet", numbers(SMALL))
    with middles_withheld(proxy):
        table = db.add_table(name, url, samples=False, pinned=True)
        store.delete_file(f"{url[5:]}/a.parquet")
        table.refresh()
    assert db.purge(name).is_clean
    put(store, f"{url}/a.parquet", numbers(LARGE, masked=[LARGE // 3]))
    assert table.refresh().info.rows == LARGE + SMALL


def falsified(rows):
    data = parquet({"x": np.arange(rows)}, row_group_size=rows // 2, **PLAIN)
    at = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    return data[:at] + data[at:].replace(struct.pack("<q", rows - 1), struct.pack("<q", rows // 2))


@pytest.mark.parametrize(("rows", "is_object"), [(SMALL, True), (LIGHT, True), (LIGHT, False)])
def test_a_few_files_footers_are_proved_before_they_count(
    db, store, url, name, tmp_path, rows, is_object
):
    (tmp_path / "a.parquet").write_bytes(data := falsified(rows))
    put(store, f"{url}/a.parquet", data)
    table = db.add_table(name, url if is_object else tmp_path, samples=not is_object)
    assert answer(db, f"SELECT count(*) FROM {name} WHERE x >= {rows - 7}") == (7, "")
    table.drop()


@pytest.mark.parametrize("samples", [False, True])
def test_no_answer_rests_on_a_footer_that_has_yet_to_be_proved(
    db, store, proxy, url, name, samples
):
    put(store, f"{url}/a.parquet", falsified(LARGE))
    last = f"FROM {name} WHERE x >= {LARGE - 7}"
    with middles_withheld(proxy):
        table = db.add_table(name, url, samples=samples, rollups=False)
        jobs = [
            db.submit(f"SELECT count(*) {last}"),
            db.submit(f"SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY x) {last})"),
            db.submit(f"SELECT max(x) - {LARGE - 8} FROM {name}"),
        ]
    assert [job.result()[0][0].as_py() for job in jobs] == [7, 7, 7]
    assert not jobs[0].verify()
    table.drop()


def test_a_large_objects_footer_is_proved_though_it_has_no_samples(db, store, url, name):
    put(store, f"{url}/a.parquet", falsified(LARGE))
    put(store, f"{url}/b.parquet", numbers(LARGE - 7))
    table = db.add_table(name, url, samples=False)

    def has_pruned():
        job = db.submit(f"SELECT count(*) FROM {name} WHERE x >= {LARGE - 7}", reuse=False)
        assert job.result()[0][0].as_py() == 7
        return len(job.wait_exact().manifest.pruned) == 1

    eventually(has_pruned)
    table.drop()


def test_a_table_stays_built_once_its_files_have_been_hashed(db, store, url, name):
    put(store, f"{url}/a.parquet", numbers(LARGE))
    first = (table := db.add_table(name, url, rollups=False)).info.version
    assert table.wait().info.samples == "stored"
    eventually(lambda: db.table(name).info.version != first)
    assert db.table(name).info.samples == "stored"
    table.drop()


def test_while_the_store_is_down_only_jobs_that_need_its_files_wait(db, store, proxy, url, name):
    def hang_up(_):
        raise OSError

    put(store, f"{url}/a.parquet", parquet({"k": np.arange(SMALL) % 3, "x": np.arange(SMALL)}))
    db.add_table(name, url).wait()
    proxy.on_request = hang_up
    eventually(lambda: db.table(name).info.stale)
    scan = db.submit(f"SELECT sum(x) FROM {name} WHERE sin(x) < 2")
    last = db.submit(f"SELECT count(*) FROM {name}").wait_exact(90)
    assert last.values[0].to_pylist() == [SMALL] and "not been checked" in str(last.stale)
    proxy.on_request = None
    assert scan.result(90)[0].to_pylist() == [sum(range(SMALL))]
