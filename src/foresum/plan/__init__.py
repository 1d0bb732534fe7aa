"""The front end for joins and windows over large tables. See docs/plans.md.

`reading` has DuckDB bind a query, and reads its plan into a `tree`. `settling` makes that tree's
answer independent of the order of rows, and `cutting` turns it into a graph of fragments.
"""

from foresum.plan.cutting.cutter import cut
from foresum.plan.printer import tree_sql
from foresum.plan.query import lookup_facts, plan_query, plan_tree
from foresum.plan.reading.binder import Binder
from foresum.plan.tree import TableFacts, Tree
from foresum.sql import compile_query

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
