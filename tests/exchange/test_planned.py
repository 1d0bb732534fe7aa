"""Queries from their text to their answers, where the plan and the scheduler must work together."""

import math
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from foresum import native, tables
from foresum.compiler import TableFacts, plan_query
from foresum.engine import Engine
from foresum.model.digests import digest_sql, digested
from foresum.model.job import Request
from foresum.model.table import Column
from foresum.model.tuning import ExchangeTuning
from foresum.planner.composite.graphs import PinnedTable, _facts
from foresum.scan import decode
from simulation.exchanges import Job, sources_of
from tests.exchange.graphs import ROW, SMALL, Logs, rows_of, table_scan
from tests.exchange.rig import Rig

CHAIN = """SELECT sum(hash(n, a, b, c))::TEXT FROM (
    SELECT *, lag(n) OVER (PARTITION BY n % 997 ORDER BY n) AS c FROM (
    SELECT *, lag(n) OVER (PARTITION BY n // 9 ORDER BY n) AS b FROM (
    SELECT n, lag(n) OVER (PARTITION BY id ORDER BY n) AS a FROM views)))"""


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    return Logs(tmp_path_factory.mktemp("logs"))


@pytest.fixture
def rig(logs, tmp_path):
    def make(sql, tuning=SMALL, change=lambda same: same, **options):
        facts = {name: TableFacts(ROW, s.rows, is_large=True) for name, s in logs.scans.items()}
        graph = change(plan_query(Request(sql), facts, 0.0, small_bytes=0))
        scans = {each.id: logs.scans[each.scan.table] for each in graph.fragments if each.scan}
        return Rig(Engine(), tmp_path, Job(graph, scans, **options), tuning, workers=2)

    return make


@pytest.mark.parametrize(("kind", "operator"), [("", ">="), ("LEFT", "<")])
def test_a_hot_key_on_the_right_of_an_asof_join_is_split(logs, rig, kind, operator):
    sql = f"""SELECT r.n, b.n, b.note FROM (SELECT id % 10 AS id, n * 251 AS n FROM rare) r
        ASOF {kind} JOIN bots b ON r.id = b.id AND r.n {operator} b.n ORDER BY ALL"""
    played = rig(sql, replace(SMALL, one_node_bytes=300_000))
    assert rows_of(played.result()) == logs.rows(sql)
    assert max(sum(source.size for source in sources_of(t)) for _, t in played.ran) < 300_000


_FIRSTS = "(SELECT id, min(n) AS first FROM {0} {1} GROUP BY id) f"
_RETENTION = f"""SELECT (b.n - first) // 9000, {{2}} FROM {{0}} b
    JOIN {_FIRSTS} ON b.id {{3}} f.id GROUP BY 1 ORDER BY 1"""


@pytest.mark.parametrize("is_verified", [False, True])
@pytest.mark.parametrize(
    "sql",
    [
        _RETENTION.format("bots", "", "count(DISTINCT b.id)", "="),
        _RETENTION.format("bots", "WHERE id::TEXT NOT LIKE '7'", "count(DISTINCT b.id)", "="),
        _RETENTION.format("bots", "", "count(DISTINCT b.id), count(*), max(note)", "="),
        _RETENTION.format("nulls", "", "count(DISTINCT b.id)", "="),
        f"""SELECT sum(rows), sum(late) FROM (SELECT count(*) AS rows, max(n - first) AS late
            FROM nulls b JOIN {_FIRSTS.format("nulls", "")} ON b.id IS NOT DISTINCT FROM f.id
            GROUP BY b.id)""",
        f"""SELECT id, sum(n * 0.5), arg_max(note, n) FROM bots JOIN {_FIRSTS.format("views", "")}
            USING (id) WHERE n > first GROUP BY id""",
    ],
)
def test_a_hot_key_is_aggregated_in_shares(logs, rig, sql, is_verified):
    tuning = replace(SMALL, one_node_bytes=300_000)
    played = rig(sql, tuning, change=digested if is_verified else lambda same: same)
    truth = logs.duck.sql(sql).to_arrow_table()
    if is_verified:
        truth = Engine().query(digest_sql("truth", truth.num_columns), truth=truth)
    assert sorted(rows_of(played.result())) == sorted(rows_of(truth))
    assert max(sum(source.size for source in sources_of(t)) for _, t in played.ran) < 300_000


def test_rows_that_compress_well_are_moved_only_once(tmp_path):
    paths = [tmp_path / f"{number}.parquet" for number in range(2)]
    for number, path in enumerate(paths):
        rows = pa.table({"n": pa.arange(number, 400_000, 2)})
        pq.write_table(rows, path, use_dictionary=False, column_encoding="DELTA_BINARY_PACKED")
    scan = table_scan(paths, ROW[1:2], 400_000)
    facts = {"log": TableFacts(ROW[1:2], scan.rows, is_large=True)}
    sql = "SELECT count(*) FROM log a JOIN log b USING (n)"
    graph = plan_query(Request(sql), facts, 0.0, small_bytes=0)
    job = Job(graph, {each.id: scan for each in graph.fragments if each.scan})
    tuning = ExchangeTuning(task_bytes=200_000, grain_bytes=100_000)
    played = Rig(Engine(), tmp_path, job, tuning, workers=1)
    assert rows_of(played.result()) == [(400_000,)]
    moved = sum(source.size for _, task in played.ran for source in sources_of(task))
    assert moved < 1.2 * 2 * 8 * scan.rows


