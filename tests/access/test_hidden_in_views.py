"""A view gives a reader with hidden columns its maker's rows, or is refused and stays unknown."""

from contextlib import suppress

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.engine import Engine
from foresum.model.catalog.withholding import HIDDEN_VIEW, without_views
from foresum.model.errors import Denied, JobStopped, QueryError
from foresum.sql.syntax.hiding import HIDDEN_IN_VIEW, spell_out_granted
from foresum.sql.syntax.reads import columns_read

STAFF = pa.table({"team": ["a", "a", "b"], "id": [3, 1, 2], "pay": [1, 1, 2]})
ORDERS = pa.table({"team": ["a", "b", "b"], "id": [1, 5, 2], "n": [10, 20, 40]})


@pytest.fixture(scope="module")
def engine():
    return Engine()


def spelled(engine, view, own=()):
    views = {"v": view, "whole": "FROM staff"}
    return spell_out_granted(engine, "FROM v", views, {"staff": ["id"]}, own)


@pytest.mark.parametrize(
    "view",
    [
        "FROM orders WHERE id NOT IN (SELECT id FROM staff)",
        "FROM orders WHERE EXISTS (FROM whole WHERE id = 5)",
        "FROM orders AS staff WHERE 5 IN (SELECT staff.ID FROM staff)",
        "FROM orders unnamed_subquery WHERE 5 IN (SELECT unnamed_subquery.id FROM (FROM staff))",
        "FROM orders, LATERAL (SELECT max(id) AS m FROM (FROM staff))",
        "SELECT pay AS id FROM staff WHERE id > 1",
        "SELECT id.abs() FROM staff",
        "FROM (FROM staff JOIN orders USING (team))",
        "WITH c AS (SELECT *, pay AS id FROM staff) FROM c",
        "SELECT n FROM orders NATURAL JOIN staff",
        "SELECT n FROM orders JOIN whole USING (id)",
        "SELECT * FROM (SELECT * FROM staff) AS q(who, what)",
        "WITH c(who, what) AS (FROM staff) FROM c",
        "SELECT b FROM staff AS s(a, b)",
        "SELECT DISTINCT * FROM whole",
        "SELECT *, count(*) FROM staff GROUP BY ALL",
        "FROM staff UNION FROM staff",
        "FROM staff ORDER BY 2 LIMIT 1",
        "FROM staff ORDER BY ALL LIMIT 1",
        "SELECT #2 FROM staff",
        "SELECT hash(s) FROM staff AS s",
        "SELECT team FROM staff WHERE COLUMNS('id|pay') > 1",
        "SELECT * RENAME (id AS who) FROM staff",
        "SELECT * REPLACE (id AS pay) FROM staff",
        "FROM staff PIVOT (count(*) FOR team IN ('a'))",
    ],
)
def test_a_view_that_depends_on_a_hidden_column_is_refused(engine, view):
    with pytest.raises(QueryError, match=HIDDEN_IN_VIEW):
        spelled(engine, view)


@pytest.mark.parametrize(
    "view",
    [
        "FROM whole WHERE pay > 1",
        "FROM (SELECT *, 2 * pay AS twice FROM staff)",
        "SELECT n FROM (FROM staff JOIN orders USING (team))",
        "SELECT s.*, o.id AS of FROM staff AS s JOIN orders AS o USING (team)",
        "SELECT * EXCLUDE (pay) FROM staff ORDER BY team LIMIT 2",
        "SELECT DISTINCT team FROM whole ORDER BY ALL",
        "SELECT team, count(*) FROM staff GROUP BY 1 UNION SELECT team, id FROM orders",
        "FROM orders AS o WHERE EXISTS (FROM staff WHERE pay = o.id)",
        "WITH staff AS (FROM orders) SELECT DISTINCT * FROM staff WHERE id > 1",
        "FROM staff PIVOT (sum(pay) FOR team IN ('a') GROUP BY pay)",
    ],
)
def test_any_other_view_gives_its_makers_rows(engine, view):
    def rows(staff):
        with duckdb.connect() as duck:
            duck.register("staff", staff).register("orders", ORDERS)
            return duck.sql(spelled(engine, view)).to_arrow_table()

    given = rows(STAFF.drop_columns("id"))
    expected = rows(STAFF).select(given.column_names)
    assert sorted(map(str, given.to_pylist())) == sorted(map(str, expected.to_pylist()))


