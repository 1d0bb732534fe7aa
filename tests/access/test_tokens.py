"""Listing and revoking single tokens."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import jwt
import psutil
import psycopg
import pyarrow as pa
import pytest
import urllib3

import foresum
from foresum.cluster import operate
from foresum.gateway import tokens
from foresum.gateway.http import jobs, oversight, snapshots, tables
from foresum.model.codec import table_to_bytes
from tests.waiting import eventually

COUNT = "SELECT count(*) AS n FROM events"
SLOW = "SELECT max(md5(repeat(user_id::TEXT, 20000))) FROM events"


def test_one_token_is_revoked_everywhere_and_its_users_others_are_not(secured, name):
    lost, kept = secured.token(name, "analysts"), secured.token(name, "analysts")
    for token in (lost, kept):
        secured.connect(token).tables()
    listed = {token.id: token for token in secured.root.tokens() if token.user == name}
    assert listed.keys() == {tokens.id_of(lost), tokens.id_of(kept)}
    assert [token.user for token in secured.connect(kept).tokens()] == [name, name]
    assert (
        secured.command(secured.root_token, "tokens", "revoke", tokens.id_of(lost)).exit_code == 0
    )
    for url in secured.urls:
        assert secured.http(lost, "GET", "/v1/tables", url).status == 403
        assert secured.http(kept, "GET", "/v1/tables", url).status == 200
    with pytest.raises(psycopg.OperationalError, match="revoked"):
        secured.pg(lost)
    lines = secured.command(kept, "tokens", "list").output.splitlines()
    assert [tokens.id_of(lost) in line for line in lines if "revoked" in line] == [True]
    assert secured.root.audit(user=name, outcome="denied")["token"][0].as_py() == tokens.id_of(lost)


def test_no_route_takes_a_revoked_token(secured, name):
    token = secured.token(name, operator=True)
    (job := secured.connect(token).submit(COUNT)).result()
    secured.root.revoke_token(token)
    words = {"id": job.id, "name": "events", "version": 1, "blob": "b", "user": "u", "group": "g"}
    bodies = {
        "/v1/tables/{name}": b'{"source": "/x"}',
        "/v1/tables/{name}/rows": bytes(table_to_bytes(pa.table({"a": [1]}))),
        "/v1/tokens/revoke": b'{"token": "%s"}' % token.encode(),
    }
    router = snapshots.web.Application().router
    for module in (jobs, snapshots, tables, oversight):
        router.add_routes(module.routes)
    for route in router.routes():
        path = route.resource.canonical
        body = bodies.get(path, b"{}" if "tables" in path else b'{"sql": "%s"}' % COUNT.encode())
        body = {"GET": None, "HEAD": None, "PATCH": b"{}"}.get(route.method, body)
        reply = secured.http(token, route.method, path.format(**words), body=body)
        assert reply.status == 403, (route, reply.data)


def test_open_streams_and_sessions_end(secured, name):
    db = secured.connect(token := secured.token(name))
    (
        large := db.submit(
            "SELECT repeat(user_id::TEXT, 40), ts, count(*) FROM events GROUP BY ALL"
        )
    ).result()
    slow, path = db.submit(SLOW), "/v1/jobs/{}/snapshots"
    try:
        events = secured.http(token, "GET", path.format(slow.id), preload_content=False)
        rows = path.format(large.id) + "/newest/rows?format=csv"
        download = secured.http(token, "GET", rows, secured.urls[1], preload_content=False)
        with secured.pg(token) as idle, ThreadPoolExecutor() as threads:
            poll = threads.submit(
                secured.http, token, "GET", f"/v1/jobs/{slow.id}/next?after=1000&wait=60"
            )
            eventually(lambda: len(secured.root.audit(job=slow.id, action="read")))
            idle.execute("SELECT 1")
            db.revoke_token(token)
            assert b"revoked" in events.read().partition(b"event: failure")[2]
            assert poll.result(timeout=45).status == 403
            with pytest.raises(psycopg.OperationalError):
                eventually(idle.pgconn.consume_input)
        with pytest.raises(urllib3.exceptions.HTTPError):
            download.read()
    finally:
        secured.root.job(slow.id).cancel()


def test_a_coordinator_that_slept_through_a_revocation_takes_no_write(secured, name):
    token, sleeper = secured.token(name), [psutil.Process(p) for p in secured.cluster.nodes[2].pids]
    rows, url = bytes(table_to_bytes(pa.table({"a": [1]}))), secured.urls[2]
    with ThreadPoolExecutor() as threads:
        for process in sleeper:
            process.suspend()
        try:
            secured.connect(secured.root_token, secured.urls[0]).revoke_token(token)
            calls = [
                threads.submit(secured.http, token, "PUT", path, url, **body)
                for path, body in (
                    (f"/v1/jobs/{name}", {"json": {"sql": COUNT}}),
                    (f"/v1/tables/{name}/rows", {"body": rows}),
                )
            ]
        finally:
            for process in sleeper:
                process.resume()
        assert {call.result().status for call in calls} <= {403, 503}
    eventually(lambda: secured.http(token, "GET", "/v1/tables", url).status == 403)
    assert set(secured.root.audit(user=name)["outcome"].to_pylist()) == {"denied"}
    assert name not in [table.name for table in secured.root.tables()]


def test_a_token_of_the_last_release_works_and_can_be_revoked_unused(secured, name):
    def released(user):
        claims = {"sub": user, "operator": False, "exp": int(time.time() + 86400)}
        return jwt.encode(claims, tokens.read_key(secured.secrets), "HS256")

    assert secured.connect(released(name)).submit(COUNT).user == name
    unused = released(name + "2")
    with pytest.raises(foresum.NotFound):
        secured.root.revoke_token(tokens.id_of(unused))
    assert secured.command(secured.root_token, "tokens", "revoke", "-", input=unused).exit_code == 0
    for spelling in (unused, unused + "="):
        assert secured.http(spelling, "GET", "/v1/tables").status == 403


def test_an_analyst_revokes_only_their_own(secured, name):
    made = secured.command(
        "", "token", name, "--certificates", secured.secrets, "--url", secured.urls[0]
    )
    (listed,) = (token for token in secured.root.tokens() if token.user == name)
    for token in (listed, made.output):
        with pytest.raises(foresum.Denied, match="another user"):
            secured.connect(secured.token("ann")).revoke_token(token)
    secured.connect(made.output).tables()


@pytest.mark.parametrize("groups", [200, 620])
def test_a_token_with_many_groups_is_taken(secured, name, groups):
    token = secured.token(name, *(f"{n:036}" for n in range(groups)))
    with secured.connect(token) as db, secured.pg(token) as pg:
        assert db.submit("SELECT 1 AS n").result().to_pylist() == [{"n": 1}]
        pg.execute(f"CREATE TABLE {name} AS SELECT 2")
        assert pg.execute(f"FROM {name}").fetchall() == [(2,)]


def test_a_token_past_the_limit_is_neither_made_nor_sent(secured):
    with pytest.raises(foresum.Denied, match="over 32 KB"):
        secured.token("ann", *(f"{n:036}" for n in range(700)))
    with pytest.raises(foresum.Denied, match="over 32 KB"):
        secured.connect("x" * 40_000)


def test_a_restore_does_not_revive_a_token_that_an_old_worker_knows_is_revoked(secured, tmp_path):
    options = {"workers": 1, "planners": 1, "certificates": secured.cluster.config.certificates}
    leaked = secured.token("leaky")
    with foresum.LocalCluster(tmp_path / "c", **options) as cluster:
        operate.backup(cluster.config, tmp_path / "backup.tar")
        secured.connect(secured.root_token, cluster.url).revoke_token(leaked)
        eventually((cluster.nodes[-1].folder / "revoked").exists)
    shutil.rmtree(cluster.nodes[0].folder)
    with foresum.LocalCluster(tmp_path / "c", **options) as cluster:
        operate.restore(cluster.config, tmp_path / "backup.tar")
        eventually(lambda: secured.http(leaked, "GET", "/v1/tables", cluster.url).status == 403)
