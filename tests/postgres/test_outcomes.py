"""An error means that a write never takes effect. If that is not known, the client is told so."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psycopg
import pytest

import foresum
from foresum.client.transport import Transport
from foresum.gateway.postgres import outcomes
from foresum.gateway.postgres.messages import state_of
from foresum.model.errors import Error, Fenced, Unavailable
from foresum.model.messages.api import SINCE_HEADER
from tests.waiting import eventually


@pytest.mark.parametrize(
    ("replies", "told"),
    [
        ([Fenced], "40001"),
        ([Unavailable, None], None),
        ([Unavailable, Fenced], "08007"),
        ([Unavailable] * 99, "08007"),
        ([Error], "08007"),
    ],
)
async def test_only_a_success_settles_a_commit_that_had_no_answer(monkeypatch, replies, told):
    async def commit(*_):
        if kind := next(left):
            raise kind("no")

    monkeypatch.setattr(outcomes, "PATIENCE", 0.5)
    left, state = iter(replies), None
    try:
        await outcomes.Outcomes(None, b"", None).commit(SimpleNamespace(commit=commit), 1, {})
    except Error as error:
        state = state_of(error)
    assert state == told


def test_python_says_when_a_write_may_yet_take_effect(monkeypatch):
    def ask(*_, **__):
        raise Unavailable("no quorum")

    monkeypatch.setattr(Transport, "_ask", ask)
    transport = Transport("http://127.0.0.1:1", None, None, None, 0.0)
    with pytest.raises(Unavailable, match="may yet take effect"):
        transport.call("DELETE", "/v1/tables/t", headers={SINCE_HEADER: "1"})


def test_a_job_that_outlives_its_connection_stores_nothing(tmp_path):
    (tmp_path / "a.csv").write_text("x\n1\n2\n")
    with (
        foresum.LocalCluster(workers=1, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
        ThreadPoolExecutor() as threads,
    ):
        db.add_table("t", tmp_path, samples=False)
        coordinator, worker = cluster.nodes
        pg = psycopg.connect(cluster.postgres_url, autocommit=True)
        pg.execute("SET foresum.allow_stale = on")
        worker.kill()
        made = threads.submit(pg.execute, "CREATE TABLE u AS SELECT sum(x * x) AS s FROM t")
        eventually(db.jobs)
        coordinator.kill()
        with pytest.raises(psycopg.OperationalError):
            made.result()
        pg.close()
        coordinator.start()
        worker.start()
        cluster.wait()
        assert db.job(db.jobs()[0].id).result(120)["s"].to_pylist() == [5]
        assert [table.name for table in db.tables()] == ["t"]
