"""A statement means what its client wrote and bound."""

import datetime as dt
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.pq import Format

import foresum

ROWS = {
    "region": ["us", "us-east", "eu", "1.50"],
    "price": pa.array([5, 6, 7, 1000], pa.int32()),
    "ratio": pa.array([0.1, 0.2, 0.3, 0.4], pa.float32()),
    "hash": [b"\1\2", b"\3\4", b"\1\2", b"\\x0102"],
    "day": [dt.date(2026, 3, n) for n in (1, 2, 2, 3)],
    "offset": [1.4, 1.4, 1.4, 1.5],
    "pg_class": [1, 2, 3, 4],
}


@pytest.fixture(scope="module", autouse=True)
def _table(shared_cluster, tmp_path_factory):
    pq.write_table(pa.table(ROWS), path := tmp_path_factory.mktemp("pg") / "rows.parquet")
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("sales", path, samples=False)
        yield
        table.drop()


@pytest.mark.parametrize("cursor", [psycopg.Cursor, psycopg.ClientCursor])
@pytest.mark.parametrize(
    ("condition", "value", "count"),
    [
        ("region IN %s", ["us-east"], 1),
        ("region NOT IN %s", ["us-east"], 3),
        ("region = ANY(%s)", ["us-east", 'it\'s "a,b"\\', "eu"], 2),
        ("region <> ALL(%s)", ["us-east"], 3),
        ("region = ANY(%s::text[])", ["us"], 1),
        ("region = ANY(%s)", [], 0),
        ("price = ANY(%s)", [5, 7], 2),
        ("price = ANY(%s)", [5, 2**40], 1),
        ("hash = ANY(%s)", [b"\1\2"], 2),
        ("hash = %s", b"\1\2", 2),
        ("region <> %s", "{us}", 4),
    ],
)
def test_lists_and_bytes_match_what_they_hold(pg, cursor, condition, value, count):
    found = cursor(pg).execute(f"SELECT count(*) FROM sales WHERE {condition}", [value])
    assert found.fetchone() == (count,)


@pytest.mark.parametrize(
    ("condition", "text", "count"),
    [
        ("price = ANY(%s)", "{5,7,NULL}", 2),
        ("price = ANY(%s)", "{5.5, 6}", 1),
        ("price IN %s", "{5}", 1),
        ("price > ALL(%s)", "{-1,6}", 2),
        ("price = ANY(%s)", "{}", 0),
        ("region = ANY(%s)", "{1.50,1.5}", 1),
        ("day = ANY(%s)", "{2026-03-01,2026-03-03}", 2),
        ("day::timestamp = ANY(%s)", '{"2026-03-01 00:00:00",2026-03-03}', 2),
        ("day::timestamptz = ANY(%s)", '{"2026-03-01 09:00:00+09"}', 1),
        ("(price > 5) = ANY(%s)", "{t}", 3),
        ("md5(region)::uuid <> ALL(%s)", "{00000000-0000-0000-0000-000000000000}", 4),
        ("list_contains(%s, region)", "{us-east}", 1),
        ("list_contains(%s, price)", "{5,1000}", 2),
        ("contains(%s::text[], region)", "{us-east}", 1),
        ("contains(%s::text, region)", "{us-east}", 2),
        ("contains(%s, region)", '{"us": 1}', 1),
        ("length(%s) = price", "{a,b}", 1),
    ],
)
def test_an_array_of_no_stated_type_is_what_its_place_calls_for(pg, condition, text, count):
    found = pg.execute(f"SELECT count(*) FROM sales WHERE {condition}", [text])
    assert found.fetchone() == (count,)


@pytest.mark.parametrize("item", ["contains(%s, region)", "len(%s)", "(%s)[1]", "%s[:1]"])
def test_what_may_be_a_list_or_a_text_is_refused(pg, item):
    with pytest.raises(psycopg.errors.IndeterminateDatatype, match=r"\$1"):
        pg.execute(f"SELECT {item} FROM sales", [["us-east"]])


