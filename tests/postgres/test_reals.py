"""A float has Postgres's digits in a row, in an array and beside a NaN."""

from decimal import Decimal

import pytest

REALS = "(VALUES (0.1::real, 1), (2.5::real, 1)) t(r, i)"


@pytest.mark.parametrize(
    ("test", "count"),
    [
        ("(r, i) > (0.1, 5)", 2),
        ("(r, i) = (0.1, 1)", 0),
        ("(0.1, 1) IN ((r, i), (r, 2))", 0),
        ("(i, r) IN (SELECT 1, 0.1)", 0),
        ("(i, r) NOT IN (SELECT 1, 0.1)", 2),
        ("(i, r) IN (SELECT 1, 0.1::real)", 1),
        (f"(i, 0.1) IN (SELECT i, r FROM {REALS})", 0),
        (f"(i, r) IN (SELECT i, r FROM {REALS})", 2),
        (f"(i, 0.1) IN (SELECT i, min(r) FROM {REALS} GROUP BY i)", 0),
        ("(i, r) > ANY (SELECT 1, 0.1)", 2),
        ("(r, i) = ('0.1', 1)", 1),
        ("(r, i) = (0.1::real, 1)", 1),
    ],
)
def test_a_real_in_a_row_is_compared_as_a_double(pg, test, count):
    assert pg.execute(f"SELECT count(*) FROM {REALS} WHERE {test}").fetchone() == (count,)


@pytest.mark.parametrize("type", ["real", "float8"])
def test_an_arrays_floats_are_rounded_as_they_are_printed(pg, type):
    floats = f"(SELECT ARRAY[0.285, -1.005, 2.675, NULL]::{type}[] AS a) t"
    (found,) = pg.execute(f"SELECT a::numeric(8, 2)[] FROM {floats}").fetchone()
    assert found == [*map(Decimal, ("0.29", "-1.01", "2.68")), None]


def test_a_real_is_sent_alike_beside_a_nan(pg):
    rows = pg.execute("SELECT x::real FROM (VALUES ('0.1'), ('NaN'), ('-inf'), (NULL)) t(x)")
    assert [str(x) for (x,) in rows] == ["0.1", "nan", "-inf", "None"]
