"""What the buckets of a histogram, such as `least(n, 20)`, prove about its groups.

The most that one key adds to `sum(n)` is far too much for a small bucket. But every row there has
the bucket's own value, so that sum follows from the count.
"""

from math import ceil, floor, inf
from typing import NamedTuple

from foresum.compiler.expressions import Call, Expr, compared
from foresum.compiler.slicing.absence import beneath
from foresum.compiler.slicing.amounts import Amount, is_null
from foresum.compiler.tree import Aggregate
from foresum.model.sql.types import INTEGERS

_INSIDE = {"least": "<", "greatest": ">"}


class Buckets(NamedTuple):
    """A group key that is a whole number, but for one end that takes in all beyond it."""

    key: Expr
    number: Expr
    """This is as `beneath` gives it."""
    is_inner: Expr
    """Where this condition on the key holds, the key equals the number."""


def buckets_of(rel: Aggregate) -> list[Buckets]:
    found = []
    for key, x in zip(rel.keys, beneath(rel, rel.keys)[1], strict=True):
        if x.name in _INSIDE and len(x.args) == 2 and x.type in INTEGERS:
            number, end = sorted(x.args, key=lambda arg: arg.name == "constant")
            if end.name == "constant" and not is_null(end):
                found.append(Buckets(key, _bare(number), compared(key, _INSIDE[x.name], end)))
    return found


def summed_by(rel: Aggregate, call: Call) -> Buckets | None:
    """Gives the buckets whose own number the call adds up over all of a group's rows."""
    if call.name != "sum" or call.filter or call.is_distinct:
        return None
    (number,) = beneath(rel, call.args)[1]
    return next((each for each in buckets_of(rel) if each.number == _bare(number)), None)


def end_buckets(rel: Aggregate, key: Amount) -> tuple[int, int] | None:
    """Gives the least and greatest key of an aggregation by buckets alone, which are never null."""
    is_known = len(rel.keys) == len(buckets_of(rel)) == 1 and 0 <= key.high - key.low < inf
    return (ceil(key.low), floor(key.high)) if is_known else None


def _bare(x: Expr) -> Expr:
    is_widened = x.name == "cast" and {x.type, x.args[0].type} <= INTEGERS
    return _bare(x.args[0]) if is_widened else x
