"""Size, destination and owner do not change a query's rows or columns."""

from contextlib import ExitStack, closing
from itertools import count
from unittest.mock import AsyncMock, Mock

import duckdb
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import foresum
from foresum.engine import Engine
from foresum.executors import Executors
from foresum.model.config import Config, Limits
from foresum.model.errors import Fenced, NeedsRows, QueryError
from foresum.model.job import Job, Request
from foresum.model.messages.control import Start
from foresum.planner.composite import routes, routing
from foresum.planner.composite.graphs import PinnedTable
from foresum.planner.composite.routes import Graph, Leaf, Query, Stages, choose, nothing_more
from foresum.planner.process.server import PlannerProcess
from foresum.tables import survey_here
from tests.sql.messy import difference

ROWS = """SELECT i AS id, (hash(i) % 7)::INT AS slot, (hash(-i) % 1000000)::INT AS price,
    i % 5 AS _place, md5(i::TEXT) AS note FROM range({}, {}) r(i)"""
NUMBERS = count()


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("routes")


@pytest.fixture(scope="module")
def duck(root):
    duck = duckdb.connect(config={"threads": 1})
    for name, size in {"large": 100_000, "small": 4000}.items():
        (root / name).mkdir()
        for n in range(2):
            duck.sql(ROWS.format(n * size, (n + 1) * size)).to_parquet(f"{root}/{name}/{n}.parquet")
        duck.execute(f"CREATE TABLE {name} AS FROM '{root}/{name}/*.parquet'")
    return duck


@pytest.fixture(scope="module")
def db(root, duck):
    options = {"planners": 1, "limits": Limits(lookup_mb=1), "outputs": [root / "out"]}
    with foresum.LocalCluster(workers=2, **options) as cluster, foresum.connect(cluster.url) as db:
        for name in ("large", "small"):
            db.add_table(name, root / name, samples=False)
        yield db


def check(db, duck, sql):
    job = db.submit(sql)
    assert not difference(job.result(120), duck.sql(sql).to_arrow_table(), False)
    return job


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT price, lag(price) OVER () AS before FROM small",
        "SELECT price FROM small LIMIT 4",
        "SELECT price FROM large LIMIT 100000000 OFFSET 199990",
        "SELECT note, price FROM large LIMIT 60000 OFFSET 70000",
        "SELECT price FROM large WHERE price < 0 LIMIT 4",
        "SELECT max(price) AS most FROM (FROM large LIMIT 10)",
        "(SELECT price FROM large LIMIT 2) UNION ALL (SELECT price FROM small LIMIT 2)",
        "SELECT sum(sum(price / 7)) OVER (ORDER BY id % 900) AS run FROM large GROUP BY id % 900"
        " ORDER BY 1",
        "SELECT a.id, b.price FROM small a ASOF RIGHT JOIN small b USING (slot, id) ORDER BY ALL",
        "PIVOT large ON slot USING max(price) GROUP BY _place ORDER BY _place",
        "SELECT price, repeat(note, 8) AS long FROM large OFFSET 9",
        "SELECT slot, max(x) AS x FROM large JOIN (SELECT id, var_pop(price / 7) OVER (ORDER BY id)"
        " AS x FROM small) USING (id) GROUP BY 1 ORDER BY 1",
    ],
)
def test_a_copy_writes_the_rows_of_its_query(db, root, sql):
    db.submit(f"COPY ({sql}) TO '{(out := root / 'out' / str(next(NUMBERS)))}'").result(120)
    assert pq.read_table(out).to_pydict() == db.submit(sql).result(120).to_pydict()


def test_a_copy_too_large_for_its_coordinator_to_hold_writes_the_rows_of_its_query(duck, root):
    """It has 140 MB, and its coordinator holds 128."""
    rows = "SELECT lag(price) OVER () AS before, repeat(note, 550) AS long FROM small"
    options = {"limits": Limits(planner_memory_mb=512), "outputs": [root / "out"]}
    with foresum.LocalCluster(workers=1, planners=1, **options) as cluster:
        db = foresum.connect(cluster.url)
        db.add_table("small", root / "small", samples=False)
        db.submit(f"COPY ({rows}) TO '{root}/out/long'").result(120)
    written = pq.read_table(root / "out/long", columns=["before"])
    assert written.to_pydict() == duck.sql(rows).select("before").to_arrow_table().to_pydict()


