"""Calls that are refused, or come by a side door, are in the audit log too."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
import urllib3

import foresum
from foresum.coordinator.audit import archive
from foresum.gateway import tokens
from foresum.model.catalog.audit import AuditFilter, AuditRecord
from foresum.model.config import Limits
from tests.waiting import eventually

ENDLESS = "SELECT sum(hash(i) % 7) FROM range(200000000000) AS r(i)"


def denials(secured, user, *fields):
    records = secured.root.audit(user=user, outcome="denied").to_pylist()
    return [tuple(record[field] for field in fields) for record in reversed(records)]


def short_lived(secured, user):
    """With the time at which it expires."""
    key = tokens.read_key(secured.secrets)
    token = tokens.issue(key, user, False, 8 / 86_400, ())
    return token, tokens.verify(key, token).token.expires


def test_a_refused_query_names_its_tables_and_no_quoted_value(secured, name):
    secured.root.upload(name, pa.table({"who": ["Jane Doe"]}))
    secured.root.submit(f"CREATE VIEW {name}_v AS FROM {name}").result()
    eve = secured.connect(secured.token(name))
    for sql in f'FROM "{name}" WHERE who = "Jane Doe" AND age = 42', f"FROM events, {name}_v":
        with pytest.raises(foresum.Denied):
            eve.submit(sql)
    assert denials(secured, name, "tables", "sql") == [
        ([name], f'FROM "{name}" WHERE who = ? AND age = ?'),
        (["events", f"{name}_v", name], f"FROM events, {name}_v"),
    ]


def test_speaking_for_another(secured, name):
    with pytest.raises(foresum.Denied):
        foresum.connect(secured.cluster.url, "ann", token=secured.token(name), ca=secured.ca).jobs()
    assert denials(secured, name, "action", "detail") == [
        ("connect", f"this token is for {name}, not ann")
    ]


def test_refusals_for_a_limit_share_one_record():
    with foresum.LocalCluster(workers=0, planners=1, limits=Limits(running_jobs=1)) as cluster:
        (db := foresum.connect(cluster.url)).submit(ENDLESS)
        for column in "ab":
            with pytest.raises(foresum.Refused):
                db.submit(f"SELECT 1 AS {column}")
        assert db.audit(outcome="denied")["detail"].to_pylist() == ["it is over a limit"]


def test_a_postgres_clients_cancel(secured, name):
    with secured.pg(secured.token(name)) as pg, ThreadPoolExecutor() as threads:
        running = threads.submit(pg.execute, ENDLESS)
        eventually(lambda: secured.root.audit(user=name, action="query").num_rows)
        pg.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result()
    assert secured.root.audit(user=name, action="cancel_job").num_rows == 1


def test_a_token_that_expires_ends_its_stream_and_is_recorded_in_its_session(secured, name):
    job = secured.connect(secured.token(name)).submit(ENDLESS)
    token, expires = short_lived(secured, name)
    try:
        with secured.pg(token) as pg:
            path, patience = f"/v1/jobs/{job.id}/snapshots", urllib3.Timeout(read=60)
            stream = secured.http(token, "GET", path, preload_content=False, timeout=patience)
            assert stream.status == 200
            with pytest.raises(urllib3.exceptions.ProtocolError):
                while stream.read1() and time.time() < expires + 30:
                    pass
            eventually(lambda: time.time() > expires)
            with pytest.raises(psycopg.Error, match="expired"):
                pg.execute("SELECT 1")
    finally:
        job.cancel()
    assert denials(secured, name, "action", "detail") == [("connect", "an expired token")]


def test_a_sound_query_over_postgres_is_not_recorded_as_refused(secured, name):
    """The gateway learns what `user` is from queries that do not compile."""
    secured.root.upload(name, pa.table({"user": ["x"], "k": [3], "secret": [7]}))
    secured.root.grant(name, name, without=["secret"])
    with secured.pg(secured.token(name)) as pg:
        sql = f"SELECT user, k::numeric, k::numeric / 2, current_user FROM {name} GROUP BY 1, 2"
        assert pg.execute(sql).fetchall() == [("x", 3, 1.5, name)]
        assert denials(secured, name, "tables") == []
        with pytest.raises(psycopg.Error):
            pg.execute(f"SELECT user, secret FROM {name}")
    assert denials(secured, name, "tables") == [([name],)]


def test_a_refused_statement_over_postgres_is_recorded_as_itself(secured, name):
    secured.root.upload(name, pa.table({"user": ["x"], "n": [1]}))
    statements = [
        f"SELECT user, sum(n) FROM {name} GROUP BY user",
        f"SELECT current_user, n FROM {name}",
        f"CREATE TABLE {name}_copy AS SELECT user FROM {name}",
        f"SELECT n::numeric, n::numeric / n FROM {name} GROUP BY ALL",
        f"SELECT n / CAST(n AS NUMERIC) FROM {name}",
    ]
    with secured.pg(secured.token(name)) as pg:
        for sql in statements:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                pg.execute(sql)
    actions, texts = zip(*denials(secured, name, "action", "sql"), strict=True)
    assert actions == ("query",) * 5
    assert texts[:3] == tuple(statements[:3]) and all(" / " in text for text in texts[3:])


def test_a_refused_call_that_is_repeated_at_other_coordinators_shows_once(secured, name):
    """As a client repeats it when a coordinator is slow to answer."""
    secured.root.upload(name, pa.table({"n": [1]}))
    token, statements = secured.token(name), [f"FROM {name}", f"SELECT n FROM {name}"]
    for url in secured.urls:
        for sql in statements:
            with secured.connect(token, url) as db, pytest.raises(foresum.Denied):
                db.submit(sql)
    assert denials(secured, name, "sql") == [(sql,) for sql in statements]


def test_a_refusal_that_goes_on_shows_each_minute():
    times = range(0, 200, 40)
    records = [AuditRecord(f"d{at}", at, "eve", "query", "denied") for at in times]
    records += [AuditRecord(f"o{at}", at, "eve", "query") for at in times[:2]]
    records += [AuditRecord("t", 1, "eve", "query", "denied", tables=("t",))]
    shown = archive._newest(archive._rows(records), AuditFilter())
    assert shown["id"].to_pylist() == ["d160", "d80", "o40", "t", "d0", "o0"]


@pytest.mark.parametrize("form", ["{}", "EXPLAIN {}", "CREATE VIEW mine AS {}"])
def test_an_error_that_quotes_rows_before_there_is_a_job_is_recorded(secured, name, form):
    secured.root.upload(name, {"team": [1], "pay": ["carol earns 91000"]}, private=False)
    inner = f"SELECT max(pay)::INT AS auction_id FROM {name} GROUP BY team"
    sql = form.format(f"SELECT count(*) FROM events JOIN ({inner}) USING (auction_id)")
    ann = secured.connect(secured.token(name))
    with pytest.raises(foresum.QueryError):
        ann.submit(f"SELECT nothing FROM {name}")
    with pytest.raises(foresum.QueryError, match="carol"):
        ann.submit(sql)
    (record,) = secured.root.audit(user=name, table=name).to_pylist()
    assert record["action"] == "describe_query" and f"{name}.*" in record["columns"]


def test_a_refused_write_names_its_table(secured, name):
    secured.root.submit(f"CREATE SCHEMA {name}").result()
    secured.root.upload(table := f"{name}.pay", {"pay": [1]})
    forms = "INSERT INTO {} VALUES (1)", "TRUNCATE {}", "CREATE VIEW v AS FROM {}", "DROP TABLE {}"
    for number, sql in enumerate(form.format(table) for form in forms):
        token = secured.token(user := f"{name}_pg{number}")
        with secured.pg(token) as pg, pytest.raises(psycopg.errors.InsufficientPrivilege):
            pg.execute(sql)
        assert denials(secured, user, "action", "tables") == [("query", [table])]
        with pytest.raises(foresum.Denied):
            secured.connect(secured.token(user := f"{name}_{number}")).submit(sql)
        assert denials(secured, user, "action", "tables") == [("query", [table])]
