"""The front end for joins and windows over large tables. See docs/plans.md."""

from foresum.plan.printer import tree_sql
from foresum.plan.reading.binder import Binder
from foresum.plan.tree import TableFacts, Tree

__all__ = ["Binder", "TableFacts", "Tree", "tree_sql"]
