"""A measure that is rewritten to keep Postgres's meaning keeps its error bars too."""

import pytest

from foresum.engine import Engine
from foresum.sql.postgres import translate
from tests.estimate.test_bounds import width


@pytest.mark.parametrize(
    "measure",
    [
        "round(avg(price)::numeric, 2)",
        "avg(price)::numeric(10, 2)",
        "avg(price::int)::int",
        "round(sum(price::float8))",
        "floor(count(*)::int8 / 7.0)",
        "round(100 * count(*) FILTER (shop <> 'd')::numeric / count(*), 2)",
        "coalesce(sum(price::numeric(12, 2)), 0.5)",
        "regr_slope(price, price * 2 + hour(ts))",
    ],
)
def test_its_bounds_are_as_narrow(shop, measure):
    columns = {"sales": {column.name: column.type for column in shop.table.layout.columns}}
    sql = translate(Engine(), f"SELECT {measure} FROM sales", (), columns).sql
    rewritten = sql.removeprefix("SELECT ").removesuffix(" FROM sales")
    assert rewritten != measure
    assert width(shop, rewritten) == pytest.approx(width(shop, measure), rel=0.05)
