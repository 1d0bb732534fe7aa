"""A key that is cast to a bare `numeric`, and also divided, keeps its digits."""

from decimal import Decimal

import pytest


@pytest.mark.parametrize("cast", ["k::numeric", "CAST(k AS numeric)"])
@pytest.mark.parametrize("keys", [[1234567890123456789, 1234567890123456790], [1000.1, 1000.1001]])
def test_keys_that_are_also_divided_stay_apart(db, pg, cast, keys):
    table = db.upload("divided", {"k": keys}, private=False)
    sql = f"SELECT {cast}, {cast} / 2 FROM divided GROUP BY 1 HAVING {cast} / 2 > 0 ORDER BY 1"
    rows = pg.execute(sql).fetchall()
    table.drop()
    assert rows == [(Decimal(repr(key)), pytest.approx(key / 2, rel=1e-15)) for key in keys]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="such a key has 18 places")
def test_those_that_differ_past_18_places_stay_apart(pg):
    keys = "(VALUES (1e-20), (2e-20)) t(k)"
    sql = f"SELECT k::numeric, k::numeric / 2 FROM {keys} GROUP BY 1"
    assert len(pg.execute(sql).fetchall()) == 2
