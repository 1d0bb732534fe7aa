"""Early answers that are made of several stages' estimates."""

import itertools
import math

import numpy as np
import pyarrow as pa
import pytest
from msgspec import structs

from foresum.compiler import compile_query
from foresum.compiler.stages.cutter import cut_up
from foresum.engine import Engine
from foresum.estimate.composing import StageAnswer, Unbounded, compose, demands_of
from foresum.model.job import Request
from foresum.model.snapshot import Answer
from foresum.model.table import Column, Layout
from foresum.planner.composite import scripts
from tests.waiting import eventually

ENGINE = Engine()
DAYS = {"days": pa.table({"k": ["x", "y", "z"], "weight": [2, -3, 5]})}


def part(rows, unseen=0.0, headline=None):
    """`rows` has each key's estimate, and its two bounds."""
    values = np.array(list(rows.values()), float).reshape(-1, 3).T
    cells = {"v0": pa.array(rows, pa.string())} | dict(
        zip(("v1", "lo1", "hi1"), values, strict=True)
    )
    headline = list(range(len(rows))) if headline is None else headline
    return StageAnswer(Answer(pa.table(cells), headline, True, unseen=unseen), [1])


def named(sql):
    return f"WITH a(k, m) AS (FROM sa), b(k, m) AS (FROM sb) {sql}"


def printed(sql):
    """The query over the stages, as a job would hand it to the composer."""
    stage = pa.table({"v0": ["x"], "v1": [0.0]})
    return cut_up(ENGINE, Request(named(sql)), {}, DAYS | {"sa": stage, "sb": stage}, {}, 0).rough


def answer(sql, a, b, **options):
    names = [f"c{i}" for i in range(9)]
    return compose(ENGINE, printed(sql), DAYS, {"sa": a, "sb": b}, Request("", **options), names)


A = {"x": (100, 99, 101), "y": (10, 9.9, 10.1)}
B = {"x": (50, 49.5, 50.5), "y": (-2, -3, 1)}


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT k, a.m / b.m AS r, r - 1, a.m * b.m, greatest(a.m, b.m) FROM a JOIN b USING (k)",
        "SELECT *, round(a.m - b.m, 1) FROM a JOIN b ON a.k = b.k",
        "SELECT k, weight * coalesce(m, 0) FROM days LEFT JOIN b USING (k)",
        "SELECT k, CASE WHEN m > 0 THEN m ELSE -m END::INTEGER FROM b",
        "SELECT 'a' || k, m FROM a UNION ALL SELECT 'b' || k, -m FROM b UNION ALL FROM days",
        "SELECT k, sum(m) / 2 FROM (FROM a UNION ALL FROM b) GROUP BY k",
        "SELECT k, m / (SELECT m FROM a WHERE k = 'x') FROM b",
    ],
)
def test_bounds_hold_wherever_the_stages_bounds_do(sql):
    cells = answer(sql, part(A), part(B)).cells
    found = {row["v0"]: row for row in cells.to_pylist()}
    measures = [name[2:] for name in cells.column_names if name.startswith("lo")]
    assert any(row[f"lo{i}"] is not None for row in found.values() for i in measures)
    for values in itertools.product(*A.values(), *B.values()):
        truths = [
            pa.table({"v0": ["x", "y"], "v1": np.array(v, float)}) for v in (values[:2], values[2:])
        ]
        exact = ENGINE.query(named(sql), sa=truths[0], sb=truths[1], **DAYS)
        for key, *row in zip(*(column.to_pylist() for column in exact.columns), strict=True):
            for i in measures:
                low, high = found[key][f"lo{i}"], found[key][f"hi{i}"]
                assert low is None or low <= row[int(i) - 1]
                assert high is None or row[int(i) - 1] <= high


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT k FROM a WHERE m > 5 UNION ALL SELECT k FROM b",
        "SELECT a.k, a.m FROM a JOIN b ON a.m < b.m",
        "SELECT * FROM a JOIN b USING (m)",
        "SELECT * FROM a NATURAL JOIN b",
        "SELECT * FROM a ANTI JOIN b USING (k)",
        "SELECT k, m * 2 AS twice FROM a JOIN days USING (k) WHERE twice > 5",
        "SELECT k, m FROM a WHERE k IN (SELECT k FROM b)",
        "SELECT k, a.m / b.m AS r FROM a JOIN b USING (k) ORDER BY r LIMIT 1",
        "SELECT k, m, row_number() OVER (ORDER BY k) FROM a",
        "SELECT k, (SELECT max(weight) FROM days WHERE weight < m) FROM a",
        "SELECT k, a FROM a",
        "SELECT m, sum(m) FROM a GROUP BY ALL",
        "SELECT count(*), max(m) FROM a",
        "FROM a UNION FROM b",
        "SELECT k, m FROM a WHERE COLUMNS('m') > 5",
        "SELECT k, m FROM a WHERE COLUMNS('m') IN (SELECT weight FROM days)",
        "SELECT k, m FROM a WHERE greatest(*COLUMNS(lambda c: c <> 'k')) > 5",
        "SELECT k, m IN (SELECT weight FROM days) FROM a",
        "SELECT k, m FROM a WHERE a::TEXT > '5'",
        "SELECT k, m FROM a, (SELECT m * 2 AS twice) WHERE twice > 5",
        "SELECT k, m, copy FROM a, unnest([m]) AS copies(copy)",
        "SELECT k, m FROM a, range(m::INTEGER)",
        "SELECT k, m FROM (SELECT k, m, unnest(range(m::INTEGER)) FROM a)",
        "SELECT m, s.* FROM (SELECT m, {'x': m} AS s FROM a)",
        'SELECT k, (SELECT "a ""b""") FROM a AS z(k, "a ""b""")',
        "SELECT k, ({'x': m}).x FROM a",
    ],
)
def test_there_are_none_where_an_estimate_decides_the_rows(sql):
    with pytest.raises(Unbounded):
        demands_of(ENGINE, printed(sql), DAYS, {"sa": part({}), "sb": part({})})


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT k, m FROM a WHERE EXISTS (SELECT * FROM days WHERE days.k = 'x')",
        "SELECT k, m FROM a WHERE k IN (SELECT COLUMNS('k') FROM days)",
        "SELECT unnest({'x': k, 'y': 0}), m FROM a",
        "SELECT k, m FROM a WHERE k IN (SELECT k FROM days)",
        "SELECT k, a.m FROM a, (SELECT max(weight) AS m FROM days)",
        "SELECT k, m FROM a, (SELECT upper(k) AS big) WHERE big = 'X'",
        "SELECT k, m, unnest([1, 2]) FROM a WHERE upper(k) = 'X'",
    ],
)
def test_stars_and_lateral_joins_that_touch_no_estimate_are_ready(sql):
    assert answer(sql, part(A), part(B)).ready


