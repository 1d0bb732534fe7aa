"""A key that is cast to a bare `numeric`, and also divided, keeps its digits."""

from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum


def digits(number):
    """Those that a double is sure of."""
    return f"{float(number):.14g}"


@pytest.mark.parametrize("cast", ["k::numeric", "CAST(k AS numeric)"])
@pytest.mark.parametrize("keys", [[1234567890123456789, 1234567890123456790], [1000.1, 1000.1001]])
def test_keys_that_are_also_divided_stay_apart(db, pg, cast, keys):
    table = db.upload("divided", {"k": keys}, private=False)
    sql = f"SELECT {cast}, {{}} FROM divided GROUP BY 1 HAVING {cast} / 2 > 0 ORDER BY 1"
    rows = pg.execute(sql.format(f"({cast} / 2)::float8")).fetchall()
    assert rows == [(Decimal(repr(key)), key / 2) for key in keys]
    if keys[0] > 2**53:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="over 15 digits"):
            pg.execute(sql.format(f"{cast} / 2"))
    else:
        rows = pg.execute(sql.format(f"{cast} / 2")).fetchall()
        assert rows == [(Decimal(repr(key)), Decimal(repr(key / 2))) for key in keys]
    table.drop()


def test_those_that_differ_past_18_places_stay_apart(pg):
    keys = "(VALUES (1e-20), (2e-20)) t(k)"
    sql = f"SELECT k::numeric, k::numeric / 2 FROM {keys} GROUP BY 1"
    assert len(pg.execute(sql).fetchall()) == 2


KEYS = {
    "whole": [10, 20],
    "tiny": [1e-20, 2e-20],
    "gap": [1.5, float("nan")],
    "huge": [1.0, 1e25],
    "price": [0.29, 2.675],
    "single": pa.array([0.1, 12.5], pa.float32()),
    "fine": pa.array([Decimal("1e-20"), Decimal("2e-20")], pa.decimal128(38, 22)),
    "total": pa.array([Decimal(3), Decimal(10**25)], pa.decimal128(38, 0)),
    "word": ["10.5", "20"],
    "flag": [False, True],
    "cents": pa.array([Decimal("1.10"), Decimal("2.25")], pa.decimal128(12, 2)),
    "deep": pa.array([Decimal(1), Decimal(2)], pa.decimal128(38, 30)),
}
TOO_WIDE = pytest.mark.xfail(raises=psycopg.DataError, strict=True, reason="it needs 39 digits")
WIDE = [
    ("whole", "{} * {} / 2", "50 200"),
    ("huge", "{} * {} > 1", "0 1"),
    ("tiny", "{}", "1e-20 2e-20"),
    ("tiny", "{} / 2", "5e-21 1e-20"),
    ("fine", "{}", "1e-20 2e-20"),
    ("gap", "{}", "1.5 NaN"),
    ("huge", "{}", "1 1e25"),
    ("flag", "{} / 2", "0 0.5"),
    ("total", "coalesce(nullif({}, 3), 0.5)", "0.5 1e25"),
]


@pytest.fixture(scope="module")
def keyed(shared_cluster, tmp_path_factory):
    pq.write_table(pa.table(KEYS), path := tmp_path_factory.mktemp("pg") / "keys.parquet")
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("keyed", path, samples=False)
        yield
        table.drop()


@pytest.mark.usefixtures("keyed")
@pytest.mark.parametrize(
    ("key", "item", "expected"),
    [
        *WIDE,
        ("word", "{} * {} / 2", "55.125 200"),
        ("single", "{}", "0.1 12.5"),
        ("price", "floor({} * 100)", "29 267"),
        ("price", "round({}, 2)", "0.29 2.68"),
        ("price", "round(coalesce(NULL, {}), 2)", "0.29 2.68"),
        ("price", "{} - lag({}, 1, 0.2) OVER (ORDER BY {})", "0.09 2.385"),
        ("whole", "{} > '9.6'", "1 1"),
        ("whole", "coalesce(nullif({}, 10), '0.25')", "0.25 20"),
        ("whole", "lag({}, 1, 0.5) OVER (ORDER BY {})", "0.5 10"),
        ("cents", "{} > '2.246'", "0 1"),
        pytest.param("deep", "{} < 1000000000", "1 1", marks=TOO_WIDE),
    ],
)
@pytest.mark.parametrize("cast", ["{}::numeric", "CAST({} AS numeric)"])
def test_a_divided_key_has_a_type_that_holds_it(pg, cast, key, item, expected):
    sql = f"SELECT {item} FROM keyed GROUP BY {{}} HAVING {{}} / 2 >= 0 ORDER BY {{}}"
    found = pg.execute(sql.replace("{}", cast.format(key))).fetchall()
    assert [digits(value) for (value,) in found] == list(map(digits, expected.split()))