@pytest.mark.parametrize(
    ("item", "text", "expected"),
    [
        ("sum(price) * %s", "0.85", Decimal("865.30")),
        ("count(*) FILTER (price > %s)", "5.5", 3),
        ("count(*) FILTER (price>=%s)", "54e-1", 3),
        ("count(*) FILTER (price = %s)", "5.5", 0),
        ("count(*) FILTER (%s<>price)", "5.5", 4),
        ("count(*) FILTER (price IS DISTINCT FROM %s)", "5.5", 4),
        ("count(*) FILTER (price NOT IN (7, %s))", "5.5", 3),
        ("count(nullif(price, %s))", "5.5", 4),
        ("count(*) FILTER (%s IN (price, 99))", "5.5", 0),
        ("count(*) FILTER (price = (%s))", "5.5", 0),
        ("count(CASE price WHEN 7 THEN 1 WHEN %s THEN 1 END)", "5.5", 1),
        ("count(CASE region WHEN 'eu' THEN 1 WHEN %s THEN 1 END)", "1.50", 2),
        ("count(*) FILTER (region IN (%s) = false)", "1.50", 3),
        ("max(position('a' IN %s))", '{"a":1}', 3),
        ("epoch(max(%s::timestamptz))", "1970-01-02 +09", 15 * 3600),
        ("count(*) FILTER (region = %s)", "1.50", 1),
        ("count(*) FILTER (region IN ('eu', %s))", "1.5", 1),
        ("count(*) FILTER (hash = %s)", "\\x0102", 2),
        ("count(*) FILTER (hash = %s::bytea)", "\\x0102", 2),
        ("count(*) FILTER (day = %s)", "2026-03-02 +05:30", 2),
        ("count(*) FILTER (day::timestamp > %s)", "2026-03-02 -08", 1),
        ("max(%s)", "2026-03-02 +00", "2026-03-02 +00"),
    ],
)
def test_text_of_no_stated_type_is_what_its_place_calls_for(pg, item, text, expected):
    assert pg.execute(f"SELECT {item} FROM sales", [text]).fetchone() == (expected,)


@pytest.mark.parametrize(
    ("condition", "count"),
    [("day IN (%s, %s)", 3), ("day NOT IN (%s, %s)", 1), ("day::timestamp IN (%s, %s)", 3)],
)
def test_dates_with_offsets_may_be_listed(pg, condition, count):
    sql = f"SELECT count(*) FROM sales WHERE {condition}"
    assert pg.execute(sql, ["2026-03-02 +05:30", "2026-03-03 -08"]).fetchone() == (count,)


def test_a_fraction_is_not_rounded_beside_one_that_may_not_be_null(pg):
    sql = "SELECT sum(price) * %s, quantile_disc(price, %s) FROM sales WHERE region <> %s"
    assert pg.execute(sql, ["0.5", "0.5", "1.50"]).fetchone() == (9, 6)


def test_a_made_table_takes_such_text_too(pg):
    pg.execute("CREATE TABLE pg_made AS SELECT sum(price) * %s AS x FROM sales", ["0.5"])
    assert pg.execute("FROM pg_made").fetchall() == [(509,)]
    pg.execute("DROP TABLE pg_made")


def test_a_stated_type_is_kept(pg):
    def ask(sql, text, oid):
        return pg.pgconn.exec_params(sql, [text], [oid]).get_value(0, 0)

    assert ask(b"SELECT max(price * $1) FROM sales", b"10000000", 20) == b"10000000000"
    assert ask(b"SELECT count(*) FROM sales WHERE ratio = $1", b"0.1", 700) == b"1"
    assert ask(b"SELECT price FROM sales ORDER BY 1 LIMIT 1 OFFSET $1", b"2", 20) == b"7"
    assert ask(b"SELECT price FROM sales ORDER BY 1 DESC LIMIT $1::bigint", b"1", 20) == b"1000"


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_a_time_keeps_its_zone(pg, mark):
    time = dt.time(10, 0, 0, 5, dt.timezone(-dt.timedelta(hours=3, minutes=30)))
    answer = pg.execute(f"SELECT max({mark}), typeof({mark}) FROM sales", [time, time])
    assert answer.fetchone() == ("10:00:00.000005-03:30", "TIME WITH TIME ZONE")


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ('SELECT avg("offset")::integer FROM sales', 1),
        ("SELECT avg(s.offset)::integer FROM sales s", 1),
        ("SELECT count(*) AS pg_class FROM sales", 4),
        ("SELECT max(pg_class), min(pg_class) information_schema FROM sales GROUP BY ()", 4),
        ("SELECT pg_class FROM sales ORDER BY price, pg_class LIMIT 1", 1),
        ("SELECT '{0}'", "{0}"),
        ("SELECT max(price) * 0.00001 AS numeric FROM sales", Decimal("0.01")),
    ],
)
def test_a_users_names_and_texts_are_left_alone(pg, sql, expected):
    assert pg.execute(sql).fetchone()[0] == expected


