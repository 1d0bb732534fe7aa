"""A DELETE removes just the rows that the same condition selects."""

from collections import Counter
from random import Random

import psycopg
import pytest

import foresum
from foresum.compiler import Binder, TableFacts
from foresum.compiler.tree import Join
from foresum.engine import Engine
from foresum.model.table import Column
from foresum.sql.syntax.keeping import kept_rows
from tests.postgres.server import INITDB, real_postgres
from tests.writes.rig import run

STORES = pytest.mark.parametrize("using", ["", "USING iceberg"])
ROWS = """VALUES (1, 1, 10, 'num', '7'), (2, 2, NULL, 'num', '2'), (3, NULL, 30, 'txt', 'n/a'),
    (4, NULL, NULL, NULL, NULL), (5, 2, 20, 'num', '1'), (6, 0, 10, 'txt', 'x'),
    (7, 1, 10, 'num', '7'), (8, 3, 0, 'num', '30')"""
TABLE = f"SELECT * FROM ({ROWS}) r(id, a, b, kind, v)"
OTHER = "SELECT * FROM (VALUES (1, 10), (2, NULL), (NULL, 30), (7, 7), (2, 20)) r(x, y)"
TERMS = [
    "a > 1",
    "b IS NULL",
    "a <> b",
    "a IN (1, NULL)",
    "a NOT IN (2, 3)",
    "b BETWEEN 10 AND 20",
    "v LIKE '%a'",
    "(kind = 'num' AND v::int > 5)",
    "(v ~ '^[0-9]+$' AND v::int < 5)",
    "(a <> 0 AND b::float8 / a > 5)",
    "a IN (SELECT x FROM u)",
    "a NOT IN (SELECT x FROM u WHERE y > 7)",
    "(a, b) IN (SELECT x, y FROM u)",
    "(a, b) IN (SELECT DISTINCT * FROM u WHERE x <> 1)",
    "(a, b) NOT IN (SELECT x, y FROM u WHERE x = 1)",
    "EXISTS (SELECT 1 FROM u WHERE x = public.t.a)",
    "NOT EXISTS (SELECT 1 FROM u WHERE y = b)",
    "b > (SELECT min(y) FROM u WHERE x = a)",
    "b < (SELECT avg(b) FROM public.t)",
    "a >= ALL (SELECT x FROM u WHERE x < 3)",
]
GUARDED = [
    "kind = 'num' AND v::int > 5",
    "v::int > 5 AND kind = 'num'",
    "v <> 'n/a' AND v::int > 5 AND v <> 'x' AND v::int < 20",
    "kind = 'num' AND v::int IN (SELECT x FROM u)",
    "kind = 'num' AND EXISTS (SELECT 1 FROM u WHERE x = v::int)",
    "a IN (SELECT x FROM u) AND v::int > 5",
    "a <> 2 AND b = (SELECT y FROM u WHERE x = a)",
    "(kind = 'num' AND v::int > 5) OR id = 3",
]
STARRED = [
    "COLUMNS(* EXCLUDE id) IS NULL",
    "COLUMNS('^[ab]$') IS NULL",
    "COLUMNS(['a', 'b']) > 1 AND id > 1",
    "COLUMNS(['a', 'b']) IS NULL OR id = 1",
    "NOT (COLUMNS(['a', 'b']) IS NULL)",
    "COLUMNS(['a', 'id']) IN (SELECT x FROM u)",
    "coalesce(*COLUMNS(['a', 'b'])) > 2",
    "COLUMNS(lambda c: length(c) = 1 AND c <> 'v') > 1 AND COLUMNS(['kind']) = 'num'",
]


def condition(random, depth=2):
    if not depth or random.random() < 0.2:
        return random.choice(TERMS)
    a, b = condition(random, depth - 1), condition(random, depth - 1)
    return random.choice([f"{a} AND {b}", f"{a} AND {b}", f"({a} OR {b})", f"NOT ({a}) AND {b}"])


def ids(connection, sql):
    return sorted(id for (id,) in connection.execute(sql))


def deleted(connection, where):
    with connection.transaction(force_rollback=True):
        count = connection.execute(f"DELETE FROM t WHERE {where}").rowcount
        gone = sorted({*range(1, 9)} - {*ids(connection, "SELECT id FROM t")})
        assert ids(connection, "SELECT count(*) FROM t") == [8 - count] == [8 - len(gone)], where
        return gone


def make(connection, using=""):
    connection.execute(f"CREATE TABLE t {using} AS {TABLE}")
    connection.execute(f"CREATE TABLE u AS {OTHER}")


