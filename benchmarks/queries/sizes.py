"""Run queries just below and above each size at which the route changes, with default settings.

DATA has a folder of Parquet files for each table. All are cut to the same share of their rows, so
that TABLE has each size in turn. The exit status is 1 if an answer differs from DuckDB's, or if a
query fails at one size and runs at another.
"""

import argparse
import math
import re
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from foresum.compiler.fragments.cutter import SMALL_BYTES
from foresum.coordinator.files.lookups import FEW_BYTES
from foresum.model.config import Limits
from foresum.model.tuning import Tuning
from foresum.planner.composite.routing import LEAST_ROWS

MARGIN, PATIENCE = 0.04, 300


def files_of(table: Path) -> list[Path]:
    return sorted(table.glob("*.parquet"))


def rows_of(table: Path) -> int:
    return sum(pq.read_metadata(path).num_rows for path in files_of(table))


def edges(table: Path) -> list[int]:
    """The rows at which it passes a threshold of rows, of bytes stored or of bytes read."""
    first, tuning, lookup = pq.read_table(path := files_of(table)[0]), Tuning(), Limits().lookup_mb
    stored, read = path.stat().st_size / len(first), first.nbytes / len(first)
    counts = {LEAST_ROWS, tuning.rollups.least_sharded_rows, tuning.planner.planner_rows}
    sizes = {SMALL_BYTES, FEW_BYTES, lookup << 20, tuning.exchange.broadcast_bytes}
    return sorted({*counts, *(int(size / read) for size in sizes), int((lookup << 20) / stored)})


def cut(table: Path, share: float, folder: Path) -> None:
    folder.mkdir()
    for path in files_of(table):
        rows = pq.read_table(path)
        codec = pq.read_metadata(path).row_group(0).column(0).compression
        part = rows[: round(share * len(rows))]
        pq.write_table(part, folder / path.name, compression=codec, row_group_size=122_880)


def _same(a: object, b: object) -> bool:
    if isinstance(a, list | tuple) and isinstance(b, list | tuple):
        return len(a) == len(b) and all(map(_same, a, b))
    if isinstance(a, float) and isinstance(b, float):
        return math.isclose(a, b, abs_tol=1e-12) or (math.isnan(a) and math.isnan(b))
    return a == b


def _in_order(rows: pa.Table) -> list[tuple[object, ...]]:
    listed = zip(*(column.to_pylist() for column in rows.columns), strict=True)
    return sorted(listed, key=lambda r: [f"{x:.6g}" if isinstance(x, float) else str(x) for x in r])


def verdicts(
    db: foresum.Connection, data: Path, share: float, queries: dict[str, str]
) -> Iterator[tuple[str, str]]:
    """By name: `right`, `differs`, or why it failed."""
    with tempfile.TemporaryDirectory() as scratch, duckdb.connect(config={"threads": 2}) as duck:
        duck.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
        tables = []
        for table in sorted(data.iterdir()):
            cut(table, share, folder := Path(scratch, table.name))
            duck.read_parquet(f"{folder}/*.parquet").create_view(table.name)
            tables.append(db.add_table(table.name, folder))
        try:
            for each in tables:
                each.wait()
            for name, sql in queries.items():
                try:
                    got = db.submit(sql).result(PATIENCE)
                except foresum.Error as error:
                    yield name, repr(error)
                else:
                    is_right = _same(_in_order(got), _in_order(duck.sql(sql).to_arrow_table()))
                    yield name, "right" if is_right else "differs"
        finally:
            for each in tables:
                each.drop()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, metavar="DATA")
    parser.add_argument("table", metavar="TABLE")
    parser.add_argument("queries", type=Path, help="a file in which `-- name: x` precedes each")
    args = parser.parse_args()
    _, *parts = re.split(r"(?m)^-- name: (\w+).*$", args.queries.read_text())
    queries, seen = dict(zip(parts[::2], parts[1::2], strict=True)), defaultdict[str, set[str]](set)
    whole, found = rows_of(args.data / args.table), edges(args.data / args.table)
    sizes = [round(edge * (1 + side)) for edge in reversed(found) for side in (MARGIN, -MARGIN)]
    if sizes[0] > whole:
        parser.error(f"{args.table} needs {sizes[0]:,} rows")
    with foresum.LocalCluster(workers=2) as cluster, foresum.connect(cluster.url) as db:
        for rows in sizes:
            tally, began = Counter[str](), time.monotonic()
            for name, verdict in verdicts(db, args.data, rows / whole, queries):
                tally[kind := verdict if verdict in ("right", "differs") else "failed"] += 1
                seen[name].add(kind)
                if kind != "right":
                    print(f"  {name}: {verdict[:200]}", flush=True)
            print(f"{rows:,} rows: {dict(tally)} in {time.monotonic() - began:.0f} s", flush=True)
    unsound = [name for name, kinds in seen.items() if len(kinds) > 1 or "differs" in kinds]
    print("differ, or fail at only some sizes:", ", ".join(unsound) or "none")
    return bool(unsound)


if __name__ == "__main__":
    sys.exit(main())
