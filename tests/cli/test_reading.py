"""A command reads the files that were named, as they now are, and stops when it is told to."""

import json
import signal
import subprocess

import pytest

from tests.cli.test_commands import FORESUM, foresum, heed_ctrl_c
from tests.waiting import eventually

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
SLOW = "SELECT max(md5(repeat(user_id::TEXT, 20000))) AS interrupted FROM events"


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "US.csv").write_text("x\n3\n")
    (tmp_path / "us.csv").write_text("x\n300\n")
    return tmp_path


def test_paths_that_differ_in_case_are_different_files():
    sql = "SELECT sum(x) AS x, 'us.csv' AS s FROM (FROM 'US.csv' UNION ALL FROM 'us.csv')"
    done = foresum("query", "--workers=1", "--format=json", sql)
    assert json.loads(done.stdout) == [{"x": 303, "s": "us.csv"}]


def test_a_view_keeps_its_file_beside_that_files_twin():
    typed = "CREATE VIEW v AS FROM 'US.csv';\n.format csv\nFROM 'us.csv';\nFROM v;\n"
    assert foresum("shell", "--workers=1", input=typed).stdout.split()[-4:] == [
        '"x"',
        "300",
        '"x"',
        "3",
    ]


@pytest.mark.parametrize("name", ["t", "v"])
def test_the_shell_counts_a_file_as_soon_as_it_is_there(folder, name):
    (logs := folder / "logs").mkdir()
    (logs / "0.csv").write_text("x\n1\n")
    with subprocess.Popen([*FORESUM, "shell", "--workers=1", "--table=t=logs"], **PIPES) as shell:
        shell.stdin.write("CREATE VIEW v AS FROM './logs';\n" * (name == "v") + ".format csv\n")
        for count in range(1, 6):
            print(f"SELECT count(*) AS marked FROM {name};", file=shell.stdin, flush=True)
            next(line for line in shell.stdout if "marked" in line)
            assert int(shell.stdout.readline()) == count
            (folder / "draft").write_text(f"x\n{count + 1}\n")
            (folder / "draft").rename(logs / f"{count}.csv")


def test_identical_files_count_only_if_that_is_asked_for(folder):
    (logs := folder / "logs").mkdir()
    for number in range(3):
        (logs / f"{number}.csv").write_text("x\n1\n")
    query = [*FORESUM, "query", "--workers=1", "--format=csv", "SELECT count(*) n FROM 'logs'"]
    told = subprocess.run([*query, "--accept-duplicates"], capture_output=True, text=True)
    assert told.stdout.split()[1:] == ["3"]
    told = subprocess.run(query, capture_output=True, text=True)
    assert told.returncode and "has the same bytes as" in told.stderr


def test_ctrl_c_ends_a_piped_shell_before_its_next_statement(shared_cluster, db):
    db.submit("CREATE TABLE spared AS SELECT 1").result()
    command = [*FORESUM, "shell", "--url", shared_cluster.url]
    with subprocess.Popen(command, preexec_fn=heed_ctrl_c, **PIPES) as shell:
        shell.stdin.write(f"{SLOW};\nDROP TABLE spared;\n")
        shell.stdin.close()
        eventually(lambda: any(job.request.sql == SLOW for job in db.jobs(limit=5)))
        shell.send_signal(signal.SIGINT)
    for job in db.jobs(limit=5):
        job.cancel()
    assert (shell.returncode, db.table("spared").info.rows) == (130, 1)
    db.table("spared").drop()
