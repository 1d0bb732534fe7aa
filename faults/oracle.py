"""What a snapshot must hold, by plain DuckDB over the same files.

The exact answer is the query itself in one pass. Subtotals come from each chunk's own sums, which
are computed once for a query. Chunks are told apart by their file names. DuckDB's float sums depend
on the order of the rows, so floats are compared to nine digits, and all else exactly.
"""

from collections.abc import Iterator
from pathlib import Path, PurePath
from typing import Any

import duckdb
import pyarrow as pa

from faults import bills
from faults.queries import QUERIES

FAR = 4
"""A ready value may miss its target by chance. One that misses by this many targets is wrong."""


class Oracle:
    def __init__(self, data: Path, billed: Path | None = None) -> None:
        """`billed` is the folder of `faults.bills`, if the load had that table."""
        files = sorted(data.glob("*.parquet"))
        self.chunks = [file.name for file in files]
        self._db = duckdb.connect(config={"threads": 2, "async_threads": 0})
        self._db.read_parquet([str(file) for file in files], filename=True).create_view("events")
        self._bills = sorted(billed.glob("*.parquet")) if billed else []
        if self._bills:
            self._db.read_parquet(list(map(str, self._bills))).create_view(bills.TABLE)
        self._prepared: set[str] = set()

    def audit_chunks(self, name: str, lists: dict[str, list[str]], exact: bool) -> Iterator[str]:
        self._prepare(name)
        joined = [file.name for file in self._bills if bills.TABLE in QUERIES[name].source]
        listed = _names([path for paths in lists.values() for path in paths])
        if sorted(listed) != sorted(self.chunks + joined):
            yield "its lists do not name each of the table's chunks once"
        if exact and (lists["sampled"] or lists["unread"]):
            yield "it is exact, but has not scanned every chunk"
        sql = f"SELECT DISTINCT chunk FROM parts_{name} WHERE list_contains(?, chunk)"
        if wrong := self._db.execute(sql, [_names(lists["pruned"])]).fetchall():
            yield f"it pruned chunks that hold matching rows: {wrong[:3]}"

    def audit_subtotals(self, name: str, rows: pa.Table, scanned: list[str]) -> Iterator[str]:
        self._prepare(name)
        query = QUERIES[name]
        self._db.register("found", rows)
        sums = [
            f"coalesce(sum({column}), 0) AS {column}"
            if sql.startswith("count")
            else f"sum({column}) AS {column}"
            for column, sql in query.sums.items()
        ]
        self._db.execute(
            f"""CREATE OR REPLACE TEMP TABLE expected AS
            SELECT {", ".join([*query.keys, *sums]) or "count(*)"} FROM parts_{name}
            WHERE list_contains(?, chunk) GROUP BY ALL""",
            [_names(scanned)],
        )
        for column, sql in query.sums.items():
            truth = f"coalesce(t.{column}, 0)" if sql.startswith("count") else f"t.{column}"
            yield from self._compare(name, rows, "expected", f"subtotal.{column}", truth)
        keys = ", ".join(f'"values.{key}"' for key in query.keys) or "()"
        if self._first(f"SELECT 1 FROM found GROUP BY {keys} HAVING count(*) > 1"):
            yield "it has a group twice"

    def audit_exact(self, name: str, rows: pa.Table) -> Iterator[str]:
        self._prepare(name)
        query = QUERIES[name]
        self._db.register("found", rows)
        truth = self._db.table(f"truth_{name}").to_arrow_table()
        keys = [f"values.{key}" for key in query.keys]
        found, expected = rows.select(keys).rename_columns(query.keys), truth.select(query.keys)
        if query.keys and not query.tail:
            order = [(key, "ascending") for key in query.keys]
            found, expected = found.sort_by(order), expected.sort_by(order)
        if rows.num_rows != truth.num_rows or not found.equals(expected):
            yield f"its {rows.num_rows} groups or their order are not DuckDB's {truth.num_rows}"
        for column in query.measures:
            yield from self._compare(name, rows, f"truth_{name}", f"values.{column}", f"t.{column}")

    def audit_bounds(self, name: str, rows: pa.Table, error: float | None) -> Iterator[str]:
        """`error` is the target that the snapshot claims to meet, if it is ready."""
        self._db.register("found", rows)
        for column in QUERIES[name].measures:
            value, low, high = (f'"{part}.{column}"::DOUBLE' for part in ("values", "low", "high"))
            # A value is rounded to its column's type, and its bounds are not.
            slack = 0 if pa.types.is_floating(rows[f"values.{column}"].type) else 0.5
            slack_sql = f"({slack} + 1e-9 * abs({value}))"
            if row := self._find(
                f"{low} > {value} + {slack_sql} OR {high} < {value} - {slack_sql}"
            ):
                yield f"{column} lies outside its own bounds: {row}"
            if row := self._find(f"isnan({low}) OR isnan({high})"):
                yield f"a bound of {column} is not a number: {row}"
            if error is None:
                continue
            reach = f"{error} * abs({value}) + 2 * {slack_sql}"
            is_close = f"{value} - {low} <= {reach} AND {high} - {value} <= {reach}"
            if row := self._find(f"headline AND {value} NOTNULL AND ({is_close}) IS NOT true"):
                yield f"it is ready, but {column} is not within {error}: {row}"

    def audit_ready(self, name: str, rows: pa.Table, error: float) -> Iterator[str]:
        """Subtotals say nothing of the sampled chunks, so this looks for gross errors there."""
        self._prepare(name)
        self._db.register("found", rows)
        if rows.num_rows and not self._find("headline"):
            yield "it is ready, but has no headline row"
        for column in QUERIES[name].measures:
            value = f'f."values.{column}"::DOUBLE'
            if row := self._first(
                f"""SELECT t.{column}, f.* FROM found f JOIN truth_{name} t ON {_same_group(name)}
                WHERE headline AND abs({value} - t.{column}) > {FAR * error} * abs({value}) + 1"""
            ):
                yield f"it is ready to {error}, but {column} is far from {row[0]}: {row[1:]}"

    def audit_extremes(self, name: str, rows: pa.Table) -> Iterator[str]:
        """The bounds of a MIN or MAX owe nothing to chance."""
        self._prepare(name)
        self._db.register("found", rows)
        for column, sql in QUERIES[name].others.items():
            low, high = f'f."low.{column}"', f'f."high.{column}"'
            if sql.startswith(("min(", "max(")) and (
                row := self._first(
                    f"""SELECT t.{column}, {low}, {high} FROM found f JOIN truth_{name} t
                    ON {_same_group(name)} WHERE t.{column} NOT BETWEEN {low} AND {high}"""
                )
            ):
                yield f"{column} is {row[0]}, outside its bounds {row[1:]}"

    def _find(self, condition: str) -> Any:
        return self._first(f"SELECT * FROM found WHERE {condition}")

    def _first(self, sql: str) -> Any:
        return next(iter(self._db.execute(f"{sql} LIMIT 1").fetchall()), None)

    def _compare(
        self, name: str, rows: pa.Table, table: str, column: str, truth: str
    ) -> Iterator[str]:
        keys = QUERIES[name].keys
        on = _same_group(name)
        differs = f'f."{column}" IS DISTINCT FROM {truth}'
        if pa.types.is_floating(rows[column].type):
            differs += (
                f' AND (abs(f."{column}" - {truth}) <= 1e-9 * (1 + abs({truth}))) IS NOT true'
            )
        shown = ", ".join([*(f'f."values.{key}"' for key in keys), f'f."{column}"', truth])
        wrong = self._first(
            f"SELECT {shown} FROM found f LEFT JOIN {table} t ON {on} WHERE {differs}"
        )
        if wrong:
            yield f"{column} of group {wrong[:-2]} is {wrong[-2]}, and DuckDB says {wrong[-1]}"

    def _prepare(self, name: str) -> None:
        if name in self._prepared:
            return
        self._prepared.add(name)
        query = QUERIES[name]
        columns = [*query.keys, *(f"{sql} AS {column}" for column, sql in query.sums.items())]
        self._db.execute(f"CREATE TABLE truth_{name} AS {query.sql('events')}")
        self._db.execute(
            f"""CREATE TABLE parts_{name} AS
            SELECT parse_filename(filename) AS chunk, {", ".join(columns)}
            FROM {query.source} WHERE {query.where} GROUP BY ALL"""
        )


def _same_group(name: str) -> str:
    """Joins a snapshot `f` to one of the oracle's tables `t`."""
    equal = [f'f."values.{key}" IS NOT DISTINCT FROM t.{key}' for key in QUERIES[name].keys]
    return " AND ".join(equal) or "true"


def _names(paths: list[str]) -> list[str]:
    return [PurePath(path).name for path in paths]
