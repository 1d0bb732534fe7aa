"""A plan that is put together from cached parts equals a fresh one. FORESUM_SQL_SEEDS sets how many
sessions are played."""

import os
import random
from itertools import islice

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.bench.adlog import AdLog
from foresum.bench.drilldowns import Drilldowns
from foresum.compiler import compile_query
from foresum.compiler.leaf.parts import parts_of
from foresum.compiler.leaf.plan_cache import PlanCache
from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.job import Job, Request, Tolerance
from foresum.model.table import Column, Layout, Table
from foresum.planner import Source
from foresum.planner.compute import computations
from foresum.sql.syntax.reads import columns_read
from foresum.tables import survey_here

ENGINE, SEEDS = Engine(), range(int(os.environ.get("FORESUM_SQL_SEEDS", "1")))
NUMBERS = {"tiny": "TINYINT", "byte": "UTINYINT", "n": "INTEGER", "big": "BIGINT", "f": "FLOAT"}
NUMBERS |= {"x": "DOUBLE", "cash": "DECIMAL(9,2)", "fine": "DECIMAL(38,34)", "won": "BOOLEAN"}
TIMES = {"ts": "TIMESTAMP", "tz": "TIMESTAMP WITH TIME ZONE", "day": "DATE", "ns": "TIMESTAMP_NS"}
TEXTS = {"city": "VARCHAR", "Odd {name}": "VARCHAR", "size": "ENUM('S', 'M')", "id": "UUID"}
TYPES = NUMBERS | TIMES | TEXTS | {"events": "VARCHAR", "geo": "STRUCT(zip INTEGER)"}
VALUES = "0 1 2 5 7 127 128 129 255 256 300 999 9999 32768 70000 2147483647 2147483648 007 1e3 1.5"
VALUES += " 2.5 0.5 0.0 0.25 1.50 12.75 9223372036854775807 9223372036854775808 NULL true '5' 1_0"
DAYS = ["2026-03-08", "2026-11-01", "2026-02-30", "0001-01-01", "9999-12-31", "2026-1-2", "epoch"]
CLOCKS = ["", " 00:00:00", " 02:30:00", " 01:30:00", " 24:00:00", " 10:00:00.5", " 10:00:00+02"]
WORDS = ["US", "S", "M", "", "it''s", "{}", "{0}", "é", "a AND b", 't."n"', "%", "\\", "--", "5"]
FRAMES = [
    "SELECT count(*) FROM events {}",
    "SELECT city, sum(x) AS total FROM events {} GROUP BY ALL ORDER BY 2 DESC LIMIT 5",
    "SELECT City, n, avg(cash) FROM events {} GROUP BY 1, 2 HAVING n = 2",
    "select n * 2 as k, count(distinct big) from events e {} group by k",
    "SELECT date_trunc('day', tz), size, median(f) FILTER (WHERE won) FROM events {} GROUP BY ALL",
    "SELECT tiny, sum(n) / sum(sum(n)) OVER () FROM events {} GROUP BY tiny",
    "SELECT city, tiny, max(x) FROM events AS e {} GROUP BY ROLLUP (city, tiny)",
    "SELECT n + 1 AS total, city FROM events {} ORDER BY ts LIMIT 3",
    "SELECT * FROM events {} LIMIT 3",
    "SELECT DISTINCT city FROM events {}",
    "SELECT DISTINCT ON (city) city, max(n) FROM events {} GROUP BY city, tiny ORDER BY 1, 2",
    "SELECT count(events.n), arg_max(city, ts), first(x ORDER BY day) FROM events {};",
    "SELECT max(COLUMNS('^t')), extract(hour FROM min(ts)) FROM events {}",
    "SELECT count(e) FROM events e {}",
]


def source_of(sql, types=TYPES, **fields):
    layout = Layout("parquet", tuple(Column(*each) for each in types.items()))
    request = sql if isinstance(sql, Request) else Request(sql)
    job = replace(Job("job", "ann", 0.0, request, "", None), **fields)
    return Source(job, Table("events", layout, [], pa.table({})), None, {})


@pytest.fixture
def compiles(monkeypatch):
    """It lists the texts that a new cache has had compiled."""

    def counted(engine, request, *args):
        texts.append(request.sql)
        return compile_query(engine, request, *args)

    monkeypatch.setattr(computations, "PLANS", PlanCache())
    monkeypatch.setattr(computations, "compile_query", counted)
    return (texts := [])


def check(source):
    job, layout = source.job, source.job.narrow("events", source.table.layout)
    try:
        fresh = compile_query(ENGINE, job.request, "events", layout, {}, job.submitted)
    except QueryError as error:
        with pytest.raises(QueryError) as raised:
            computations.plan_of(ENGINE, source)
        assert str(raised.value) == str(error)
        return None
    assert computations.plan_of(ENGINE, source) == fresh, job.request
    read = columns_read(ENGINE, job.request.sql, {"events": [c.name for c in layout.columns]})
    reads = computations.reads_of(ENGINE, source, fresh)
    assert set(reads["events"]) == {*read["events"], *fresh.columns}, job.request
    return fresh


