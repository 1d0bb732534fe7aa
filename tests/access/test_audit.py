"""The audit log: what it has, what it leaves out, and how it is kept."""

import asyncio
import json
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

import foresum
from foresum.cluster import operate
from foresum.coordinator import expiry
from foresum.coordinator.audit.records import masked
from foresum.ledger import Change, MemoryLedger, Mirror
from foresum.ledger.batcher import MOST_BYTES
from foresum.model.config import Audit
from tests.waiting import eventually

SQL = "SELECT max(price_micros) FROM events WHERE country <> 'ann@secret' AND user_id > ?"


def deeds(db, **wanted):
    return [(r["action"], r["outcome"]) for r in reversed(db.audit(**wanted).to_pylist())]


def test_a_query_and_its_readers_outlive_the_job(secured, name):
    ann = secured.connect(secured.token(name))
    (job := ann.submit(SQL, params=[123456])).result()
    assert secured.http(secured.token("bob"), "GET", f"/v1/jobs/{job.id}/snapshots/1/rows").data
    job.delete()
    records = secured.root.audit(job=job.id).to_pylist()
    assert {(r["user"], r["action"]) for r in records} == {
        *((name, action) for action in ("query", "read", "delete_job")),
        ("bob", "read"),
    }
    query = records[-1]
    assert query["sql"] == SQL.replace("'ann@secret'", "?") and "123456" not in str(records)
    assert query["time"].timestamp() == pytest.approx(job.submitted, abs=60)
    assert query["token"] == ann.tokens()[0].id
    for record in records:
        assert record["columns"] == ["events.country", "events.price_micros", "events.user_id"]
    by_http = secured.http(secured.root_token, "GET", f"/v1/audit?job={job.id}").json()
    printed = secured.command(secured.root_token, "audit", "--job", job.id, "--json").output
    assert by_http == list(map(json.loads, printed.splitlines()))
    assert [r["id"] for r in by_http] == [r["id"] for r in records]
    assert query["sql"] in secured.command(secured.root_token, "audit", "--of", name).output


def test_a_job_of_very_many_columns_is_recorded_as_reading_any(secured, name):
    ann = secured.connect(secured.token(name))
    table = ann.upload(name, {f"{n} {'Why? ' * 200}": [n] for n in range(600)})
    assert ann.submit(f"FROM {name}").result().num_columns == 600
    table.drop()
    assert secured.root.audit(user=name, action="read")["columns"][0].as_py() == [f"{name}.*"]


def test_the_command_pages_by_the_times_that_it_prints(secured, name):
    ann = secured.connect(secured.token(name))
    jobs, seen, until = [ann.submit(f"SELECT {n}").id for n in range(3)], [], []
    words = "audit", "--of", name, "--action", "query", "--json", "--limit", "1"
    for _ in jobs:
        record = json.loads(secured.command(secured.root_token, *words, *until).output)
        seen, until = [record["job"], *seen], ["--until", record["time"]]
    assert seen == jobs


def test_verifying_a_job_counts_as_reading_every_column(secured, name):
    (job := secured.connect(secured.token(name)).submit("SELECT count(*) FROM events")).result()
    assert job.verify() == []
    columns = secured.root.audit(user=name, action="read")["columns"].to_pylist()
    assert (columns[0], columns[-1]) == (["events.*"], [])


def test_postgres_queries_and_reuse_are_recorded(secured, name):
    with secured.pg(secured.token(name)) as pg:
        for _ in range(2):
            pg.execute("SELECT count(*) FROM events")
    assert deeds(secured.root, user=name) == [("query", "ok"), ("read", "ok")] * 2


def test_writes_grants_and_refusals(secured, name):
    ann, bob = secured.connect(secured.token("ann")), secured.connect(secured.token(name))
    table, sql = (
        ann.upload(name, pa.table({"a": [1], "b": [2]})),
        f"SELECT max(b) FROM events, {name}",
    )
    for attempt in (lambda: bob.submit(sql), lambda: bob.grant(name, name), bob.audit):
        with pytest.raises(foresum.Denied):
            attempt()
    ann.grant(name, name, columns=["a"])
    with pytest.raises(foresum.QueryError):
        bob.submit(sql)
    ann.revoke(name, name)
    table.drop()
    assert deeds(secured.root, table=name.upper(), user="ann") == [
        (action, "ok") for action in ("upload_table", "grant", "revoke", "drop_table")
    ]
    assert deeds(secured.root, user=name) == [
        (action, "denied") for action in ("query", "grant", "read_audit", "query")
    ]
    assert secured.root.audit(user=name, action="query")["sql"].to_pylist() == [sql, sql]
    (detail,) = secured.root.audit(table=name, action="grant", outcome="ok")["detail"].to_pylist()
    assert json.loads(detail) == {"user": name, "columns": ["a"]}


def test_statements_that_write(secured, name):
    ann = secured.connect(secured.token(name))
    view = f"CREATE VIEW {name} AS SELECT count(*) AS n FROM events WHERE country = 'DE'"
    for sql in (view, f"CREATE TABLE {name}_2 AS FROM {name}", f"DROP VIEW {name}"):
        ann.submit(sql).result()
    records = [r for r in secured.root.audit(user=name).to_pylist()[::-1] if r["action"] != "read"]
    writes = [(r["action"], *r["tables"]) for r in records if r["action"] != "query"]
    assert writes == [("create_view", name), ("create_table", f"{name}_2"), ("drop_view", name)]
    first, second, _ = (r for r in records if r["action"] == "query")
    assert first["sql"] == view.replace("'DE'", "?") and "events.country" in second["columns"]


