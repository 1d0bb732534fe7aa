"""A query becomes a plan, and a plan is held against a table's summaries.

Text to plan, in the order of `compile.py`: intake (parse, check, naming, inline, scalars, clock,
nanoseconds, choices), untangle, flatten (which reads, qualifies and cuts each SELECT), enclose,
bind, windows.
Plan to limits, in `limit.py`: probe, then infer. `ends.py` lists what may be judged by the ends of
a range. A query that one plan cannot hold is first cut into several by `staging.py`.
"""

from foresum.sql.check import may_read_clock
from foresum.sql.compile import compile_query
from foresum.sql.domain import KeyValues, key_values
from foresum.sql.expression import Expr
from foresum.sql.intake import table_names
from foresum.sql.limit import Limits, limits, prune
from foresum.sql.read import read_expressions

__all__ = [
    "Expr",
    "KeyValues",
    "Limits",
    "compile_query",
    "key_values",
    "limits",
    "may_read_clock",
    "prune",
    "read_expressions",
    "table_names",
]
