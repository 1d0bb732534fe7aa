"""Grants to groups and on columns, through every route.

`visits` hides `mailbox` and `caste`, and the lookup `people` hides `passport`.
"""

from contextlib import suppress

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

import foresum
from foresum.coordinator.catalog.columns import censored
from foresum.engine import Engine
from foresum.gateway.http import jobs, snapshots, tables
from foresum.model.catalog.access import WITHHELD
from foresum.sql.syntax.reads import columns_read
from tests.tables.rig import write
from tests.waiting import eventually

SECRETS = "mailbox", "caste", "passport", "@secret"
ROWS, CHUNKS = 100_000, 6
OPEN = "SELECT country, sum(price) AS spend FROM visits GROUP BY 1 ORDER BY 1"
CLOSED = [
    "SELECT max(mailbox) FROM visits",
    "SELECT caste, sum(price) FROM visits GROUP BY 1",
    "SELECT count(*) FROM visits WHERE MAILBOX LIKE 'a%'",
    "SELECT count(*) FILTER (v.caste.lower() = 'x') FROM visits AS v",
    "SELECT max(d) FROM visits AS v(a, b, c, d)",
    "SELECT count(*) FROM (SELECT DISTINCT * EXCLUDE (price) FROM visits WHERE caste > '')",
    "SELECT max(passport) FROM visits JOIN people USING (country)",
    "SELECT max(c) FROM visits JOIN people AS p(a, b, c) ON a = country",
    "SELECT count(*) FROM visits WHERE country IN (SELECT passport FROM people)",
    "SELECT count(*), (SELECT max(passport) FROM people) FROM visits",
    "SELECT mailbox FROM visits LIMIT 3",
    "SELECT price FROM visits ORDER BY mailbox, price LIMIT 3",
    "SELECT passport FROM people",
    "SELECT count(*) FROM visits UNION ALL SELECT count(DISTINCT mailbox) FROM visits",
    "SELECT count(*) FROM visits WHERE price > (SELECT avg(price) FROM visits WHERE caste > 'y')",
    "PIVOT visits ON caste USING count(*) GROUP BY country",
]


def is_clean(said):
    text = said.decode("latin-1") if isinstance(said, bytes) else str(said)
    return not any(secret in text for secret in SECRETS)


@pytest.fixture(scope="module")
def root(secured, tmp_path_factory):
    folder, random = tmp_path_factory.mktemp("visits"), np.random.default_rng(1)
    for number in range(CHUNKS):
        columns = {
            "country": random.choice(["DE", "US", "JP"], ROWS),
            "price": random.integers(0, 1 << 40, ROWS),
            "caste": random.choice(["x@secret", "y@secret"], ROWS),
            "mailbox": [f"{n}@secret" for n in random.integers(0, 5000, ROWS)],
        }
        pq.write_table(pa.table(columns), folder / f"{number}.parquet")
    root = secured.root
    root.add_table("visits", folder, private=True).wait()
    people = {"country": ["DE", "US"], "region": ["eu", "na"], "passport": ["1@secret", "2@secret"]}
    root.upload("people", pa.table(people))
    root.grant("visits", group="analysts", without=["MAILBOX", "caste"])
    root.grant("people", group="analysts", columns=["Country", "region"])
    return root


@pytest.fixture(scope="module")
def token(secured, root):
    return secured.token("ann", "others", "analysts")


@pytest.fixture(scope="module")
def ann(secured, token):
    return secured.connect(token)


def test_a_group_opens_a_table_to_its_members_alone(secured, root, ann):
    assert ann.submit(OPEN).result() == root.submit(OPEN).result()
    for stranger in (secured.token("ann"), secured.token("analysts", "Analysts")):
        with pytest.raises(foresum.Denied):
            secured.connect(stranger).submit(OPEN)


