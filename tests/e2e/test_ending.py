"""Every job ends, and none holds up the others."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import duckdb
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.model.config import Limits
from foresum.model.errors import JobStopped, QueryError, Unavailable
from foresum.model.tuning import ExchangeTuning, Tuning
from tests.waiting import PATIENCE, eventually


def write(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    duckdb.connect(config={"threads": 1}).execute(f"COPY ({rows}) TO '{path}'")


@pytest.fixture(scope="module")
def out(tmp_path_factory):
    return tmp_path_factory.mktemp("out")


@pytest.fixture(scope="module")
def cluster(out):
    limits, tuning = (
        Limits(lookup_mb=1),
        Tuning(exchange=ExchangeTuning(broadcast_bytes=1 << 20, one_node_bytes=8 << 20)),
    )
    with foresum.LocalCluster(
        workers=2, planners=1, limits=limits, tuning=tuning, outputs=[out]
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def db(cluster):
    with foresum.connect(cluster.url) as db:
        for number, worker in enumerate(cluster.nodes[1:]):
            rows = f"SELECT md5(i::TEXT) AS name, i + {number} AS x FROM range(50000) r(i)"
            write(worker.folder / "chunks" / "logs" / f"{number}.parquet", rows)
        db.add_table("logs", "workers:logs", samples=False)
        yield db


def test_a_count_by_user_of_many_rows_in_small_files_is_answered(shared_cluster, tmp_path):
    rows = "SELECT md5((i % 600000)::TEXT) AS user_id FROM range(2400000) r(i)"
    write(tmp_path / "0.parquet", rows)
    sql = "SELECT n, count(*) c FROM (SELECT count(*) n FROM middling GROUP BY user_id) GROUP BY n"
    with foresum.connect(shared_cluster.url) as db:
        (table := db.add_table("middling", tmp_path, rollups=False)).wait()
        try:
            assert db.submit(sql).result().to_pylist() == [{"n": 4, "c": 600_000}]
        finally:
            table.drop()


def test_a_million_repeats_of_a_few_long_texts_are_grouped_and_counted(db, tmp_path):
    ids, texts = np.arange(1_000_000), [f"{n:02}" * 1600 for n in range(20)]
    markup = pa.DictionaryArray.from_arrays(ids % 20, texts)
    rows = pa.table({"id": ids, "user_id": ids // 2, "markup": markup})
    pq.write_table(rows, tmp_path / "0.parquet", row_group_size=50_000, store_schema=False)
    db.add_table("ads", tmp_path, samples=False)
    medians = db.submit("SELECT markup, median(id) AS m FROM ads GROUP BY 1 ORDER BY 1").result()
    assert medians.to_pydict() == {"markup": texts, "m": [499_990 + n for n in range(20)]}
    sql = "SELECT user_id, count(DISTINCT markup) AS n FROM ads GROUP BY 1 ORDER BY 2, 1 LIMIT 1"
    assert db.submit(sql).result().to_pylist() == [{"user_id": 0, "n": 2}]


@pytest.mark.parametrize(
    "rows", ["logs", "(FROM logs QUALIFY x = min(x) OVER (PARTITION BY name))"]
)
def test_truncations_nest_in_a_time_zone(db, rows):
    """The first row is in the second of the two hours that are called 1 a.m. on that day."""
    moment = "TIMESTAMPTZ '2026-11-01 06:30:30Z' + to_seconds(x)"
    for unit in ("second", "minute", "minute", "hour"):
        moment = f"date_trunc('{unit}', {moment})"
    job = db.submit(f"SELECT min({moment})::TEXT AS t FROM {rows}", time_zone="America/New_York")
    assert job.result().to_pylist() == [{"t": "2026-11-01 01:00:00-05"}]


def test_a_join_is_planned_again_if_its_few_rows_prove_too_long_to_broadcast(db, tmp_path):
    rows = "SELECT i + 1 AS x, repeat(md5((i % 4)::TEXT), 100) AS markup FROM range(4000) r(i)"
    write(tmp_path / "0.parquet", rows)
    db.add_table("reports", tmp_path, samples=False)
    job = db.submit("SELECT sum(length(markup || name)) AS n FROM logs JOIN reports USING (x)")
    assert job.result().to_pylist() == [{"n": 2 * 4000 * 3232}]
    assert any("planned again" in event.text for event in job.log()) and job.verify() == []


def test_one_worker_may_read_a_shared_cte_that_is_too_large_to_broadcast(db):
    rows = "SELECT name, row_number() OVER (ORDER BY name) AS n FROM logs"
    sql = "WITH c AS ({}) SELECT count(*) AS pairs FROM c a, c b WHERE a.n = b.n + 1 AND {}"
    job = db.submit(sql.format(rows, "a.name > b.name"))
    assert job.result().to_pylist() == [{"pairs": 49_999}]
    assert any("planned again" in event.text for event in job.log()) and job.verify() == []


def test_the_quartiles_of_too_many_skewed_and_odd_values_are_exact(db, tmp_path):
    columns = {
        "skewed": "CASE WHEN i % 10 < 4 THEN 0 WHEN i % 10 < 9 THEN i - 9 END",
        "odd": "CASE WHEN i % 3 = 0 THEN -0.0 ELSE (hash(i) % 99991 - 3e4) / 7 END::DOUBLE",
        "moment": "TIMESTAMP '2026-01-01' + to_seconds(i * i % 1000003)",
        "few": "(i % 3)::DECIMAL(9, 2)",
        "empty": "NULL::BIGINT",
    }
    items = ", ".join(f"{x} AS {name}" for name, x in columns.items())
    write(path := tmp_path / "0.parquet", f"SELECT {items} FROM range(700001) r(i)")
    db.add_table("mixed", tmp_path, samples=False)
    rows = db.submit("SUMMARIZE mixed").result().to_pylist()
    for name, row in zip(columns, rows, strict=True):
        wanted = ", ".join(f"quantile_disc({name}, {q})::TEXT" for q in (0.25, 0.5, 0.75))
        (exact,) = duckdb.connect().sql(f"SELECT {wanted} FROM '{path}'").fetchall()
        assert (row["q25"], row["q50"], row["q75"]) == exact


@pytest.mark.parametrize(("count", "times"), [(20_000, 40), (3_000_000, 0)])
def test_a_table_too_large_for_one_worker_is_summarized(db, tmp_path, count, times):
    rows = f"SELECT i, hash(i) AS h, repeat(md5(i::TEXT), {times}) AS body FROM range({count}) r(i)"
    write(tmp_path / "0.parquet", rows)
    db.add_table(f"pages_{count}", tmp_path, samples=False)
    i, _, body = db.submit(f"SUMMARIZE pages_{count}").result().to_pylist()
    assert (i["q50"], i["max"]) == (str(count // 2 - 1), str(count - 1))
    assert body["count"] == count and body["approx_unique"] == (count if times else 1)


def test_a_costly_subquery_of_a_lookup_is_worked_out_once(shared_cluster):
    names = [f"m{n}" for n in range(20)]
    totals = ", ".join(f"max(id + {n}) AS {name}" for n, name in enumerate(names))
    sql = f"""SELECT min({" + ".join(names)} - 20 * id) AS n
        FROM events JOIN (SELECT id, {totals} FROM orders GROUP BY 1) ON id = publisher_id"""
    with foresum.connect(shared_cluster.url) as db:
        table = db.upload("orders", pa.table({"id": np.arange(1_500_000) % 50_000}))
        try:
            assert (job := db.submit(sql)).result().to_pylist() == [{"n": 190}]
            assert job.snapshot().manifest.fragments
        finally:
            table.drop()


def test_a_short_query_with_a_vast_tree_is_not_parsed_by_the_main_process(cluster, db):
    db.upload("codes", pa.table({"code": [1, 2, 3]}))
    value, branches = "code", " ".join(f"WHEN {n} THEN {n // 2}" for n in range(14))
    for _ in range(4):
        value = f"CASE {value} {branches} END"
    main = psutil.Process(cluster.nodes[0].pids[0])
    sizes = [main.memory_info().rss]
    with ThreadPoolExecutor(1) as thread, suppress(QueryError):
        job = thread.submit(db.submit, f"SELECT {value} AS team, count(*) FROM codes GROUP BY 1")
        while not job.done():
            sizes.append(main.memory_info().rss)
            time.sleep(0.05)
        job.result().cancel()
    assert max(sizes) - sizes[0] < 100 << 20


@pytest.mark.parametrize(
    ("select", "options", "why"),
    [
        ("to_seconds(-x) AS delay", "", "negative interval"),
        ("x, repeat('k', 300) AS k", "(PARTITION_BY (k))", "File name too long"),
    ],
)
def test_a_copy_that_no_worker_could_write_fails(db, out, select, options, why):
    job = db.submit(f"COPY (SELECT {select} FROM logs) TO '{out}/{len(why)}' {options}")
    with pytest.raises((JobStopped, QueryError), match=why):
        job.result(PATIENCE)
    assert job.refresh().state == "failed"


@pytest.mark.parametrize(
    ("signum", "words"), [(signal.SIGSEGV, "most recent call first"), (signal.SIGKILL, "signal 9")]
)
def test_a_worker_that_dies_is_logged_and_no_verify_waits_for_it(cluster, db, signum, words):
    sql = "SELECT max(d) FROM (SELECT x - lag(x) OVER (PARTITION BY name ORDER BY x) d FROM logs)"
    (job := db.submit(sql, reuse=False)).wait_exact()
    worker = cluster.nodes[-1]
    psutil.Process(pid := worker.pids[0]).rlimit(psutil.RLIMIT_CORE, (0, 0))
    os.kill(pid, signum)
    try:
        eventually(lambda: words in (worker.folder / "node.log").read_text())
        with foresum.connect(cluster.url, timeout=3) as hasty, pytest.raises(Unavailable):
            hasty.job(job.id).verify()
    finally:
        worker.kill()
        worker.start()
        cluster.wait()
    assert job.verify() == []


def test_times_too_many_for_one_worker_are_summarized(db, tmp_path):
    rows = "SELECT make_timestamp((hash(i) >> 14)::BIGINT) AS moment FROM range(1500000) r(i)"
    write(tmp_path / "0.parquet", rows)
    ((mean,),) = duckdb.connect().sql(f"SELECT avg(moment)::TEXT FROM ({rows})").fetchall()
    db.add_table("many_moments", tmp_path, samples=False)
    (row,) = db.submit("SUMMARIZE many_moments").result().to_pylist()
    assert (row["count"], row["avg"]) == (1_500_000, mean)


@pytest.mark.parametrize(
    ("name", "rows"),
    [
        ("joined", "SELECT b.h FROM {0} a JOIN {0} b USING (i)"),
        ("stacked", "SELECT h FROM {0} WHERE i < 9 UNION ALL SELECT h FROM {0} WHERE i >= 9"),
    ],
)
def test_so_are_the_rows_of_a_join_or_a_union(db, tmp_path, name, rows):
    write(path := tmp_path / "0.parquet", "SELECT i, hash(i) AS h FROM range(1200000) r(i)")
    db.add_table(name, tmp_path, samples=False)
    (row,) = db.submit(f"SUMMARIZE {rows.format(name)}").result().to_pylist()
    wanted = duckdb.connect().sql(f"SELECT count(*), quantile_disc(h, 0.5)::TEXT FROM '{path}'")
    assert [(row["count"], row["q50"])] == wanted.fetchall()


@pytest.mark.parametrize(
    ("name", "rows"),
    [
        ("framed", "SELECT sum(i) OVER (PARTITION BY i % 1000) AS x FROM {}"),
        ("tied", "SELECT row_number() OVER (PARTITION BY i % 1000 ORDER BY i % 7) AS x FROM {}"),
        ("grouped", "SELECT max(hash(i)) AS x FROM {0} a JOIN {0} b USING (i) GROUP BY i"),
    ],
)
def test_and_those_of_a_window_or_of_groups(db, tmp_path, name, rows):
    write(path := tmp_path / "0.parquet", "SELECT i FROM range(1200000) r(i)")
    db.add_table(name, tmp_path, samples=False)
    (row,) = db.submit(f"SUMMARIZE {rows.format(name)}").result().to_pylist()
    wanted = f"SELECT count(*), quantile_disc(x, 0.5)::TEXT FROM ({rows.format(repr(str(path)))})"
    assert [(row["count"], row["q50"])] == duckdb.connect().sql(wanted).fetchall()
