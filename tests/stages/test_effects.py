"""A statement takes effect exactly when its job says so, once, and never over a later write."""

import json
import secrets
import socket
import struct
from urllib.parse import urlsplit

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3
from click.testing import CliRunner

import foresum
from foresum.cli import main
from tests.durability.test_cluster import paused
from tests.waiting import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    pq.write_table(
        pa.table({"x": range(100)}), (files := tmp_path_factory.mktemp("t")) / "0.parquet"
    )
    with foresum.LocalCluster(None, 3, 1, planners=1, gateways=1) as c:
        with foresum.connect(c.url) as db:
            db.add_table("slow", files, samples=False)
        yield c


@pytest.fixture
def ann(cluster):
    with foresum.connect(cluster.url, "ann") as db:
        yield db


@pytest.fixture
def name():
    return "t" + secrets.token_hex(4)


def run(db, sql):
    return db.submit(sql).result(120)[0].to_pylist()


def hosts(cluster):
    return cluster.url.removeprefix("http://").split(",")


def http(cluster, method, path, headers={}, **more):  # noqa: B006
    url = f"http://{hosts(cluster)[0]}/v1/{path}"
    return urllib3.request(method, url, headers={"Foresum-User": "ann", **headers}, **more)


def revision(cluster):
    return {"Foresum-Since": str(http(cluster, "GET", "revision").json())}


@pytest.mark.parametrize("sql", ["DROP VIEW {}", "CREATE OR REPLACE VIEW {} AS SELECT 2"])
def test_a_statement_that_is_refused_changes_nothing(ann, name, sql):
    run(ann, f"CREATE VIEW {name} AS SELECT 1")
    with pytest.raises(foresum.Error, match="Pariss"):
        ann.submit(sql.format(name), time_zone="Europe/Pariss")
    assert run(ann, f"FROM {name}") == [1]


def test_explain_runs_no_statement(cluster, ann, name):
    ann.upload(name, pa.table({"x": [1]}))
    said = CliRunner().invoke(main, ["explain", "--url", cluster.url, f"DROP TABLE {name}"])
    assert run(ann, f"FROM {name}") == [1]
    assert said.exit_code and "only a query" in said.output


def test_a_failure_is_not_given_again_under_the_same_id(cluster, ann, name):
    body = {"sql": f"DROP TABLE {name}"}
    assert http(cluster, "PUT", f"jobs/{name}", json=body).status == 404
    ann.upload(name, pa.table({"x": [1]}))
    assert http(cluster, "PUT", f"jobs/{name}", revision(cluster), json=body).status == 200
    ann.upload(name, pa.table({"x": [2]}))
    assert http(cluster, "PUT", f"jobs/{name}", json=body).status == 200
    assert run(ann, f"FROM {name}") == [2]


def test_a_statement_from_before_a_write_is_fenced_by_its_revision(cluster, ann, name):
    since = revision(cluster)
    ann.upload(name, pa.table({"x": [1]}))
    for sql in f"DROP TABLE {name}", f"CREATE OR REPLACE TABLE {name} AS SELECT 2":
        assert http(cluster, "POST", "jobs", since, json={"sql": sql}).status == 409
    assert run(ann, f"FROM {name}") == [1]


def over_http(host, sql, since):
    body = json.dumps({"sql": sql})
    head = f"POST /v1/jobs HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}"
    return f"{head}\r\nForesum-Since: {since}\r\n\r\n{body}".encode()


@pytest.mark.parametrize("protocol", ["http", "postgres"])
def test_a_statement_that_sat_in_a_paused_coordinator_drops_no_later_table(cluster, name, protocol):
    (first, *others), sql = hosts(cluster), f"DROP TABLE IF EXISTS {name}"
    address, since = urlsplit("//" + first), http(cluster, "GET", "revision").json()
    with (
        foresum.connect("http://" + ",".join(others), "ann") as ann,
        psycopg.connect(host=address.hostname, port=address.port, user="ann") as postgres,
        socket.create_connection((address.hostname, address.port), 120) as plain,
        socket.fromfd(postgres.fileno(), socket.AF_INET, socket.SOCK_STREAM) as session,
    ):
        session.settimeout(120)
        with paused(cluster.nodes[0]):
            if protocol == "http":
                plain.sendall(over_http(first, sql, since))
            else:
                session.sendall(b"Q" + struct.pack("!I", len(sql) + 5) + sql.encode() + b"\0")
            run(ann, f"CREATE TABLE {name} AS SELECT 1")
        reply = (plain if protocol == "http" else session).recv(1000)
        assert run(ann, f"FROM {name}") == [1]
        assert reply.startswith((b"HTTP/1.1 409", b"HTTP/1.1 503", b"E"))
    eventually(lambda: urllib3.request("GET", f"http://{first}/health").status == 200)