def test_an_answer_is_reused_only_by_those_who_see_the_same_columns(secured, root, ann):
    sql, peer = "SELECT min(price) FROM visits", secured.connect(secured.token("cy", "analysts"))
    jobs = [db.submit(sql) for db in (root, root, ann, peer)]
    assert [job.wait_exact().reused for job in jobs] == [False, True, False, True]
    assert [ann.job(job.id).result() for job in jobs] == 4 * [jobs[0].result()]


@pytest.mark.parametrize("sql", CLOSED)
def test_a_hidden_column_is_not_read_even_when_its_answer_is_at_hand(secured, root, token, sql):
    ann = secured.connect(token)
    (job := root.submit(sql)).result()
    with pytest.raises(foresum.QueryError) as error:
        ann.submit(sql)
    assert "@secret" not in str(error.value)
    with secured.pg(token) as pg, pytest.raises(psycopg.ProgrammingError):
        pg.execute(sql)
    assert secured.http(token, "POST", "/v1/describe", json={"sql": sql}).status == 400
    assert secured.command(token, "explain", sql).exit_code == 1
    assert secured.command(token, "explain", "--job", job.id).exit_code == 1
    assert job.id not in [listed.id for listed in ann.jobs()]
    with pytest.raises(foresum.Denied):
        ann.job(job.id)


@pytest.mark.parametrize(
    "sql, names",
    [
        ("SELECT DISTINCT * EXCLUDE (price) FROM visits", ["country"]),
        ("SELECT * FROM visits LIMIT 3", ["country", "price"]),
        ("FROM people", ["country", "region"]),
        ("PIVOT people ON country IN ('US') USING count(*)", ["region", "US"]),
        ("SELECT column_name FROM (DESCRIBE visits)", ["column_name"]),
        ("SELECT column_name FROM information_schema.columns", ["column_name"]),
        (
            "SELECT * FROM visits WHERE price = (SELECT max(price) FROM visits)",
            ["country", "price"],
        ),
        (
            "SELECT * FROM (SELECT country, count(*) n FROM visits GROUP BY 1) NATURAL JOIN people",
            ["country", "n", "region"],
        ),
        (
            "SELECT count(*) n, (SELECT max(p::TEXT) FROM people p) AS rows FROM visits",
            ["n", "rows"],
        ),
    ],
)
def test_a_star_or_a_whole_row_has_only_the_granted_columns(root, ann, sql, names):
    (whole := root.submit(sql)).result()
    rows = ann.submit(sql).result()
    assert rows.column_names == names and is_clean(rows.to_pylist())
    assert not is_clean(whole.result().to_pylist())
    with pytest.raises(foresum.Denied):
        ann.job(whole.id)


def test_a_job_of_several_stages_is_open_if_it_reads_only_granted_columns(secured, root, token):
    sql = "SELECT count(*) FROM visits WHERE price > (SELECT avg(price) FROM visits, people)"
    (job := root.submit(sql)).result()
    assert secured.connect(token).job(job.id).result() == job.result()
    answered = replies(secured, token, job, "any")
    assert [path for path, reply in answered.items() if not is_clean(reply.data)] == []
    assert is_clean(secured.command(token, "explain", "--job", job.id).output)


def test_a_view_gives_nobody_a_column_or_a_table(secured, root, ann, name):
    root.submit(f"CREATE VIEW {name} AS FROM visits").result()
    root.submit(f"CREATE VIEW {name}_2 AS FROM {name} WHERE mailbox <> 'x@secret'").result()
    assert ann.submit(f"FROM {name} LIMIT 1").result().column_names == ["country", "price"]
    (job := root.submit(closed := f"SELECT count(*) FROM {name}_2")).result()
    for sql in (closed, f"DESCRIBE {name}_2", f"CREATE TABLE {name}_3 AS {closed}"):
        with pytest.raises(foresum.QueryError, match="not been granted") as error:
            ann.submit(sql)
        assert is_clean(error.value)
    assert is_clean([table.info for table in ann.tables()])
    assert is_clean((ann.table(f"{name}_2").info, ann.table(name).columns()))
    assert is_clean(ann.submit(f"DESCRIBE {name}").result().to_pylist())
    with pytest.raises(foresum.Denied):
        ann.job(job.id)
    with pytest.raises(foresum.Denied):
        secured.connect(secured.token("eve")).submit(f"SELECT count(*) FROM {name}")


