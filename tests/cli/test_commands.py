"""The `foresum` command, run as a user runs it."""

import contextlib
import json
import os
import pty
import re
import shutil
import signal
import subprocess
import sys

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum import LocalCluster, connect
from foresum.cli.prompt import split
from foresum.cluster import ports
from tests.waiting import PATIENCE

FORESUM = [sys.executable, "-m", "foresum"]
SQL = "SELECT region, count(*) AS n FROM events GROUP BY region ORDER BY region"
SLY = "\x1b]0;owned\x07[bold]x\x9b2J"


@pytest.fixture
def run(shared_cluster, monkeypatch):
    monkeypatch.setenv("FORESUM_URL", shared_cluster.url)
    return foresum


def foresum(*arguments, status=0, **options):
    done = subprocess.run([*FORESUM, *arguments], capture_output=True, text=True, **options)
    assert done.returncode == status, done.stderr
    return done


def in_terminal(*arguments, typed=()):
    """All that a terminal is sent. Each pair in `typed` is a text to await and keys to press."""
    ours, theirs = pty.openpty()
    terminal = {"stdin": theirs, "stdout": theirs, "stderr": theirs}
    env = os.environ | {"TERM": "xterm", "COLUMNS": "120", "PROMPT_TOOLKIT_NO_CPR": "1"}
    with (
        subprocess.Popen(
            [*FORESUM, *arguments], env=env, start_new_session=True, **terminal
        ) as process,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(process.kill)  # or a test that fails would wait for it
        os.close(theirs)
        shown, seen, steps = b"", 0, list(typed)
        with contextlib.suppress(OSError):
            while data := os.read(ours, 65536):
                shown += data
                while steps and (at := shown.find(steps[0][0].encode(), seen)) >= 0:
                    seen = at + 1
                    os.write(ours, steps.pop(0)[1].encode())
    os.close(ours)
    return shown.decode()


def test_help_loads_nothing_heavy():
    code = "import sys, foresum.cli; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"aiohttp", "duckdb", "numpy", "pyarrow", "rich", "urllib3"} & set(loaded)
    assert "query" in foresum("--help").stdout


def test_a_query_names_files_and_needs_no_cluster(ad_log, true_answer):
    sql = SQL.replace("events", f"'{ad_log.name}/*.parquet'")
    done = foresum("query", "--workers=1", "--format=json", sql, cwd=ad_log.parent)
    assert json.loads(done.stdout) == true_answer(SQL).to_pylist()
    assert "EXACT" in done.stderr


def test_output_goes_to_a_file_in_the_format_of_its_name(run, tmp_path, true_answer):
    assert not run("query", "-", "-o", tmp_path / "out.parquet", input=SQL).stdout
    assert pq.read_table(tmp_path / "out.parquet") == true_answer(SQL)
    assert [path.name for path in tmp_path.iterdir()] == ["out.parquet"]


@pytest.fixture
def stuck(ad_log, monkeypatch):
    """A cluster that can estimate but never finish, since one chunk's only holder is down."""
    with LocalCluster(workers=2, planners=1) as cluster, connect(cluster.url) as db:
        _, up, down = cluster.nodes
        shutil.copytree(ad_log, up.folder / "chunks")
        (down.folder / "chunks").mkdir()
        shutil.move(max((up.folder / "chunks").iterdir()), down.folder / "chunks")
        db.add_table("events", "workers:", seed=1, rollups=False).wait()
        down.kill()
        monkeypatch.setenv("FORESUM_URL", cluster.url)
        yield db


def heed_ctrl_c():
    """What a script starts in the background ignores it, and so do that one's children."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def test_ctrl_c_keeps_the_best_answer_with_its_bounds(stuck):
    command = [*FORESUM, "query", "--format=csv", "SELECT sum(latency_ms) AS ms FROM events"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, preexec_fn=heed_ctrl_c, **pipes) as process:
        try:
            assert any(line.startswith(("ESTIMATE", "READY")) for line in process.stderr)
            process.send_signal(signal.SIGINT)
            header, row = process.communicate(timeout=PATIENCE)[0].splitlines()
        finally:
            process.kill()
    assert (process.returncode, header) == (130, '"ms","ms_low","ms_high"')
    (job,) = stuck.jobs()
    assert job.progress.state == "cancelled"
    best = job.snapshot()
    kept = [float(table[0][0].as_py()) for table in (best.values, best.low, best.high)]
    assert [float(cell) for cell in row.split(",")] == pytest.approx(kept)


def test_a_mistake_is_one_message_with_no_traceback(run):
    complaint = run("query", "SELECT sum(pryce_micros) FROM events", status=1).stderr
    assert "price_micros" in complaint
    assert "Traceback" not in complaint


@pytest.mark.parametrize("format", ["table", "csv", "json"])
def test_terminal_escapes_in_a_key_are_not_obeyed(run, db, tmp_path, format):
    pq.write_table(pa.table({"key": [SLY]}), tmp_path / "sly.parquet")
    db.add_table("sly", tmp_path, samples=False, replace=True)
    shown = in_terminal("query", "--format", format, "SELECT key, count(*) FROM sly GROUP BY key")
    assert "owned" in shown
    assert "[bold]" in shown
    assert not re.search("\x1b]|\x07|\x9b", shown)


def test_a_files_header_columns_and_types_can_be_stated(run, db, tmp_path):
    (tmp_path / "a.csv").write_text("007,02/03/2024\n")
    assert "`header`" in run("tables", "add", "bare", tmp_path, status=1).stderr
    stated = ["--no-header", "--columns", "n, day", "--type", "n=INT", "--type", "day=DATE"]
    run("tables", "add", "bare", tmp_path, *stated, "--date-format", "%d/%m/%Y")
    answer = db.submit("SELECT sum(n) AS n, max(month(day)) AS m FROM bare").result()
    assert answer.to_pylist() == [{"n": 7, "m": 3}]
    run("tables", "drop", "bare")


def test_tables_and_jobs_are_managed_by_commands(run, db, ad_log):
    assert "stored" in run("tables", "add", "more", ad_log / "*0.parquet", "--wait").stdout
    assert re.search(r"more +3 ", run("tables", "list").stdout)
    assert re.search("region +VARCHAR", run("tables", "describe", "more").stdout)
    job = db.submit("SELECT count(*) AS n FROM more")
    assert (
        f"{pq.read_table(list(ad_log.glob('*0.parquet'))).num_rows:,}"
        in run("jobs", "watch", job.id).stdout
    )
    assert re.search(f"{job.id}.*exact", run("jobs", "list").stdout)
    run("jobs", "delete", job.id)
    run("tables", "drop", "more")
    assert "no table more" in run("tables", "describe", "more", status=1).stderr


def test_statements_end_at_semicolons_outside_quotes():
    assert split("SELECT 'é;'; ; SELECT\n2; -- done\n") == (["SELECT 'é;'", "SELECT\n2"], "")
    assert split("SELECT 1; /* a; note */\n") == (["SELECT 1"], "")
    assert split("/* a; note\n") == ([], "/* a; note\n")
    assert split("SELECT 'a;\n") == ([], "SELECT 'a;\n")
    assert split("-- note\nSELECT 1\n") == ([], "-- note\nSELECT 1\n")


def test_the_shell_carries_on_after_a_mistake_and_keeps_history(run, tmp_path, true_answer):
    typed = [
        ("foresum>", "SELECT nope FROM events;\r"),
        ("Error", ""),
        ("foresum>", "SELECT count(*)\r"),
        ("...>", "FROM events;\r"),
        ("EXACT", ""),
        ("foresum>", ".quit\r"),
    ]
    shown = in_terminal("shell", "--history", tmp_path / "history", typed=typed)
    assert f"{true_answer('SELECT count(*) FROM events')[0][0].as_py():,}" in shown
    assert "SELECT nope" in (tmp_path / "history").read_text()


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_a_node_refuses_to_go_beyond_loopback_without_certificates(tmp_path, role):
    with ports.reserve_any() as hold:
        # Foresum does not know 127.1 for loopback, but were the guard to fail it would be.
        arguments = ["--folder", tmp_path, "--coordinator", f"a=127.1:{hold.getsockname()[1]}"]
        assert "foresum certificates" in foresum(role, *arguments, status=1).stderr


def test_cluster_up_prints_its_url_and_stops_on_sigterm():
    with subprocess.Popen([*FORESUM, "cluster", "up", "--workers=1"], stdout=subprocess.PIPE) as up:
        url = up.stdout.readline().decode().strip().removeprefix("export FORESUM_URL=")
        assert "worker-0" in foresum("cluster", "status", "--url", url).stdout
        nodes = psutil.Process(up.pid).children()[0].children()
        up.terminate()
    assert up.returncode == 0
    assert not any(node.is_running() for node in nodes)


def test_explain_shows_the_plan_the_pruning_and_the_state(run, db):
    sql = "SELECT device, sum(price_micros) AS spend FROM events WHERE region = 'emea' GROUP BY 1"
    predicted = run("explain", "--user=curious", sql).stdout
    assert re.search(r"(?s)18 of 24 chunks are pruned.*costs about 0\.\d+ credits", predicted)
    shown = run("explain", "--user=curious", "--wait=2", sql).stdout
    assert re.search(r"filter .*region.*emea", shown)
    assert "24 in the table: 18 pruned" in shown
    assert "Readiness" in shown
    assert re.search(r"Events\n.* s  \w+ +compiled: 18 of 24 chunks are pruned", shown)
    assert not db.jobs("curious")


def test_verify_says_that_a_snapshot_matches(run, db):
    job = db.submit(SQL)
    job.result()
    assert run("verify", job.id, "--version=1").stdout.endswith("MATCHES\n")


def test_a_parameter_that_no_double_holds_is_text(run):
    given = "a=123e4567", "b=1e-999", "c=1e3", "d=0e5"
    options = [part for pair in given for part in ("--param", pair)]
    done = run("query", "SELECT $a a, $b b, $c c, $d d", "--format=json", *options)
    assert json.loads(done.stdout) == [{"a": "123e4567", "b": "1e-999", "c": 1000, "d": 0}]
