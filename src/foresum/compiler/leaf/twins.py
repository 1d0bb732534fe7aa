"""Values that compare equal and yet differ: a month and 30 days, or 0.0 and -0.0.

A list's state holds each distinct value once, and a pick's is an extreme of a struct, in which
DuckDB drops a zero's sign. So where the type has such twins, that struct gains a field that tells
them apart.
"""

from foresum.compiler.leaf.block import Block
from foresum.compiler.leaf.reduce import Primitive
from foresum.model.plan import Plan
from foresum.model.sql.types import FLOATS, has_twins
from foresum.sql.expressions.expression import Expr, cast, operator


def told_apart(primitive: Primitive, kind: str) -> Primitive:
    """`kind` is the type of what it shows."""
    value = primitive.shown
    assert value
    if kind in FLOATS:
        mark = Expr("call", "signbit", (value,))
        if formula := primitive.formula:  # beside an interval, a struct loses the sign here too
            x = "({0}).f0"
            signed = f"CASE WHEN ({{0}}).twin THEN -abs({x}) ELSE {x} END"
            shown, _, order = formula.partition(" ORDER BY ")
            primitive = primitive._replace(formula=f"{shown.replace(x, signed)} ORDER BY {order}")
    elif primitive.formula and has_twins(kind):
        mark = cast(value, "VARCHAR")
    else:
        return primitive
    struct = primitive.argument
    text = f"{struct.text.removesuffix(')')}, twin := {{}})"
    return primitive._replace(argument=Expr("form", text, (*struct.args, mark)))


def with_signs(block: Block, plan: Plan) -> Block:
    """Each float that is picked gets its sign back. `plan` has all up to the block's groups."""
    assert block.cut
    signed = {}
    for i, (asked, made) in enumerate(zip(block.cut.primitives, plan.aggregates, strict=False)):
        is_marked = asked.shown and made.argument.endswith(f"twin := signbit({asked.shown.sql}))")
        if is_marked and not asked.formula:
            x, is_minus = (Expr("field", name, (Expr("name", f"a{i}"),)) for name in ("x", "twin"))
            signed[x] = operator("CASE", is_minus, operator("-", Expr("call", "abs", (x,))), x)

    def change(value: Expr) -> Expr:
        return signed[value] if value.kind == "field" and value in signed else value.map(change)

    return block.map(change) if signed else block