def test_a_collation_is_never_dropped_from_a_users_query(pg):
    assert pg.execute("SELECT 'a' COLLATE nocase = 'A'").fetchone() == (True,)


def test_bounds_yield_to_the_querys_own_names(pg):
    pg.execute("SET foresum.error = 0.1")
    answer = pg.execute("SELECT avg(price) AS p, min(price) AS p_low FROM sales")
    names = [column.name for column in answer.description]
    assert names[:3] == ["p", "p_low", "p_low_1"] and len(set(names)) == 6


@pytest.mark.parametrize("binary", [False, True])
def test_a_reused_statement_follows_its_parameters(pg, binary):
    values = [2, 2**40, 2.5, Decimal("0.857"), Decimal("1.5"), 3, 2**33, 0.25]
    for value in values * 2:
        answer = pg.execute(
            "SELECT max(price) * %s FROM sales", [value], prepare=True, binary=binary
        )
        assert answer.fetchone() == (1000 * value,)


def told(pg, sql):
    assert not pg.pgconn.prepare(b"", sql.encode()).error_message
    description = pg.pgconn.describe_prepared(b"")
    assert not description.error_message
    return [pg.adapters.types[description.param_type(n)] for n in range(description.nparams)]


def send_in_binary(pg, kinds, values):
    """As asyncpg does."""
    dumpers = (pg.adapters.get_dumper_by_oid(kind.oid, Format.BINARY) for kind in kinds)
    data = [bytes(d(type(v)).dump(v)) for d, v in zip(dumpers, values, strict=True)]
    result = pg.pgconn.exec_prepared(b"", data, [Format.BINARY] * len(data))
    assert not result.error_message
    return result.get_value(0, 0) if result.ntuples else None


DAY, NOON = dt.date(2026, 3, 2), dt.datetime(2026, 3, 2, 12)


@pytest.mark.parametrize(
    ("condition", "kinds", "values", "count"),
    [
        ("price > $1", "numeric", [6], 2),
        ("price = $1", "numeric", [Decimal("5.5")], 0),
        ("$1<>price", "numeric", [2**70], 4),
        ("price = ($1)", "numeric", [5], 1),
        ("price NOT IN (7, $1, $2)", "numeric numeric", [5, Decimal("6.1")], 2),
        ("day BETWEEN $1 AND $2 AND region = $3", "date date text", [DAY, DAY, "eu"], 1),
        ("($1 IS NULL OR day = $1)", "date", [DAY], 2),
        ("($1::int IS NULL OR price = $1)", "numeric", [5], 1),
        ("day::timestamp < $1", "timestamp", [NOON], 3),
        ("day < $1::timestamp with time zone", "timestamptz", [NOON.replace(tzinfo=dt.UTC)], 3),
        ("ratio = $1 OR hash = $2", "float4 bytea", [0.2, b"\1\2"], 3),
        ("price * CAST($1 AS float8) > $2", "float8 float8", [0.5, 2.75], 3),
        ("price > (SELECT avg(price) FROM sales WHERE day <= $1)", "date", [DAY], 2),
        ("price * $1 > 3", "text", ["0.5"], 2),
        ("price = $1 OR region = $1", "text", ["5"], 1),
        ("price = ANY($1::int[])", "text", ["{5,6}"], 2),
    ],
)
def test_an_open_parameter_is_described_as_its_place_calls_for(pg, condition, kinds, values, count):
    found = told(pg, f"SELECT count(*) FROM sales WHERE {condition}")
    assert [kind.name for kind in found] == kinds.split()
    assert int(send_in_binary(pg, found, values)) == count


