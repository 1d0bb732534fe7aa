"""Finds the groups in which an aggregate can have no rows, which no sample could show."""

from collections.abc import Iterable, Iterator
from functools import reduce
from typing import TypeVar

from foresum.compiler.expressions import Call, Expr, columns_in, compared, constant
from foresum.compiler.slicing.amounts import is_null
from foresum.compiler.tree import Aggregate, Filter, Project, Rel, Sort

T = TypeVar("T", Expr, Call)

_STRICT = ("+", "-", "*", "/", "cast")
"""These give null for any operand that is null."""


def beneath(rel: Aggregate, values: Iterable[T]) -> tuple[Rel, list[T]]:
    """Gives the operator that makes the aggregation's rows, and the values by its columns."""
    (below,), found = rel.inputs, list(values)
    while isinstance(below, Project | Filter | Sort):
        if isinstance(below, Project):
            parts = (part for x in found for part in (x.reads if isinstance(x, Call) else [x]))
            if any(part.outgrows(below.items) for part in parts):
                break
            found = [x.given(below.items) for x in found]
        below = below.inputs[0]
    return below, found


def empty_where(rel: Aggregate, call: Call) -> Expr | None:
    """Gives a condition on the aggregation's keys, under which the call has no rows to count."""
    (below, keys), (_, (call,)) = beneath(rel, rel.keys), beneath(rel, [call])
    calls = below.calls if isinstance(below, Aggregate) else {}
    names = {x: key for x, key in zip(keys, rel.keys, strict=True) if columns_in([x])}

    def by_keys(x: Expr) -> Expr:
        return names.get(x) or x.map(by_keys)

    def is_known(x: Expr) -> bool:
        return x in names or (not x.is_column and all(map(is_known, x.args)))

    tests = [_fails(call.filter)] if call.filter else []
    tests += (test for x in call.args for test in _null_where(x, calls))
    known = [by_keys(test) for test in tests if is_known(test) and columns_in([test])]
    return reduce(lambda a, b: compared(a, "OR", b), known) if known else None


def _fails(condition: Expr) -> Expr:
    return compared(condition, "IS DISTINCT FROM", constant("true", "BOOLEAN"))


def _null_where(x: Expr, calls: dict[Expr, Call]) -> Iterator[Expr]:
    """Each of these conditions makes the value null. `calls` made the columns that it reads."""
    if x.name in _STRICT:
        for arg in x.args:
            yield from _null_where(arg, calls)
    elif x.name == "CASE" and len(x.args) < 4 and all(map(is_null, x.args[2:])):
        yield _fails(x.args[0])
    elif x.name in ("array_extract", "list_extract") and x.args[1].name == "constant":
        made = calls.get(x.args[0])
        if made and (made.name == "list" or (made.name in ("min", "max") and made.args[1:])):
            counts = (c for c, call in calls.items() if call == Call("count_star", (), "BIGINT"))
            yield from (compared(count, "<", x.args[1]) for count in counts)