def doubted(rows):
    """Its first row may yet leave."""
    return StageAnswer(structs.replace(part(rows).answer, in_doubt=[0]), [1])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT (SELECT m FROM b) / 2",
        "SELECT k, m / (SELECT m FROM b) FROM a",
        "SELECT k, a.m + coalesce(b.m, 0) FROM a LEFT JOIN b USING (k)",
        "SELECT k, a.m + coalesce(b.m, 0) FROM b RIGHT JOIN a USING (k)",
        "SELECT k, a.m + coalesce(b.m, 0) FROM b FULL JOIN a USING (k)",
        "SELECT k, a.m * (b.k IS NULL)::INTEGER FROM a LEFT JOIN b USING (k)",
        "SELECT k, coalesce(m, 0) FROM days AS d LEFT JOIN (b JOIN days USING (k)) USING (k)",
        "SELECT a.k, a.m / b.m FROM a, b",
        "SELECT a.k, a.m FROM a JOIN b ON a.k = b.k OR a.k < b.k",
        "SELECT d.k, b.m FROM b JOIN a USING (k), days AS d",
        "SELECT k, b.m FROM a JOIN days USING (k), b",
        "SELECT 'best', a.m FROM a JOIN b USING (k)",
        "SELECT 'best', m FROM b UNION ALL FROM a",
        "SELECT k, x * 2 FROM (SELECT a.k, b.m AS x FROM a, b)",
        "SELECT 'best', x FROM (SELECT k, m AS x FROM b)",
    ],
)
def test_a_value_that_may_outlast_a_doubtful_row_has_no_bounds(sql):
    a, b = part({"x": A["x"]}), {"x": B["x"]}
    found = answer(sql, a, doubted(b), error=0.1)
    last = max(name for name in found.cells.column_names if name.startswith("hi"))
    assert found.in_doubt and (found.ready, found.unseen) == (False, None)
    assert all(found.cells[last][row].as_py() is None for row in found.in_doubt)
    assert answer(sql, a, part(b), error=0.1).ready


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT k, m / (SELECT m FROM a) FROM b",
        "SELECT b.*, b.m / a.m FROM a, b",
        "SELECT * FROM b JOIN days USING (k)",
        "SELECT k, a.m / b.m FROM b LEFT JOIN a USING (k)",
        "SELECT a.k, a.m / b.m FROM a JOIN b USING (k)",
        "SELECT a.k, a.m / b.m FROM a JOIN b ON a.k = b.k",
        "SELECT days.k AS day, m FROM days, b WHERE b.k = days.k AND weight > 0",
        "FROM b UNION ALL FROM a",
    ],
)
def test_a_doubtful_row_that_would_leave_with_its_key_keeps_its_bounds(sql):
    a, b = part({"x": A["x"]}), doubted({"x": B["x"]})
    found = answer(sql, a, b, error=0.1)
    assert (found.in_doubt, found.ready) == ([0], True)
    assert not answer(sql, a, b._replace(shows_keys=False), error=0.1).ready


