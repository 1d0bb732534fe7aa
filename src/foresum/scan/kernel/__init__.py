"""Scans of the common shape, for many plans from one decode, without DuckDB touching a row.

`translate` turns a plan's SQL into `nodes`, once for a process. A chunk is then decoded a batch at
a time, and each column only when a plan first needs it. `rows` narrows a batch by one condition
after another, `groups` numbers the keys, and `totals` adds. Plans that begin alike share that work.

Expressions are evaluated on dictionaries, by NumPy or (`lookup`) by DuckDB itself, and compiled
loops only gather and add. The kernel never raises a query's error or rounds a sum: wherever it
might differ from DuckDB it declines the plan, and DuckDB scans for it.
"""

from foresum.scan.kernel.aggregation import Scattered
from foresum.scan.kernel.listing import list_rows
from foresum.scan.kernel.picking import pick_rows
from foresum.scan.kernel.run import Kernel, aggregate_chunks, aggregate_table

__all__ = [
    "Kernel",
    "Scattered",
    "aggregate_chunks",
    "aggregate_table",
    "list_rows",
    "pick_rows",
]
