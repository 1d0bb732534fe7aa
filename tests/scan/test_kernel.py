"""The kernel gives the bits that DuckDB's scan gives, or declines. It takes the common shapes."""

import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum import fold, native, scan
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.fold.runs import combined, state_of
from foresum.fold.sections import padded
from foresum.model.codec import ChunkSet
from foresum.model.errors import ChunkError, QueryError
from foresum.model.job import Request
from foresum.model.snapshot import Run
from foresum.scan import fuse, kernel, query
from foresum.scan.decode import ParquetChunk
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here
from tests.scan.files import NUMBERS, random_table, write_randomly

ZONES = ["UTC", "UTC", "Europe/Berlin", "Asia/Kathmandu", "Australia/Lord_Howe"]
CONSTANTS = ["0", "1", "3", "-2", "127", "200", "2.5", "12.345", "0.1", "1e3", "'7'", "NULL"]
CONSTANTS += ["4000000000", "20.1::FLOAT", "'nan'::DOUBLE", "1e-30", "9223372036854775807"]
MOMENTS = ["'2026-10-25'", "'2026-10-25 01:30:07'", "DATE '2026-10-26'", "'infinity'"]
MOMENTS += ["TIMESTAMP '2026-10-25 09:00'", "TIMESTAMPTZ '2026-10-25 02:10+02'"]
BUCKETS = ["{}::DATE", "date_trunc('hour', {})", "date_trunc('minute', {})", "hour({})"]
BUCKETS += ["time_bucket(INTERVAL '5 minutes', {})", "dayname({})", "date_trunc('second', {})"]
BUCKETS += ["date_trunc('week', {})", "strftime({}::DATE, '%d')", "date_part('second', {})"]
BUCKETS += ["timezone('Asia/Tokyo', {})::DATE", "{}::TIMESTAMP", "minute({})"]
SYMBOLS = ["=", "<>", "<", "<=", ">", ">="]


class Queries(random.Random):
    def number(self, depth=2):
        if not depth or self.random() < 0.45:
            return self.choice(NUMBERS)
        a, b = self.number(depth - 1), self.choice([self.number(0), self.choice(CONSTANTS)])
        a, b = self.sample([a, b], 2)
        kind = self.choice(["DOUBLE", "FLOAT", "BIGINT", "TINYINT", "DECIMAL(12,4)", "UINTEGER"])
        return self.choice(
            [
                *(f"({a} {symbol} {b})" for symbol in ("+", "-", "*", "*", "/", "%")),
                *(f"{name}({a}, {b})" for name in ("least", "greatest", "coalesce", "nullif")),
                f"CASE WHEN {self.condition(depth - 1)} THEN {a} ELSE {b} END",
                f"CASE WHEN {self.condition(0)} THEN {a} WHEN flag THEN {b} END",
                f"({self.condition(depth - 1)})::INTEGER",
                f"({self.number(depth - 1)})::{kind}",
                f"{self.choice(['abs', '-', 'floor', 'ceil', 'round'])}({self.number(depth - 1)})",
                f"({self.number(0)} {self.choice(['%', '//'])} {self.choice([1, 7, 1000])})",
                f"length({self.text()})",
            ]
        )

    def text(self):
        return self.choice(
            ["label", "label", "name", "upper(label)", "name[:6]", "coalesce(label, name)"]
        )

    def moment(self):
        return self.choice(["ts", "ts", "zoned", "fine", "day"])

    def condition(self, depth=2):
        symbol, constants = self.choice(SYMBOLS), self.sample(CONSTANTS, 3)
        options = [
            "flag",
            f"{self.number(depth)} {symbol} {constants[0]}",
            f"{constants[0]} {symbol} {self.number(0)}",
            f"{self.number(0)} {symbol} {self.number(0)}",
            f"{self.number(0)} IN ({', '.join(constants)})",
            f"id IN ({', '.join(map(str, self.sample(range(400), 12)))})",
            f"{self.number(0)} BETWEEN {constants[0]} AND {constants[1]}",
            f"{self.text()} {symbol} 'tv'",
            f"{self.text()} IN ('', 'it''s', 'shop-7')",
            f"{self.text()} LIKE '%o%1'",
            f"{self.moment()} {symbol} {self.choice(MOMENTS)}",
            f"{self.moment()}::DATE {symbol} {self.choice([*MOMENTS, 'day'])}",
            f"{self.choice([self.number(0), self.text(), self.moment()])} IS NULL",
        ]
        if depth:
            a, b = self.condition(depth - 1), self.condition(depth - 1)
            options += [f"({a} AND {b})", f"({a} OR {b})", f"NOT ({a})", f"NOT ({a} OR {b})"]
        return f"({self.choice(options)})"

    def key(self):
        bucket = self.choice(BUCKETS).format(self.moment())
        return self.choice([self.number(1), "small", self.text(), bucket, self.condition(0)])

    def aggregate(self):
        call = self.choice(
            [
                "count(*)",
                *(f"{name}({self.number()})" for name in ("sum", "sum", "avg", "count", "stddev")),
                f"{self.choice(['min', 'max'])}({self.choice([self.number(), self.moment()])})",
                f"count_if({self.condition(1)})",
                self.choice([f"count(DISTINCT {self.key()})", f"median({self.number(1)})"]),
            ]
        )
        return call + (f" FILTER ({self.condition(1)})" if self.random() < 0.25 else "")

    def query(self):
        items = [self.key() for _ in range(self.choice([0, 1, 1, 2, 3]))]
        items += [self.aggregate() for _ in range(self.choice([1, 2]))]
        where = " AND ".join(self.condition(1) for _ in range(self.randrange(3))) or "true"
        return f"SELECT {', '.join(items)} FROM events WHERE {where} GROUP BY ALL"


