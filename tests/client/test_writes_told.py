"""A client that loses its access, or its patience, is not told that a write has been undone."""

import asyncio
from secrets import token_hex
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import psycopg
import pytest
import urllib3
from click.testing import CliRunner

import foresum
from foresum.cli import display, main
from foresum.client.job import Job
from foresum.client.transport import Transport, route
from foresum.coordinator.service.jobs import JobAnswers
from foresum.gateway.postgres.messages import SqlError
from foresum.gateway.postgres.outcomes import Outcomes
from foresum.model.job import Request
from foresum.model.messages.api import KEY_HEADER, SINCE_HEADER
from foresum.system import Background


@pytest.fixture
def name(db):
    yield (name := f"n{token_hex(4)}")
    for table in db.tables():
        if table.name.startswith(name):
            table.drop()


@pytest.fixture
def lent(shared_cluster, name, tmp_path):
    """Ann's connection, and the way to take a table from her."""
    (tmp_path / "a.csv").write_text("x\n1\n")
    url = shared_cluster.url
    with foresum.connect(url, "hal") as hal, foresum.connect(url, "ann") as ann:
        hal.add_table(name, tmp_path, samples=False, private=True)
        hal.grant(name, "ann")
        yield ann, lambda: hal.revoke(name, "ann")


def repeatable(db, method, path, body=None):
    since = db._transport.call("GET", route("revision")).json(int)
    headers = {KEY_HEADER: token_hex(8), SINCE_HEADER: str(since)}
    return lambda: db._transport.call(method, path, body, headers=headers)


def test_a_refresh_that_is_done_is_not_denied_and_shows_nothing(lent, name):
    ann, revoke = lent
    refresh = repeatable(ann, "POST", route("tables", name, "refresh"))
    table = ann.table(name)
    assert refresh().body
    revoke()
    assert not (reply := refresh()).body
    assert table._update(reply).name == name
    with pytest.raises(foresum.Denied):
        table.refresh()


def test_a_statement_that_is_recorded_is_not_denied_and_its_job_says_so(lent, name):
    ann, revoke = lent
    request = Request(f"CREATE TABLE {name}_2 AS FROM {name}")
    submit = repeatable(ann, "PUT", route("jobs", name), request)
    submit()
    (job := ann.job(name)).wait_exact()
    revoke()
    assert b'"tables":[]' in submit().body
    with pytest.raises(foresum.Denied, match=f"the write of job {name} has taken effect"):
        job.refresh()


@pytest.mark.parametrize("kind", [foresum.Denied, foresum.NotFound, foresum.Unavailable])
@pytest.mark.parametrize("sql", ["COPY t TO '/out'", "CREATE TABLE u AS FROM t", "FROM t"])
def test_to_lose_sight_of_a_running_write_leaves_it_in_doubt(kind, sql):
    store = Mock(**{"transport.call.side_effect": kind("no")})
    job = Job(
        store, Mock(request=Request(sql), progress=Mock(state="running"), uncommitted=False), 0
    )
    with pytest.raises(kind) as error:
        job.wait_exact()
    assert ("may yet" in str(error.value)) == (sql != "FROM t")


@pytest.mark.parametrize("sql", ["COPY t TO '/out'", "FROM t"])
def test_the_refusal_of_a_copy_settles_no_earlier_attempt(monkeypatch, sql):
    replies = [foresum.Unavailable("no reply"), foresum.QueryError("there is no table t")]
    monkeypatch.setattr(Transport, "_ask", Mock(side_effect=replies))
    store = Mock(transport=Transport("http://127.0.0.1:1", None, None, None, 60.0))
    with pytest.raises(foresum.Error, match="no table") as error:
        Job.submit(store, Request(sql))
    assert ("may yet" in str(error.value)) == (sql != "FROM t")


def test_a_coordinator_that_took_a_write_and_then_died_leaves_it_in_doubt(monkeypatch):
    gone = foresum.Unavailable("connection refused")
    gone.__cause__ = urllib3.exceptions.NewConnectionError(None, "refused")
    monkeypatch.setattr(Transport, "_ask", Mock(side_effect=[None, gone]))
    transport = Transport("http://127.0.0.1:1", None, None, None, 0.0)
    with pytest.raises(foresum.Unavailable, match="may yet"):
        transport.call("DELETE", "/v1/tables/t", headers={SINCE_HEADER: "1"})


async def test_only_its_job_can_say_that_a_copy_has_failed():
    session = Mock(submit=AsyncMock(), follow=Mock(side_effect=foresum.Error("a fault")))
    session.only_while.return_value = session
    outcomes = Outcomes(Mock(timeout=None), b"key", Mock(start=lambda chore: chore.close()))
    with pytest.raises(SqlError) as error:
        await outcomes.unload(session, None, None)
    assert error.value.state == "40003"


def command(cluster, *words):
    return CliRunner().invoke(main, words, env={"FORESUM_URL": cluster.url})