def test_statements_that_are_sent_together_do_not_fence_each_other(cluster, name):
    script = "DROP TABLE IF EXISTS {0}; CREATE TABLE {0} AS SELECT {1} AS x;"
    with psycopg.connect(cluster.postgres_url, autocommit=True) as postgres:
        postgres.execute("".join(script.format(name, number) for number in range(4)))
        assert postgres.execute(f"FROM {name}").fetchall() == [(3,)]


def test_the_id_of_a_sessions_next_job_cannot_be_taken(cluster, ann, name):
    with psycopg.connect(cluster.postgres_url, user=name, autocommit=True) as postgres:
        postgres.execute("FROM range(1)")
        (id,) = (job.id for job in ann.jobs() if job.user == name)
        guess = id.rpartition("-")[0] + "-2"
        assert http(cluster, "PUT", f"jobs/{guess}", json={"sql": "SELECT 1"}).status == 200
        assert postgres.execute("FROM range(1)").fetchall() == [(0,)]


def test_only_a_write_or_its_own_users_drop_fails_a_running_create_table(cluster, ann, name):
    def make(table):
        return ann.submit(
            f"CREATE OR REPLACE TABLE {table} AS SELECT sum(x * x) FROM slow", reuse=False
        )

    ann.upload(name, pa.table({"x": [1]}), private=False)
    with foresum.connect(cluster.url, "eve") as eve, paused(cluster.nodes[-1]):
        kept = [make(name), make(f"{name}_new")]
        lost = [make(f"{name}_written"), make(f"{name}_dropped")]
        run(eve, f"CREATE VIEW IF NOT EXISTS {name} AS SELECT 1")
        run(eve, f"DROP TABLE IF EXISTS {name}_new")
        http(cluster, "DELETE", f"tables/{name}_new", {"Foresum-User": "eve"} | revision(cluster))
        ann.upload(f"{name}_written", pa.table({"x": [2]}))
        run(ann, f"DROP TABLE IF EXISTS {name}_dropped")
    assert [job.result(120)[0].to_pylist() for job in kept] == [[328350]] * 2
    for job in lost:
        with pytest.raises(foresum.Error, match="written by someone else"):
            job.result(120)
    assert run(ann, f"FROM {name}") + run(ann, f"FROM {name}_written") == [328350, 2]


@pytest.mark.parametrize(
    "sql",
    ["CREATE OR REPLACE TABLE {0} AS FROM {0}_source", "CREATE VIEW {0}_v AS FROM {0}_source"],
)
def test_a_statement_that_was_refused_does_not_take_effect_in_an_older_attempt(
    cluster, ann, name, sql
):
    def attempt(since):
        body, headers = {"sql": sql.format(name)}, {"Foresum-Since": str(since)}
        return http(cluster, "PUT", f"jobs/{name}", headers, json=body).status

    ann.upload(name, pa.table({"x": [1]}))
    since = http(cluster, "GET", "revision").json()
    assert attempt(since) == 404
    ann.upload(f"{name}_source", pa.table({"x": [2]}))
    assert attempt(since) == 404
    assert run(ann, f"FROM {name}") == [1] and name not in [job.id for job in ann.jobs()]
    assert attempt(http(cluster, "GET", "revision").json()) == 200


@pytest.mark.parametrize(
    ("sent", "held_up"),
    [
        ("SELECT 1", "DROP TABLE IF EXISTS {}"),
        ("SELECT 1", "CREATE OR REPLACE TABLE {} AS SELECT 1"),
        ("SELECT 1", "BEGIN; FROM range(1); DROP TABLE IF EXISTS {}; COMMIT"),
        ("BEGIN; FROM range(1)", "DROP TABLE IF EXISTS {}; COMMIT"),
        ("BEGIN; DROP TABLE IF EXISTS {}", "COMMIT"),
    ],
)
def test_a_postgres_write_that_is_held_up_undoes_no_later_one(cluster, ann, name, sent, held_up):
    with psycopg.connect(cluster.postgres_url, user="ann", autocommit=True) as postgres:
        postgres.execute(sent.format(name))
        ann.upload(name, pa.table({"x": [2]}))
        with pytest.raises(psycopg.errors.SerializationFailure):
            postgres.execute(held_up.format(name))
        assert run(ann, f"FROM {name}") == [2]
        postgres.execute(f"DROP TABLE {name}")


def test_a_transaction_that_is_left_open_is_not_held_to_its_begin(cluster, ann, name):
    with psycopg.connect(cluster.postgres_url, user="ann") as postgres:
        postgres.execute("FROM range(1)")
        ann.upload(name, pa.table({"x": [2]}))
        postgres.execute(f"CREATE OR REPLACE TABLE {name} AS SELECT 3")
    assert run(ann, f"FROM {name}") == [3]


def test_a_bare_write_that_is_held_up_before_it_arrives_undoes_no_later_one(cluster, ann, name):
    ann.upload(name, pa.table({"x": [2]}))
    assert http(cluster, "DELETE", f"tables/{name}").status == 400
    assert http(cluster, "POST", "jobs", json={"sql": f"DROP TABLE {name}"}).status == 400
    assert run(ann, f"FROM {name}") == [2]