def test_open_parameters_are_inferred_in_any_clause_and_statement(pg):
    sql = "SELECT day FROM sales GROUP BY 1 HAVING sum(price) > $1 ORDER BY 1 LIMIT $2 OFFSET $3"
    kinds = told(pg, f"CREATE TABLE pg_inferred AS {sql}")
    assert [kind.name for kind in kinds] == ["numeric", "int8", "int8"]
    send_in_binary(pg, kinds, [5, 1, 1])
    assert pg.execute("FROM pg_inferred").fetchall() == [(dt.date(2026, 3, 3),)]
    pg.execute("DROP TABLE pg_inferred")


def test_open_parameters_are_inferred_over_the_catalog_and_however_many_there_are(pg):
    kinds = told(pg, "SELECT relname FROM pg_class WHERE oid = $1 AND relname <> $2")
    assert [kind.name for kind in kinds] == ["numeric", "text"]
    many = " OR ".join(f"day = ${number}" for number in range(1, 41))
    assert {kind.name for kind in told(pg, f"SELECT count(*) FROM sales WHERE {many}")} == {"date"}


def test_a_value_in_text_is_read_as_ever_whatever_type_was_told(pg):
    told(pg, "SELECT count(*) FROM sales WHERE day = $1 AND price > $2")
    assert pg.pgconn.exec_prepared(b"", [b"2026-03-02 +05", b"6.5"]).get_value(0, 0) == b"1"


def test_a_binary_value_is_inferred_though_its_statement_was_never_described(pg):
    sql, latest = b"SELECT count(*) FROM sales WHERE day < $1", (2**31 - 1).to_bytes(4)
    assert pg.pgconn.exec_params(sql, [latest], [0], [Format.BINARY]).get_value(0, 0) == b"4"


@pytest.mark.parametrize("cursor", [psycopg.Cursor, psycopg.ClientCursor])
@pytest.mark.parametrize(
    ("item", "value", "expected"),
    [
        ("%s::numeric", "0.12345", Decimal("0.12345")),
        ("CAST(%s AS NUMERIC)", 1e-7, Decimal("1e-7")),
        ("sum(price) * %s::numeric", Decimal("-0.00001"), Decimal("-0.01018")),
        ("(%s)::numeric", Decimal("-0.12345"), Decimal("-0.12345")),
        ("CAST((%s::numeric) AS NUMERIC)", "0.12345", Decimal("0.12345")),
        ("%s::numeric", 10**20, 10**20),
        ("%s::numeric(9, 2)", "0.12345", Decimal("0.12")),
        ("0.123 = ANY(%s)", [Decimal(1), Decimal("0.12345")], False),
        ("%s / CAST(nullif(max(0.000125::float8), 0) AS NUMERIC)", 1, 8000),
        ("max(0.000125::float8)::numeric / %s", 1, Decimal("0.000125")),
        ("%s / max(0.000125::float8)::numeric", 1, 8000),
        ("%s / (0.000125::float8 * 1)::numeric", 1, 8000),
        ("%s // max(2.5)::numeric::int", 3, 1),
        ("%s::float", 123456790.5, 123456790.5),
        ("CAST(%s AS FLOAT)", 0.1, 0.1),
        ("(CAST([%s] AS FLOAT[]))[1]", 123456790.5, 123456790.5),
        ("round(max(price::int * %s::numeric))", 0.1 + 0.2, 300),
        ("1::decimal(38, 20) = %s::numeric", Decimal("1.00000000000000000003"), False),
        ("round(exp(20.00000000000000)::numeric) + %s", 0, 485165195),
    ],
)
def test_a_drivers_cast_to_numeric_keeps_every_digit(pg, cursor, item, value, expected):
    found = cursor(pg).execute(f"SELECT {item}, count(*) FROM sales", [value])
    assert found.fetchone()[0] == expected