@pytest.mark.parametrize(
    ("keys", "item", "expected"),
    [
        ("(0.29::float8)", "floor(x * 100)", "29"),
        ("(2.675::float8)", "round(x, 2)", "2.68"),
        ("(0.1::float8), (0.2::float8)", "sum(x)", "0.3"),
        ("(1), (2), (3), (4)", "median(x)", "2.5"),
        ("(1), (2), (3), (4)", "percentile_cont(0.5) WITHIN GROUP (ORDER BY x)", "2.5"),
    ],
)
def test_an_outer_query_computes_with_a_divided_key(pg, keys, item, expected):
    groups = f"SELECT k::numeric AS x, count(*) / k::numeric FROM (VALUES {keys}) t(k) GROUP BY 1"
    assert digits(*pg.execute(f"SELECT {item} FROM ({groups})").fetchone()) == expected


@pytest.mark.usefixtures("keyed")
def test_keys_of_one_name_have_their_own_types(pg):
    sql = """SELECT a.whole::numeric, b.whole::numeric, a.whole::numeric / b.whole::numeric
        FROM keyed a, (SELECT 0.5::float8 AS whole) b GROUP BY 1, 2 ORDER BY 1"""
    assert pg.execute(sql).fetchall() == [(10, 0.5, 20), (20, 0.5, 40)]


@pytest.mark.usefixtures("keyed")
def test_a_divided_key_is_numeric_when_it_is_described_too(pg):
    sql = b"SELECT price::numeric, price::numeric / $1 FROM keyed GROUP BY 1 ORDER BY 1"
    assert not pg.pgconn.prepare(b"", sql, [pg.adapters.types["int4"].oid]).error_message
    assert pg.pgconn.describe_prepared(b"").ftype(0) == pg.adapters.types["numeric"].oid
    assert float(pg.pgconn.exec_prepared(b"", [b"2"]).get_value(0, 0)) == 0.29


@pytest.mark.usefixtures("keyed")
@pytest.mark.parametrize(("kind", "key"), [("TABLE", "price"), ("VIEW", "whole")])
def test_a_create_may_have_a_divided_key(pg, kind, key):
    query = f"SELECT {key}::numeric AS k, {key}::numeric / 2 AS half FROM keyed GROUP BY 1"
    pg.execute(f"CREATE {kind} pg_halves AS {query}")
    found = pg.execute("SELECT half FROM pg_halves ORDER BY k").fetchall()
    pg.execute(f"DROP {kind} pg_halves")
    assert found == [(each / 2,) for each in KEYS[key]]


@pytest.mark.usefixtures("keyed")
def test_a_float_keeps_all_its_places_and_a_text_that_would_not_fails(pg):
    sql = "SELECT {0} * 100, {0} / 2 FROM keyed GROUP BY {0}"
    assert pg.execute(sql.format("tiny::numeric")).fetchone()[0] > 0
    with pytest.raises(psycopg.DataError, match="Cast it to float8"):
        pg.execute(sql.format("tiny::text::numeric"))


@pytest.mark.usefixtures("keyed")
def test_a_float_stays_one_beside_a_sum_with_a_quotient_that_is_a_key(pg):
    key = "whole / CAST(4 AS NUMERIC)"
    row = pg.execute(
        f"SELECT avg(price), 1 + {key} FROM keyed GROUP BY {key} ORDER BY 2"
    ).fetchone()
    assert row == (0.29, 3.5) and list(map(type, row)) == [float, Decimal]