def test_a_star_in_ones_own_view_is_as_in_ones_own_query(engine):
    assert "DISTINCT" in spelled(engine, "SELECT DISTINCT * FROM staff", own=["v"])


def test_ones_own_view_is_held_to_the_rule_beneath_anothers(engine):
    views = {"own": "FROM staff UNION ALL FROM staff"}
    views["v"] = "FROM orders WHERE id NOT IN (SELECT id FROM own)"
    with pytest.raises(QueryError, match=HIDDEN_IN_VIEW):
        spell_out_granted(engine, "FROM own, v", views, {"staff": ["id"]}, ["own"])


def test_ones_own_view_is_refused_once_other_columns_are_hidden(secured, name):
    with secured.connect(secured.token("ann")) as ann, secured.connect(secured.token("bob")) as bob:
        ann.upload(name, STAFF)
        for before, after, rows in ([], ["id"], 3), (["id"], ["id", "team"], 2):
            ann.grant(name, "bob", without=before or None)
            view = f"CREATE OR REPLACE VIEW {name}_v AS SELECT DISTINCT * FROM {name}"
            bob.submit(view).result(120)
            assert len(bob.submit(f"FROM {name}_v").result(120)) == rows
            ann.grant(name, "bob", without=after)
            with pytest.raises(QueryError, match=HIDDEN_IN_VIEW):
                bob.submit(f"FROM {name}_v")


def test_a_view_that_was_made_without_a_column_does_not_change_its_meaning_with_it(secured, name):
    with secured.connect(secured.token("ann")) as ann, secured.connect(secured.token("bob")) as bob:
        ann.upload(name, STAFF)
        ann.grant(name, "bob", without=["id"])
        bob.submit(f"CREATE VIEW {name}_v(who, spent) AS FROM {name}").result(120)
        bob.submit(f"CREATE VIEW {name}_plain AS FROM {name} WHERE pay > 1").result(120)
        assert bob.submit(f"SELECT sum(spent) FROM {name}_v").result(120)[0].to_pylist() == [4]
        ann.grant(name, "bob")
        for db in ann, bob:
            with pytest.raises(QueryError, match="could mean something else"):
                db.submit(f"SELECT sum(spent) FROM {name}_v")
            assert db.submit(f"FROM {name}_plain").result(120) == STAFF[2:]


@pytest.mark.parametrize(
    ("sql", "read"),
    [
        ("SELECT team FROM staff ORDER BY ALL", ("team",)),
        ("SELECT team FROM staff ORDER BY COLUMNS(* EXCLUDE (team))", ("id", "team")),
        ("SELECT first(team ORDER BY COLUMNS(*)) FROM staff", ("id", "team")),
    ],
)
def test_to_order_by_columns_is_to_read_them(engine, sql, read):
    assert columns_read(engine, sql, {"staff": ["team", "id"]}) == {"staff": read}


def test_a_reader_with_hidden_columns_is_refused_and_is_not_shown_the_text(secured, name):
    with secured.connect(secured.token("ann")) as ann, secured.connect(secured.token("bob")) as bob:
        ann.upload(name, STAFF.append_column("name", STAFF["team"]))
        ann.upload(f"{name}_orders", ORDERS, private=False)
        ann.grant(name, "bob", without=["id", "name"])
        for view, sql in {
            "rest": f"FROM {name}_orders WHERE id NOT IN (SELECT id FROM {name}) -- secret",
            "some": f"SELECT team FROM {name} WHERE team <> 'secret'",
        }.items():
            ann.submit(f"CREATE VIEW {name}_{view} AS {sql}").result(120)
        for sql, said in {
            f"SELECT sum(n) AS id FROM {name}_rest": "have not been granted",
            f"SELECT nothing FROM {name}_some": "nothing",
            f"SELECT sum(team) FROM {name}": "sum",
        }.items():
            with pytest.raises(foresum.Error, match=said) as caught:
                bob.submit(sql)
            assert "secret" not in str(caught.value)
        job = bob.submit(f"FROM {name}_some")
        assert len(job.result(120)) == 3
        with pytest.raises(Denied):
            job.compiled()
        assert ann.job(job.id).compiled()
        assert secured.http(secured.token("bob"), "GET", "/v1/jobs?search=secret").json() == []


