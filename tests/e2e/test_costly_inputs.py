"""Beside a costly or mistaken input, a coordinator goes on answering its other users.

What is measured is CPU, of its main process and of its gateway's loop, so load changes nothing.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection

import psutil
import psycopg
import pyarrow as pa
import pytest
import urllib3

import foresum
from foresum.model.config import Limits
from tests.waiting import eventually

MOST_SECONDS = 1.5


@pytest.fixture(scope="module")
def out(tmp_path_factory):
    return tmp_path_factory.mktemp("out")


@pytest.fixture(scope="module")
def cluster(out):
    with foresum.LocalCluster(workers=1, planners=1, gateways=1, outputs=[out]) as cluster:
        with foresum.connect(cluster.url) as db:
            db.upload("codes", pa.table({"code": ["a1", "b"]}))
        yield cluster


def many_batches(cluster, db):
    row = pa.record_batch(
        {f"c{n}": pa.array([n], pa.float32()).cast(pa.float16()) for n in range(9)}
    )
    assert db.upload("crumbs", pa.Table.from_batches([row] * 15_000)).info.rows == 15_000


def many_columns(cluster, db):
    db.upload("wide", pa.table({f"c{n}": [n] for n in range(12_000)}))
    sql = "SELECT count(*) AS n FROM information_schema.columns WHERE table_name = 'wide'"
    assert db.submit(sql).result().to_pylist() == [{"n": 12_000}]
    db.table("wide").drop()


def many_columns_purged(cluster, db):
    names = pa.DictionaryArray.from_arrays([0], ["kept", "erased"])
    db.upload("erased", pa.table({f"c{n}": names for n in range(3000)}))
    db.purge("erased")
    db.table("erased").drop()


def many_parameters(cluster, db):
    sql = f"SELECT code FROM codes WHERE code IN ({','.join(['%s'] * 5000)})"
    with psycopg.connect(cluster.postgres_url) as postgres:
        assert postgres.execute(sql, [f"a{n}" for n in range(5000)]).fetchall() == [("a1",)]


def many_tokens(cluster, db):
    with psycopg.connect(cluster.postgres_url, autocommit=True) as postgres:
        for _ in range(8):
            sql = f"CREATE VIEW v AS FROM codes {'pivot ' * 15}{'1+' * 30_000}"
            with pytest.raises(foresum.Error, match="syntax error"):
                db.submit(sql)
        with pytest.raises(psycopg.Error, match="syntax error"):
            postgres.execute(sql)


def vast_options(cluster, db):
    body = b'{"columns": [' + b"[]," * 15_000_000 + b"[]]}"
    reply = urllib3.request(
        "PUT", f"{cluster.url}/v1/tables/codes/readers/x", body=body, timeout=99
    )
    assert reply.status == 429 and b"bytes at most" in reply.data


@pytest.mark.parametrize(
    "send",
    [many_batches, many_columns, many_columns_purged, many_parameters, many_tokens, vast_options],
)
def test_others_are_answered_beside(cluster, send):
    main = psutil.Process(cluster.nodes[0].pids[0])
    (gateway,) = (child for child in main.children() if "foresum.gateway" in child.cmdline())

    def seconds():
        (loop,) = (thread for thread in gateway.threads() if thread.id == gateway.pid)
        return sum(main.cpu_times()[:2]) + loop.user_time + loop.system_time

    with (
        foresum.connect(cluster.url) as db,
        foresum.connect(cluster.url) as other,
        ThreadPoolExecutor(1) as thread,
    ):
        before, sending = seconds(), thread.submit(send, cluster, db)
        for _ in range(5):
            job = other.submit("SELECT count(*) AS n FROM codes", reuse=False)
            assert job.result().to_pylist() == [{"n": 2}]
            time.sleep(0.2)
        sending.result()
    assert seconds() - before < MOST_SECONDS


SLOW_TO_COMPILE = "SELECT * FROM codes LIMIT levenshtein(repeat('a', 400000), repeat('b', 400000))"
COPY = "COPY ({}) TO '{}/slow'"


def meter(cluster):
    """It gives the CPU that each of the coordinator's children has used since it was first seen."""
    main, used = psutil.Process(cluster.nodes[0].pids[0]), {}

    def gains():
        for each in main.children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                now = sum(each.cpu_times()[:2])
                used[each] = used.get(each, (now,))[0], now
        return {each: now - first for each, (first, now) in used.items()}

    return gains


@pytest.mark.parametrize("form", ["{}", "EXPLAIN {}", "CREATE VIEW slow AS {}", COPY])
def test_a_compile_ends_with_its_statement(cluster, out, form):
    gains = meter(cluster)
    with psycopg.connect(cluster.postgres_url, autocommit=True) as db, ThreadPoolExecutor(1) as run:
        gains()
        running = run.submit(db.execute, form.format(SLOW_TO_COMPILE, out))
        eventually(lambda: max(gains().values()) > 2)
        executor = max((gained := gains()), key=gained.get)
        db.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result()
        eventually(lambda: gains() and not executor.is_running())
    assert gains()[executor] < Limits().compile_seconds / 2
    eventually(lambda: not list(out.glob(".foresum-*")))


def test_a_description_is_not_compiled_for_a_client_that_has_gone(cluster):
    gains = meter(cluster)
    with closing(HTTPConnection(cluster.url.removeprefix("http://"))) as client:
        gains()
        body, headers = json.dumps({"sql": SLOW_TO_COMPILE}), {"Content-Type": "application/json"}
        client.request("POST", "/v1/describe", body, headers)
        eventually(lambda: max(gains().values()) > 2)
    executor = max((gained := gains()), key=gained.get)
    eventually(lambda: gains() and not executor.is_running())
    assert gains()[executor] < Limits().compile_seconds / 2
