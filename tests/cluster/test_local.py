import json
import os
import signal
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
import psycopg
import pytest

import foresum
from foresum.cluster import certificates, ports, settings
from foresum.cluster.local import deal
from foresum.coordinator.planners.supervisor import PROGRAM
from foresum.model.config import Config, Member
from foresum.model.tuning import PlannerTuning, Tuning
from tests.waiting import eventually, processes_in

COUNT = "SELECT count(*) AS n FROM events"
SCRIPT = """
import sys, foresum
cluster = foresum.LocalCluster(sys.argv[1], workers=1, planners=1)
print(*(pid for node in cluster.nodes for pid in node.pids), flush=True)
sys.stdin.read()
"""


def await_gone(processes):
    def is_gone(process):
        try:
            return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    eventually(lambda: all(map(is_gone, processes)))


def test_classes_are_dealt_by_their_shares_and_a_small_pool_has_each():
    assert [machine.name for machine in deal(4)] == ["fast", "standard", "slow", "cheap"]
    shares = Counter(machine.name for machine in deal(20))
    assert shares == {"fast": 2, "standard": 5, "slow": 7, "cheap": 6}
    assert Counter(machine.name for machine in deal(1000))["slow"] == 350
    assert deal(1000)[:20] == deal(20), "a worker keeps its class when the pool grows"


def test_no_process_of_a_node_loads_pandas_though_it_is_installed(shared_cluster, db):
    assert len(db.submit(COUNT, reuse=False).result().to_pandas()) == 1
    with psycopg.connect(shared_cluster.postgres_url) as connection:
        connection.execute(COUNT).fetchall()
    maps = ""
    for pid in (pid for node in shared_cluster.nodes for pid in node.pids):
        with suppress(OSError):  # an idle executor may have ended
            maps += Path(f"/proc/{pid}/maps").read_text()
    assert "/pyarrow/" in maps and maps.count("/pandas/") == 0


def test_a_planner_that_cannot_start_logs_why(tmp_path):
    with ports.reserve_any() as hold:
        member = Member("c", port=hold.getsockname()[1])
        arguments = msgspec.json.encode((Config((member,)), member, 0))
        command = [sys.executable, "-m", PROGRAM, arguments, tmp_path / "spill"]
        ended = subprocess.run(command, capture_output=True)
    line = json.loads(ended.stderr)
    assert (ended.returncode, line["node"]) == (1, "c/planner-0")
    assert f"cannot reach {member.address}" in line["error"]


def test_a_block_of_ports_has_one_holder_at_a_time():
    with ports.reserve_any() as hold:
        assert ports.reserve(hold.getsockname()[1]) is None


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ('coordinators = [{name = "a"}, {name = "b"}]', "1, 3 or 5"),
        ('coordinators = [{name = "a"}, {name = "a"}, {name = "a"}]', "name of its own"),
        ('coordinators = [{name = "a", prot = 1}]', "unknown field `prot`"),
        ("coordinators = [", "cannot use"),
    ],
)
def test_a_bad_configuration_is_refused(tmp_path, text, complaint):
    (tmp_path / "foresum.toml").write_text(text)
    with pytest.raises(foresum.Error, match=complaint):
        settings.load(tmp_path / "foresum.toml")


def test_a_folder_reopens_its_tables_and_jobs_for_one_cluster_at_a_time(tmp_path, ad_log):
    with foresum.LocalCluster(tmp_path, workers=1, planners=1) as first:
        db = foresum.connect(first.url)
        db.add_table("events", ad_log, samples=False)
        job = db.submit(COUNT)
        answer = job.result()
        processes = [psutil.Process(pid) for node in first.nodes for pid in node.pids]
        with pytest.raises(foresum.Error, match="another cluster is running"):
            foresum.LocalCluster(tmp_path)
    await_gone(processes)
    assert [node.pids for node in first.nodes] == [[], []]
    with pytest.raises(foresum.Error, match="1 coordinators, not 3"):
        foresum.LocalCluster(tmp_path, coordinators=3)
    with foresum.LocalCluster(tmp_path, workers=1, planners=1) as second:
        db = foresum.connect(second.url)
        assert db.job(job.id).result() == db.submit(COUNT, reuse=False).result() == answer


