"""Settle all that SQL leaves to the order of rows, so that every attempt gives the same bits."""

from foresum.plan.settling.sums import make_exact
from foresum.plan.settling.ties import break_ties
from foresum.plan.tree import Tree
from foresum.plan.trimming import trim


def settle(tree: Tree) -> Tree:
    """A tree in which each operator's rows are a function of the bags of rows that it reads."""
    return trim(make_exact(break_ties(trim(tree))))