def test_a_refusal_quotes_nothing_of_a_hidden_view(secured, name):
    with secured.connect(secured.token("ann")) as ann, secured.connect(secured.token("bob")) as bob:
        ann.upload(name, STAFF.append_column("secret", STAFF["team"]))
        ann.grant(name, "bob", without=["id"])
        views = {
            "gone": f"SELECT team FROM {name} WHERE secret <> 'b'",
            "typed": f"SELECT team FROM {name} WHERE team <> 'sec' || 'ret' AND team <> 'secret'",
        }
        for view, sql in views.items():
            ann.submit(f"CREATE VIEW {name}_{view} AS {sql}").result(120)
        ann.upload(name, STAFF.set_column(0, "team", STAFF["pay"]), replace=True)
        for view in views:
            with pytest.raises(foresum.Error, match=r"Error|no column") as caught:
                bob.submit(f"SELECT count(*) FROM {name}_{view}").result(120)
            assert "secret" not in str(caught.value)
        with pytest.raises(QueryError, match="secret"):
            ann.submit(f"SELECT count(*) FROM {name}_gone")


@pytest.mark.parametrize(
    ("error", "shown"),
    [
        ("There is no column Tier.\n\nLINE 1: tier", "There is no column …."),
        ("There is no column nothing.", "There is no column nothing."),
        ("Conversion Error: Could not convert string 'dlog' to INT32", HIDDEN_VIEW),
        ("Conversion Error: Could not convert string 'x1' to INT32", "string 'x1' to INT32"),
    ],
)
def test_an_error_keeps_what_is_about_the_readers_own_query(error, shown):
    view = "SELECT k FROM t WHERE tier = reverse('gold') -- no column"
    assert without_views(error, "SELECT nothing FROM v WHERE k = 'x1'", [view]).endswith(shown)


@pytest.fixture(scope="module")
def limited(secured, tmp_path_factory):
    """Bob, who has the table `partly` only in part."""
    source = tmp_path_factory.mktemp("partly")
    for number in range(3):
        rows = pa.table({"country": ["a", "b"] * 500, "p": range(1000), "pay": range(1000)})
        pq.write_table(rows, source / f"{number}.parquet")
    table = secured.root.add_table("partly", source, private=True, accept_duplicates=True)
    table.wait()
    secured.root.grant(table, "bob", columns=["country", "p"])
    with secured.connect(secured.token("bob")) as bob:
        yield bob


@pytest.mark.parametrize(
    ("value", "sql"),
    [
        ("p", "SELECT sum(p) FROM {v}"),
        ("p", "SELECT count(*) FROM {v} WHERE p > (SELECT avg(p) FROM {v})"),
        ("country::INT", "SELECT sum(p) FROM {v}"),
        ("('secret' || country)::INT", "SELECT sum(p) FROM {v}"),
    ],
)
def test_no_route_of_a_job_has_a_hidden_views_text(secured, limited, name, value, sql):
    view = f"SELECT CASE WHEN country <> 'secret' THEN {value} END AS p FROM partly"
    secured.root.submit(f"CREATE VIEW {name} AS {view} WHERE country <> 'secret'").result(120)
    job = limited.submit(sql.format(v=name), reuse=False)
    with suppress(JobStopped):
        job.result(120)
    tails = ["", "/log", "/story", "/next", "/snapshots"]
    for version in range(1, job.refresh().version + 1):
        tails += f"/manifests/{version}", f"/snapshots/{version}", f"/snapshots/{version}/chunks"

    def telling(token):
        replies = {tail: secured.http(token, "GET", f"/v1/jobs/{job.id}{tail}") for tail in tails}
        assert {reply.status for reply in replies.values()} == {200}
        return [tail for tail, reply in replies.items() if b"secret" in reply.data]

    assert telling(secured.root_token)
    assert not telling(secured.token("bob"))


def test_hidden_columns_do_not_hide_the_stages_of_ones_own_query(limited):
    job = limited.submit("SELECT count(*) FROM partly WHERE p > (FROM partly SELECT avg(p))")
    assert "avg(" in job.wait_exact(120).stages[0].sql


def test_a_view_stays_hidden_once_it_is_dropped_and_its_name_is_taken(secured, limited, name):
    view = f"CREATE VIEW {name} AS SELECT p FROM partly"
    secured.root.submit(f"{view} WHERE country <> 'secret'").result(120)
    (job := limited.submit(f"SELECT sum(p) FROM {name}")).result(120)
    secured.root.submit(f"DROP VIEW {name}").result(120)
    limited.submit(view).result(120)
    with pytest.raises(Denied):
        job.compiled()
    assert limited.submit(f"SELECT max(p) FROM {name}").compiled()