def test_a_killed_node_stays_down_until_it_is_started(ad_log, true_answer):
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("events", ad_log, samples=False)
        assert [node.role for node in cluster.nodes] == ["coordinator", "worker"]
        processes = [psutil.Process(node.pids[0]) for node in cluster.nodes]
        for node, first in zip(cluster.nodes, processes, strict=True):
            eventually(lambda n=node, p=first: {*n.pids[1:]} == {c.pid for c in p.children(True)})
        assert [sum(PROGRAM in c.cmdline() for c in p.children()) for p in processes] == [1, 0]
        for node in cluster.nodes:
            node.kill()
        assert [node.pids for node in cluster.nodes] == [[], []]
        for node in cluster.nodes:
            node.start()
        assert db.submit(COUNT).result() == true_answer(COUNT)
    assert not cluster.folder.exists()


@pytest.mark.parametrize("victim", ["script", "nursery"])
def test_no_node_outlives_its_parent(tmp_path, victim):
    (tmp_path / "unguarded.py").write_text(SCRIPT)
    command = [sys.executable, tmp_path / "unguarded.py", tmp_path / "cluster"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as script:
        nodes = [psutil.Process(int(pid)) for pid in script.stdout.readline().split()]
        assert len(nodes) > 3  # two nodes, a planner, and their executors
        if victim == "script":
            [node for node in nodes if node.ppid() == nodes[0].ppid()][-1].suspend()
            nodes[-1].suspend()
        os.kill(script.pid if victim == "script" else nodes[0].ppid(), signal.SIGKILL)
        await_gone(nodes)


def test_a_node_that_cannot_start_says_why(tmp_path):
    with pytest.raises(foresum.Error, match="cannot use the certificates"):
        foresum.LocalCluster(workers=0, certificates=tmp_path)
    certificates.make(tmp_path, ["localhost"], days=1)
    (tmp_path / "localhost" / "tokens.key").unlink()
    with pytest.raises(foresum.Error, match=r"(?s)coordinator-0 has stopped.*tokens\.key"):
        foresum.LocalCluster(workers=0, certificates=tmp_path / "localhost")


def test_compilers_end_with_the_cluster_that_started_them(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.chdir(tmp_path)
    with foresum.LocalCluster(workers=0, planners=1):
        assert any(str(tmp_path / "foresum") in p.cmdline()[-1] for p in processes_in(tmp_path))
    eventually(lambda: not processes_in(tmp_path))
    assert len(list(tmp_path.glob("foresum/*.o"))) < len(list(tmp_path.glob("foresum/*.log")))


def test_a_planner_that_was_forked_is_replaced_when_it_dies():
    tuning = Tuning(PlannerTuning(is_forked=True))
    with (
        foresum.LocalCluster(workers=1, planners=1, tuning=tuning) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        coordinator = psutil.Process(cluster.nodes[0].pids[0])
        (planner,) = coordinator.children()
        assert PROGRAM not in planner.cmdline()
        assert db.submit("SELECT 1").result()[0].to_pylist() == [1]
        planner.kill()
        eventually(lambda: not planner.is_running())
        assert db.submit("SELECT 2").result()[0].to_pylist() == [2]
        assert [PROGRAM in each.cmdline() for each in coordinator.children()] == [True]


def test_a_vital_task_that_dies_ends_its_process_and_says_why():
    script = """
import asyncio
from foresum.system import Background, vital
async def main():
    Background().start(vital(asyncio.to_thread(int, "a bug")))
    await asyncio.Event().wait()
asyncio.run(main())
"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert ended.returncode == 1 and "a bug" in ended.stderr
