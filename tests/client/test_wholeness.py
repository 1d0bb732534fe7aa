"""No estimate or part looks like the whole, and no call gets another's answer."""

import multiprocessing
import socket
import threading
import time
from contextlib import suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec import json

import foresum
from foresum.client import present
from foresum.client.transport import Transport
from foresum.gateway.queries import RECHECK_SECONDS
from foresum.model.codec import encode
from foresum.model.job import Progress, Request
from foresum.model.messages.api import JobInfo
from foresum.model.snapshot import Answer
from tests.waiting import ESTIMATE_FIRST

BUSY = "SELECT device FROM events GROUP BY 1 HAVING count(latency_ms) > 100 ORDER BY 1"
WIDE = "SELECT x, md5(x::TEXT) || repeat('-', 400) FROM wide"


@pytest.fixture(scope="module")
def estimating(ad_log):
    with foresum.LocalCluster(workers=1, planners=1, tuning=ESTIMATE_FIRST) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, seed=1, rollups=False).wait()
        yield cluster


def test_a_query_with_no_measure_does_not_stop_at_an_estimate(estimating, true_answer):
    with foresum.connect(estimating.url) as db:
        assert db.query(BUSY, error=0.5, reuse=False).to_arrow() == true_answer(BUSY)
        assert any(db.jobs()[0].snapshot(n).ready for n in range(1, db.jobs()[0].progress.version))
    options = "-c foresum.error=0.5 -c foresum.reuse=off"
    with psycopg.connect(estimating.postgres_url, options=options) as pg:
        assert len(pg.execute(BUSY).fetchall()) == len(true_answer(BUSY))


def test_an_estimate_with_no_measure_is_marked(manifest):
    cells = pa.table({"v0": ["a"]})
    bare = manifest(names=["key"], measures=[], subtotals=[], answer=Answer(cells, [0], True))
    assert bare.with_bounds(cells).to_pylist() == [{"key": "a", "is_estimate": True}]


def test_a_made_table_is_there_when_its_query_returns(estimating):
    with foresum.connect(estimating.url) as db:
        sql = "CREATE TABLE made AS SELECT count(*) AS n FROM events WHERE latency_ms % 2 = 0"
        assert db.query(sql, error=0.5).exact
        assert db.table("made").info.rows == 1


def test_bounds_give_way_to_the_querys_own_names(db):
    sql = "SELECT avg(latency_ms) AS ms, min(latency_ms) - 1e6 AS ms_low FROM events"
    row = db.query(sql).to_arrow().to_pylist()[0]
    assert row["ms_low"] < 0 < row["ms_low_1"] <= row["ms"] <= row["ms_high"]


@pytest.mark.parametrize(
    ("bounds", "said"),
    [
        ((1234.6, 1234.6, None), "≥ 1,234"),
        ((0.12344, None, 0.12344), "≤ 0.1235"),
        ((1234.4, 1234.4, None), "or more"),
        ((0.5, -1.00004, 2.00004), "-1.001 to 2.001"),
    ],
)
def test_bounds_are_rounded_outwards(bounds, said):
    assert present.margin(*bounds) == said


def read_to_the_end(connection):
    size = 0
    while data := connection.recv(1 << 20):
        size += len(data)
    return size


def begin_download(cluster, job, user):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.connect(("127.0.0.1", cluster.config.coordinators[0].port))
    path = f"/v1/jobs/{job.id}/snapshots/newest/rows?format=csv"
    connection.sendall(
        f"GET {path} HTTP/1.0\r\nHost: localhost\r\nForesum-User: {user}\r\n\r\n".encode()
    )
    assert b" 200 " in connection.recv(100)
    return connection


def test_a_download_is_reset_by_a_revoke_or_a_crash_and_by_nothing_else():
    with (
        foresum.LocalCluster(workers=0, planners=1) as cluster,
        foresum.connect(cluster.url, "ann") as db,
    ):
        db.upload("wide", pa.table({"x": range(100_000)}))
        db.grant("wide", "bob")
        (job := db.submit(WIDE)).wait_exact()
        with begin_download(cluster, job, "bob") as whole:
            assert read_to_the_end(whole) > 43_000_000
        with begin_download(cluster, job, "bob") as revoked:
            db.revoke("wide", "bob")
            time.sleep(RECHECK_SECONDS)
            with pytest.raises(ConnectionResetError):
                read_to_the_end(revoked)
        with begin_download(cluster, job, "ann") as crashed:
            cluster.nodes[0].kill()
            with pytest.raises(ConnectionResetError):
                read_to_the_end(crashed)


def test_a_wait_keeps_to_its_timeout_while_the_cluster_is_silent(scripted):
    info = json.encode(JobInfo("j", "ann", 0.0, Request("SELECT 1"), Progress("c")))
    server = scripted(lambda path: None if "next" in path else (200, info))
    with foresum.connect(f"http://{server.address}") as db, pytest.raises(foresum.Unavailable):
        db.job("j").wait_exact(timeout=0.1)
    assert len(server.calls) == 2


@pytest.mark.parametrize("cut", [b"HTTP/1.1 200 OK\r\nDate: Th", b"HTTP/1.1 409 Conflict\r\n"])
def test_a_reply_that_is_cut_in_its_headers_is_asked_for_again(cut):
    def serve():
        for reply in (cut, b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7"):
            with suppress(OSError), server.accept()[0] as connection:
                connection.recv(1 << 16)
                connection.sendall(reply)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, daemon=True).start()
        transport = Transport(f"http://127.0.0.1:{server.getsockname()[1]}", None, None, None, 60)
        assert transport.call("GET", "/").body == b"7"


def local_port(db):
    db.pool()
    (pool,) = db._transport._pools
    return pool.pool.queue[-1].sock.getsockname()[1]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_fork_has_sockets_of_its_own(db):
    context = multiprocessing.get_context("fork")
    own, ports = local_port(db), context.SimpleQueue()
    (child := context.Process(target=lambda: ports.put(local_port(db)))).start()
    child.join()
    assert child.exitcode == 0 and ports.get() != own == local_port(db)


@pytest.mark.parametrize("source", ["*.parquet", "a.parquet", ".", "~/*.parquet"])
def test_the_working_folder_is_no_pattern(db, tmp_path, monkeypatch, source):
    for rows, name in enumerate(["run[1]", "run1"], 1):
        (tmp_path / name).mkdir()
        pq.write_table(pa.table({"x": range(rows)}), tmp_path / name / "a.parquet")
    monkeypatch.chdir(tmp_path / "run[1]")
    monkeypatch.setenv("HOME", str(tmp_path / "run[1]"))
    table = db.add_table("bracketed", source, samples=False)
    table.drop()
    assert table.info.rows == 1


def test_a_message_that_came_between_two_calls_is_told_before_the_job_ends(scripted):
    def script(path):
        """The job says something, and stops two seconds later."""
        if "next" not in path:
            return 200, json.encode(JobInfo("j", "ann", 0.0, Request("SELECT 1"), Progress("c")))
        waited.append(float(path.rpartition("wait=")[2]))
        state = "running" if sum(waited) < 2 else "stopped"
        return 200, encode(
            {"progress": Progress("c", state=state, message="late"), "manifest": None}
        )

    waited, told = [], []
    with foresum.connect(f"http://{scripted(script).address}") as db:
        assert list(db.job("j").snapshots(on_wait=told.append)) == []
    assert told == ["late"]
