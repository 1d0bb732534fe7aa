"""What is done to SQL before it is bound, and to the expressions of a plan once it is made.

Before binding: `parse`, `check`, `parameters`, `views`, `pivot`, `reads` and `hiding`. A plan is
held against a table's summaries in `limit.py`: probe, then infer.
"""

from foresum.sql.check import may_read_clock
from foresum.sql.domain import KeyValues, key_values
from foresum.sql.expression import Expr
from foresum.sql.intake import table_names
from foresum.sql.limit import Limits, limits, prune
from foresum.sql.read import read_expressions

__all__ = [
    "Expr",
    "KeyValues",
    "Limits",
    "key_values",
    "limits",
    "may_read_clock",
    "prune",
    "read_expressions",
    "table_names",
]