class Events:
    def __init__(self, folder):
        self.engine, self.source = Engine(), ChunkSource(folder)
        self.table = survey_here(self.engine, "events", str(folder))
        self.place = self.table.layout, self.table.chunks

    def plan(self, sql, zone="UTC"):
        request = Request(sql, time_zone=zone)
        return compile_query(self.engine, request, "events", self.table.layout, {}, 0.0)

    def by_kernel(self, plans):
        return kernel.aggregate_chunks(self.engine, plans, *self.place, self.source)

    def by_duckdb(self, plan):
        return fuse.scan_by_duckdb(self.engine, plan, *self.place, {}, self.source)

    def groups(self, plan, raw):
        run = fold.run_of(self.engine, plan, ChunkSet([0]), raw)
        types = {name: raw[name].type for name in raw.column_names if name[:2] in ("mi", "ma")}
        types |= {name: raw[name].type for name in raw.column_names if name[0] in "k"}
        return types, self.rows(plan, run)

    def rows(self, plan, run):
        """As text, which tells all doubles apart and makes NaN equal to itself."""
        groups = fold.groups(self.engine, plan, run)
        return self.engine.query("SELECT g::VARCHAR FROM g ORDER BY 1", g=groups)[0].to_pylist()

    def listed(self, sql):
        plan, (layout, chunks) = self.plan(sql), self.place
        blank = fold.empty(self.engine, plan).state
        states = [
            padded(state_of(plan, decoded(raw)), blank)
            for chunk in chunks
            for raw in scan.stream_rows(self.engine, plan, layout, chunk, {}, self.source, 1000)
        ]
        return self.rows(plan, Run(ChunkSet([0]), combined(self.engine, plan, [blank, *states])))

    def check(self, queries):
        plans = list(map(self.plan, queries))
        for sql, plan, raw in zip(queries, plans, self.by_kernel(plans), strict=True):
            assert raw is not None, sql
            assert self.groups(plan, raw) == self.groups(plan, self.by_duckdb(plan)), sql


def decoded(raw):
    types = [getattr(kind, "value_type", kind) for kind in raw.schema.types]
    return raw.cast(pa.schema(zip(raw.column_names, types, strict=True)))


def random_events(folder, seed):
    chance = np.random.default_rng(seed)
    for number in range(3):
        write_randomly(chance, random_table(chance, 2600), folder / f"{number}.parquet")
    return Events(folder)


def events_of(folder, **columns):
    pq.write_table(pa.table(columns), folder / "0.parquet", row_group_size=4)
    return Events(folder)


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    return random_events(tmp_path_factory.mktemp("events"), 3)