def test_the_rows_of_each_of_many_partitions_are_in_order(db, root):
    sql = "SELECT id, price % 300 AS part FROM small ORDER BY id DESC"
    db.submit(f"COPY ({sql}) TO '{root}/out/parts' (PARTITION_BY (part))").result(120)
    files = [pq.read_table(path)["id"].to_pylist() for path in root.glob("out/parts/*/*.parquet")]
    assert sum(map(len, files)) == 8000
    assert all(ids == sorted(ids, reverse=True) for ids in files)


def test_a_limit_that_outgrows_its_stage_keeps_its_rows(db, duck):
    first = "SELECT price, note FROM large LIMIT 120000"
    job = check(db, duck, f"SELECT sum(id) AS n FROM large JOIN ({first}) USING (price, note)")
    assert job.snapshot().manifest.fragments


@pytest.mark.parametrize("is_adopted", [False, True])
async def test_a_small_tables_rows_are_asked_for_whoever_starts_the_job(root, duck, is_adopted):
    table = survey_here(engine := Engine(), "small", str(root / "small"))
    process = PlannerProcess(Config(()), Mock())
    process.load = AsyncMock(return_value=(table, None))
    process._graphs.start = Mock()

    async def compile(_key, _user, function, args, *_):
        return function(engine, *args)

    process.compile, request = compile, Request("SELECT lag(price) OVER (ORDER BY id) FROM small")
    job = Job("job", "ann", 0.0, request, "version", None)
    with pytest.raises(NeedsRows):
        await process._start(None, Start(job, 2, is_adopted=is_adopted))
    started = await process._start(None, Start(replace(job, whole=""), 2, is_adopted=is_adopted))
    assert started.route == "graph" and process._graphs.start.called


def test_a_job_keeps_its_route_wherever_another_could_serve(db, root):
    by_slot = "(SELECT slot, sum(price) AS n FROM large GROUP BY 1)"
    stages = f"SELECT (SELECT count(*) FROM large) / max(n) FROM {by_slot}"
    kinds = {f"FROM {by_slot}": "leaf", stages: "stages"}
    kinds["SELECT count(*) FROM large JOIN large b USING (id)"] = "graph"
    assert {sql: db.submit(sql).compiled().job.route for sql in kinds} == kinds

    pinned = PinnedTable("v", survey_here(engine := Engine(), "large", str(root / "large")), None)
    for sql, had, kind in [
        (f"FROM {by_slot}", "stages", Stages),
        (f"FROM {by_slot}", "graph", Graph),
        (stages, "graph", Graph),
        (stages, "leaf", Stages),
    ]:
        job = Job("job", "ann", 0.0, Request(sql), "v", None, route=had)
        query = Query(job, [pinned], {}, 1, Config(()).tuning.planner)
        assert isinstance(choose(engine, query, nothing_more), kind)


RATIO = "SELECT (SELECT count(*) FROM large) / (SELECT sum(price) FROM large WHERE slot = 1)"


def _spin(*_):
    while True:
        pass


@pytest.mark.parametrize(
    ("tried", "sql", "kind"),
    [
        ((routes, "repeats_much"), "SELECT sum(price) FROM large", Leaf),
        ((routing, "has_bulky_result"), RATIO, Stages),
        ((routes, "plan_of"), "SELECT sum(price) FROM large", None),
    ],
)
async def test_a_query_keeps_its_route_if_the_try_at_a_better_one_runs_out_of_cpu(
    root, duck, tmp_path, monkeypatch, tried, sql, kind
):
    monkeypatch.setattr(*tried, _spin)
    config = Config((), limits=Limits(compile_seconds=1.0))
    pinned = PinnedTable("v", survey_here(Engine(), "large", str(root / "large")), None)
    job = Job("job", "ann", 0.0, Request(sql), "v", None)
    query = Query(job, [pinned], {}, 1, config.tuning.planner)
    with closing(Executors(tmp_path, 1024, 512)) as executors:
        choosing = PlannerProcess(config, executors)._route("", query, nothing_more)
        if kind:
            assert isinstance(await choosing, kind)
        else:
            with pytest.raises(QueryError, match="over the limit of 1 s while compiling"):
                await choosing


