"""The Python client, the command and the DB-API tell the truth about a write."""

import os
import signal
import subprocess
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import foresum
from foresum import dbapi
from foresum.cli import display
from foresum.cli.options import Output

ROWS = "SELECT range AS n FROM range(50)"


def count(db):
    return db.submit("SELECT count(*) FROM t").result()[0][0].as_py()


def test_the_dbapi_counts_the_rows_written_and_does_not_pretend_to_roll_back(cluster, db):
    with dbapi.connect(cluster.url, "ann") as connection:
        cursor = connection.cursor()
        cursor.execute("CREATE TABLE t (n BIGINT)")
        connection.commit()
        with pytest.raises(dbapi.ProgrammingError):
            cursor.execute("DELETE FROM t WHERE nothing")
        assert cursor.execute("FROM t").rowcount == 0
        connection.rollback()
        edits = f"INSERT INTO t {ROWS}", "DELETE FROM t WHERE n < 0", "DELETE FROM t WHERE n < 7"
        assert [cursor.execute(sql).rowcount for sql in edits] == [50, 0, 7]
        with pytest.raises(dbapi.NotSupportedError, match="nothing was rolled back"):
            connection.rollback()


def test_a_write_that_is_resumed_takes_effect_once(cluster, db):
    db.submit(f"CREATE TABLE source USING iceberg AS {ROWS}").result()
    db.submit("CREATE TABLE t AS FROM source").result()
    workers = [worker.pids[0] for worker in cluster.nodes[1:]]
    for pid in workers:
        os.kill(pid, signal.SIGSTOP)
    try:
        running, cancelled = (
            db.submit("INSERT INTO t FROM source", deadline=500) for _ in range(2)
        )
        cancelled.cancel()
        jobs = [running.resume(), cancelled.resume(), cancelled.resume()]
    finally:
        for pid in workers:
            os.kill(pid, signal.SIGCONT)
    for job in running, *jobs, cancelled.resume():
        job.result()
    assert count(db) == 150


@pytest.mark.parametrize("state", ["stopped", "cancelled"])
def test_the_command_fails_for_a_write_that_was_only_ready(db, monkeypatch, capsys, state):
    job = db.submit(f"CREATE TABLE t AS SELECT count(*) AS n FROM ({ROWS})", stop_when_ready=True)
    exact = job.wait_exact().manifest
    cells = exact.answer.cells
    cells = cells.append_column("lo0", cells["v0"]).append_column("hi0", cells["v0"])
    ready = replace(exact, exact=False, measures=[0], answer=replace(exact.answer, cells=cells))
    follower = SimpleNamespace(best=foresum.Snapshot(ready, db._store), follow=lambda: None)
    monkeypatch.setattr(display, "Follower", lambda *_: follower)
    job.progress = replace(job.progress, state=state)
    with pytest.raises(foresum.JobStopped):
        display.run(job, Output("csv", None, 10, False), cancel=True, is_best_enough=True)
    assert capsys.readouterr().out == ""


def test_an_unbuffered_command_loses_no_row_when_it_is_suspended(cluster):
    words = "query", "FROM range(200000)", "--format", "csv", "--url", cluster.url
    with subprocess.Popen(
        [sys.executable, "-m", "foresum", *words],
        stdout=subprocess.PIPE,
        env=os.environ | {"PYTHONUNBUFFERED": "1"},
    ) as command:
        first = command.stdout.read(1000)
        command.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, command.pid, os.WSTOPPED)
        command.send_signal(signal.SIGCONT)
        assert len((first + command.stdout.read()).splitlines()) == 200_001
    assert command.returncode == 0


def test_totals_of_a_small_written_table_are_measures(db):
    db.submit(f"CREATE TABLE t AS {ROWS}").result()
    snapshot = db.query("SELECT n % 2 AS k, sum(n) AS total FROM t GROUP BY 1 ORDER BY 1")
    assert snapshot.to_arrow().column_names == ["k", "total", "total_low", "total_high"]
    assert [bar.get_width() for bar in snapshot.plot().axes[0].patches] == [600, 625]
