"""Whole coordinators, with their etcd and planners, lost and brought back while jobs run."""

import os
import shutil
import signal
import tarfile
from contextlib import ExitStack, contextmanager, suppress

import pytest
import urllib3

import foresum
from foresum.blobs import FEW_BLOBS
from foresum.cluster import operate
from foresum.coordinator.jobs.manifests import WORTH_TRYING
from foresum.coordinator.node import serve_coordinator
from foresum.model.config import Config, Member
from tests.waiting import eventually

SQL = "SELECT country, count(*) AS n, sum(price_micros) AS spend FROM events GROUP BY 1 ORDER BY 1"
BULKY = f"SELECT count(*) AS n, repeat('x', {2 * WORTH_TRYING}) AS padding FROM events"
"""Its manifests are blobs, where those of `SQL` are in the ledger."""


@contextmanager
def paused(*nodes):
    def send(number):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    pids = [pid for node in nodes for pid in node.pids]
    send(signal.SIGSTOP)
    try:
        yield
    finally:
        send(signal.SIGCONT)


def named(cluster, name):
    return next(node for node in cluster.nodes if node.name == name)


def are_coordinators_healthy(cluster):
    """`cluster.wait()` also needs the workers, and a paused one is soon dropped as silent."""
    urls = [f"http://{each.host}:{each.port}/health" for each in cluster.config.coordinators]
    assert all(node.is_running for node in cluster.nodes)
    with suppress(urllib3.exceptions.HTTPError):
        return all(urllib3.request("GET", u, retries=False, timeout=5).status == 200 for u in urls)
    return False


def blobs_of(node, job):
    return sorted(path.name for path in node.folder.glob(f"blobs/*/{job.id}.*"))


def history(job):
    return [job.snapshot(v + 1).values for v in range(job.refresh().version)]


def finished(db):
    jobs = db.submit(SQL), db.submit(BULKY)
    for job in jobs:
        job.result()
    return jobs


@pytest.fixture
def cluster(tmp_path, ad_log):
    with foresum.LocalCluster(tmp_path / "cluster", 3, workers=1, planners=1) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, samples=False)
        yield cluster


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db


def test_a_job_outlives_a_killed_planner_a_paused_owner_and_a_killed_one(cluster, db, true_answer):
    def is_adopted():
        return job.refresh().epoch > before.epoch

    with paused(cluster.nodes[-1]):  # the worker, so that the job cannot end meanwhile
        job = db.submit(SQL)
        before = job.progress
        for pid in named(cluster, before.owner).pids[1:]:  # its planner and its etcd
            os.kill(pid, signal.SIGKILL)
        eventually(is_adopted)
        eventually(lambda: are_coordinators_healthy(cluster))

        before = job.refresh()
        with paused(named(cluster, before.owner)):
            eventually(is_adopted)
        eventually(lambda: are_coordinators_healthy(cluster))

        before = job.refresh()
        owner = named(cluster, before.owner)
        os.kill(owner.pids[0], signal.SIGKILL)
        eventually(lambda: not owner.pids)  # its children die with it
        eventually(is_adopted)
    assert job.result(120, allow_stale=True).to_pylist() == true_answer(SQL).to_pylist()


def test_jobs_and_snapshots_survive_the_loss_of_every_node_at_once(cluster, db, true_answer):
    done = finished(db)
    snapshots = [history(job) for job in done]
    with paused(cluster.nodes[-1]):
        running = db.submit(SQL, reuse=False)
        cluster.close()
    with foresum.LocalCluster(cluster.folder, workers=1, planners=1) as again:
        db = foresum.connect(again.url)
        assert [history(db.job(job.id)) for job in done] == snapshots
        answer = db.job(running.id).result(120, allow_stale=True)  # no worker could list its files
        assert answer.to_pylist() == true_answer(SQL).to_pylist()