@pytest.mark.parametrize(("keys", "is_ready"), [("k", True), ("k, j", False)])
def test_a_doubtful_row_is_known_only_by_all_the_keys_of_its_stage(keys, is_ready):
    sql = (
        f"SELECT k, m / (SELECT avg(v) FROM t) AS x "
        f"FROM (SELECT k, avg(v) AS m FROM t GROUP BY {keys} ORDER BY sum(j) LIMIT 1)"
    )
    columns = Column("k", "VARCHAR"), Column("j", "INTEGER"), Column("v", "DOUBLE")
    layout = Layout("parquet", columns)
    question = scripts.Question(Request(sql), 0.0, {"t": layout}, {})
    stage_plan = scripts.plan_stages(ENGINE, question, {})
    total = StageAnswer(Answer(pa.table({"v0": [2.0], "lo0": [2.0], "hi0": [2.0]}), [0], True), [0])
    stages = zip(stage_plan.script.stages, stage_plan.plans, strict=True)
    parts = {stage.name: doubted({"x": B["x"]}) if plan.keys else total for stage, plan in stages}
    assert scripts.early_answer(ENGINE, question, stage_plan, {}, parts).ready == is_ready


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT a.j, a.m / b.m FROM g a, g b WHERE a.j = b.j + 1",
        "SELECT j, m / (SELECT m FROM g WHERE j = 0) FROM g",
        "SELECT j, m / (SELECT max(i) FROM range(9) r(i)) FROM g",
        "SELECT (SELECT m FROM g WHERE j = 1) / (SELECT m FROM g WHERE j = 0)",
    ],
)
def test_groups_that_are_used_again_keep_their_early_answers(sql):
    layout = Layout("parquet", (Column("j", "INTEGER"), Column("v", "DOUBLE")))
    request = Request(f"WITH g AS (SELECT j, sum(v) AS m FROM t GROUP BY j) {sql}")
    assert scripts.plan_stages(ENGINE, scripts.Question(request, 0.0, {"t": layout}, {}), {}).early


def test_a_stage_has_the_plan_that_it_would_have_as_a_job():
    def plans(sql):
        question = scripts.Question(Request(sql), 0.0, {"t": layout}, {})
        return scripts.plan_stages(ENGINE, question, {}).plans

    layout = Layout("parquet", (Column("j", "INTEGER"), Column("ts", "TIMESTAMP")))
    where = "ts >= DATE '2026-01-01' AND j + 1 BETWEEN 2 AND 3.5"
    alone = compile_query(
        ENGINE, Request(f"SELECT sum(j / 2) FROM t WHERE {where}"), "t", layout, {}, 0
    )
    first, last = plans(
        f"SELECT count(*) FROM t o WHERE j > (SELECT sum(j / 2) FROM t WHERE j = o.j AND {where})"
    )
    assert (first.filter, first.aggregates) == (alone.filter, alone.aggregates)
    assert last.joins.startswith("LEFT JOIN") and "SELECT" not in last.filter


def test_the_misses_are_shared_among_the_estimates_in_a_value():
    def cells(sql):
        return demands_of(ENGINE, printed(sql), DAYS, {"sa": part({}), "sb": part({})}).cells

    assert cells("FROM a UNION ALL FROM b") == 1
    assert cells("SELECT (a.m - b.m) / b.m FROM a JOIN b USING (k)") == 2
    assert cells("SELECT k, sum(m) FROM (FROM a UNION ALL FROM b UNION ALL FROM a) GROUP BY k") == 3


