"""What is done to SQL before it is bound, and to the expressions of a plan once it is made.

`syntax` parses, checks and rewrites a query, and `postgres` gives it Postgres's meaning.
`expressions` holds a plan's scalar expressions. `pruning` holds a plan against a table's summaries.
"""

from foresum.sql.expressions.expression import Expr
from foresum.sql.expressions.read import read_expressions
from foresum.sql.pruning.domain import KeyValues, key_values
from foresum.sql.pruning.limit import Limits, limits, prune
from foresum.sql.syntax.check import may_read_clock
from foresum.sql.syntax.intake import table_names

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