@pytest.fixture(autouse=True)
def _small_batches(monkeypatch):
    monkeypatch.setattr(scan.decode.file, "BATCH_ROWS", 4)
    monkeypatch.setattr(kernel.totals, "_ROWS_A_CELL", 10)


@pytest.mark.parametrize("seed", range(10))
def test_random_queries_on_random_files_get_duckdbs_bits(tmp_path, seed):
    events, chance, plans = random_events(tmp_path, seed), Queries(seed), {}
    while len(plans) < 50:
        try:
            sql = chance.query()
            plans[sql] = events.plan(sql, ZONES[seed % len(ZONES)])
        except QueryError:
            continue
    raws = events.by_kernel(list(plans.values()))
    assert sum(raw is not None for raw in raws) >= 20
    for (sql, plan), raw in zip(plans.items(), raws, strict=True):
        if raw is not None:
            assert events.groups(plan, raw) == events.groups(plan, events.by_duckdb(plan)), sql


COMMON = [
    "SELECT count(*) FROM events",
    "SELECT sum(price), avg(ratio), min(ts) FROM events WHERE id = 999",
    "SELECT label, sum(id * price), count_if(flag) FROM events WHERE name LIKE '%1' GROUP BY ALL",
    "SELECT ts::DATE, sum(least(weight, 90 / 4)) FILTER (flag) FROM events GROUP BY ALL",
    "SELECT date_trunc('hour', zoned), max(ratio) FROM events WHERE weight * 4 > 30 GROUP BY ALL",
    "SELECT sum(CASE WHEN label = 'tv' THEN wide ELSE 0 END) FROM events WHERE price > 20",
    "SELECT small, count(DISTINCT name), median(tiny), sum(large) FROM events GROUP BY ALL",
    "SELECT id, name, label, flag, tiny, day, count(*) FROM events GROUP BY ALL",
    "SELECT count(*) FROM events WHERE ts >= '2026-10-25 10:17' AND label IN ('tv', 'phone')",
]


def test_it_takes_the_common_shapes(events):
    events.check(COMMON)


@pytest.mark.parametrize("sql", COMMON[1:])
def test_listed_rows_add_up_to_the_same_groups(events, monkeypatch, sql):
    monkeypatch.setattr(kernel.listing, "SPAN_ROWS", 1500)
    monkeypatch.setattr(query, "stream_rows", None)
    assert events.listed(sql) == events.groups(plan := events.plan(sql), events.by_duckdb(plan))[1]


def test_duckdb_lists_the_rest_of_a_chunk_that_the_kernel_declines(tmp_path, monkeypatch):
    monkeypatch.setattr(kernel.listing, "SPAN_ROWS", 4)
    events = events_of(tmp_path, n=[1, 1, 2, 3, 4, 2**62, 1, 1, 5], m=[3] * 5 + [1] + [3] * 3)
    sql = "SELECT n * m, count(*) FROM events GROUP BY ALL"
    assert events.listed(sql) == events.groups(plan := events.plan(sql), events.by_duckdb(plan))[1]
    assert events.by_kernel([plan]) == [None]


def test_files_that_duckdb_must_read_are_read_once_for_all(events, tmp_path, monkeypatch):
    events.engine.execute(
        f"COPY rows TO '{tmp_path}/0.csv'", rows=random_table(np.random.default_rng(8), 500)
    )
    text, opened = Events(tmp_path), []
    text.check(COMMON)
    monkeypatch.setattr(
        text.source, "open", lambda *a, f=text.source.open: opened.append(1) or f(*a)
    )
    scan.scan_many(text.engine, list(map(text.plan, COMMON)), *text.place, text.source)
    assert len(opened) == 1


def test_duckdb_scans_while_the_loops_are_being_compiled(events, monkeypatch):
    plan = events.plan(COMMON[2])
    want = events.groups(plan, events.by_kernel([plan])[0])
    monkeypatch.setattr(native, "is_ready", lambda: False)
    assert events.by_kernel([plan]) == [None]
    (raw,) = scan.scan_many(events.engine, [plan], *events.place, events.source)
    assert events.groups(plan, raw) == want