@pytest.mark.parametrize("key", ["price::numeric", "CAST(price AS NUMERIC)"])
def test_a_divided_cast_is_still_its_groups_key(pg, key):
    sql = f"SELECT {key} / 2 FROM sales GROUP BY {key} ORDER BY 1 DESC LIMIT 1"
    assert pg.execute(sql).fetchone() == (500,)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (
            "WITH c(current_role) AS (SELECT max(region) FROM sales) SELECT current_role FROM c",
            "own",
        ),
        ("SELECT current_role FROM (SELECT max(region) current_role FROM sales)", "own"),
        ('SELECT current_role FROM (SELECT max(region) "current_role" FROM sales)', "own"),
        ("SELECT z.current_user FROM (SELECT current_user, count(*) FROM sales) z", "local"),
        ("SELECT current_user AS current_user, count(*) FROM sales", "local"),
        ("SELECT current_user, count(*) FROM sales ORDER BY current_user", "local"),
    ],
)
def test_a_name_for_the_user_may_be_a_querys_own(pg, sql, expected):
    (own,) = pg.execute("SELECT max(region) FROM sales").fetchone()
    found = pg.execute(sql)
    assert found.fetchone()[0] == {"own": own}.get(expected, expected)
    assert found.description[0].name.startswith("current_")


@pytest.mark.parametrize("kind", ["float", "float(53)"])
def test_a_parameter_that_is_cast_to_float_is_told_to_be_double(pg, kind):
    kinds = told(pg, f"SELECT $1::{kind}, count(*) FROM sales")
    assert float(send_in_binary(pg, kinds, [123456790.5])) == 123456790.5


def test_a_long_fraction_is_compared_with_a_large_number(pg):
    sql = "SELECT max(price::bigint * 1000000000000 > %s::numeric) FROM sales"
    assert pg.execute(sql, [Decimal(1) / 3]).fetchone() == (True,)


@pytest.mark.parametrize("cursor", [psycopg.Cursor, psycopg.ClientCursor])
@pytest.mark.parametrize(
    ("test", "value", "expected"),
    [
        ("{large} >= %s::numeric", 1 / 300, True),
        ("CAST(%s AS NUMERIC) < {large}", Decimal(2) / 3, True),
        ("{large} + 0.25 BETWEEN 0 AND (%s::numeric)", Decimal(1) / 3, False),
        ("{one} < %s::numeric", Decimal("1.00000000000000000003"), True),
        ("{one} > %s::numeric", Decimal("0.99999999999999999997"), True),
        ("{one} = %s::numeric", Decimal("1.00000000000000000000"), True),
        ("{one} * 0.333333333333333 < %s::numeric", Decimal(1) / 3, True),
        ("{one} * 0.3333333333333e0 < %s::numeric", Decimal(1) / 3, True),
        ("{one} < %s::numeric * 3.000000000001", Decimal("0.33333333333333333333"), True),
    ],
)
def test_a_long_fraction_compares_exactly(pg, cursor, test, value, expected):
    test = test.format(large="sum(price::bigint * 1000000000000000)", one="sign(count(*))")
    assert cursor(pg).execute(f"SELECT {test} FROM sales", [value]).fetchone() == (expected,)


def test_a_long_fraction_that_is_a_key_or_is_shown_keeps_its_places(pg):
    third = Decimal(1) / 3
    key = f"price::int > {third}::numeric"
    assert pg.execute(f"SELECT {key} FROM sales GROUP BY {key}").fetchall() == [(True,)]
    sql = "SELECT c, count(*) > c FROM sales, (SELECT %s::numeric AS c) GROUP BY c"
    assert pg.execute(sql, [third]).fetchone() == (third, True)


def test_a_described_statement_may_compare_a_long_fraction(pg):
    told(pg, f"SELECT count(*) > {Decimal(1) / 3}::numeric FROM sales")
    assert pg.pgconn.exec_prepared(b"", []).get_value(0, 0) == b"t"


@pytest.mark.xfail(raises=psycopg.Error, strict=True, reason="no decimal has room for both")
def test_a_long_fraction_multiplies_a_large_number(pg):
    sql = "SELECT max(price::bigint * 1000000000000 * %s::numeric) > 0 FROM sales"
    assert pg.execute(sql, [Decimal(1) / 3]).fetchone() == (True,)