@pytest.mark.parametrize(
    ("sql", "status"), [("CREATE TABLE {} AS SELECT 1 AS x", 0), ("SELECT 1 AS {}", 130)]
)
def test_a_ctrl_c_that_is_too_late_for_a_write(shared_cluster, monkeypatch, name, sql, status):
    def follow(self):
        monkeypatch.setattr(display.Follower, "follow", real)
        self._job.wait_exact()
        raise KeyboardInterrupt

    real = display.Follower.follow
    monkeypatch.setattr(display.Follower, "follow", follow)
    done = command(shared_cluster, "query", sql.format(name))
    assert (done.exit_code, "too late" in done.stderr) == (status, not status)


@pytest.mark.parametrize("at", ["reply", "import", "Follower", "write"])
def test_so_is_one_that_comes_before_or_after_it_is_followed(shared_cluster, monkeypatch, name, at):
    def interrupt(*_):
        raise KeyboardInterrupt

    if at == "reply":
        monkeypatch.setattr(Job, "__init__", interrupt)
    elif at == "import":
        monkeypatch.delattr(foresum.cli, "display")
        monkeypatch.setattr(foresum.cli, "__getattr__", interrupt, raising=False)
    else:
        monkeypatch.setattr(display, at, interrupt)
    done = command(shared_cluster, "query", f"CREATE VIEW {name} AS SELECT 1 AS x")
    assert done.exit_code == 130 and ("may yet" if at == "reply" else "too late") in done.stderr


def test_python_notes_that_an_interrupt_was_too_late(db, monkeypatch, name):
    monkeypatch.setattr(Job, "wait_exact", Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt, match="too late"):
        db.query(f"CREATE VIEW {name} AS SELECT 1 AS x")


def test_a_ctrl_c_leaves_a_write_that_was_sent_in_doubt(shared_cluster, monkeypatch, name):
    def call(self, method, *more, **options):
        reply = real(self, method, *more, **options)
        if method == "PUT":
            raise KeyboardInterrupt
        return reply

    real = Transport.call
    monkeypatch.setattr(Transport, "call", call)
    done = command(shared_cluster, "query", f"CREATE VIEW {name} AS SELECT 1 AS x")
    assert done.exit_code == 130 and "may yet take effect" in done.stderr


def test_a_report_that_cannot_be_saved_does_not_disown_its_write(shared_cluster, name, tmp_path):
    (path := tmp_path / "report.csv").symlink_to(tmp_path / "no/such.csv")
    sql = f"CREATE TABLE {name} AS SELECT 1 AS x"
    done = command(shared_cluster, "query", sql, "--output", str(path))
    assert done.exit_code == 1 and "has taken effect" in done.stderr


async def test_a_cancel_that_is_held_up_spares_the_next_statement():
    async def submit(id, *_):
        ids.append(id)
        outcomes.cancel()
        await asyncio.Event().wait()

    ids, jobs = [], Mock(cancel_all=AsyncMock())
    answers = JobAnswers(jobs, None, None).answers
    front = SimpleNamespace(ask=lambda ask: answers[type(ask)](None, ask))
    outcomes = Outcomes(Mock(timeout=None), b"key", Background(is_vital=False))
    for _ in range(2):
        outcomes.is_cancelled = False
        with pytest.raises(SqlError):
            async with outcomes.stoppable():
                await outcomes.answer(SimpleNamespace(front=front, run=submit), None)
    (prefix,) = jobs.cancel_all.call_args_list[0].args
    assert [id.startswith(prefix) for id in ids] == [True, False]


def test_a_chained_transaction_is_a_new_one(shared_cluster, db, name):
    def made():
        return sorted(table.name for table in db.tables() if table.name.startswith(name))

    with psycopg.connect(shared_cluster.postgres_url, autocommit=True) as pg:
        pg.execute(f"BEGIN; CREATE TABLE {name}_1 AS SELECT 1 AS x; COMMIT AND CHAIN")
        pg.execute(f"CREATE TABLE {name}_2 AS SELECT 2 AS x")
        assert made() == [f"{name}_1"]
        pg.execute("ROLLBACK AND CHAIN")
        pg.execute(f"CREATE TABLE {name}_3 AS SELECT 3 AS x")
        with pytest.raises(psycopg.Error):
            pg.execute("SELECT misspelt")
        assert pg.execute("COMMIT AND CHAIN").statusmessage == "ROLLBACK"
        pg.execute(f"CREATE TABLE {name}_4 AS SELECT 4 AS x")
        assert made() == [f"{name}_1"]
        pg.execute("END")
        assert made() == [f"{name}_1", f"{name}_4"]
        with pytest.raises(psycopg.errors.NoActiveSqlTransaction):
            pg.execute(f"CREATE TABLE {name}_5 AS SELECT 5 AS x; COMMIT AND CHAIN")
        assert made() == [f"{name}_1", f"{name}_4"]
        assert pg.info.transaction_status.name == "IDLE"