@STORES
def test_guards_and_stars_hold_as_in_a_select(pg, using):
    make(pg, using)
    for where in GUARDED + STARRED:
        assert deleted(pg, where) == ids(pg, f"SELECT id FROM t WHERE {where}"), where


def test_a_row_that_nothing_guards_fails_the_delete(db, pg):
    make(pg)
    for where in "v::int > 5", "id > 0 AND v::int > 5", "b IN (SELECT y FROM u) AND v::int > 5":
        with pytest.raises(foresum.Error, match="Conversion"):
            run(db, f"DELETE FROM t WHERE {where}")
    with pytest.raises(foresum.QueryError, match="3 columns"):
        run(db, "DELETE FROM t WHERE (a, b) IN (SELECT x, y, 1 FROM u)")
    assert run(db, "DELETE FROM t WHERE kind = ? AND v::int > ?", params=["num", 5]) == [(3,)]


def compare(pg, server, seed, count):
    random, outcomes = Random(seed), Counter()
    for where in (condition(random) for _ in range(count)):
        try:
            selected = ids(pg, f"SELECT id FROM t WHERE {where}")
            theirs = deleted(server, where)
        except psycopg.DataError:  # a guard beneath a NOT or an OR is no promise
            outcomes["failed"] += 1
            continue
        assert deleted(pg, where) == selected == theirs, where
        outcomes["some" if selected else "none"] += 1
    return outcomes


@pytest.mark.skipif(not INITDB, reason="needs a PostgreSQL server")
@STORES
def test_random_conditions_delete_what_they_select_and_what_postgres_deletes(pg, using):
    with real_postgres() as server:
        make(pg, using)
        make(server)
        assert compare(pg, server, len(using), 12)["some"] >= 3


def test_the_in_of_a_row_is_a_join_that_need_not_tell_null_from_false():
    columns = {"a": "INTEGER", "b": "INTEGER"}
    sql = kept_rows(Engine(), "SELECT 1 FROM t WHERE (a, b) IN (SELECT a, b FROM u)", columns)
    facts = TableFacts(tuple(Column(*each) for each in columns.items()), 1000)
    joins = [x for x in Binder({"t": facts, "u": facts}).bind(sql).walk() if isinstance(x, Join)]
    marking = [pair.operator for join in joins if join.mark for pair in join.pairs]
    assert joins and "=" not in marking


@pytest.mark.parametrize("inner", ["u AS t", "(SELECT x FROM u) t", "t"])
def test_a_column_with_its_schema_is_never_taken_for_an_inner_tables(pg, inner):
    make(pg)
    named = "WITH t AS (SELECT x AS id FROM u) " * (inner == "t")
    with pytest.raises(psycopg.Error, match="Several tables are named t"):
        pg.execute(
            f"DELETE FROM t WHERE EXISTS ({named}SELECT 1 FROM {inner} WHERE public.t.id = 7)"
        )
    assert ids(pg, "SELECT count(*) FROM t") == [8]


def test_public_is_a_schema_like_any_other(db, pg):
    make(pg)
    pg.execute("CREATE VIEW w AS WITH t AS (SELECT 0 AS id) SELECT id FROM public.t WHERE id < 3")
    for sql in (
        'SELECT "T".id FROM (SELECT public.t.id FROM public.t) "T" WHERE id < 3',
        "SELECT DISTINCT public.t.id FROM public.u, public.t WHERE id = x AND x < 3",
        "WITH t AS (SELECT 3 AS n) SELECT id FROM public.t AS s, t WHERE id < t.n",
        "WITH t AS (SELECT * FROM public.t) SELECT id FROM t WHERE id < 3",
        "SELECT foresum.public.t.id FROM t WHERE id < 3",
        "SELECT public.s.id FROM (SELECT {'s': {'id': id}} AS public FROM t WHERE id < 3)",
        "SELECT id FROM public.w",
    ):
        assert ids(pg, sql) == sorted(id for (id,) in run(db, sql)) == [1, 2], sql
    assert ids(pg, "SELECT id FROM (SELECT public.t.* FROM public.t) q WHERE id < 3") == [1, 2]
    assert run(db, "DELETE FROM public.t WHERE id IN (SELECT x FROM public.u)") == [(3,)]


def test_a_view_that_was_stored_with_a_mark_for_its_schema_keeps_its_meaning(db, pg):
    make(pg)
    pg.execute("CREATE VIEW w AS WITH t AS (SELECT 0 AS id) SELECT id FROM /* public. */t")
    assert ids(pg, "SELECT count(*) FROM w") == [8]
