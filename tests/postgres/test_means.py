"""A mean of exact numbers selects the rows that it does in a real PostgreSQL, or is refused."""

import random
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.engine import Engine
from foresum.sql.postgres import translate
from tests.postgres.server import INITDB, real_postgres

pytestmark = pytest.mark.skipif(not INITDB, reason="needs a PostgreSQL server")

NS = 1_799_601_781_770_039_301
SIZES = 0, 7, -3, 9_999, 10**8 + 1, NS // 10**6, NS // 1000, 2**53, 10**16 - 1, NS, -NS
MEAN = "(SELECT avg({x}) FROM pg_means WHERE k = t.k)"
MEANS = "(SELECT k, avg({x}) AS m FROM pg_means GROUP BY 1) z"
COMPARED = [
    f"SELECT id FROM pg_means t WHERE {{x}} {{sign}} {MEAN}",
    f"SELECT id FROM pg_means JOIN {MEANS} USING (k) WHERE m {{sign}} {{x}} - 1",
    "SELECT id FROM (SELECT *, avg({x}) OVER (PARTITION BY k) AS m FROM pg_means) z "
    "WHERE {x} {sign} m",
    f"SELECT id FROM pg_means JOIN {MEANS} USING (k) WHERE m {{sign}} ns OR s BETWEEN m AND k",
    "SELECT min(id) AS id FROM pg_means GROUP BY {x} HAVING avg({x}) {sign} {x}",
    "SELECT id FROM pg_means WHERE {x} {sign} "
    "(SELECT avg(DISTINCT {x}) FILTER (WHERE k = 49) FROM pg_means)",
]


@pytest.fixture(scope="module")
def server(shared_cluster, tmp_path_factory):
    """Each group has a few values that are equal or nearly so, and some have none."""
    draw, rows = random.Random(0), []
    for k, (size, count) in enumerate((x, n) for x in SIZES for n in (1, 2, 3, 7, 41)):
        for _ in range(count):
            ns = None if k == 1 else size + draw.choice([0, 0, 0, 1][: 3 + k % 2] + [2] * (k % 3))
            rows.append((len(rows), k, ns, None if ns is None else Decimal(ns).scaleb(-9)))
    types = {"id": pa.int32(), "k": pa.int32(), "ns": pa.int64(), "s": pa.decimal128(38, 9)}
    path = tmp_path_factory.mktemp("means") / "t.parquet"
    pq.write_table(pa.table(list(zip(*rows, strict=True)), pa.schema(types)), path)
    with real_postgres() as theirs, foresum.connect(shared_cluster.url) as db:
        theirs.execute("CREATE TABLE pg_means (id int, k int, ns bigint, s numeric(38, 9))")
        theirs.cursor().executemany("INSERT INTO pg_means VALUES (%s, %s, %s, %s)", rows)
        table = db.add_table("pg_means", path, samples=False)
        db.submit(f"CREATE VIEW pg_means_late AS FROM pg_means WHERE ns > {10**18}").result()
        yield theirs
        db.table("pg_means_late").drop()
        table.drop()


@pytest.mark.parametrize("x", ["ns", "s"])
@pytest.mark.parametrize("sql", COMPARED)
def test_rows_lie_on_postgress_side_of_their_mean(server, pg, sql, x):
    for sign in ">", "=", "<=":
        asked = f"{sql.format(x=x, sign=sign)} ORDER BY id"
        assert pg.execute(asked).fetchall() == server.execute(asked).fetchall(), asked


@pytest.mark.parametrize(
    "means",
    [
        "({} ORDER BY 2 DESC, 1 LIMIT 1) z WHERE true",
        "(SELECT * FROM ({}) y ORDER BY 2 DESC, 1 LIMIT 1) z WHERE true",
        "(SELECT DISTINCT ON (2) * FROM ({}) y ORDER BY 2, 1) z WHERE true",
        "(SELECT DISTINCT avg(id % 2) AS m FROM pg_means GROUP BY k) z WHERE true",
        "(SELECT * FROM (SELECT avg(id % 2) m FROM pg_means GROUP BY k) y GROUP BY 1) z WHERE true",
        "({0}) z JOIN ({0}) y USING (m) WHERE true",
        "({}) z WHERE row_to_json(z)::text NOT LIKE '%.5%'",
    ],
)
def test_a_mean_that_is_also_read_by_its_place_keeps_its_fraction(server, pg, means):
    groups = "SELECT k, avg(id % 2) AS m FROM pg_means WHERE k % 5 IN (2, 3) GROUP BY 1"
    total = "sum(z.k)" if "{" in means else "0"
    asked = f"SELECT count(*), {total} FROM pg_means t, {means.format(groups)} AND t.id < z.m"
    assert pg.execute(asked).fetchall() == server.execute(asked).fetchall()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT avg(ns) FROM pg_means_late",
        'SELECT k, round(avg(ns)) AS "Mean" FROM pg_means_late GROUP BY 1',
        "SELECT *, avg(ns) FROM (SELECT k, ns FROM pg_means_late) z GROUP BY 1, 2",
        "SELECT avg(ns) OVER () FROM pg_means_late",
        "SELECT avg(ns) - min(ns) FROM pg_means_late",
        f"SELECT k FROM pg_means GROUP BY 1 HAVING avg(ns) > {NS}",
        "SELECT k FROM pg_means_late GROUP BY 1 HAVING avg(ns) = min(ns)",
        "SELECT id FROM pg_means_late WHERE ns > (SELECT avg(ns) + 1 FROM pg_means_late)",
        "CREATE TABLE pg_means_kept AS SELECT k, avg(ns) FROM pg_means GROUP BY 1",
        "CREATE TEMP TABLE pg_means_kept AS SELECT * FROM (SELECT avg(ns) m FROM pg_means_late) z",
        "CREATE TABLE pg_means_kept AS SELECT sum(ns) / 1e9 AS s FROM pg_means_late",
    ],
)
def test_a_mean_whose_whole_digits_are_lost_is_refused(server, pg, sql):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"15 digits.*::float8"):
        pg.execute(sql)


