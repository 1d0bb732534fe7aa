"""Exchanges on real processes: every kind of source, and a loss in each phase."""

import os
import shutil
import signal
from contextlib import contextmanager
from pathlib import Path

import pytest
from deltalake import write_deltalake

import foresum
from foresum.model.config import Limits
from foresum.model.tuning import ExchangeTuning, Tuning
from tests.exchange.graphs import Logs, rows_of
from tests.waiting import PATIENCE, eventually

TUNING = Tuning(exchange=ExchangeTuning(task_bytes=200_000, grain_bytes=50_000))
EVERY_PHASE = """SELECT r.n AS first, v.n, v.note FROM rare r LEFT JOIN bots v USING (id)
    UNION ALL SELECT lag(n) OVER (PARTITION BY id ORDER BY n), n, note FROM views ORDER BY ALL"""
SELF_JOIN = """SELECT count(*) AS pairs, max(a.n - b.n) AS gap, min(b.note) AS note
    FROM {0} a JOIN {0} b USING (id)"""


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    return Logs(tmp_path_factory.mktemp("logs"))


@pytest.fixture(scope="module")
def gate(tmp_path_factory):
    return tmp_path_factory.mktemp("gate")


@contextmanager
def started(logs, plugin, workers, **environment):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(plugin), prepend=os.pathsep)
        for name, value in environment.items():
            patch.setenv(name, str(value))
        limits = Limits(lookup_mb=1, result_mb=4)
        cluster = foresum.LocalCluster(workers=workers, planners=1, tuning=TUNING, limits=limits)
    with cluster, foresum.connect(cluster.url) as db:
        for name in ("views", "bots", "rare", "clicks"):
            db.add_table(name, logs.folder / name, samples=False)
        yield cluster, db


@pytest.fixture(scope="module")
def running(logs, gate):
    with started(logs, Path(__file__).with_name("gated"), 3, GATE=gate) as both:
        yield both


def tasks_in(gate, phase):
    """Each one's worker, and then the holders of its sources."""
    lines = map(str.split, (gate / "log").read_text().splitlines())
    return [names for kind, *names in lines if kind == phase]


@contextmanager
def held_at(gate, phase, db):
    (gate / "log").write_text("")
    (gate / phase).touch()
    try:
        job = db.submit(EVERY_PHASE, reuse=False)
        eventually(lambda: tasks_in(gate, phase))
        yield job
    finally:
        (gate / phase).unlink()


def left_behind(cluster):
    folders = (node.folder / name for node in cluster.nodes for name in ("held", "spill"))
    return [name for folder in folders for _, _, names in os.walk(folder) for name in names]


@pytest.mark.parametrize(
    "phase", ["scan", "filter", "broadcast", "join", "relay", "answer", "store"]
)
def test_a_worker_and_a_holder_of_its_inputs_die_in_each_phase(running, logs, gate, phase):
    cluster, db = running
    with held_at(gate, phase, db) as job:
        names = list(dict.fromkeys(tasks_in(gate, phase)[0]))[:2]
        victims = [node for node in cluster.nodes if node.name in names]
        for node in victims:
            node.kill()
    try:
        assert rows_of(job.result(PATIENCE)) == logs.rows(EVERY_PHASE)
    finally:
        for node in victims:
            node.start()
        cluster.wait()
    eventually(lambda: not left_behind(cluster))


def test_a_job_goes_on_without_a_holder_that_has_frozen(running, logs, gate):
    cluster, db = running
    with held_at(gate, "join", db) as job:
        holder = tasks_in(gate, "join")[0][-1]
        frozen = next(node.pids[0] for node in cluster.nodes if node.name == holder)
        os.kill(frozen, signal.SIGSTOP)
    try:
        assert rows_of(job.result(PATIENCE)) == logs.rows(EVERY_PHASE)
    finally:
        os.kill(frozen, signal.SIGCONT)
    eventually(lambda: not left_behind(cluster))


