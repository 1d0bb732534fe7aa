"""A rewriting rests on its columns' types, which a refresh may widen."""

import duckdb
import pytest

import foresum

WHOLE, FRACTIONS = "k,spend\na,1\nb,2\n", "k,spend\na,1.25\nb,2.25\nc,0.25\n"


@pytest.mark.parametrize("start", ["", "CREATE TABLE pg_spent AS "])
def test_a_statement_is_rewritten_for_the_files_that_it_reads(pg, db, tmp_path, start):
    (path := tmp_path / "days.csv").write_text(WHOLE)
    table = db.add_table("pg_days", path, samples=False)
    try:
        path.write_text(FRACTIONS)
        found = pg.execute(f"{start}SELECT count(*) AS n, sum(spend::numeric) AS s FROM pg_days")
        found = pg.execute("FROM pg_spent") if start else found
        assert found.fetchone() in ((2, 3), (3, 3.75))
    finally:
        pg.execute("DROP TABLE IF EXISTS pg_spent")
        table.drop()


@pytest.fixture
def widened(pg, db, tmp_path):
    def write(name, items):
        duckdb.connect().execute(f"COPY (SELECT {items}, 2 AS n) TO '{tmp_path}/{name}.parquet'")

    def read(query):
        pg.execute(f"CREATE VIEW pg_widened AS {query}")
        write("b", "0.25::DOUBLE AS spend, 0.0125::DECIMAL(14, 4) AS price")
        table.refresh()
        return [float(x) for x in db.submit("FROM pg_widened").result().to_pylist()[0].values()]

    write("a", "3::BIGINT AS spend, 0.5::DECIMAL(12, 2) AS price")
    table = db.add_table("pg_bids", tmp_path, samples=False)
    yield read
    db.table("pg_widened").drop()
    table.drop()


def test_a_view_does_not_round_a_column_that_has_widened(widened):
    items = "sum(spend)::numeric, sum(spend::numeric), sum(price / n), sum(spend)::numeric::text"
    assert widened(f"SELECT {items} FROM pg_bids") == [3.25, 3.25, 0.25625, 3.25]


@pytest.mark.parametrize("item", ["n::numeric", "price / n"])
def test_such_a_view_is_still_bounded_by_its_tables_summaries(pg, db, tmp_path, item):
    rows = "SELECT 2 AS n, 0.5::DECIMAL(12, 2) AS price"
    duckdb.connect().execute(f"COPY ({rows}) TO '{tmp_path}/a.parquet'")
    table = db.add_table("pg_prices", tmp_path, samples=False)
    try:
        pg.execute(f"CREATE VIEW pg_bounded AS SELECT {item} AS x FROM pg_prices")
        (row,) = db.submit("EXPLAIN SELECT count(*) FROM pg_bounded WHERE x > 9").result()["plan"]
        assert "1 of 1 chunks are pruned" in row.as_py()
    finally:
        pg.execute("DROP VIEW IF EXISTS pg_bounded")
        table.drop()


def test_one_that_would_have_to_says_so(widened):
    choice = "CASE WHEN count(*) > 0 THEN sum(price) ELSE sum(n)::numeric END"
    with pytest.raises(foresum.Error, match="gained places"):
        widened(f"SELECT {choice} FROM pg_bids")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it needed no rewriting on that day")
def test_a_view_rounds_a_new_float_as_postgres_does(widened):
    assert widened("SELECT round(max(price) * min(spend) * 4) FROM pg_bids") == [0]
