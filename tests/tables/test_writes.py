"""Each write to a table takes effect once and in order, however late an attempt at it arrives."""

import json
import secrets
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psutil
import pyarrow as pa
import pytest

import foresum
from foresum.model.codec import table_to_bytes
from tests.http.conftest import http  # noqa: F401
from tests.tables.rig import write


def rows(count):
    return pa.table({"x": range(count)})


def rows_in(db, name):
    return next((table.info.rows for table in db.tables() if table.name == name), None)


@pytest.fixture
def name():
    return "t" + secrets.token_hex(4)


@pytest.fixture
def prepare(http, name, tmp_path):  # noqa: F811
    """Gives a call that can be sent any number of times. Each kind leaves one row, or no table."""
    write(tmp_path / "one/0.parquet", {"x": [1]})
    source = {"source": str(tmp_path / "one"), "samples": False}

    def prepare(kind, with_revision=True):
        method, tail, body = {
            "upload": ("PUT", "/rows?replace=1", bytes(table_to_bytes(rows(1)))),
            "add": ("PUT", "", json.dumps(source)),
            "replace": ("PUT", "", json.dumps(source | {"replace": True})),
            "refresh": ("POST", "/refresh", None),
            "drop": ("DELETE", "", None),
            "alter": ("PATCH", "", json.dumps({"private": False})),
            "grant": ("PUT", "/readers/bob", None),
        }[kind]
        headers = {"Idempotency-Key": secrets.token_hex(8)}
        if with_revision:
            headers["Foresum-Since"] = str(http("GET", "/v1/revision").json())
        return lambda: http(method, f"/v1/tables/{name}{tail}", body=body, headers=headers)

    return prepare


@pytest.mark.parametrize("with_revision", [True, False])
@pytest.mark.parametrize("kind", ["upload", "add", "replace", "drop"])
def test_a_late_attempt_gets_the_first_reply_and_changes_nothing(
    db, name, prepare, kind, with_revision
):
    send = prepare(kind, with_revision)
    first = send()
    db.upload(name, rows(2), replace=True)
    late = send()
    assert first.status < 300 and (late.status, late.data) == (first.status, first.data)
    assert rows_in(db, name) == 2


def test_a_call_that_was_refused_does_not_succeed_later(db, name, prepare):
    table = db.upload(name, rows(2))
    send = prepare("add")
    assert send().status == 400
    table.drop()
    assert (send().status, rows_in(db, name)) == (400, None)


def test_a_refresh_takes_effect_once(db, name, prepare, tmp_path):
    prepare("add")()
    db.table(name).alter(pinned=True)  # or it would take the new file by itself
    send = prepare("refresh")
    send()
    write(tmp_path / "one/1.parquet", {"x": [2]})
    assert (send().status, rows_in(db, name)) == (200, 1)
    assert db.table(name).refresh().info.rows == 2


@pytest.mark.parametrize("kind", ["upload", "replace", "drop"])
def test_a_call_that_was_given_up_cannot_follow_one_that_changed_nothing(db, name, prepare, kind):
    db.upload(name, rows(2))
    send = prepare(kind)
    db.upload(name, rows(2))
    assert (send().status, rows_in(db, name)) == (409, 2)


def test_clients_that_race_each_write_once(db, name):
    with ThreadPoolExecutor(6) as threads:
        infos = threads.map(lambda n: db.upload(name, rows(n), replace=True).info, range(1, 19))
        assert [info.rows for info in infos] == list(range(1, 19))


def test_a_paused_coordinator_does_nothing_for_callers_who_hung_up(tmp_path):
    """They sent neither a key nor a revision."""
    write(tmp_path / "0.parquet", {"x": [1]})
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("t", tmp_path, samples=False)
        job = db.submit("SELECT count(*) FROM t")
        url, front = urlsplit(cluster.url), psutil.Process(cluster.nodes[0].pids[0])
        front.send_signal(signal.SIGSTOP)
        for call, body in [
            ("DELETE /v1/tables/t", ""),
            (f"DELETE /v1/jobs/{job.id}", ""),
            ("PUT /v1/jobs/late", '{"sql": "SELECT count(*) FROM t"}'),
        ]:
            with socket.create_connection((url.hostname, url.port)) as client:
                head = f"{call} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {len(body)}"
                client.sendall(f"{head}\r\n\r\n{body}".encode())
        front.send_signal(signal.SIGCONT)
        later = db.submit("SELECT sum(x) FROM t")
        later.result()
        assert {job.id for job in db.jobs()} == {job.id, later.id}
        assert rows_in(db, "t") == 1


@pytest.mark.parametrize("kind", ["upload", "add", "replace", "drop", "alter", "grant"])
def test_a_write_with_no_revision_cannot_undo_another(db, name, prepare, kind):
    """Nothing tells how long it was held up, so it is refused once its name has been written."""
    table = db.upload(name, rows(2))
    reply = prepare(kind, with_revision=False)()
    assert (reply.status, rows_in(db, name)) == (400, 2) and b"Foresum-Since" in reply.data
    table.drop()
    assert (prepare(kind, with_revision=False)().status, rows_in(db, name)) == (400, None)


@pytest.mark.parametrize("kind", ["upload", "replace", "drop"])
def test_a_call_that_was_given_up_cannot_follow_a_refresh(db, name, prepare, tmp_path, kind):
    write(tmp_path / "two/0.parquet", {"x": [1, 2]})
    table = db.add_table(name, tmp_path / "two", samples=False)
    send, older_refresh = prepare(kind), prepare("refresh")
    table.refresh()
    assert (send().status, older_refresh().status, rows_in(db, name)) == (409, 200, 2)