def test_a_table_made_by_a_query_has_only_granted_columns_and_is_private(secured, ann, name):
    ann.submit(f"CREATE TABLE {name} AS FROM visits LIMIT 2").result()
    assert list(ann.table(name).columns()) == ["country", "price"]
    with pytest.raises(foresum.Denied):
        secured.connect(secured.token("cy", "analysts")).submit(f"FROM {name}")


def test_neither_system_tables_nor_a_search_tell_of_one(secured, root, token, ann):
    root.submit(CLOSED[0]).result()
    assert not is_clean(root.submit("FROM system.jobs").result().to_pylist())
    for table in ("jobs", "tables", "synopses", "workers"):
        assert is_clean(ann.submit(f"FROM system.{table}").result().to_pylist())
        assert is_clean(secured.http(token, "GET", f"/v1/system/{table}").data)
    for asker, is_found in ((secured.root_token, True), (token, False)):
        assert bool(secured.http(asker, "GET", "/v1/jobs?search=mailbox").json()) == is_found


def replies(secured, token, job, blob):
    words = {"id": job.id, "name": "visits", "version": 1, "blob": blob}
    router = snapshots.web.Application().router
    for module in (jobs, snapshots, tables):
        router.add_routes(module.routes)
    reads = [r for r in router.routes() if r.method == "GET" or "recount" in r.resource.canonical]
    return {
        route.resource.canonical: secured.http(
            token, route.method, route.resource.canonical.format(**words)
        )
        for route in reads
    }


def test_no_route_tells_of_a_hidden_column(secured, root, token):
    sql = "SELECT country, sum(price) FROM visits GROUP BY 1"
    (job := root.submit(sql, reuse=False)).result()
    assert set(job.story()["access"].to_pylist()) == {"rollup"}
    assert not is_clean(job.log()), "the rollup that serves it has a hidden key"
    told = [event.text for event in secured.connect(token).job(job.id).log()]
    assert len(told) == len(job.log()) and WITHHELD not in str(told)
    pinned = secured.http(token, "GET", f"/v1/jobs/{job.id}/plan").json()["job"]
    for blob in (pinned["table"], pinned["synopsis"]):
        answered = replies(secured, token, job, blob)
        assert [path for path, reply in answered.items() if not is_clean(reply.data)] == []
        assert {path for path, reply in answered.items() if reply.status != 200} == {
            "/v1/jobs/{id}/blobs/{blob}",
            "/v1/jobs/{id}/recount",
            "/v1/tables/{name}/purge",
        }
    for words in (["explain", sql], ["tables", "describe", "visits"], ["jobs", "list"]):
        said = secured.command(token, *words)
        assert said.exit_code == 0 and is_clean(said.output)
    assert "may read every column" in secured.command(token, "verify", job.id).output


def test_every_route_of_a_job_that_read_one_is_denied(secured, root, token):
    (job := root.submit(CLOSED[1])).result()
    answered = replies(secured, token, job, "any")
    assert {reply.status for path, reply in answered.items() if "{id}" in path} == {403}


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(mailbo) FROM visits",
        "SELECT max(v.cast_) FROM visits v",
        "SELECT max(passpor) FROM visits JOIN people USING (country)",
        "SELECT count(*), (SELECT max(passpor) FROM people) FROM visits",
        "SELECT count(*) FROM (SELECT * EXCLUDE (mailbo) FROM visits)",
    ],
)
def test_no_hint_names_one(root, ann, sql):
    for db, is_hinted in ((root, True), (ann, False)):
        with pytest.raises(foresum.QueryError) as error:
            db.submit(sql)
        assert is_clean(error.value) != is_hinted


