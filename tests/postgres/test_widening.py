"""A rewriting rests on its columns' types, which a refresh may widen."""

from decimal import Decimal

import duckdb
import pytest

import foresum
from tests.waiting import eventually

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


def test_nor_one_that_it_chooses(widened):
    choice = "CASE WHEN count(*) > 0 THEN sum(price) ELSE sum(n)::numeric END"
    assert widened(f"SELECT {choice} FROM pg_bids") == [0.5125]


def test_one_that_can_no_longer_have_postgress_meaning_says_so(widened):
    with pytest.raises(foresum.QueryError, match=r"view pg_widened does not have.* of a DOUBLE"):
        widened("SELECT to_json(min(spend)) FROM pg_bids")


def test_a_view_is_rewritten_for_the_files_that_its_job_finds(pg, db, tmp_path):
    (path := tmp_path / "days.csv").write_text(WHOLE)
    table = db.add_table("pg_days", path, samples=False)
    query = "SELECT count(*) AS n, sum(spend::numeric) AS s FROM pg_days"
    pg.execute(f"CREATE VIEW pg_spent AS {query}")
    try:
        assert db.table("pg_spent").info.view == query
        path.write_text(FRACTIONS)

        def has_new_rows():
            try:
                (row,) = db.submit("FROM pg_spent", reuse=False).result().to_pylist()
            except foresum.Error as error:
                assert "changed beneath a view" in str(error)
                return False
            assert tuple(row.values()) in ((2, 3), (3, 3.75))
            return row["n"] == 3

        eventually(has_new_rows)
    finally:
        pg.execute("DROP VIEW pg_spent")
        table.drop()


@pytest.mark.parametrize("below", ["FROM pg_lots", "PIVOT pg_lots ON k USING max(f)"])
def test_a_view_follows_the_view_beneath_it(pg, db, below):
    table = db.upload("pg_lots", {"k": ["f"], "f": [Decimal("2.5")]}, private=False)
    db.submit(f"CREATE VIEW pg_below AS {below}").result()
    pg.execute("CREATE VIEW pg_upper AS SELECT round(f) AS f FROM pg_below")
    found = db.submit("FROM pg_upper").result()["f"].to_pylist()
    db.upload("pg_lots", {"k": ["f"], "f": [2.5]}, private=False, replace=True)
    found += db.submit("FROM pg_upper").result()["f"].to_pylist()
    for each in db.table("pg_upper"), db.table("pg_below"), table:
        each.drop()
    assert found == [3, 2]


def test_a_view_rounds_a_new_float_as_postgres_does(widened):
    assert widened("SELECT round(max(price) * min(spend) * 4) FROM pg_bids") == [0]
