"""The tools that analysts connect with."""

import shutil
import subprocess
from decimal import Decimal
from pathlib import Path

import asyncpg
import pandas
import pytest
import sqlalchemy

SPEND = "SELECT country, count(*) AS n, sum(price_micros) AS spend FROM events"
DRIVER = Path("/usr/share/java/postgresql.jar")
needs_jdbc = pytest.mark.skipif(
    not (shutil.which("javac") and DRIVER.exists()), reason="needs a JDK and pgJDBC"
)


@pytest.mark.skipif(not shutil.which("psql"), reason="needs psql")
def test_psql(shared_cluster, true_answer):
    def psql(command):
        words = "psql", "-XAt", "-v", "ON_ERROR_STOP=1", shared_cluster.postgres_url, "-c", command
        done = subprocess.run(words, capture_output=True, text=True)
        assert (done.returncode, done.stderr) == (0, "")
        return done.stdout.splitlines()

    for listing in (r"\d", r"\dt", r"\dt public.ev*"):
        assert "public|events|table|foresum" in psql(listing)
    for description in (r"\d events", r"\d+ events"):
        assert any(line.startswith("price_micros|bigint") for line in psql(description))
    assert psql(r"\dn") == ["public|foresum"] and psql(r"\l")[0].startswith("foresum|")
    assert psql(r"\dt+") and not psql(r"\df")
    rows = true_answer(sql := SPEND + " GROUP BY 1 ORDER BY 1").to_pylist()
    assert psql(f"SET application_name = 'a;b'; {sql};") == [
        "SET",
        *("{country}|{n}|{spend}".format(**row) for row in rows),
    ]


def test_sqlalchemy_and_pandas(shared_cluster, db, true_answer):
    engine = sqlalchemy.create_engine(shared_cluster.postgres_url.replace(":", "+psycopg:", 1))
    inspector = sqlalchemy.inspect(engine)
    assert "events" in inspector.get_table_names() and inspector.get_view_names() == []
    assert inspector.has_table("events") and not inspector.has_table("nothing")
    assert "public" in inspector.get_schema_names()
    events = sqlalchemy.Table(
        "events", sqlalchemy.MetaData(), schema="public", autoload_with=engine
    )
    assert [column.name for column in events.c] == list(db.table("events").columns())
    assert isinstance(events.c.price_micros.type, sqlalchemy.BIGINT)
    query = sqlalchemy.select(events.c.country, sqlalchemy.func.count().label("n"))
    query = query.where(events.c.price_micros > 10).group_by(events.c.country).order_by("country")
    sql = "SELECT country, count(*) AS n FROM events WHERE price_micros > 10 GROUP BY 1 ORDER BY 1"
    assert (
        pandas.read_sql(query.limit(5), engine).to_dict("list") == true_answer(sql)[:5].to_pydict()
    )
    assert pandas.read_sql(sql, engine).to_dict("list") == true_answer(sql).to_pydict()
    engine.dispose()


@pytest.mark.parametrize("prepare_threshold", [None, 0])
def test_sqlalchemy_keeps_the_digits_of_a_quotient(shared_cluster, db, prepare_threshold):
    table = db.upload(
        "budgets", {"spend": [Decimal("4.00")], "n": [1000], "x": [0.5]}, private=False
    )
    engine = sqlalchemy.create_engine(
        shared_cluster.postgres_url.replace(":", "+psycopg:", 1),
        connect_args={"prepare_threshold": prepare_threshold},
    )
    t, f = (
        sqlalchemy.Table("budgets", sqlalchemy.MetaData(), autoload_with=engine).c,
        sqlalchemy.func,
    )
    per_click = f.sum(t.spend) / f.nullif(f.sum(t.n), 0)
    query = sqlalchemy.select(
        per_click, f.count() / f.sum(t.spend * 100), f.avg(t.x), f.count() / 3
    )
    with engine.connect() as connection:
        mean = f.avg(t.spend, type_=t.spend.type)
        of_means = connection.execute(sqlalchemy.select(mean / f.sum(t.n), f.avg(t.spend))).one()
        rows = [connection.execute(each).one() for each in (query, query.subquery().select())]
        span = sqlalchemy.text("INTERVAL 1 DAY / CAST(2 AS NUMERIC)")
        beside_span = connection.execute(sqlalchemy.select(per_click, f.avg(t.x), span)).one()
    engine.dispose()
    table.drop()
    assert rows == [(Decimal("0.004"), Decimal("0.0025"), 0.5, Decimal(repr(1 / 3)))] * 2
    assert type(rows[0][2]) is float
    assert beside_span[:2] == (Decimal("0.004"), 0.5) and type(beside_span[1]) is float
    assert of_means == (Decimal("0.004"), 4) and type(of_means[1]) is float


def test_sqlalchemys_floor_division_is_refused_and_its_true_one_is_not(shared_cluster):
    engine = sqlalchemy.create_engine(shared_cluster.postgres_url.replace(":", "+psycopg:", 1))
    with engine.connect() as connection:
        assert connection.scalar(sqlalchemy.select(sqlalchemy.literal(15) / 10)) == 1.5
        with pytest.raises(sqlalchemy.exc.NotSupportedError, match="between integers"):
            connection.scalar(sqlalchemy.select(sqlalchemy.literal(15) // 10))
    engine.dispose()


@needs_jdbc
def test_jdbc(shared_cluster, true_answer):
    url = "jdbc:" + shared_cluster.postgres_url.replace("local@", "")
    words = "java", "-cp", DRIVER, Path(__file__).with_name("Client.java"), url
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    rows = true_answer(SPEND + " WHERE price_micros > 10 AND country <> 'US' GROUP BY 1 ORDER BY 1")
    answer = " ".join(str(value) for row in rows.to_pylist() for value in row.values())
    assert done.stdout.splitlines() == ["events", "price_micros int8", "", "public", *[answer] * 7]


@needs_jdbc
@pytest.mark.parametrize("binary", ["true", "false"])
def test_jdbc_never_reads_rows_by_an_old_description(shared_cluster, binary):
    url = f"jdbc:{shared_cluster.postgres_url.replace('local@', '')}?binaryTransfer={binary}"
    source = Path(__file__).with_name("Reuse.java")
    words = "java", "-Duser.timezone=Asia/Kolkata", "-cp", DRIVER, source, url
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert done.stdout.split() == [
        *["999000"] * 8,
        "4995000000000",
        *["999.0"] * 8,
        "2.5",
        *["856.143"] * 8,
        "0.00999",
        *["999"] * 7,
        *["0.5"] * 2,
        *["1"] * 16,
        *["9.99"] * 8,
    ]


async def test_asyncpgs_pool(shared_cluster, true_answer):
    sql = "SELECT count(*) FROM events WHERE price_micros > {}"
    async with asyncpg.create_pool(shared_cluster.postgres_url, min_size=1, max_size=1) as pool:
        for least in 10, 2000:
            await pool.execute("SET TimeZone = 'Asia/Tokyo'")
            assert await pool.fetchval("SHOW TimeZone") == "UTC"
            found = await pool.fetchval(sql.format("$1"), least)
            assert found == true_answer(sql.format(least))[0][0].as_py()