def test_the_postgres_catalog_has_only_the_granted_columns(secured, token):
    with secured.pg(token) as pg:
        listed = "SELECT column_name FROM information_schema.columns WHERE table_name = %s"
        assert set(pg.execute(listed, ["visits"])) == {("country",), ("price",)}
        assert is_clean(pg.execute("SELECT * FROM pg_catalog.pg_attribute").fetchall())
        assert len(pg.execute(OPEN).fetchall()) == 3


def test_grants_add_up_and_a_narrower_one_closes_earlier_jobs(secured, root, name):
    bob = secured.connect(secured.token(name, "analysts"))
    root.grant("visits", name, columns=["caste"])
    (job := bob.submit(CLOSED[1])).result()
    joined = root.submit(
        "SELECT region, count(*) FROM visits JOIN people USING (country) GROUP BY 1"
    )
    assert len(bob.job(joined.id).result()) == 2
    assert list(bob.table("visits").columns()) == ["country", "price", "caste"]
    assert (
        secured.command(
            secured.root_token, "tables", "grant", "visits", name, "--columns=price"
        ).exit_code
        == 0
    )
    assert (
        f"{name} (price)"
        in secured.command(secured.root_token, "tables", "describe", "visits").output
    )
    with pytest.raises(foresum.Denied):
        bob.job(job.id)
    with pytest.raises(foresum.QueryError):
        bob.submit(CLOSED[1])


@pytest.mark.filterwarnings("ignore:job .* may differ")
def test_everyone_is_a_group_and_a_files_error_quotes_no_value(secured, root, name, tmp_path):
    (tmp_path / "a.csv").write_text("n,mailbox\n1,2\n")
    table = root.add_table(name, tmp_path, private=True, types={"mailbox": "BIGINT"})
    root.grant(name, group="everyone", columns=["n"])
    (tmp_path / "b.csv").write_text("n,mailbox\n1,a@secret\n")
    with suppress(foresum.TableError):
        table.refresh()
    eventually(lambda: not is_clean(root.table(name).info.stale))
    stranger, sql = secured.connect(secured.token(name)), f"SELECT sum(n) FROM {name}"
    told = root.submit(sql)
    assert not is_clean(told.wait_exact().manifest.stale)
    stale = stranger.submit(sql).wait_exact().manifest.stale
    assert stale and is_clean((stale, stranger.table(name).info))
    with pytest.raises(foresum.Denied):
        stranger.job(told.id)
    root.revoke(name, group="everyone")
    with pytest.raises(foresum.Denied):
        stranger.table(name)


@pytest.mark.filterwarnings("ignore:job .* may differ")
@pytest.mark.parametrize("format", ["folders", "delta"])
def test_no_path_is_shown_whenever_its_folder_came(secured, root, name, tmp_path, format):
    source, token = tmp_path / "all@secret", secured.token(name)
    if format == "delta":
        write_deltalake(source, pa.table({"n": [1], "caste": ["a@secret"]}), partition_by=["caste"])
    else:
        write(source / "0.parquet", {"n": [1]})
    table = root.add_table(name, source, private=True, samples=False, pinned=True)
    root.grant(name, name, columns=["n"])
    if format == "delta":
        write_deltalake(source, pa.table({"n": [2], "caste": ["b c@secret"]}), mode="append")
    else:
        write(source / "caste=b c@secret" / "1.parquet", {"n": [2]})
    table.refresh()
    bob, sql = secured.connect(token), f"SELECT sum(n) FROM {name}"
    (job := root.submit(sql)).result()
    for db, is_told in ((bob, False), (root, True), (bob, False)):
        chunks = db.job(job.id).wait_exact().chunks.scanned
        assert len(set(chunks)) == 2 and is_clean(chunks) != is_told
        assert db.job(job.id).story()["path"].to_pylist() == chunks
        said = db.table(name).info, db.submit("FROM system.tables").result().to_pylist()
        assert [is_clean(each) for each in said] == 2 * [not is_told]
    assert all(is_clean(reply.data) for reply in replies(secured, token, job, "any").values())

    for path in source.rglob("*.parquet"):
        path.write_bytes(b"damaged")
    failed = root.submit(f"SELECT sum(n % 7) FROM {name}")
    for db, own, is_told in ((root, failed, True), (bob, bob.submit(f"{sql} WHERE n % 5"), False)):
        with pytest.raises(foresum.Error, match="cannot read") as error:
            own.result()
        assert is_clean(error.value) != is_told and is_clean(db.job(own.id).progress) != is_told
    assert all(is_clean(reply.data) for reply in replies(secured, token, own, "any").values())
    table.drop()


