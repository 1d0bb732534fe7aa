"""A measure that is rewritten to keep Postgres's meaning keeps its error bars too."""

import pytest

from foresum.engine import Engine
from foresum.sql.postgres import translate
from tests.estimate.test_bounds import width

TOP = "SELECT item || '', {} AS m FROM sales GROUP BY 1 ORDER BY m DESC LIMIT 2"


def translated(shop, sql):
    columns = {"sales": {column.name: column.type for column in shop.table.layout.columns}}
    return translate(Engine(), sql, (), columns).sql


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
        "100.0 * sum(price::bigint) / count(*)",
        "regr_slope(price, price * 2 + hour(ts))",
    ],
)
def test_its_bounds_are_as_narrow(shop, measure):
    sql = translated(shop, f"SELECT {measure} FROM sales")
    rewritten = sql.removeprefix("SELECT ").removesuffix(" FROM sales")
    assert rewritten != measure
    assert width(shop, rewritten) == pytest.approx(width(shop, measure), rel=0.05)


@pytest.mark.parametrize(
    "measure",
    [
        "sum(price)",
        "round(sum(price) / 1e3, 2)",
        "count(*)::float8",
        "sum(price::bigint) / 2.0",
        "coalesce(sum(nullif(price, 3)), 0)",
    ],
)
def test_a_top_few_by_a_measure_that_is_never_null_is_ready_early(shop, last, measure):
    sql = translated(shop, TOP.format(measure))
    assert "NULLS FIRST" in sql
    answer = last(sql, 0.2)[0].answer
    assert answer.ready
    assert answer.cells["v0"].to_pylist() == ["1", "2"]


@pytest.mark.parametrize(
    "measure",
    ["sum(nullif(price, 3))", "sum(hour(ts)) FILTER (shop <> 'd')", "nullif(count(*), 1)"],
)
def test_a_top_few_that_a_null_may_lead_says_what_it_waits_on(shop, last, measure):
    answer = last(translated(shop, TOP.format(measure)), 0.2)[0].answer
    assert not answer.ready
    assert "NULLS LAST" in answer.waiting_on
