"""The front end. See docs/architecture.md.

`reading` has DuckDB bind a query, and reads its plan into a `tree`. `leaf` makes a `Plan` of a tree
that aggregates one large table, and `staging` cuts a tree of several such leaves apart. Any other
tree is made independent of the order of rows by `settling`, and `cutting` turns it into fragments.
"""

from foresum.plan.cutting.cutter import cut
from foresum.plan.leaf.compiler import compile_query
from foresum.plan.printer import tree_sql
from foresum.plan.query import lookup_facts, plan_query, plan_tree
from foresum.plan.reading.binder import Binder
from foresum.plan.tree import TableFacts, Tree

__all__ = [
    "Binder",
    "TableFacts",
    "Tree",
    "compile_query",
    "cut",
    "lookup_facts",
    "plan_query",
    "plan_tree",
    "tree_sql",
]
