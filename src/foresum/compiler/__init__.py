"""The front end. See docs/internals/architecture.md.

`reading` has DuckDB bind a query, and reads its plan into a `tree`. `leaf` makes a `Plan` of a tree
that aggregates one large table, and `staging` cuts a tree of several such leaves apart. Any other
tree is made independent of the order of rows by `settling`, and `cutting` turns it into fragments.
"""

from foresum.compiler.binding.binder import Binder
from foresum.compiler.fragments.cutter import cut
from foresum.compiler.leaf.compiler import compile_query
from foresum.compiler.printer import tree_sql
from foresum.compiler.query import lookup_facts, plan_query, plan_tree
from foresum.compiler.tree import TableFacts, Tree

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