def test_operators_query_it_as_a_table(secured, name):
    (ann := secured.connect(secured.token(name))).submit(SQL, params=[1]).result()
    manual = (Path(__file__).parents[2] / "docs/operations/audit.md").read_text()
    sql = manual.split("```sql")[1].split("```")[0].replace("visits.email", "events.user_id")
    (job := secured.root.submit(sql)).result()
    assert (name, 1) in [(r["user_name"], r["reads"]) for r in job.result().to_pylist()]
    for attempt in (lambda: ann.submit(sql), lambda: ann.job(job.id)):
        with pytest.raises(foresum.Denied):
            attempt()
    with secured.pg(secured.token(name)) as pg, pytest.raises(psycopg.errors.InsufficientPrivilege):
        pg.execute("SELECT * FROM system.audit")


def test_a_call_with_no_token_is_recorded(secured):
    assert secured._pool.request("GET", f"{secured.urls[0]}/v1/tables").status == 403
    assert "from 127.0.0.1: no token" in secured.root.audit(user="")["detail"].to_pylist()


def test_bad_tokens_cannot_fill_it(secured):
    for number in range(20):
        assert secured.http(f"junk{number}", "GET", "/v1/tables").status == 403
    recent = secured.root.audit(user="", since=time.time() - 59)["detail"].to_pylist()
    assert recent.count("from 127.0.0.1: a token that is not valid") <= len(secured.urls)
    assert "junk" not in str(recent) and len(secured.root.audit(user=""))


def test_sealed_records_are_read_paged_and_backed_up(secured, name, tmp_path):
    (job := secured.root.submit("SELECT count(*) FROM events")).result()
    readers, revoked = [f"{name}-{n}" for n in range(100)], secured.token(name)
    for reader in readers:
        secured.http(secured.token(reader), "GET", f"/v1/jobs/{job.id}/manifests/1")
    secured.root.revoke_token(revoked)

    def is_sealed():
        keys = operate.backup(secured.cluster.config, tmp_path / "backup").records
        return sum(key.startswith("audit/open/") for key in keys) < 40

    eventually(is_sealed)
    found, until = [], None
    while page := secured.root.audit(job=job.id, until=until, limit=30).to_pylist():
        found, until = found + page, page[-1]["time"]
    assert [r["user"] for r in found if r["user"] != "root"] == readers[::-1]
    certificates = secured.cluster.config.certificates
    with foresum.LocalCluster(workers=0, planners=1, certificates=certificates) as cluster:
        (restored := secured.connect(secured.root_token, cluster.url)).audit()
        operate.restore(cluster.config, tmp_path / "backup")
        assert restored.audit(job=job.id).to_pylist() == found
        assert secured.http(revoked, "GET", "/v1/tables", cluster.url).status == 403


def test_old_records_go():
    with foresum.LocalCluster(workers=0, planners=1, audit=Audit(days=3 / 86400)) as cluster:
        (db := foresum.connect(cluster.url)).upload("t", pa.table({"a": [1]}))
        assert deeds(db, table="t") == [("upload_table", "ok")]
        eventually(lambda: not deeds(db, table="t"))


async def test_one_wrong_clock_erases_nothing():
    ledger, names = MemoryLedger(), ["a", "b", "c"]
    await ledger.commit({}, {"key": b""})

    async def look(me, now):
        dates = {"key": 100} if "key" in ledger.records else {}
        while dates and (change := expiry.expire(ledger.records, dates, me, names, now)):
            await ledger.commit(*change)
            dates = dates if "key" in ledger.records else {}
        return "key" in ledger.records

    assert await look("a", 10**9) and await look("b", 50)
    assert await look("a", 60) and await look("b", 10**9)
    assert not await look("c", 101)


async def test_a_rider_takes_no_commit_of_its_own_and_outlasts_a_refused_one():
    mirror = Mirror(ledger := MemoryLedger())
    running = asyncio.create_task(mirror.run())
    rider = mirror.riders.add("rider", b"1")
    assert not await mirror.commit(Change({"other": 7}, {"other": b""})) and not rider.stored.done()
    assert await mirror.commit(Change({}, {"other": b""}))
    await mirror.deliver(rider)
    assert ledger.records["rider"].revision == ledger.records["other"].revision == mirror.revision
    await asyncio.gather(*(mirror.deliver(mirror.riders.add(f"r{n}", b"")) for n in range(500)))
    assert len(ledger.records) == 502 and mirror.revision < 10
    await mirror.deliver(mirror.riders.add("too large to share a commit", bytes(MOST_BYTES + 1)))
    running.cancel()
    with suppress(asyncio.CancelledError):
        await running


@pytest.mark.parametrize(
    "sql, kept",
    [
        ("SELECT a1, 'it''s', E'\\'x' FROM t LIMIT 100", "SELECT a1, ?, ? FROM t LIMIT 100"),
        ("SELECT $x$ 'a $x$, $1 -- ann\n/* a's */ FROM t", "SELECT ?, $1 FROM t"),
        ("date'2026-01-01' /* a /* b */ ann */ x", "date? ?"),
        ("f(5551234, 1_000, 0xFF, 48.137, 0.95)", "f(?, ?, ?, ?, ?)"),
        ('"first name" = "ann@x.org" /* ann', '"first name" = ? ?'),
        ('"First Name" IN ("Jane Doe", 42)', '"First Name" IN (?, ?)'),
        ("GROUP BY 1, 2 ORDER BY 3 DESC, 1 OFFSET 5", "GROUP BY 1, 2 ORDER BY 3 DESC, 1 OFFSET 5"),
        ("by 5551234 LIMIT 5551234, nearby 7", "by ? LIMIT ?, nearby ?"),
        ("a = 'no end", "a = ?"),
    ],
)
def test_no_value_is_kept(sql, kept):
    assert masked(sql, ["first name"]) == kept
