"""An interrupt may land anywhere in a call, and leaves the engine as it should be."""

import gc
import threading
from contextlib import suppress

import duckdb
import pyarrow as pa
import pytest

from foresum.engine import Engine, literal
from foresum.model.arrow.crossing import STORED
from foresum.model.errors import QueryError


def test_interrupts_leave_no_table_behind_and_no_wrong_time_zone():
    engine, is_done = Engine(), threading.Event()

    def pester():
        while not is_done.wait(0.0005):
            engine.interrupt()

    thread = threading.Thread(target=pester)
    thread.start()
    try:
        for number in range(300):
            with suppress(QueryError):
                engine.use_time_zone("Asia/Tokyo" if number % 2 else "UTC")
                engine.query("SELECT 1", **{f"t{number}": pa.table({"x": [1]})})
    finally:
        is_done.set()
        thread.join()
    engine.use_time_zone("UTC")
    assert engine.query("SELECT current_setting('TimeZone')")[0].to_pylist() == ["UTC"]
    assert len(engine.query("FROM duckdb_views() WHERE NOT internal")) == 0


def test_a_stream_lets_other_queries_run_and_keeps_the_class_of_a_late_error():
    engine = Engine()
    sql = "SELECT (CASE WHEN i < 900000 THEN i::VARCHAR ELSE 'x' END)::INT FROM range(1000000) r(i)"
    rows = 0
    with pytest.raises(QueryError) as failure:
        for piece in engine.stream(sql, 100_000):
            rows += engine.query("SELECT count(*) FROM piece", piece=piece)[0][0].as_py()
    assert rows > 0 and isinstance(failure.value.__cause__, duckdb.ConversionException)


def test_a_stream_has_the_mended_times_and_ignores_page_indexes():
    engine = Engine()
    engine.use_time_zone("Europe/Paris")
    (rows,) = engine.stream(
        "SELECT epoch(date_trunc('hour', TIMESTAMPTZ '2024-10-27 00:40Z')) % 86400, "
        "year(whole_micros('2024-12-31 23:59:59.999999999'::TIMESTAMP_NS)), "
        "current_setting('parquet_use_page_index')",
        10,
    )
    assert [column[0].as_py() for column in rows.columns] == [0, 2024, False]


def test_only_new_questions_are_asked_and_each_time_zone_has_its_own(monkeypatch):
    def recall(*questions):
        def ask(new):
            asked.extend(questions[place] for place in new)
            return [questions[place].upper() for place in new]

        return db.recall(questions, ask)

    db, asked = Engine(), []
    assert [recall("a", "b"), recall("c", "a")] == [["A", "B"], ["C", "A"]]
    db.use_time_zone("Asia/Tokyo")
    recall("a")
    monkeypatch.setattr("foresum.engine.REMEMBERED_BYTES", 0)
    assert (recall("a"), asked) == (["A"], list("abcaa"))


def test_a_query_gives_the_same_whether_it_is_bound_once_or_twice():
    quick, plain = Engine(), Engine()
    assert quick._binds_once, "DuckDB has changed, and small queries now cost twice as much"
    plain._binds_once = False
    sql = "SELECT k, sum(x) AS s, [x] AS l, 'a?$1' AS t FROM rows GROUP BY k, x ORDER BY x"
    rows = pa.table({"k": ["a", None], "x": [1, 2]})
    assert quick.query(sql, rows=rows) == plain.query(sql, rows=rows)
    for text in (sql, "SELECT k, k, NULL, NULL AS n, [] AS e, 1 + 1 FROM rows"):
        assert quick.describe(text, rows=rows) == plain.describe(text, rows=rows)


def test_a_small_table_needs_no_view_even_when_confined_and_is_not_kept(tmp_path, monkeypatch):
    engine, held = Engine(), pa.total_allocated_bytes()
    engine.confine(tmp_path)
    rows = pa.table({"x": range(1000)})
    with pytest.raises(QueryError, match="LINE 1: SELECT y FROM rows"):
        engine.query("SELECT y FROM rows", rows=rows)
    monkeypatch.setattr(engine, "_unregister", None)
    sql = "SELECT count(*) AS n FROM rows JOIN rows AS again USING (x)"
    assert engine.query(sql, rows=rows).to_pylist() == [{"n": 1000}]
    del rows
    engine.query("SELECT 1")
    gc.collect()
    assert pa.total_allocated_bytes() <= held


def test_a_long_enum_is_not_parsed_and_is_not_left_behind():
    names = ["it's, ')", "", "a\nb", *(f"n{n}" for n in range(5000))]
    kind = f"ENUM({', '.join(map(literal, names))})"
    schema = pa.schema([pa.field("x", pa.string(), metadata={STORED: kind})])
    tables = {"a": pa.table([["n10", ""]], schema=schema), "b": pa.table([["n9"]], schema=schema)}
    engine = Engine()
    assert engine.describe("FROM a UNION ALL FROM b", **tables)[0].type == kind
    higher = engine.query(f"FROM a, b SELECT a.x WHERE a.x > b.x AND a.x > 'n9'::{kind}", **tables)
    assert higher[0].to_pylist() == ["n10"]
    assert next(engine.stream("FROM a ORDER BY x", 9, **tables))[0].to_pylist() == ["", "n10"]
    spelt = engine.query("FROM duckdb_views() SELECT length(sql) WHERE view_name = 'a'", **tables)
    assert spelt[0][0].as_py() < 1000
    for listed in "duckdb_types()", "duckdb_views()":
        assert not len(engine.query(f"FROM {listed} SELECT 1 WHERE NOT internal"))


def test_a_file_in_a_new_folder_leaves_a_task_its_predicate_and_its_join_order(tmp_path):
    engine = Engine()
    engine.confine(tmp_path / "scratch")
    engine.warm()
    is_odd = lambda x: pa.array(x.to_numpy() % 2 == 1)  # noqa: E731

    def task():
        with engine.with_predicate("is_odd", "BIGINT", is_odd), engine.keeping_join_order():
            engine.allow([tmp_path / "day=2" / "0.parquet"])
            assert engine.text("count(*) FROM range(9) WHERE is_odd(range)") == "4"
            assert engine.text("current_setting('disabled_optimizers')") == "join_order"

    engine.perform(task)
    engine.limit_memory(100)
    assert engine.text("current_setting('disabled_optimizers')") == ""
