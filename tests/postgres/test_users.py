"""A bare `user` is a column or is refused. Over Postgres, `current_user` may also be the caller."""

import re

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum

REFUSAL = "(?i)Asking for the caller|no column (current_|session_)?(user|role)"


@pytest.fixture(scope="module")
def al(shared_cluster, tmp_path_factory):
    """He may query the view, but not list its columns."""
    rows = pa.table({"owner": ["al", "bo"], "role": ["user", "user"], "n": [1, 2]})
    pq.write_table(rows, path := tmp_path_factory.mktemp("pg") / "owners.parquet")
    visits = {"user": ["x", "y"], "current_role": ["r", "s"], "n": [1, 2], "secret": [7, 8]}
    with foresum.connect(shared_cluster.url, user="own") as db:
        tables = [
            db.add_table("pg_large", path, samples=False, private=False),
            db.upload("pg_small", rows, private=False),
            db.upload("pg_visits", visits),
            db.upload("user", {"id": [5]}, private=False),
        ]
        db.grant("pg_visits", "al", without=["secret"])
        db.submit("CREATE VIEW pg_seen AS SELECT user, current_role, n FROM pg_visits").result()
        db.grant("pg_seen", "al")
        with psycopg.connect(shared_cluster.postgres_url, user="al", autocommit=True) as pg:
            yield pg
        db.submit("DROP VIEW pg_seen").result()
        for table in tables:
            table.drop()


def test_a_hidden_column_does_not_guard_a_views_quotient(shared_cluster, al):
    """Its name is another table's, for one who cannot see it."""
    with psycopg.connect(shared_cluster.postgres_url, user="own", autocommit=True) as own:
        own.execute("CREATE VIEW pg_rates AS SELECT *, 1.0 / n AS q FROM pg_visits")
    with foresum.connect(shared_cluster.url, user="own") as db:
        db.grant("pg_rates", "al")
        other = "(SELECT n, n AS secret FROM pg_small) s"
        sql = f"SELECT q FROM pg_rates JOIN {other} USING (n) WHERE secret = 2"
        assert al.execute(sql).fetchall() == [(0.5,)]
        db.table("pg_rates").drop()


def test_with_no_table_it_is_the_caller(pg):
    assert pg.execute("SELECT user").fetchone() == ("local",)


@pytest.mark.parametrize("table", ["pg_large", "pg_small"])
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT current_user, n FROM {} WHERE owner = session_user AND role = 'user'", ("al", 1)),
        ("SELECT current_user, count(*) FROM {} GROUP BY current_user", ("al", 2)),
        (
            "SELECT n FROM {} WHERE owner = current_user"
            " AND n IN (SELECT n FROM pg_seen WHERE user = 'x')",
            (1,),
        ),
        ("SELECT owner user FROM {} WHERE user = 'bo'", ("bo",)),
        ("SELECT user FROM (SELECT unnest({'user': max(owner)}) FROM {})", ("bo",)),
    ],
)
def test_in_a_job_current_user_is_the_caller(al, table, sql, expected):
    assert al.execute(sql.replace("{}", table)).fetchall() == [expected]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT user FROM pg_seen WHERE user = 'x' GROUP BY user", "x"),
        ("SELECT current_role FROM pg_seen WHERE current_role = 'r'", "r"),
        ("SELECT count(*) FROM pg_seen a JOIN pg_seen b USING (user, current_role)", 2),
        ("SELECT min(user) FROM 'pg_visits'", "x"),
        ("SELECT user.id FROM user", 5),
        ("SELECT 'own' user", "own"),
    ],
)
def test_a_column_or_a_table_of_that_name_comes_first(al, sql, expected):
    assert al.execute(sql).fetchall() == [(expected,)]


