"""Commands on files, with no cluster named, that keep synopses in a cache."""

import json
import os
import re
import shutil
import subprocess
import sys

import psutil
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from foresum.bench.oracle import Oracle
from foresum.cli.cache import CacheEntry
from tests.cli.conftest import keepers, settle
from tests.cli.test_commands import FORESUM, foresum
from tests.waiting import eventually, processes_in

SQL = "SELECT region, sum(latency_ms) AS ms FROM events GROUP BY 1 ORDER BY 1"
ON_FILES = SQL.replace("events", "'logs'")
QUERY = ["query", "--workers=1", "--format=json"]


@pytest.fixture
def cache(tmp_path, ad_log, monkeypatch):
    shutil.copytree(ad_log, tmp_path / "logs")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FORESUM_CACHE_MB", "100")
    monkeypatch.setenv("FORESUM_CACHE_FOLDER", str(folder := tmp_path / "cache"))
    yield folder
    settle(folder)


def truth(cache):
    return Oracle(cache.parent / "logs", threads=1).answer(SQL)[0].to_pylist()


def test_later_queries_are_early_and_never_stale(cache):
    first = foresum(*QUERY, ON_FILES)
    assert json.loads(first.stdout) == truth(cache) and "background" in first.stderr
    settle(cache)
    later = foresum("explain", "--workers=1", "--wait=100", ON_FILES.replace("sum", "avg"))
    assert re.search(r"24 .*rollup", later.stdout), later.stdout
    assert "background" not in later.stderr
    settle(cache)

    gone, rewritten, *_ = sorted((cache.parent / "logs").iterdir())
    rows = pq.read_table(rewritten)
    place = rows.column_names.index("latency_ms")
    pq.write_table(rows.set_column(place, "latency_ms", pc.negate(rows[place])), rewritten)
    gone.unlink()
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    commands = [subprocess.Popen([*FORESUM, *QUERY, ON_FILES], **pipes) for _ in range(3)]
    for answer, said in (command.communicate() for command in commands):
        assert json.loads(answer) == truth(cache) != json.loads(first.stdout)
        assert "without the cache" not in said and "differ" not in said

    shutil.rmtree(cache.parent / "logs")
    assert not foresum(*QUERY, ON_FILES, status=1).stdout


def test_a_killed_build_or_a_damaged_cache_changes_no_answer(cache):
    shell = [*FORESUM, "shell", "--workers=1"]
    with subprocess.Popen(shell, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as one:
        one.stdin.write(f"{ON_FILES};\n")
        one.stdin.flush()
        assert any(line.startswith("EXACT") for line in one.stdout)
        (keeper,) = (p for p in keepers(cache) if "foresum.cli.keeper" in p.info["cmdline"])
        nodes = keeper.children(recursive=True)
        keeper.kill()
    eventually(lambda: all(map(has_ended, nodes)))
    again = foresum(*QUERY, ON_FILES)
    assert json.loads(again.stdout) == truth(cache) and "without the cache" not in again.stderr
    settle(cache)
    next(cache.glob("*/cluster/foresum.toml")).write_text("damaged")
    again = foresum(*QUERY, ON_FILES)
    assert json.loads(again.stdout) == truth(cache) and "without the cache" in again.stderr
    settle(cache)
    assert not list(cache.glob("*/cluster"))


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_the_cluster_is_started_before_the_command_loads_its_libraries(cache):
    code = (
        "import sys; from foresum.cli import cache, main\n"
        "cache.CacheEntry._start_keeper = lambda *_: sys.exit(' '.join(sys.modules))\n"
        "main(['query', 'SELECT 1'])"
    )
    loaded = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True).stderr
    assert "foresum.cli.session" in loaded and not {"pyarrow", "numpy", "rich"} & {*loaded.split()}


def test_a_keeper_gives_up_a_build_that_never_ends(cache):
    code = (
        "import os, sys, threading; from foresum.cli import keeper\n"
        "keeper.LONGEST_SECONDS, keeper._wait = 1, lambda _: threading.Event().wait()\n"
        "entry = keeper.CacheEntry.open(keeper.Path(sys.argv[1]), 10**8, 1, {})\n"
        "entry.note_use(); keeper.keep(entry, os.dup(1))"
    )
    subprocess.run([sys.executable, "-c", code, cache], check=True, timeout=300)
    eventually(lambda: not processes_in(cache.parent))


def test_what_a_shell_creates_is_its_own(cache):
    typed = f"CREATE VIEW v AS FROM 'logs';\n.format json\n{SQL.replace('events', 'v')};"
    answer = foresum("shell", "--workers=1", input=typed).stdout
    assert json.loads(answer[answer.index("[") :]) == truth(cache)
    assert foresum(*QUERY, "SHOW TABLES").stdout == "[]\n"


def test_the_least_lately_used_idle_entries_make_room(tmp_path):
    entries = [CacheEntry.open(tmp_path, 2500, workers, {}) for workers in range(1, 6)]
    for entry in entries:
        entry.cluster.mkdir()
        (entry.cluster / "packs").write_bytes(bytes(1000))
        entry.note_use()
    for age, entry in enumerate(entries):
        os.utime(entry.folder / "used", (age, age))
    (tmp_path / "other").mkdir()
    (tmp_path / "other/used").write_bytes(bytes(9000))

    def kept():
        return [n for n, entry in enumerate(entries) if entry.cluster.exists()]

    with entries[0].lock("guests"):
        entries[4].evict()
    assert kept() == [0, 4]
    with entries[4].lock("keeper"):
        entries[4].evict(room=2000)
    assert kept() == [4]
    entries[4].evict(room=2000, is_stopped=True)
    assert kept() == [] and (tmp_path / "other/used").exists()
    assert not entries[0].wants(10**7) and CacheEntry(tmp_path, 10**7, 1).wants(10**7)