@pytest.mark.parametrize(
    "text",
    [
        "waiting for a worker to read a@secret and 2 more chunks",
        "cannot scan s3://lake/caste=a b@secret/0.parquet for this query: it is @secret",
        "cannot read t: no worker that has caste=a@secret b/0 is connected",
        "the query failed on 3 files in a row, last a@secret: killed",
        "the copies of t/caste=a@secret on w1, w2 differ",
        "a@secret b.csv.gz is missing",
        "/mnt/a@secret is empty",
    ],
)
def test_a_text_loses_any_path_and_is_otherwise_kept(text):
    assert is_clean(censored(text))
    assert censored(kept := "Could not convert '1/2/2026' in a / b, in 3/4.") == kept


def test_a_grant_that_would_hide_nothing_is_refused(root, name, tmp_path):
    pq.write_table(pa.table({"n": [1], "town": [2]}), tmp_path / "0.parquet")
    table = root.add_table(name, tmp_path, samples=False)
    with pytest.raises(foresum.TableError, match="shared with all"):
        root.grant(name, "bob", columns=["n", "town"])
    table.alter(private=True)
    for options, why in (
        ({"columns": ["town", "k"]}, "no column k"),
        ({"without": ["k"]}, "no column k"),
        ({"columns": []}, "at least one"),
    ):
        with pytest.raises(foresum.TableError, match=why):
            root.grant(name, "bob", **options)
    assert root.table(name).info.grants == ()


@pytest.mark.parametrize(
    "sql, read",
    [
        ("SELECT a, count(*) FROM t GROUP BY 1 ORDER BY ALL", "a"),
        ("SELECT * FROM (SELECT t.B FROM t) AS s", "b"),
        ("SELECT s.*, a FROM s JOIN t USING (b)", "ab"),
        ("FROM t", "abc"),
        ("SELECT a FROM t UNION SELECT #3 FROM t", "abc"),
        ("SELECT a FROM (PIVOT t ON a IN (1) USING sum(b))", "abc"),
        ("SELECT a FROM t UNPIVOT (x FOR y IN (a))", "abc"),
        ("SELECT a FROM t, (DESCRIBE t)", "abc"),
        ("SELECT max(COLUMNS('.')) FROM t", "abc"),
        ("SELECT u FROM t AS u", "abc"),
        ("SELECT t.to_json() FROM t", "abc"),
        ("SELECT (SELECT max(x) FROM (SELECT u.*) AS v(x, y)) FROM t AS u", "abc"),
        ("SELECT 1 FROM s NATURAL JOIN t", "abc"),
        ("SELECT z FROM t AS u(x, y, z)", "abc"),
        ("SELECT z FROM (s JOIN t ON true) AS u(x, y, z)", "abc"),
        ("WITH w AS (SELECT * FROM t) SELECT 1 FROM w", "abc"),
    ],
)
def test_a_table_is_read_in_full_unless_it_is_reached_only_by_names(sql, read):
    assert columns_read(Engine(), sql, {"t": "abc"}) == {"t": tuple(read)}
