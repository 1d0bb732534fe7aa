"""Two logs with null ids and a bot, and graphs over them that are written by hand."""

import duckdb

from foresum.model.fragments import (
    Fragment,
    FragmentGraph,
    Input,
    KeyFilter,
    Partitioning,
    TableRead,
)
from foresum.model.table import Chunk, Column, Layout, Shape
from foresum.model.tuning import ExchangeTuning
from foresum.scheduler.fragments import TableScan
from foresum.tables.stores.storage import fingerprint
from simulation.exchanges import Job

SMALL = ExchangeTuning(task_bytes=40_000, grain_bytes=4_000, most_partitions=32)
"""The logs then need dozens of tasks."""
ROW = Column("id", "BIGINT"), Column("n", "BIGINT"), Column("note", "VARCHAR")
GATHER, BOT = Partitioning("gather"), 7


class Logs:
    def __init__(self, folder):
        self.duck, self.scans = duckdb.connect(config={"threads": 1}), {}
        self.folder = folder
        ids = {
            "views": (60_000, "hash(n) % 9000"),
            "clicks": (12_000, "if(n % 50 = 0, NULL, hash(n + 1) % 12000)"),
            "rare": (240, "n * 31"),
            "bots": (60_000, f"if(n % 5 < 3, {BOT}, hash(n) % 9000)"),
            "nulls": (60_000, "if(n % 5 < 3, NULL, hash(n) % 9000)"),
        }
        for name, (rows, id) in ids.items():
            self.duck.execute(
                f"CREATE TABLE {name} AS SELECT ({id})::BIGINT AS id, n, "
                f"if(n % 9 = 0, NULL, 'note ' || n % 100) AS note FROM range({rows}) t(n)"
            )
            paths = [folder / name / f"{number}.parquet" for number in range(12)]
            (folder / name).mkdir()
            for number, path in enumerate(paths):
                self.duck.execute(
                    f"COPY (FROM {name} WHERE n * 12 // {rows} = {number}) TO '{path}'"
                )
            self.scans[name] = table_scan(paths, ROW, rows)

    def job(self, *fragments):
        graph = FragmentGraph(fragments, fragments[-1].columns)
        return Job(graph, {f.id: self.scans[f.scan.table] for f in fragments if f.scan})

    def rows(self, sql):
        return self.duck.execute(sql).fetchall()


def table_scan(paths, columns, rows):
    chunks = [
        Chunk(id, str(path), fingerprint(path), path.stat().st_size, (), (path.stat().st_ctime_ns,))
        for id, path in enumerate(paths)
    ]
    return TableScan(Layout("parquet", columns, (Shape(columns),)), chunks, rows=rows)


def rows_of(table):
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


def scan(id, table, output):
    return Fragment(id, "SELECT id, n, note FROM t", ROW, output, TableRead("t", table, ROW))


def by_id(**options):
    return Partitioning("hash", ("id",), labels=("log.id",), **options)


def totals(id, rows, *inputs):
    """Two fragments that count some rows and add up their hashes."""
    columns = Column("rows", "BIGINT"), Column("total", "HUGEINT")
    last = "SELECT sum(rows)::BIGINT AS rows, sum(total)::VARCHAR AS total FROM x"
    return (
        Fragment(
            id,
            f"SELECT count(*) AS rows, sum(h) AS total FROM ({rows})",
            columns,
            GATHER,
            inputs=inputs,
        ),
        Fragment(id + 1, last, columns, GATHER, inputs=(Input("x", (id,), True),)),
    )


def true_totals(logs, rows, **tables):
    named = ", ".join(f"{name} AS (FROM {table})" for name, table in tables.items())
    return logs.rows(f"WITH {named} SELECT count(*), sum(h)::VARCHAR FROM ({rows})")


def join(logs, left, right, kind="LEFT", *, filters=False):
    """The job, and its true answer."""
    rows = f"SELECT hash(a.n, a.note, b.n) AS h FROM a {kind} JOIN b ON a.id = b.id"
    keys = KeyFilter(("id",), (0,), ("id",)) if filters else None
    inputs = Input("a", (1,), False, kind in ("INNER", "LEFT")), Input("b", (0,), False)
    job = logs.job(
        scan(0, right, by_id(spreads_nulls=True)),
        scan(1, left, by_id(spreads_nulls=True, filter=keys)),
        *totals(2, rows, *inputs),
    )
    return job, true_totals(logs, rows, a=left, b=right)


def window(logs, *tables):
    rows = "SELECT hash(n, lag(n) OVER (PARTITION BY id ORDER BY n)) AS h FROM a"
    scans = [scan(id, table, by_id()) for id, table in enumerate(tables)]
    job = logs.job(*scans, *totals(len(scans), rows, Input("a", tuple(range(len(scans))), False)))
    return job, true_totals(logs, rows, a=" UNION ALL FROM ".join(tables))


def sort(logs, table, key="create_sort_key(id, 'DESC NULLS LAST', n, 'ASC NULLS LAST')"):
    columns, ranges = (*ROW, Column("key", "BLOB")), Partitioning("range", ("key",))
    ordered = "SELECT id, n, note FROM {} ORDER BY id DESC, n"
    job = logs.job(
        Fragment(0, f"SELECT *, {key} AS key FROM t", columns, ranges, TableRead("t", table, ROW)),
        Fragment(1, ordered.format("x"), ROW, GATHER, inputs=(Input("x", (0,), False),)),
    )
    return job, logs.rows(ordered.format(table))