def test_a_new_owner_scans_nothing_again(running, logs, gate):
    cluster, db = running
    (owner,) = (node for node in cluster.nodes if node.role == "coordinator")
    with held_at(gate, "answer", db) as job:
        owner.kill()
        (gate / "scan").touch()
    try:
        owner.start()
        assert rows_of(job.result(PATIENCE)) == logs.rows(EVERY_PHASE)
    finally:
        (gate / "scan").unlink()
    eventually(lambda: not left_behind(cluster))


def test_a_worker_that_drains_hands_over_its_outputs(running, logs, gate):
    cluster, db = running

    def pieces(node):
        return {path.name for path in node.folder.glob("held/*/rows-*")}

    with held_at(gate, "answer", db) as job:
        leaver = next(node for node in cluster.nodes if node.name == tasks_in(gate, "answer")[0][1])
        os.kill(leaver.pids[0], signal.SIGTERM)
        eventually(
            lambda: any(pieces(n) & pieces(leaver) for n in cluster.nodes if n is not leaver)
        )
    assert rows_of(job.result(PATIENCE)) == logs.rows(EVERY_PHASE)
    eventually(lambda: not leaver.is_running)
    leaver.start()
    cluster.wait()


def test_a_cancelled_job_leaves_nothing(running, gate):
    cluster, db = running
    with held_at(gate, "relay", db) as job:
        assert left_behind(cluster)
        job.cancel()
        eventually(lambda: not left_behind(cluster))


def test_a_purge_takes_the_exchanged_rows_of_a_running_job(running, gate):
    cluster, db = running
    with held_at(gate, "relay", db) as job:
        assert left_behind(cluster)
        db.purge("bots")
        assert not left_behind(cluster)
    with pytest.raises(foresum.NotFound):
        job.result(PATIENCE)


def test_an_answer_past_the_limit_is_refused(running):
    cluster, db = running
    with pytest.raises(foresum.Error, match="4 MB"):
        db.submit("FROM views a JOIN views b USING (id)").result(PATIENCE)
    eventually(lambda: not left_behind(cluster))


def test_an_error_on_one_row_fails_the_job(running):
    sql = """SELECT max(next::INT)
        FROM (SELECT lead(note) OVER (PARTITION BY id ORDER BY n) AS next FROM views)"""
    with pytest.raises(foresum.Error, match="Could not convert string 'note"):
        running[1].submit(sql).result(PATIENCE)


@pytest.mark.parametrize("form", ["csv", "csv.gz", "jsonl", "delta", "workers"])
def test_each_kind_of_source_joins(running, logs, tmp_path, form):
    cluster, db = running
    name, source = form.replace(".", "_") + "_log", tmp_path
    if form == "workers":
        source, workers = "workers:log", [node for node in cluster.nodes if node.role == "worker"]
        for number, path in enumerate(sorted((logs.folder / "views").iterdir())):
            (folder := workers[number % 3].folder / "chunks" / "log").mkdir(
                parents=True, exist_ok=True
            )
            shutil.copy(path, folder)
    for part in range(3 * (form != "workers")):
        rows = f"FROM views WHERE n % 3 = {part}"
        if form == "delta":
            write_deltalake(tmp_path, logs.duck.sql(rows).to_arrow_table(), mode="append")
        else:
            logs.duck.execute(f"COPY ({rows}) TO '{tmp_path}/{part}.{form}'")
    db.add_table(name, source, samples=False)
    job = db.submit(SELF_JOIN.format(name))
    assert rows_of(job.result(PATIENCE)) == logs.rows(SELF_JOIN.format("views"))
    assert job.snapshot().manifest.fragments


def test_a_full_disk_fails_the_job_that_filled_it_and_no_other(logs):
    small_disk = Path(__file__).parents[1] / "e2e" / "small_disk"
    with started(logs, small_disk, 2, DISK_BYTES=1_000_000) as (cluster, db):
        vast, modest = db.submit(EVERY_PHASE), db.submit(SELF_JOIN.format("rare"))
        with pytest.raises(foresum.Error, match="has filled a worker's disk"):
            vast.result(PATIENCE)
        assert rows_of(modest.result(PATIENCE)) == logs.rows(SELF_JOIN.format("rare"))
        eventually(lambda: not left_behind(cluster))