def test_a_row_that_a_stage_may_yet_find_leaves_bounds_open():
    sql = "SELECT k, coalesce(m, 0) FROM days LEFT JOIN a USING (k) ORDER BY k"
    unsure, sure = (answer(sql, part(A, unseen), part(B)) for unseen in (0.001, 0.0))
    assert (unsure.cells["hi1"][2].as_py(), unsure.in_doubt, unsure.ready) == (None, [2], False)
    assert (sure.cells["hi1"][2].as_py(), sure.in_doubt, sure.ready) == (0, [], True)


def test_it_is_not_ready_while_a_join_may_lack_a_headline_row():
    sql = "SELECT k, a.m + b.m FROM a JOIN b USING (k)"
    only_x = {"x": B["x"]}
    assert not answer(sql, part(A), part(only_x, unseen=0.001)).ready
    assert answer(sql, part(A, headline=[0]), part(only_x, unseen=0.001)).ready
    assert answer(sql, part(A), part(only_x)).ready


def test_a_filter_makes_headline_rows_of_those_that_it_leaves():
    found = answer("SELECT k, m FROM b WHERE k = 'y'", part(A), part(B, headline=[0]))
    assert (found.headline, found.ready) == ([0], False)


def test_a_total_of_many_estimates_has_no_bounds():
    cells = answer("SELECT sum(m) FROM a", part(A), part(B)).cells
    assert cells.to_pylist() == [{"v0": 110, "lo0": None, "hi0": None}]


@pytest.mark.parametrize(
    "sql",
    [
        "WITH a AS (SELECT won, count(*) AS n FROM events GROUP BY 1), "
        "b AS (SELECT won, count(*) AS n FROM older GROUP BY 1) "
        "SELECT won, a.n / b.n AS x FROM a JOIN b USING (won)",
        "SELECT 'a' AS k, sum(latency_ms) AS x FROM events UNION ALL "
        "SELECT 'b', sum(latency_ms) FROM older WHERE won",
        "SELECT format, count(*) / (SELECT count(*) FROM events WHERE won) AS x "
        "FROM events GROUP BY 1",
        "SELECT day::DATE::TEXT, coalesce(n, 0) AS x "
        "FROM range(DATE '2026-10-30', DATE '2026-11-03', INTERVAL 1 DAY) AS days(day) "
        "LEFT JOIN (SELECT ts::DATE AS day, count(*) AS n FROM events "
        "GROUP BY 1) USING (day)",
        "SELECT format, count(*) AS x FROM (FROM events UNION ALL FROM older) GROUP BY 1",
        "SELECT device, count(*) AS x FROM events WHERE latency_ms > "
        "(SELECT min(latency_ms) FROM older) GROUP BY 1",
    ],
)
def test_a_job_is_ready_early_with_bounds_that_can_be_verified(db, duck, hold, sql):
    hold(*[2] if "min(" in sql else [1, 2])
    job = db.submit(sql, error=0.8, confidence=0.999, stop_when_ready=True)
    snapshot, truth = job.wait_ready(60), dict(duck.sql(sql).fetchall())
    assert not snapshot.exact
    assert snapshot.confidence == 0.999
    assert snapshot.chunks.sampled
    rows = zip(
        *(part.to_pylist() for part in (snapshot.values[0], snapshot.low[0], snapshot.high[0])),
        strict=True,
    )
    assert all(low <= truth[key] <= (math.inf if high is None else high) for key, low, high in rows)
    assert job.verify(snapshot.version) == []
    list(job.snapshots(timeout=120))
    assert job.progress.state == "stopped"


def test_stages_are_narrowed_until_their_difference_is_ready(db, hold):
    """Each count is ready from its samples, and the difference, which is small, is not."""
    hold(1, 2)
    counts = (f"(SELECT count(*) FROM events WHERE latency_ms > {least})" for least in (30, 31))
    job = db.submit(f"SELECT {' - '.join(counts)} AS x", error=0.5, reuse=False)
    first = next(job.snapshots(timeout=120))
    eventually(lambda: any("resumed" in event.text for event in job.log()))
    assert not first.ready
    hold()
    last = job.wait_exact(120)
    assert all(stage.request.error < 0.2 for stage in last.manifest.stages)
    assert job.verify(first.version) == []
