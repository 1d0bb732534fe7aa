"""A real column `user` is read as one, and costs little however often it is named."""

import asyncio

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.gateway.postgres import users
from foresum.model.errors import QueryError
from foresum.model.lexing import statements


@pytest.fixture(scope="module", autouse=True)
def tables(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pg")
    pq.write_table(pa.table({"user": ["x", "local"], "n": [1, 2]}), folder / "hits.parquet")
    pq.write_table(people := pa.table({"name": ["x", "local"]}), folder / "staff.parquet")
    with foresum.connect(shared_cluster.url) as db:
        added = [
            db.add_table("pg_hits", folder / "hits.parquet", samples=False),
            db.add_table("pg_staff", folder / "staff.parquet", samples=False),
            db.upload("pg_people", people),
        ]
        yield
        for table in added:
            table.drop()


def sums(word, count=40):
    return ", ".join([f"count(*) FILTER ({word} = 'local')"] * count)


@pytest.mark.parametrize(("beside", "most"), [("1", 1), ("current_user", 2)])
def test_a_column_costs_no_more_for_being_named_often(beside, most):
    (tokens,), probes = statements(f"SELECT {beside}, {sums('user')} FROM t"), []

    async def compile(probe):
        probes.append(probe)
        if any("struct_extract" in token.text for token in probe):
            raise QueryError(users.IS_COLUMN)

    assert asyncio.run(users.with_user(tokens, "al", compile, None)) == tokens
    assert len(probes) <= most


def test_a_column_that_is_named_often_is_read_beside_the_caller(pg):
    row = pg.execute(f"SELECT current_user, {sums('user')} FROM pg_hits").fetchone()
    assert row == ("local", *[1] * 40)


def test_the_caller_may_be_named_often_and_be_a_key(pg):
    sql = f"SELECT current_user, {sums('current_user')} FROM pg_hits GROUP BY current_user"
    assert pg.execute(sql).fetchone() == ("local", *[2] * 40)


def test_the_bare_word_for_the_caller_is_refused_past_its_limit(pg):
    assert pg.execute(f"SELECT {sums('user', 8)} FROM pg_people").fetchone() == (2,) * 8
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="Asking for the caller"):
        pg.execute(f"SELECT {sums('user', 9)} FROM pg_people")


def test_an_outer_querys_column_is_not_taken_for_the_caller(pg):
    sql = (
        "SELECT sum(n) FROM pg_hits h WHERE EXISTS (FROM pg_people WHERE name = {} AND name > 'm')"
    )
    assert pg.execute(sql.format("h.user")).fetchone() == (1,)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="name its table"):
        pg.execute(sql.format("user"))
    assert pg.execute("SELECT max(u) FROM pg_hits, unnest([user]) t(u)").fetchone() == ("x",)


@pytest.mark.parametrize("beside", ["'local'", "current_user"])
def test_an_alias_in_single_quotes_comes_before_the_caller(pg, beside):
    sql = f"SELECT name AS 'user', {beside}, count(*) FROM pg_staff GROUP BY 1 HAVING user = 'x'"
    assert pg.execute(sql).fetchall() == [("x", "local", 1)]
