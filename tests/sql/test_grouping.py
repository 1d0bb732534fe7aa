"""GROUPING() with no arguments takes the keys in their order, which a query's text must keep."""

import duckdb
import pytest

from foresum.engine import Engine
from foresum.sql.syntax.parse import parse, unparse

ROWS = "(VALUES (1, 2, 3)) AS t(a, b, c)"


@pytest.mark.parametrize(
    "keys",
    [
        "ROLLUP (a), ROLLUP (b), c",
        "ROLLUP (a), b, c",
        "GROUPING SETS (a, b), c",
        "ROLLUP (1), ROLLUP (y), CUBE (3)",
    ],
)
@pytest.mark.parametrize(
    ("item", "clause"),
    [
        ("GROUPING()", ""),
        ("1 + GROUPING_ID() AS g", "HAVING GROUPING() != 2"),
        ("(SELECT max(g) FROM (SELECT GROUPING() AS g FROM range(2) GROUP BY CUBE (range))) m", ""),
    ],
)
def test_it_is_the_same_once_written_out(keys, item, clause):
    engine, duck = Engine(), duckdb.connect()
    sql = f"SELECT a, b AS y, c, {item} FROM {ROWS} GROUP BY {keys} {clause} ORDER BY ALL"
    written = unparse(engine, parse(engine, sql))
    assert duck.sql(written).to_arrow_table() == duck.sql(sql).to_arrow_table()


@pytest.mark.parametrize(
    ("items", "keys"),
    [
        ("*", "ROLLUP (1, 2, 3)"),
        ("* EXCLUDE (c)", "a, ROLLUP (2)"),
        ("COLUMNS('a|b'), c", "ROLLUP (1, 2), c"),
        ("a, b", "GROUPING SETS ((b), (a, b), (1), ())"),
        ("a, b + 1", "GROUPING SETS ((b + 1), (A, 2), (1), ())"),
    ],
)
def test_a_position_may_be_a_stars_or_repeat_a_key(items, keys):
    engine, duck = Engine(), duckdb.connect()
    sql = f"SELECT {items}, GROUPING() AS g, count(*) FROM {ROWS} GROUP BY {keys} ORDER BY ALL"
    assert duck.sql(unparse(engine, parse(engine, sql))).fetchall() == duck.sql(sql).fetchall()
