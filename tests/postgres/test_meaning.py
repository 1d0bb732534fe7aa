"""A form that Postgres and DuckDB give different values has Postgres's, or is refused."""

import json
import re

import duckdb
import psycopg
import pytest

import foresum
from foresum.engine import Engine
from foresum.sql.postgres import reading, translate
from tests.postgres.meanings import ANSWERED, RECORDED, REFUSED, SETUP, ZONE, plain, query_of

ROWS = json.loads(RECORDED.read_text())


@pytest.fixture(scope="module", autouse=True)
def table(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("meant") / "t.parquet"
    duckdb.connect().execute(f"{SETUP} COPY t TO '{path}'")
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("pg_meant", path, samples=False)
        yield
        table.drop()


def run(pg, line, params=None):
    return pg.execute(re.sub(r"\bt\b", "pg_meant", query_of(line)), params)


@pytest.mark.parametrize("line", ANSWERED)
def test_it_gives_postgress_rows(pg, line):
    pg.execute(f"SET TIME ZONE '{ZONE}'")
    assert plain(run(pg, line).fetchall()) == ROWS[line]


@pytest.mark.parametrize("line", REFUSED)
def test_it_is_refused_with_what_to_write(pg, line):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"ver Postgres.*\. [WNST]"):
        run(pg, line)


def test_parameters_count_as_literals_do(pg):
    sql = "select count(*) from t where s similar to %s and s like %s and i / %s > 3"
    assert run(pg, sql, ["a%", r"a\_b", 2.0]).fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="between integers"):
        run(pg, sql, ["a%", r"a\_b", 2])


def test_constants_that_divide_evenly_are_not_refused(pg):
    assert run(pg, "select count(*), 60000 / 1000 from t where id = 10 / 10").fetchone() == (1, 60)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="between integers"):
        run(pg, "i / (4 / 2)")


def test_a_division_by_a_fraction_binds_nothing(monkeypatch):
    monkeypatch.delattr(reading, "operand_types")
    sql = "SELECT sum(i) / 1e6 FROM t"
    assert translate(Engine(), sql, (), {"t": {"i": "BIGINT"}}).sql == sql


def test_columns_keep_their_names_and_a_mistake_comes_before_a_refusal(pg):
    assert [c.name for c in run(pg, "round(f), round(f) x").description] == ["round(f)", "x"]
    with pytest.raises(psycopg.errors.UndefinedColumn):
        run(pg, "nothing / 2, 1 / 2")


def test_a_view_keeps_the_meaning_of_the_port_that_made_it(pg, db):
    query = "SELECT round(f) AS f, i FROM pg_meant WHERE id = 1"
    pg.execute(f"CREATE VIEW pg_even AS {query}")
    db.submit(f"CREATE VIEW pg_away AS {query}").result()
    both = "SELECT a.f, b.f AS g FROM pg_even a, pg_away b"
    assert pg.execute(both).fetchall() == [(2, 3)]
    assert db.submit(both).result().to_pylist() == [{"f": 2, "g": 3}]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="between integers"):
        pg.execute("SELECT i / 2 FROM pg_away")
    for name in "pg_even", "pg_away":
        db.table(name).drop()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT round(sum(cost)) FROM system.jobs",
        "PIVOT (SELECT o, round(f) AS f FROM pg_meant) ON o USING sum(f / 2)",
        "DESCRIBE SELECT round(f) FROM pg_meant",
        "SELECT round(COLUMNS('^[fn]$') / 2.0) FROM pg_meant LIMIT 1",
        "SELECT list_transform(l, lambda x: round(x / 2.0)), f.round() FROM pg_meant LIMIT 1",
        "SELECT round(f) AS k, k / 2, count(*) FROM pg_meant GROUP BY ALL ORDER BY ALL DESC",
    ],
)
def test_duckdbs_own_forms_still_run(pg, sql):
    assert pg.execute(sql).fetchall()