async def test_a_job_may_begin_again_as_fragments_before_its_first_start_has_returned():
    process = PlannerProcess(Config(()), Mock())
    with ExitStack() as again:
        with process._compiling("job/1"):
            require_wanted = again.enter_context(process._compiling("job/1"))
        require_wanted()
        process.stop("job", 1)
        with pytest.raises(Fenced):
            require_wanted()


def test_a_job_that_outgrows_its_stages_keeps_their_measures(db, duck):
    ids = "SELECT id FROM large GROUP BY id HAVING sum(price) > {}"
    sql = f"SELECT slot, median(price) FROM large WHERE id + 1 IN ({ids}) GROUP BY slot"
    few, many = (check(db, duck, sql.format(n)).snapshot().manifest for n in (999_000, 0))
    assert many.fragments and not few.fragments
    assert few.measures == many.measures == [1]


def test_a_small_table_gives_the_measures_of_a_large_one(db, duck):
    rows = "SELECT price - lag(price) OVER (PARTITION BY id ORDER BY price) AS gap FROM {}"
    sql = f"SELECT count(*) FILTER (gap IS NULL) FROM ({rows})"
    small, large = (check(db, duck, sql.format(n)).snapshot().manifest for n in ("small", "large"))
    assert large.fragments and not small.fragments
    assert small.measures == large.measures == [0]


@pytest.mark.parametrize(
    "value",
    [
        "(SELECT sum(price // slot) FROM large WHERE slot = n)",
        "EXISTS (FROM large WHERE slot = n AND price // slot > 300000 * n)",
    ],
)
def test_a_correlated_subquery_fails_only_on_the_keys_that_it_is_asked(db, duck, value):
    check(db, duck, f"SELECT n, {value} AS x FROM (VALUES (1), (2), (3)) v(n)")
    with pytest.raises(foresum.Error, match="Division by zero"):
        db.submit(f"SELECT n, {value} AS x FROM (VALUES (0), (2)) v(n)").result(120)


@pytest.mark.parametrize(
    ("rows", "last"), [("large", 12), ("large JOIN (SELECT id FROM large) USING (id)", 8)]
)
def test_many_steps_may_each_use_a_column_several_times(db, duck, rows, last):
    """Over a join, DuckDB itself cannot plan twelve."""
    steps = [f"s0 AS (SELECT slot, price AS p FROM {rows})"]
    for n in range(1, last + 1):
        value = f"CASE WHEN p < {n} THEN p + 1 WHEN p > {999_000 - n} THEN p - 1 ELSE p END"
        steps.append(f"s{n} AS {{0}} (SELECT slot, {value} AS p FROM s{n - 1})")
    sql = f"WITH {', '.join(steps)} SELECT slot, sum(p) FROM s{last} GROUP BY 1"
    truth = duck.sql(sql.format("MATERIALIZED")).to_arrow_table()
    assert not difference(db.submit(sql.format("")).result(120), truth, False)


@pytest.mark.parametrize("table", ["small", "large"])
@pytest.mark.parametrize("guard", ["a.slot <> b.slot", "a.note <> b.note AND a.slot - b.slot <> 0"])
def test_one_test_of_a_join_by_ranges_guards_another(db, duck, table, guard):
    on = f"a.id > b.id AND a.price > b.price AND {guard} AND 10 // (a.slot - b.slot) > 1"
    check(db, duck, f"SELECT count(*) FROM {table} a JOIN (FROM {table} WHERE id < 20) b ON {on}")


def test_a_distinct_statistic_of_integers_may_have_an_order(db, duck):
    rows = "large JOIN (SELECT id FROM large) USING (id)"
    check(db, duck, f"SELECT regr_count(DISTINCT slot, _place ORDER BY slot) AS n FROM {rows}")


@pytest.mark.parametrize("table", ["small", "large"])
def test_any_value_is_the_least_among_a_windows_first_peers(db, duck, table):
    sql = f"SELECT {{}} OVER (PARTITION BY slot ORDER BY _place DESC) AS x FROM {table}"
    truth = duck.sql(sql.format("min(price) FILTER (_place = 4)")).to_arrow_table()
    assert not difference(db.submit(sql.format("any_value(price)")).result(120), truth, False)


def test_a_table_is_sampled_whatever_its_columns_are_called(db, duck, root):
    db.add_table("sampled", root / "large", rollups=False).wait()
    found = db.submit("SELECT sum(_place) AS n FROM sampled").result(120)
    assert found["n"].to_pylist() == [400_000]
