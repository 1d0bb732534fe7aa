"""Where an answer is not yet Postgres's. Each value that is expected is PostgreSQL 15's."""

from contextlib import suppress

import pytest
from psycopg.errors import FeatureNotSupported

LONG = f"WITH t(x) AS (VALUES ({2**53}), ({2**53 + 1}))"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the mean is compared as a float")
@pytest.mark.parametrize(
    ("test", "count"),
    [
        ("x > ALL (SELECT avg(x) FROM t)", 1),
        ("x IN (SELECT avg(x) FROM t)", 0),
        ("(x, 1) > ((SELECT avg(x) FROM t), 1)", 1),
    ],
)
def test_a_long_mean_in_a_set_or_a_row_is_compared_exactly_or_refused(pg, test, count):
    with suppress(FeatureNotSupported):
        assert pg.execute(f"{LONG} SELECT count(*) FROM t WHERE {test}").fetchone() == (count,)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it is written into the query's text")
def test_a_parameter_in_order_by_is_no_position(pg):
    sql = "SELECT id FROM (VALUES (1), (2)) t(id) ORDER BY %s, id DESC"
    assert pg.execute(sql, [1]).fetchall() == [(2,), (1,)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it has DuckDB's type")
@pytest.mark.parametrize(
    ("sql", "value"),
    [
        (f"SELECT round(x) FROM (VALUES ({2**53 + 1})) t(x)", 2**53),
        (f"SELECT sum(x) FROM (VALUES ({2**24}::real), (1::real)) t(x)", 2**24),
    ],
)
def test_a_rounded_bigint_is_a_double_and_a_sum_of_reals_is_a_real(pg, sql, value):
    assert pg.execute(sql).fetchone() == (value,)
