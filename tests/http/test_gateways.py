"""Gateway processes: any one serves any call, and one that is killed or paused is replaced."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import pyarrow as pa
import pytest

import foresum
from foresum.coordinator.gateways import PROGRAM, gateways_for
from tests.waiting import eventually

SQL = "SELECT country, count(*) AS n FROM events GROUP BY 1 ORDER BY 1"


@pytest.fixture(scope="module")
def cluster(ad_log):
    with foresum.LocalCluster(workers=1, planners=1, gateways=2) as cluster:
        foresum.connect(cluster.url).add_table("events", ad_log, rollups=False).wait()
        yield cluster


def gateways(cluster):
    found = []
    for child in psutil.Process(cluster.nodes[0].pids[0]).children():
        with suppress(psutil.Error):
            found += [child] * (PROGRAM in child.cmdline())
    return found


def test_a_machine_has_gateways_only_for_its_spare_cores():
    assert [gateways_for(cores, 3) for cores in (1, 2, 4, 8, 128)] == [0, 0, 1, 3, 3]


def test_the_front_holds_no_client_and_runs_ahead_of_those_who_do(cluster):
    front, port = psutil.Process(cluster.nodes[0].pids[0]), cluster.config.coordinators[0].port

    def clients(process):
        sockets = process.net_connections()
        return sum(s.laddr.port == port and s.status == "ESTABLISHED" for s in sockets)

    with foresum.connect(cluster.url) as db:
        db.tables()
        assert clients(front) == 0 and sum(map(clients, gateways(cluster))) >= 1
    assert all(child.nice() > front.nice() for child in front.children()) or front.nice() == 19


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.parametrize("many", [1, 2])
def test_jobs_carry_on_through_the_loss_of_gateways(cluster, true_answer, harm, many):
    def analyst(number):
        answers = []
        with foresum.connect(cluster.url, f"user-{number}") as db:
            while not done or not answers:
                snapshots = list(db.submit(SQL, reuse=False).snapshots())
                versions = [snapshot.version for snapshot in snapshots]
                assert versions == sorted(set(versions))
                answers.append(snapshots[-1].values)
            return answers, len(db.jobs(f"user-{number}", 10_000))

    done, names = False, [f"{harm}-{many}-{n}" for n in range(4)]
    with ThreadPoolExecutor(4) as threads:
        analysts = [threads.submit(analyst, name) for name in names]
        try:
            time.sleep(0.5)
            victims = gateways(cluster)[:many]
            for victim in victims:
                victim.send_signal(harm)
            eventually(lambda: len(set(gateways(cluster)) - set(victims)) == 2)
        finally:
            done = True
    for answers, jobs in (each.result() for each in analysts):
        assert jobs == len(answers), "a repeated submit makes one job"
        assert all(answer == true_answer(SQL) for answer in answers)


def test_describing_a_query_gives_its_answers_columns_and_runs_nothing(db, http):
    db.upload("rates", pa.table({"country": ["US"], "rate": [1.5]}), replace=True)
    for sql in (
        "SELECT country, sum(price_micros), avg(rate) FROM events JOIN rates USING (country) "
        "GROUP BY 1",
        "SELECT max(n) AS most FROM (SELECT count(*) AS n FROM events GROUP BY country)",
    ):
        before = [job.id for job in db.jobs(limit=1)]
        columns = http("POST", "/v1/describe", json={"sql": sql}).json()
        assert [job.id for job in db.jobs(limit=1)] == before
        exact = db.submit(sql).wait_exact()
        assert columns == [
            {"name": c.name, "type": str(c.type), "measure": c.name in exact.low.column_names}
            for c in exact.values.schema
        ]
    assert http("POST", "/v1/describe", json={"sql": "SELECT max(no) FROM events"}).status == 400
    db.table("rates").drop()