def test_a_divided_cast_matches_a_key_that_is_given_by_position(pg):
    sql = "SELECT price::numeric, price::numeric / 2 FROM sales GROUP BY 1 ORDER BY 1 DESC LIMIT 1"
    assert pg.execute(sql).fetchone() == (1000, 500)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {} / 2, {} AS x FROM sales GROUP BY x",
        'SELECT {} / 2, {} "X" FROM sales GROUP BY region, x',
        "SELECT {} / 2, x: {} FROM sales GROUP BY x",
        "SELECT {} / 2, count(*), {} FROM sales GROUP BY ROLLUP (3, region)",
        "SELECT {} / 2, {} FROM sales GROUP BY 2 HAVING {} / 2 > 1",
        "SELECT 500, {} FROM sales GROUP BY ALL HAVING {} / 2 = 500",
        "SELECT max({} / 2) OVER (), {} FROM sales GROUP BY 2",
        "SELECT sales.{} / 2 FROM sales GROUP BY {}",
        "SELECT {} / 2 FROM sales GROUP BY extract(year FROM day), sales.{}",
        "SELECT * FROM (SELECT {} / 2, {} FROM sales GROUP BY 2)",
        "SELECT (SELECT {} / 2), {} FROM sales GROUP BY 2",
    ],
)
def test_a_divided_cast_matches_its_key_however_that_is_given(pg, sql):
    sql = sql.replace("{}", "price::numeric") + " ORDER BY 1 DESC NULLS LAST"
    assert pg.execute(sql).fetchone()[0] == 500


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {}, sum(1 / {}) FROM sales GROUP BY 1",
        "SELECT {}, count(*) FILTER ({} / 2 > 1) FROM sales WHERE {} / 2 > 1 GROUP BY 1",
        "SELECT {}, {} / 2 FROM sales GROUP BY 1, 2",
        "SELECT {}, {} / 2, count(*) FROM sales GROUP BY ALL",
        "SELECT {} AS price, {} / 2 FROM sales GROUP BY price",
        "SELECT {}, {} / 2 FROM sales GROUP BY price, round(ratio, 1)",
        "SELECT {}, (SELECT max(price)::numeric / 2 FROM sales) FROM sales GROUP BY 1",
        "SELECT max(price)::numeric, max(price)::numeric / 2 FROM sales GROUP BY ALL",
    ],
)
def test_a_cast_that_need_not_match_a_divided_one_stays_a_decimal(pg, sql):
    found = pg.execute(sql.replace("{}", "price::numeric"))
    assert found.description[0].type_display.startswith("numeric")


def test_a_division_changes_no_other_cast(pg):
    sql = "SELECT sum(price)::numeric / 2, max(1.005)::numeric FROM sales GROUP BY region"
    assert pg.execute(sql).fetchone()[1] == Decimal("1.005")


def test_bytes_after_the_name_of_their_type_are_read_as_in_postgres(pg):
    assert pg.execute("SELECT count(*) FROM sales WHERE hash = bytea '\\x0102'").fetchone() == (2,)


def test_a_described_cast_to_numeric_takes_any_number_of_places(pg):
    kinds = told(pg, "SELECT max(price) * $1::numeric FROM sales")
    for value in map(Decimal, ("0.5", "0.00001", "2")):
        assert Decimal(send_in_binary(pg, kinds, [value]).decode()) == 1000 * value


def test_a_query_of_a_table_knows_its_user(shared_cluster):
    with psycopg.connect(shared_cluster.postgres_url, user="eu", autocommit=True) as pg:
        mine = "SELECT price, session_user AS me FROM sales WHERE region = current_user"
        assert pg.execute(mine).fetchall() == [(7, "eu")]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="view"):
            pg.execute(f"CREATE VIEW pg_mine AS {mine}")
        pg.execute("CREATE TABLE pg_mine AS SELECT 'x' AS session_user, current_user AS me")
        assert pg.execute("SELECT session_user, me FROM pg_mine").fetchall() == [("x", "eu")]
        pg.execute("DROP TABLE pg_mine")


@pytest.mark.parametrize("cursor", [psycopg.Cursor, psycopg.ClientCursor])
@pytest.mark.parametrize(
    ("pattern", "value"),
    [
        ("LIKE %s", "pg\\_c%"),
        ("ILIKE %s::pg_catalog.text", "pg\\_c%"),
        ("ILIKE %s::text", "PG\\_C%"),
        ("LIKE %s ESCAPE '!'", "pg!_c%"),
    ],
)
def test_a_pattern_in_the_catalog_has_postgress_escape(pg, cursor, pattern, value):
    sql = "SELECT column_name FROM information_schema.columns WHERE table_name = 'sales'"
    found = cursor(pg).execute(f"{sql} AND column_name {pattern}", [value])
    assert found.fetchall() == [("pg_class",)]
