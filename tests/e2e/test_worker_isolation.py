"""One user's query or file must not hold up or end a worker that others share."""

import base64
import os
import signal
from contextlib import suppress

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow.parquet import encryption

import foresum
from foresum.bench.oracle import is_same
from foresum.model.config import Limits
from tests.waiting import PATIENCE, eventually

SMALL = "SELECT device, sum(price_micros) AS n FROM events GROUP BY 1"
ONE_SLOW_EXPRESSION = """SELECT count(DISTINCT device) FROM events
    WHERE levenshtein(repeat(user_id::VARCHAR, 9000), repeat(auction_id::VARCHAR, 9000)) = 1"""
SLOW_JOIN = "SELECT sum(sin(latency_ms * a.x + b.x * c.x)) FROM events, n a, n b, n c"


@pytest.fixture(scope="module")
def cluster(ad_log):
    limits = Limits(worker_memory_mb=512)
    with foresum.LocalCluster(workers=1, planners=1, limits=limits) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, seed=1).wait()
            db.upload("n", pa.table({"x": range(2000)}))
        yield cluster


@pytest.fixture
def worker(cluster):
    """Whatever a test does, the worker's own process must live."""
    process = psutil.Process(cluster.nodes[-1].pids[0])
    yield process
    assert process.is_running()


@pytest.fixture
def db(cluster, worker):
    with foresum.connect(cluster.url) as db:
        yield db


@pytest.fixture
def serves_others(cluster, true_answer):
    def ask():
        with foresum.connect(cluster.url, user="bystander") as db:
            found = db.submit(SMALL, reuse=False).result(PATIENCE)
        return is_same(SMALL, found, true_answer(SMALL))

    return ask


def cpu_by_executor(worker):
    seconds = {}
    for process in worker.children(recursive=True):
        with suppress(psutil.Error):
            seconds[process] = process.cpu_times().user
    return seconds


def await_runaway(worker, before):
    """The executors that have since used a second of CPU."""

    def runaways():
        return [p for p, used in cpu_by_executor(worker).items() if used > before.get(p, 0) + 1]

    eventually(runaways)
    return runaways()


@pytest.mark.parametrize("sql", [ONE_SLOW_EXPRESSION, SLOW_JOIN], ids=["expression", "join"])
def test_a_slow_scan_holds_up_nobody_and_a_cancel_kills_it(db, worker, serves_others, sql):
    before, job = cpu_by_executor(worker), db.submit(sql)
    runaways = await_runaway(worker, before)
    assert serves_others()
    assert job.refresh().state == "running"
    job.cancel()
    eventually(lambda: not any(process.is_running() for process in runaways))


def test_a_deadline_kills_a_slow_scan(db, worker):
    before, job = cpu_by_executor(worker), db.submit(ONE_SLOW_EXPRESSION, deadline=6)
    eventually(lambda: job.refresh().state == "stopped")
    used = cpu_by_executor(worker)
    runaways = [process for process in used if used[process] > before.get(process, 0) + 1]
    eventually(lambda: not any(process.is_running() for process in runaways))
    eventually(
        lambda: not any(each.early_backlog + each.sweep_backlog for each in db.pool().workers)
    )


def test_a_greedy_expression_fails_its_own_job(db, serves_others):
    greedy = "SELECT max(ascii(repeat(country, 900000000 + latency_ms))) FROM events"
    with pytest.raises(foresum.Error, match="more memory"):
        db.submit(greedy).result(PATIENCE)
    assert serves_others()


def test_jobs_outlive_the_loss_of_every_executor_and_their_parent(db, worker, true_answer):
    jobs = [db.submit(SMALL, reuse=False) for _ in range(8)]
    for process in worker.children(recursive=True):
        with suppress(psutil.Error):
            process.send_signal(signal.SIGKILL)
    assert all(is_same(SMALL, job.result(PATIENCE), true_answer(SMALL)) for job in jobs)


class KeysInTheClear(encryption.KmsClient):
    def wrap_key(self, key, _):
        return base64.b64encode(key)


def test_a_file_with_an_encrypted_column_is_refused_by_name(db, serves_others, tmp_path):
    rows = pa.table({"open": [1], "closed": ["x"]})
    keys = encryption.EncryptionConfiguration(
        footer_key="a", column_keys={"b": ["closed"]}, plaintext_footer=True
    )
    properties = encryption.CryptoFactory(lambda _: KeysInTheClear()).file_encryption_properties(
        encryption.KmsConnectionConfig(), keys
    )
    pq.write_table(rows, tmp_path / "plain.parquet")
    pq.write_table(rows, tmp_path / "locked.parquet", encryption_properties=properties)
    with pytest.raises(foresum.Error, match=r"locked\.parquet.*crypt"):
        db.add_table("locked", tmp_path)
    assert serves_others()


def test_executors_are_listed_with_their_worker_and_die_with_it():
    with foresum.LocalCluster(workers=1, planners=1) as cluster:
        node = cluster.nodes[-1]
        eventually(lambda: len(node.pids) == 4)  # with the fork server and two spares
        os.kill(node.pids[0], signal.SIGKILL)
        eventually(lambda: not node.pids)
