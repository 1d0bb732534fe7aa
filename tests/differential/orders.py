"""The orders that SQL allows a DISTINCT that is sorted by a column which it does not show.

Each of its rows stands for several, and may be sorted as any one of those.
"""

from collections import defaultdict
from typing import NamedTuple

import duckdb
import pyarrow as pa

from tests.sql.messy import difference


class Orders(NamedTuple):
    sql: str
    """Lists each row at every place that it may take, with the sort key as a last column."""
    offset: int

    def difference(self, duck: duckdb.DuckDBPyConnection, found: pa.Table, truth: pa.Table) -> str:
        """`truth` is any right answer, and gives the names, the types and the number of rows."""
        if len(found) != len(truth) or difference(found[:0], truth[:0], True):
            return difference(found, truth, True)
        listed = duck.sql(self.sql).to_arrow_table().columns[:-1]
        rows = _rows(found.columns)
        return "" if is_allowed(rows, _rows(listed), self.offset) else f"no order gives {rows}"


def is_allowed(rows: list[str], listed: list[str], offset: int) -> bool:
    """Whether each listed row can keep one of its places, so that `rows` follow `offset` others."""
    places = defaultdict(list)
    for place, row in enumerate(listed):
        places[row].append(place)
    others = [own for row, own in places.items() if row not in rows]

    def can_begin(first: int) -> bool:
        last = first
        for row in rows[1:]:
            last = next((place for place in places[row] if place > last), len(listed))
        before = [own for own in others if own[0] < first]
        never_after = [own for own in others if own[-1] < last]
        has_gap = any(own[0] > first for own in never_after)
        return last < len(listed) and not has_gap and len(never_after) <= offset <= len(before)

    return not rows or (len(set(rows)) == len(rows) and any(map(can_begin, places[rows[0]])))


def _rows(columns: list[pa.ChunkedArray]) -> list[str]:
    return [repr(row) for row in zip(*(column.to_pylist() for column in columns), strict=True)]
