"""A value is carried whole through stages, joins, stored tables and answers, or its job fails."""

import duckdb
import pytest

import foresum
from foresum.engine import Engine, literal
from foresum.model.arrow.crossing import as_stored
from foresum.model.errors import QueryError

VALUES = [
    "md5('a')::UUID",
    "'{\"a\": 1}'::JSON",
    "'10:00:00+05'::TIMETZ",
    "'0101'::BIT",
    "-123456789012345678901234567890123456789012345::BIGNUM",
    "170141183460469231731687303715884105727::HUGEINT",
    "170141183460469231731687303715884105727::UHUGEINT",
    "100::DECIMAL(38, 0)",
    "'a''s'::ENUM('b', 'a''s')",
    "to_hours(2562046) + INTERVAL 3 MONTH",
]
TOO_LARGE = {
    "to_hours(2562048)": "INTERVAL",
    "to_microseconds(-9223372036854775807)": "INTERVAL",
    "md5_number('us')": "UHUGEINT",
}
NESTINGS = [
    "{}",
    "[[{}, NULL], NULL]",
    "array_value({})",
    "{{'an \"odd\" BIT': {}, 'text': 'a, b', 'flag': true}}",
    "(1, {})",
    "map([1], [[{}]])",
    "union_value(it := {})",
]


def shown(value):
    return f"typeof({value}), ({value})::VARCHAR"


def rows(table):
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


@pytest.mark.parametrize("nesting", NESTINGS)
def test_stored_rows_have_their_types_and_values(nesting):
    engine = Engine()
    for value in map(nesting.format, VALUES):
        if "array_value" in value and "ENUM" in value:  # DuckDB refuses to read it back
            continue
        stored = as_stored(engine.query(f"SELECT {value} AS x, 1 AS y"))
        (streamed,) = engine.stream(f"SELECT {value} AS x, 1 AS y", 10)
        assert streamed.equals(stored)
        sql, expected = (
            f"SELECT {shown('x')} FROM t",
            duckdb.sql(f"SELECT {shown(value)}").fetchall(),
        )
        assert rows(engine.query(sql, t=stored)) == expected
        assert rows(engine.query(f" {sql}", t=stored)) == expected
        assert rows(next(engine.stream(sql, 10, t=stored))) == expected


@pytest.mark.parametrize("nesting", NESTINGS)
def test_a_stream_of_no_rows_has_its_types(nesting):
    engine, sql = Engine(), f"SELECT {nesting.format(VALUES[0])} AS x WHERE false"
    (streamed,) = engine.stream(sql, 10)
    assert streamed.equals(as_stored(engine.query(sql)))


def test_a_union_is_carried_in_an_answer_of_several_pages(db):
    sql = "SELECT union_value(it := range), repeat('x', 1 << 20) FROM range(40) ORDER BY range"
    assert db.submit(sql).result()[0].to_pylist() == list(range(40))


@pytest.mark.parametrize("nesting", NESTINGS)
@pytest.mark.parametrize("value", TOO_LARGE)
def test_a_value_that_arrow_cannot_hold_is_named(nesting, value):
    engine, sql = Engine(), f"SELECT {nesting.format(value)} AS x"
    for run in engine.query, lambda sql: list(engine.stream(sql, 10)):
        with pytest.raises(QueryError, match=f"cannot hold an? {TOO_LARGE[value]}"):
            run(sql)


def test_a_note_in_an_upload_is_only_ever_a_type():
    engine = Engine()
    table = as_stored(engine.query("SELECT md5('a')::UUID AS x"))
    field = table.field(0).with_metadata({"foresum.stored": "TEXT) || (SELECT 1"})
    with pytest.raises(QueryError):
        engine.query("SELECT x FROM t", t=table.set_column(0, field, table[0]))


def after_a_stage(value):
    """`x` is that value, in a way that only the rows can tell."""
    x = f"SELECT CASE WHEN count(*) > 0 THEN {value} END AS x FROM events"
    return f"SELECT {shown('x')}, n > 0 FROM ({x}), (SELECT max(price_micros) AS n FROM events)"


@pytest.mark.parametrize(
    "value", [*VALUES, *(f"[{x}]" for x in VALUES[2:4]), *list(TOO_LARGE)[::2]]
)
def test_a_stage_passes_it_on(db, value):
    expected = duckdb.sql(f"SELECT {shown(value)}, true").fetchall()
    assert rows(db.submit(after_a_stage(value)).result()) == expected


def test_a_made_table_keeps_it(db):
    items = ", ".join(f"{value} AS c{i}" for i, value in enumerate(VALUES))
    db.submit(f"CREATE TABLE typed AS SELECT {items}, sum(1) AS total FROM events").result()
    each = ", ".join(shown(f"c{i}") for i in range(len(VALUES)))
    expected = duckdb.sql(f"SELECT {each}, 'HUGEINT' FROM (SELECT {items})").fetchall()
    assert rows(db.submit(f"SELECT {each}, typeof(total) FROM typed").result()) == expected
    joined = f"SELECT {each}, typeof(total) FROM events, typed GROUP BY ALL"
    assert rows(db.submit(joined).result()) == expected
    db.submit("DROP TABLE typed").result()


def test_a_variant_stays_what_it_is(db):
    groups = "SELECT (price_micros >= 0)::VARIANT AS v, max(7::VARIANT) AS top FROM events"
    groups += " WHERE price_micros >= 0 GROUP BY 1"
    db.submit(f"CREATE TABLE varied AS {groups}").result()
    for source in ("varied", f"({groups})", f"({groups} UNION ALL FROM varied LIMIT 1)"):
        sql = f"SELECT v::VARCHAR, top::VARCHAR, top = 7::VARIANT FROM {source}"
        assert rows(db.submit(sql).result()) == [("true", "7", True)]
    db.submit("DROP TABLE varied").result()


def test_a_small_table_keeps_it_in_a_join(db, tmp_path):
    path, id = literal(str(tmp_path / "keys.parquet")), "0CC175B9-C0F1-B6A8-31C3-99E269772661"
    duckdb.sql(f"COPY (SELECT md5('a')::UUID AS id, '[1]'::JSON AS doc) TO {path}")
    table = db.add_table("small_keys", tmp_path / "keys.parquet", samples=False)
    sql = f"SELECT to_json([doc])::TEXT FROM events, small_keys k WHERE k.id = '{id}' GROUP BY 1"
    assert rows(db.submit(sql).result()) == [("[[1]]",)]
    table.drop()


def test_an_answer_has_it_whole_or_fails(db):
    sql = "SELECT max(CASE WHEN price_micros >= 0 THEN {} END) FROM events"
    for value, text in (
        ("'10:00:00+02'::TIMETZ", "10:00:00+02"),
        ("'01'::BIT", "01"),
        ("7::BIGNUM", "7"),
    ):
        assert rows(db.submit(sql.format(value)).result()) == [(text,)]
    for value, kind in TOO_LARGE.items():
        with pytest.raises(foresum.Error, match=f"cannot hold an? {kind}"):
            db.submit(sql.format(value)).result()