def test_groups_that_prove_few_are_broadcast(logs, rig):
    sql = """SELECT count(*) FROM views
        ANTI JOIN (SELECT id FROM bots GROUP BY id HAVING count(*) > 100) USING (id)"""
    assert rows_of((played := rig(sql)).result()) == logs.rows(sql)
    assert all(t.reads for _, t in played.ran if t.scan and "views" in t.scan.chunks[0].path)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT v.note, count(*), count(r.n) FROM nulls v LEFT JOIN rare r USING (id) GROUP BY 1",
        "SELECT count(*), sum(r.n) FROM rare r RIGHT JOIN views USING (id)",
        "SELECT count(*), sum(n) FROM nulls ANTI JOIN rare USING (id)",
        "SELECT id IN (SELECT id FROM rare), count(*) FROM nulls GROUP BY 1",
        "SELECT count(r.n) FROM views v ASOF LEFT JOIN rare r ON v.id = r.id AND v.n > r.n",
        """SELECT count(*), sum(r.n) FROM views v LEFT JOIN rare r USING (id)
            JOIN (SELECT n FROM rare WHERE n < 3) s ON s.n = v.n % 7 + coalesce(r.n % 2, 0)""",
    ],
)
def test_rows_that_can_have_no_match_do_not_move_though_the_join_keeps_them(logs, rig, sql):
    played = rig(sql := f"{sql} ORDER BY ALL", lookup_bytes=400)
    assert rows_of(played.result()) == logs.rows(sql)
    reads = {(task.id, read.relation): read for _, task in played.ran for read in task.reads}
    assert sum(read.rows for read in reads.values() if read.columns) < 10_000


@pytest.mark.parametrize("kind", ["INNER", "LEFT"])
@pytest.mark.parametrize("decoder", ["reads", "cannot read", "gives up"])
def test_a_filtered_scan_is_the_same_whoever_decodes_it(logs, rig, monkeypatch, kind, decoder):
    def read(self, name, groups, real=decode.ParquetChunk.read):
        names.add(name)
        if decoder == "gives up" and name == "note":
            raise decode.Unsupported("a page")
        return real(self, name, groups)

    native.wait()
    monkeypatch.setattr(decode.ParquetChunk, "read", read)
    monkeypatch.setattr(decode, "can_read", lambda *_: decoder != "cannot read")
    names, rows = set(), f"nulls v {kind} JOIN rare r USING (id)"
    sql = f"SELECT v.note, sum(v.n), count(r.n) FROM {rows} GROUP BY 1 ORDER BY 1"
    assert rows_of(rig(sql, lookup_bytes=400).result()) == logs.rows(sql)
    assert names == (set() if decoder == "cannot read" else {"id", "n", "note"})


@pytest.mark.parametrize("odd", [0.1, 2.0**-100, 2.0**-125, 1e-300, 2.0**62, 1e300, math.inf])
def test_a_sum_is_exact_though_one_task_meets_an_unusual_double(rig, odd):
    x = f"CASE n WHEN 30000 THEN '{odd}'::DOUBLE WHEN 0 THEN 0 ELSE (n - 30000) / 7 END"
    assert rows_of(rig(f"SELECT sum({x}) FROM views").result()) == [(odd,)]


@pytest.mark.parametrize("loses_a_worker", [False, True])
def test_large_outputs_are_deleted_once_they_have_been_read(logs, rig, loses_a_worker):
    played, deleted = rig(CHAIN, replace(SMALL, task_bytes=100_000, most_partitions=8)), set()

    def look(worker, task):
        deleted.update(task.releases)
        assert not {piece.id for piece in played.pieces(worker).list()} & set(task.releases)
        if task.releases and loses_a_worker and not played.seen["workers lost"]:
            played.replace(worker)

    played.after_task = look
    assert rows_of(played.result()) == logs.rows(CHAIN)
    assert deleted
    assert loses_a_worker or deleted >= {task.id for _, task in played.ran if task.scan}


def test_a_text_table_whose_rows_are_not_counted_is_not_taken_for_small(tmp_path):
    (tmp_path / "log.csv").write_text("id,n\n" + "".join(f"{n},{n % 7}\n" for n in range(10**6)))
    table = tables.survey_here(Engine(), "log", str(tmp_path))
    uncounted = table.summaries.drop_columns("rows").append_column("rows", pa.nulls(1, pa.int64()))
    table = replace(table, summaries=uncounted)
    facts = _facts(
        SimpleNamespace(narrow=lambda _, layout: layout), PinnedTable("", table, None), ()
    )
    sql = "SELECT max(a.n - b.n) FROM log a JOIN log b USING (id)"
    graph = plan_query(Request(sql), {"log": facts}, 0.0)
    assert [each.output.kind for each in graph.fragments if each.scan] == ["hash", "hash"]


@pytest.mark.parametrize("kind", ["FLOAT", "DOUBLE"])
def test_the_greatest_float_is_not_the_nan_that_a_footer_might_have_left_out(tmp_path, kind):
    paths, columns = [tmp_path / f"{n}.parquet" for n in range(2)], (Column("x", kind),)
    for path, values in zip(paths, ([1.0, 3.0, 0.5, 0.25], [2.0, None]), strict=True):
        pq.write_table(pa.table({"x": pa.array(values, kind.lower())}), path, row_group_size=2)
    sql = """SELECT max(x), min(x), max(DISTINCT x), (FROM t ORDER BY x DESC LIMIT 1),
        (SELECT max(x, 1)[1] FROM t), (SELECT max(x) OVER () FROM t LIMIT 1) FROM t"""
    graph = plan_query(Request(sql), {"t": TableFacts(columns, 10**9, is_large=True)}, 0.0)
    scans = {each.id: table_scan(paths, columns, 6) for each in graph.fragments if each.scan}
    assert rows_of(Rig(Engine(), tmp_path, Job(graph, scans), SMALL).result()) == [
        (3, 0.25, 3, 3, 3, 3)
    ]