def test_texts_that_hardly_repeat_are_left_to_duckdb_which_spares_other_plans(tmp_path):
    ids = pa.array(np.arange(40_000)).cast(pa.string())
    pq.write_table(pa.table({"id": ids, "kind": ["a", "b"] * 20_000}), tmp_path / "0.parquet")
    events = Events(tmp_path)
    plans = [events.plan(f"SELECT count(*) FROM events WHERE {c} = 'a'") for c in ("id", "kind")]
    assert [raw is None for raw in events.by_kernel(plans)] == [True, False]


def test_a_corrupt_page_is_blamed_on_its_file(tmp_path):
    path = tmp_path / "0.parquet"
    pq.write_table(pa.table({"n": range(900)}), path)
    path.write_bytes(b"PAR1" + b"\xff" * 40 + path.read_bytes()[44:])
    events = Events(tmp_path)
    with pytest.raises(ChunkError, match=r"cannot read .*0\.parquet"):
        plan = events.plan("SELECT sum(n) FROM events")
        scan.scan(events.engine, plan, *events.place, {}, events.source)


def test_rows_in_memory_may_be_narrow_sliced_and_encoded(events):
    rows = pq.read_table(events.table.chunks[0].path).drop_columns("zoned").slice(5)
    rows = rows.set_column(10, "label", rows["label"].dictionary_encode())
    rows = rows.set_column(2, "small", rows["small"].cast(pa.int8()).dictionary_encode())
    for sql in COMMON[:4]:
        plan = events.plan(sql)
        raw = kernel.aggregate_table(events.engine, plan, rows)
        want = query.aggregate_table(events.engine, plan, rows, {})
        assert events.groups(plan, raw) == events.groups(plan, want)


def test_the_ends_of_each_type_are_kept(tmp_path):
    doubles = [np.nan, 1.0, np.inf, 5e-324, -np.inf, np.inf, 1.7e308, 1.7e308, -1.7e308, 0.0, None]
    wholes = [2**63 - 1, -(2**63), 2**63 - 1, 2**63 - 1, -(2**63), None, 0, 1, -1, 5, None]
    events = events_of(tmp_path, k=[0, 0, 1, 2, 3, 3, 4, 4, 4, 5, 6], x=doubles, n=wholes)
    measures = "sum(x), avg(x), min(x), max(x), sum(n), min(n), max(n), count_if(x > 2)"
    events.check(
        [f"SELECT {keys} {measures} FROM events GROUP BY ALL" for keys in ("", "k,", "x,")]
    )


@pytest.mark.parametrize("measure", ["sum(n * n)", "sum(n + n)", "sum(s::INTEGER)", "min(n::INT1)"])
def test_an_error_is_duckdbs_and_spares_the_other_plans(tmp_path, measure):
    events = events_of(tmp_path, n=[1, 2, 3, 4, 2**62], s=["1", "2", "3", "4", "x"])
    plans = [events.plan(f"SELECT {each} FROM events") for each in (measure, "sum(n)")]
    assert [raw is None for raw in events.by_kernel(plans)] == [True, False]
    with pytest.raises(QueryError, match=r"Overflow|Conversion"):
        scan.scan(events.engine, plans[0], *events.place, {}, events.source)


@pytest.mark.parametrize(
    ("sql", "read"),
    [
        ("SELECT sum(x) FROM events WHERE n >= 0", ["x", "x", "x"]),
        ("SELECT sum(x) FROM events WHERE n >= 6", ["n", "x", "x"]),
        ("SELECT sum(x) FROM events WHERE s = 'b'", ["s", "s", "x", "s"]),
        ("SELECT ts::DATE, count(*) FROM events GROUP BY ALL", ["ts"]),
    ],
)
def test_a_column_is_decoded_once_and_only_where_it_is_needed(tmp_path, monkeypatch, sql, read):
    times = np.datetime64("2026-01-01", "us") + np.arange(12) * np.timedelta64(4, "h")
    events = events_of(tmp_path, n=range(12), x=np.arange(12) / 2, s=list("aaaaabaaaaaa"), ts=times)
    names, real = [], ParquetChunk.read
    monkeypatch.setattr(
        ParquetChunk,
        "read",
        lambda self, name, groups: names.append(name) or real(self, name, groups),
    )
    events.check([sql, sql.replace("SELECT", "SELECT count(*) + 1,")])
    assert names == read