def test_so_is_a_views(server, pg):
    pg.execute("CREATE VIEW pg_means_one AS SELECT avg(ns) AS m FROM pg_means_late")
    for sql in (
        "SELECT * FROM pg_means_one",
        "SELECT id FROM pg_means, pg_means_one WHERE ns >= m",
        "CREATE TABLE pg_means_kept AS SELECT * FROM pg_means_one",
    ):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="15 digits"):
            pg.execute(sql)
    assert pg.execute("SELECT m::float8 FROM pg_means_one").fetchone() == pytest.approx([NS])
    pg.execute("DROP VIEW pg_means_one")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT avg(ns), avg(s), avg(ns) - min(ns) > -9 FROM pg_means WHERE k BETWEEN 25 AND 29",
        "SELECT avg(ns)::float8, avg(ns::float8), avg(ns) / 1e9 FROM pg_means WHERE k = 49",
        "SELECT count(*) FROM pg_means HAVING avg(ns) > min(ns)",
        f"SELECT count(*) FROM pg_means HAVING avg(greatest({'k, ' * 160} 0)) > min(id)",
        f"SELECT avg({' + '.join(['k'] * 100)}) FROM pg_means",
        "SELECT variance(ns) FROM pg_means",
    ],
)
def test_one_that_is_right_as_a_float_is_answered(server, pg, sql):
    theirs = list(map(float, server.execute(sql).fetchone()))
    assert list(map(float, pg.execute(sql).fetchone())) == pytest.approx(theirs, rel=1e-14)


def test_a_table_keeps_such_a_mean_under_its_name(server, pg):
    items = 'k, avg(ns) AS "Mean", avg(s), NULL AS nothing'
    pg.execute(f"CREATE TABLE pg_means_kept AS SELECT {items} FROM pg_means WHERE k = 5 GROUP BY 1")
    found = pg.execute("SELECT * FROM pg_means_kept")
    assert [column.name for column in found.description[:2]] == ["k", "Mean"]
    (row,) = server.execute(f"SELECT {items} FROM pg_means WHERE k = 5 GROUP BY 1")
    assert found.fetchall() == [pytest.approx((5, float(row[1]), float(row[2]), None))]
    more = f"INSERT INTO pg_means_kept SELECT {items} FROM pg_means WHERE k = %s GROUP BY 1"
    assert pg.execute(more, [29]).rowcount == 1
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="15 digits"):
        pg.execute(more, [49])
    pg.execute("DROP TABLE pg_means_kept")


@pytest.mark.parametrize("item", ["avg(i)", "avg(i) / 1e6", "avg(i) * 100 - 1"])
def test_a_mean_that_is_shown_or_ranked_keeps_its_plan(item):
    sql = f"SELECT k, {item} AS m FROM t GROUP BY 1 ORDER BY m DESC NULLS LAST LIMIT 3"
    assert translate(Engine(), sql, (), {"t": {"k": "BIGINT", "i": "BIGINT"}}).sql == sql


@pytest.mark.parametrize(
    "rest",
    [
        "avg(price_micros) {}",
        "round(avg(price_micros), 2) {}",
        "avg(price_micros) - avg(price_micros // 2) {}",
        "count(*) {} HAVING avg(price_micros) > avg(price_micros // 2)",
        "count(*) {} HAVING avg(price_micros) >= min(auction_id % 3)",
        "count(*) {} AND price_micros > (SELECT avg(price_micros) FROM events)",
        "CASE WHEN (SELECT count(*) {0}) > 0 "
        "THEN (SELECT sum(price_micros)::float8 / count(*) {0}) END",
    ],
)
def test_a_mean_is_still_early(shared_cluster, rest):
    options, told = "-c foresum.error=0.3 -c foresum.seed=1 -c foresum.reuse=off", []
    with psycopg.connect(shared_cluster.postgres_url, autocommit=True, options=options) as pg:
        pg.add_notice_handler(lambda notice: told.append(notice.message_primary))
        pg.execute("SELECT " + rest.format("FROM events WHERE auction_id % 11 > 0"))
    assert "is an estimate" in "".join(told)