def test_every_coordinator_is_replaced_by_an_empty_one_in_turn(cluster, db):
    small, bulky = finished(db)
    snapshots = history(small), history(bulky)
    for node in cluster.nodes[:3]:
        node.kill()
        shutil.rmtree(node.folder)
        node.start()
        cluster.wait()
        assert (blobs_of(node, small), len(blobs_of(node, bulky))) == ([], len(snapshots[1]))
    assert (history(small), history(bulky)) == snapshots


def test_a_long_history_survives_empty_disks_in_turn_and_reaches_them_all(cluster, db):
    def is_everywhere():
        return all(blobs_of(node, job) for node in cluster.nodes[:3] for job in jobs)

    answer = db.submit(BULKY).wait_exact().values
    jobs = [db.submit(BULKY) for _ in range(FEW_BLOBS + 1)]
    for job in jobs:
        job.wait_exact()
    for node in cluster.nodes[:3]:
        node.kill()
        shutil.rmtree(node.folder)
        node.start()
        cluster.wait()
    assert all(db.job(job.id).snapshot().values == answer for job in jobs)
    eventually(is_everywhere)


def test_a_node_that_was_down_drops_deleted_jobs_and_gains_new_ones(cluster, db):
    deleted, down = db.submit(BULKY), cluster.nodes[0]
    deleted.result()
    eventually(lambda: blobs_of(down, deleted))
    down.kill()
    deleted.delete()
    new = db.submit(BULKY, reuse=False)
    new.result()
    down.start()
    eventually(lambda: not any(blobs_of(node, deleted) for node in cluster.nodes[:3]))
    assert len(blobs_of(down, new)) == new.refresh().version


def test_a_backup_restores_into_a_cluster_of_another_size(cluster, db, tmp_path, true_answer):
    done = finished(db)
    with paused(cluster.nodes[-1]):
        running = db.submit(SQL, reuse=False)
        operate.backup(cluster.config, path := tmp_path / "backup.tar")
    with pytest.raises(foresum.Error, match="no tables or jobs"):
        operate.restore(cluster.config, path)

    with foresum.LocalCluster(workers=1, planners=1) as new, foresum.connect(new.url) as new_db:
        (cut := tmp_path / "cut.tar").write_bytes(path.read_bytes()[:3000])
        with pytest.raises(foresum.Error, match="not a whole Foresum backup"):
            operate.restore(new.config, cut)
        operate.restore(new.config, path)
        assert [history(new_db.job(job.id)) for job in done] == [history(job) for job in done]
        for job in (new_db.job(running.id), new_db.submit(SQL, reuse=False)):
            assert job.result(timeout=120).to_pylist() == true_answer(SQL).to_pylist()


def test_a_backup_goes_on_elsewhere_if_its_coordinator_stops(cluster, db, tmp_path, monkeypatch):
    finished(db)
    call, calls = operate.AnyCoordinator.call, []

    async def pause_after_the_first(self, *message):
        if len(calls) == 1:
            stack.enter_context(paused(cluster.nodes[0]))
        calls.append(message)
        return await call(self, *message)

    monkeypatch.setattr(operate.AnyCoordinator, "call", pause_after_the_first)
    with ExitStack() as stack:
        dumped = operate.backup(cluster.config, tmp_path / "backup.tar")
    with tarfile.open(tmp_path / "backup.tar") as tar:
        assert len(calls) > 2 and {f"blobs/{id}" for id in dumped.blobs} < set(tar.getnames())
    cluster.wait()


def test_a_coordinator_refuses_what_would_expose_or_lose_data(tmp_path):
    with pytest.raises(foresum.Error, match="certificates"):
        serve_coordinator(Config((Member("a", "0.0.0.0"),)), "a", tmp_path)
    (tmp_path / "identity.json").write_text('{"name": "a", "coordinators": 3}')
    with pytest.raises(foresum.Error, match="one of 3 coordinators"):
        serve_coordinator(Config((Member("a"),)), "a", tmp_path)
