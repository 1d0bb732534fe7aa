"""Values of no stated type, as node-postgres and pg8000 send them, select Postgres's rows."""

from decimal import Decimal

import pytest
from psycopg import errors

DAY = "2026-01-01T00:00:00.000+09:00"
COLUMNS = "id numeric(38, 0), n numeric(12, 2), i int, r real, day date, ts timestamp, b bytea"
ROW = r"12345678901234567891, 10.10, 3, 0.1, '2026-01-01', '2026-01-01', '\x4142'"


def test_each_takes_the_type_of_its_other_operand(pg):
    pg.execute(f"CREATE TABLE t ({COLUMNS}, l numeric(8, 2)[], s text)")
    pg.execute(f"INSERT INTO t VALUES ({ROW}, '{{1.5,2}}', 'a,b')")
    for where, value in (
        ("n - {} = 0.10", "10"),
        ("{} - n = 0.2", "10.3"),
        ("n * {} + i * {} = 131", "10"),
        ("id %% {} = 1", "10"),
        ("mod(id, {}) = 1", "10"),
        ("r - {} = 0", "0.1"),
        ("ts + {} = '2026-01-01 00:00:10'", "10"),
        ("day = ANY({})", f'{{"{DAY}"}}'),
        ("ts = ANY({})", f'{{"{DAY}"}}'),
        ("ts = ANY({}::timestamp[])", f'{{"{DAY}"}}'),
        ("NOT day <> ALL({})", f'{{"{DAY}"}}'),
        ("r = ANY({})", "{0.1}"),
        ("b = ANY({})", r'{"\\x4142"}'),
        ("b = ANY({}::bytea[])", r'{"\\x4142"}'),
        ("s = ANY({})", r"{a\,b}"),
    ):
        sql, marks = "SELECT count(*) FROM t WHERE ", where.count("{}")
        assert pg.execute(sql + where.replace("{}", "%s"), [value] * marks).fetchone() == (1,), (
            where
        )
        quoted = where.replace("{}", f"'{value}'").replace("%%", "%")
        if "({})" not in where:  # a quoted array needs a cast
            assert pg.execute(sql + quoted).fetchone() == (1,), quoted
    assert pg.execute("SELECT count(*) FROM t WHERE l = %s", ["{1.5,2}"]).fetchone() == (1,)
    with pytest.raises(errors.FeatureNotSupported, match="cast"):
        pg.execute("DELETE FROM t WHERE l <> '{1.5,2}'")
    assert pg.execute("DELETE FROM t WHERE n - %s < 0.10", ["10"]).rowcount == 0
    for value in "10", "1":  # its column keeps its name
        found = pg.execute("SELECT n - %s FROM t", [value], prepare=True).fetchone()
        assert found == (Decimal("10.10") - int(value),)


@pytest.mark.parametrize("sql", ["CAST('90' AS interval minute)", "'{1}'::interval day[]"])
def test_the_unit_in_an_intervals_type_is_not_ignored(pg, sql):
    with pytest.raises(errors.FeatureNotSupported, match="unit"):
        pg.execute(f"SELECT {sql}")
