"""A bare `user` is the caller, unless it is a column."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum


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


def test_the_bare_word_user_is_the_caller(pg):
    assert pg.execute("SELECT user").fetchone() == ("local",)


@pytest.mark.parametrize("table", ["pg_large", "pg_small"])
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT user, n FROM {} WHERE owner = user AND role = 'user'", ("al", 1)),
        ("SELECT user, count(*) FROM {} GROUP BY user", ("al", 2)),
        ("SELECT current_user, count(*) FROM {} GROUP BY current_user", ("al", 2)),
        ("SELECT count(*) FROM {} GROUP BY owner = user HAVING owner = user", (1,)),
        ("SELECT z.user FROM (SELECT user, count(*) FROM {}) z", ("al",)),
        (
            "SELECT n FROM {} WHERE owner = user AND n IN (SELECT n FROM pg_seen WHERE user = 'x')",
            (1,),
        ),
        ("SELECT owner user FROM {} WHERE user = 'bo'", ("bo",)),
        ("SELECT user FROM (SELECT unnest({'user': max(owner)}) FROM {})", ("bo",)),
    ],
)
def test_so_it_is_in_a_job(al, table, sql, expected):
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
        (
            "SELECT max(user) AS user FROM (SELECT owner user FROM pg_large) HAVING user > 'b'",
            "bo",
        ),
    ],
)
def test_a_column_or_a_table_of_that_name_comes_first(al, sql, expected):
    assert al.execute(sql).fetchall() == [(expected,)]


def test_a_view_cannot_ask_for_it(al):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="view"):
        al.execute("CREATE VIEW pg_mine AS SELECT n FROM pg_small WHERE owner = user")


def test_a_mistake_beside_it_is_the_one_that_is_shown(al, db):
    with pytest.raises(foresum.QueryError, match=r"column .?nothing"):
        db.submit("SELECT n FROM pg_large WHERE owner = user AND nothing")
