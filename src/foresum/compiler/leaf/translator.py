"""The tree's expressions become a plan's, in which each column is written out in full."""

import re
from collections.abc import Mapping

from foresum.compiler import expressions as bound
from foresum.compiler.tree import Window
from foresum.sql.expressions.expression import BETWEEN, NULL, TRUE, Expr, as_column, operator
from foresum.sql.syntax.functions import OPERATORS

_OPERATORS = OPERATORS | {"AND", "OR", "NOT", "IN", "IS NULL", "=", "<>", "<", "<=", ">"}
_OPERATORS |= {">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"}
_NEGATED = {"NOT IN": "IN", "IS NOT NULL": "IS NULL"}
_LITERAL = re.compile(r"'(?:[^']|'')*+'|NULL|true|false|[\d.][\d.eE+-]*|\((-[\d.eE+-]*)\)")
_TYPED = re.compile(r"CAST\(('(?:[^']|'')*+'|NULL|-?\d+) AS (.*)\)", re.S)
_USUAL_FRAME = "RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW"


class Translator:
    def __init__(self, columns: Mapping[bound.Expr, Expr], depth: int = 0) -> None:
        """`columns` has the value of each column and parameter. `depth` counts lambdas."""
        self._columns, self._depth = columns, depth

    def value(self, x: bound.Expr) -> Expr:
        if x.name in ("column", "parameter"):
            return self._columns[x]
        if x.name == "constant":
            return _constant(x)
        if x.type == "LAMBDA":
            return self._lambda(x)
        args = tuple(map(self.value, x.args))
        if x.name in ("cast", "try_cast"):
            return Expr("cast" if x.name == "cast" else "try_cast", x.type, args)
        found = _operation(x, args)
        is_cast = found.kind != "form" and x.form.startswith("CAST(")
        return Expr("cast", x.type, (found,)) if is_cast else found

    def aggregate(self, call: bound.Call) -> Expr:
        condition = self.value(call.filter) if call.filter else TRUE
        sorts = (Expr("sort", f"{{}} {way}", (self.sort_key(x),)) for x, way in call.order)
        args = condition, *map(self.value, call.args), *sorts
        return Expr("aggregate", call.name + " distinct" * call.is_distinct, args)

    def sort_key(self, x: bound.Expr) -> Expr:
        return as_column(self.value(x))

    def window(self, window: Window, call: bound.Call) -> Expr:
        assert call.frame
        unit, start, end, exclusion = call.frame
        text = f"{call.name}({'DISTINCT ' * call.is_distinct}{bound.slots(call.args)}"
        text += f"{_sorting(call.order)}{' IGNORE NULLS' * call.ignores_nulls})"
        args = [*call.args, *bound.values_of(call.order)]
        if call.filter:
            text, args = f"{text} FILTER (WHERE {{}})", [*args, call.filter]
        over = f"PARTITION BY {bound.slots(window.partition)}" * bool(window.partition)
        over += _sorting(window.order)
        if call.frame.sql != _USUAL_FRAME:
            over += f" {unit} BETWEEN {start.form} AND {end.form}"
            over += f" EXCLUDE {exclusion}" * bool(exclusion)
        args += [*window.partition, *bound.values_of(window.order), *start.args, *end.args]
        return Expr("window", f"{text} OVER ({over.strip()})", tuple(map(self.value, args)))

    def _lambda(self, x: bound.Expr) -> Expr:
        """Its parameters are named by their depth, so that like lambdas have the same text."""
        names = enumerate(re.findall(r"p\d+", x.form))
        own = {bound.Expr(name, ""): Expr("form", f"_p{self._depth}_{i}") for i, name in names}
        body = Translator({**self._columns, **own}, self._depth + 1).value(x.args[0])
        return Expr("form", f"lambda {', '.join(p.text for p in own.values())}: {{}}", (body,))


def _operation(x: bound.Expr, args: tuple[Expr, ...]) -> Expr:
    if x.name == "CASE":
        return operator("CASE", *args, *[NULL] * (len(args) % 2 == 0))
    if x.name in _OPERATORS:
        return operator(x.name, *args)
    if x.name in _NEGATED:
        return operator("NOT", operator(_NEGATED[x.name], *args))
    if x.name == "struct_extract" and args[1].string:
        return Expr("field", args[1].string, (args[0],))
    if x.name == "array_extract" and not x.form.startswith("CAST("):
        return Expr("form", "({})[{}]", args)
    if x.name.isidentifier() and ":=" not in x.form and x.form != BETWEEN:
        return Expr("call", x.name.lower(), args)
    return Expr("form", x.form.replace(f'"{x.name}"(', f"{x.name}(", 1), args)


def _constant(x: bound.Expr) -> Expr:
    if found := _LITERAL.fullmatch(x.sql):
        return Expr("literal", found[1] or found[0])
    if found := _TYPED.fullmatch(x.sql):
        return Expr("cast", found[2], (Expr("literal", found[1]),))
    if shares := re.fullmatch(r"(\[?)([\d.eE+, -]+)\]?", x.sql):  # Those of a quantile.
        items = tuple(Expr("literal", share) for share in shares[2].split(", "))
        return Expr("call", "list_value", items) if shares[1] else items[0]
    return Expr("form", x.form)


def _sorting(order: tuple[bound.SortKey, ...]) -> str:
    return f" ORDER BY {', '.join(f'{{}} {key.way}' for key in order)}" if order else ""
