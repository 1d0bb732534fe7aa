"""An extreme of intervals is taken of their normal forms, each beside its text.

So it does not turn on which of two equal ones came first, as a month or 30 days may. And its state
fits in Arrow, which holds no more than 292 years of hours.
"""

from dataclasses import replace

from foresum.compiler.expressions import Call, Expr, cast, function, not_null, only_if
from foresum.compiler.lowering import Lowering
from foresum.compiler.tree import Aggregate, Rel, Tree, Window
from foresum.model.sql.types import is_moment

_PAIR = "STRUCT(n INTERVAL, x VARCHAR)"


def with_extremes_spelled(tree: Tree) -> Tree:
    """Over lookups alone, the rows come in a fixed order, and no state is kept."""

    def rule(rel: Rel) -> Rel:
        if not (isinstance(rel, Aggregate | Window) and any(map(_is_open, rel.calls.values()))):
            return rel
        if not tree.has_large_rows(rel.inputs[0]):
            return rel
        own = Lowering(tree.fresh)
        return own.apply(rel, lambda call: _spelled(call, own) if _is_open(call) else own.use(call))

    return tree.rewritten(rule)


def _is_open(call: Call) -> bool:
    """The time between two moments has only one spelling, which is in days."""
    is_least = call.name == "any_value" and not (call.order or call.frame)
    if call.type != "INTERVAL" or not (is_least or call.name in ("min", "max")):
        return False
    (x,) = call.args
    return not (x.name == "-" and all(is_moment(each.type) for each in x.args))


def _spelled(call: Call, lowering: Lowering) -> Expr:
    (x,), name = call.args, "max" if call.name == "max" else "min"
    parts = function("normalized_interval", "INTERVAL", x), cast(x, "VARCHAR")
    pair = only_if(not_null(x), Expr("struct_pack(n := {}, x := {})", _PAIR, parts))
    found = replace(call, name=name, args=(pair,), type=_PAIR, is_distinct=False, order=())
    return cast(Expr("({}).x", "VARCHAR", (lowering.use(found),)), "INTERVAL")