def condition(shapes, values, params):
    """Few `shapes` are drawn, so that they come again with other `values`."""
    name = shapes.choice(list(TYPES))
    column = shapes.choice(["", "", "", "", "events.", "e."]) + f'"{name}"'
    column = column if " " in name or shapes.random() < 0.3 else column.replace('"', "")
    prefix, is_mark = shapes.choice(["", "", "DATE ", "TIMESTAMP "]), shapes.random() < 0.15
    clock, sign = shapes.choice(CLOCKS[:3]), shapes.choice(["", "", "-"])

    def value():
        if name in TIMES:
            text = values.choice(DAYS[:2] * 5 + DAYS) + values.choice([clock] * 20 + CLOCKS)
        else:
            text = values.choice(WORDS)
        if is_mark:
            params.append(values.choice([1, 2, 5, 300, -1, 2.5, None]) if name in NUMBERS else text)
            return "?"
        if name in NUMBERS:
            return sign + values.choice(VALUES.split()[:5] * 5 + VALUES.split())
        return f"{prefix * (name in TIMES)}'{text}'"

    forms = ["# = @", "# = @", "#>=@", "# < @", "# <> @", "(# > @)", "# * 2 = @", "@ = #", "#"]
    forms += ["# BETWEEN @ AND @", "# NOT BETWEEN @ AND @", "# IN (@, @)", "# NOT IN (@)"]
    forms += ["NOT # <> @", "# IS NULL", "(# = @ OR # = @)", "# = @ OR # = @", "(# > @ AND # < @)"]
    forms += ["lower(#::TEXT) LIKE 'a%'", "# > total", "# = n", "true", "(# = @ AND true)"]
    parts = shapes.choice(forms).replace("#", column).split("@")
    return "".join(part + value() for part in parts[:-1]) + parts[-1]


def is_cut(shape):
    where = condition(random.Random(shape), random.Random(0), params := [])
    return bool(parts_of(FRAMES[0].format(f"WHERE {where}"), params, TYPES))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_drill_downs_have_the_plans_and_errors_of_fresh_compiles(compiles, seed):
    chance, hits = random.Random(seed), 0
    for _ in range(12):
        frames, zone = chance.sample(FRAMES, 2), chance.choice(["UTC", "UTC", "America/New_York"])
        drawn = iter(chance.random, None)
        shapes = [*islice(filter(is_cut, drawn), 3), next(drawn)]
        for _ in range(30):
            params, chosen = [], chance.choices(shapes, k=chance.choice([0, 1, 1, 2, 2, 3]))
            where = " AND ".join(condition(random.Random(s), chance, params) for s in chosen)
            where = where and chance.choice(["WHERE {}", "WHERE {}", "WHERE ({})"]).format(where)
            request = Request(chance.choice(frames).format(where), params=params, time_zone=zone)
            count = len(compiles)
            check(source_of(request))
            hits += len(compiles) == count and bool(chosen)
    assert hits > 20


def test_most_unseen_drill_downs_need_no_compile(compiles, tmp_path):
    AdLog(chunks=1, rows=100).write(tmp_path, 0)
    layout = survey_here(ENGINE, "events", str(tmp_path)).layout
    texts = [sql for _, sql in islice(Drilldowns(0, None).questions(random.Random(1)), 600)]
    for sql in texts:
        computations.plan_of(ENGINE, source_of(sql, {c.name: c.type for c in layout.columns}))
    assert len(set(texts[400:]) & set(compiles)) < 100 < len(set(texts[400:]) - set(texts[:400]))


def test_a_plan_is_kept_by_all_that_it_depends_on(compiles):
    sql = "SELECT date_trunc('day', tz) AS d, sum(x) AS s FROM events WHERE n > {} GROUP BY 1"
    assert check(source_of(sql.format(1))) and check(source_of(sql.format(2)))
    assert len(compiles) == 1
    for source in [
        source_of(sql.format(3), visible={"events": ("tz", "x")}),
        source_of(sql.format(3), visible={"events": ("tz", "n")}),
        source_of(sql.format(3), TYPES | {"x": "INTEGER"}),
        source_of(sql.format(3), lineage="purged"),
        source_of(Request(sql.format(3), time_zone="Asia/Kolkata")),
        source_of(Request(sql.format(3), params=[1])),
        source_of(sql.format("epoch(now())"), submitted=1.0),
        source_of(sql.format("epoch(now())"), submitted=2.0),
    ]:
        compiles.clear()
        check(source)
        assert compiles
    assert not check(source_of(Request(sql.format(3), targets={"d": Tolerance(0.1)})))