def test_a_view_cannot_ask_for_it(al):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="view"):
        al.execute("CREATE VIEW pg_mine AS SELECT n FROM pg_small WHERE owner = current_user")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n FROM pg_large WHERE owner = user",
        "SELECT n FROM pg_small WHERE owner = user",
        "SELECT count(*) FROM pg_seen s WHERE EXISTS (SELECT 1 FROM pg_small WHERE user = 'x')",
        "SELECT (SELECT current_role) FROM pg_visits",
    ],
)
def test_it_is_never_the_caller_where_it_may_mean_a_column(al, sql):
    with pytest.raises(psycopg.Error, match=REFUSAL):
        al.execute(sql)


@pytest.fixture
def own(al, shared_cluster):
    with foresum.connect(shared_cluster.url, user="own") as db:
        yield db


@pytest.mark.parametrize("word", ["user", "CURRENT_USER", "session_user", '"current_role"'])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {}",
        "SELECT count(*) FROM pg_small WHERE owner = {}",
        "SELECT count(*) FROM pg_large WHERE owner = {}",
        "SELECT sum(n) FROM pg_large WHERE n IN (SELECT n FROM pg_small WHERE owner = {})",
        "SELECT * FROM (SELECT DISTINCT owner FROM pg_large) WHERE {}.upper() = upper(owner)",
        "CREATE VIEW pg_mine AS SELECT n FROM pg_small WHERE owner = {}",
    ],
)
def test_by_another_protocol_it_is_refused(own, sql, word):
    with pytest.raises(foresum.QueryError, match=REFUSAL):
        own.submit(sql.format(word)).result()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT min(user) FROM pg_visits",
        "SELECT user FROM pg_seen GROUP BY 1 HAVING user = 'x'",
        "SELECT user FROM pg_visits JOIN pg_large USING (n) WHERE owner = 'al'",
        "SELECT v.user FROM pg_visits v WHERE EXISTS (FROM pg_small WHERE v.user = 'x')",
        "SELECT list_transform(['x'], lambda user: user)[1]",
        "SELECT user FROM (SELECT unnest({'user': 'x'}))",
    ],
)
def test_by_another_protocol_a_column_of_that_name_is_read(own, sql):
    assert own.submit(sql).result()[0].to_pylist() == ["x"]


@pytest.fixture
def logins(own, tmp_path):
    pq.write_table(pa.table({"user": ["al", "cy"]}), path := tmp_path / "logins.parquet")
    yield (table := own.add_table("pg_logins", path, samples=False))
    table.drop()


def test_duckdbs_name_does_not_pass_for_an_outer_querys_column(own, logins):
    sql = "SELECT count(*) FROM pg_logins l WHERE EXISTS (FROM pg_small WHERE owner = {})"
    assert own.submit(sql.format("l.user")).result()[0].to_pylist() == [1]
    with pytest.raises(foresum.QueryError, match=REFUSAL):
        own.submit(sql.format("user")).result()


@pytest.mark.parametrize(
    "sql",
    [
        "PIVOT (SELECT n, role FROM pg_small WHERE n = 1) ON role USING max(current_user)",
        "SELECT (SELECT user) FROM pg_logins",
    ],
)
def test_duckdbs_name_is_never_given(own, logins, sql):
    try:
        rows = own.submit(sql).result().to_pylist()
    except foresum.Error as refusal:
        assert re.search(REFUSAL, str(refusal))
    else:
        assert "duckdb" not in str(rows)


def test_user_is_not_the_caller_where_it_may_be_a_hidden_column(shared_cluster, db):
    table = db.upload("pg_partly", {"user": ["al", "bo"], "n": [1, 2]}, private=True)
    db.grant("pg_partly", "al", without=["user"])
    with psycopg.connect(shared_cluster.postgres_url, user="al", autocommit=True) as al:
        with pytest.raises(psycopg.Error, match="user"):
            al.execute("SELECT sum(n) FROM pg_partly WHERE user = 'al'")
        assert al.execute("SELECT current_user, max(n) FROM pg_partly").fetchone() == ("al", 2)
    table.drop()
