"""A plan's SQL becomes nodes, or is `Unsupported`.

Nothing here knows DuckDB's rules for types or literals. It asks: for the type of each operation,
for the type to which operands are brought, and for each constant's value in that type. What has no
node of its own becomes a `Lookup`, if it depends on just one operand or column.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.sql.macros import PRODUCT_ERROR
from foresum.model.sql.types import FLOATS, INTEGERS, decimal_scale
from foresum.scan.decode import Texts, Unsupported, from_arrow, is_held
from foresum.scan.decode.vector import whole_range
from foresum.scan.kernel import nodes
from foresum.scan.kernel.lookup import Lookup, Memo, Recipe
from foresum.scan.kernel.rows import Node
from foresum.sql import Expr, read_expressions
from foresum.sql.expressions.ends import ZONE_STEP, Grains
from foresum.sql.expressions.expression import BETWEEN, cast, operator
from foresum.sql.pruning.cutoffs import micros_of

_TICKS_A_MINUTE = {"TIMESTAMP_S": 60, "TIMESTAMP_MS": 60 * 10**3, "TIMESTAMP_NS": 60 * 10**9}
_MOMENTS = {"TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}
_PICKS = {"least": "<", "greatest": ">", "coalesce": ""}
_OF_FLOATS = {"-": np.negative, "abs": np.abs, "floor": np.floor, "ceil": np.ceil}
_OPERAND = Expr("name", "x0")


Memos = dict[Recipe, Memo]


class Term(NamedTuple):
    node: Node
    kind: str
    """As DuckDB spells it."""


class Translator:
    """For one time zone, which the engine must be in, and one set of columns."""

    def __init__(
        self, engine: Engine, kinds: Mapping[str, str], zone: str, texts: Texts, memos: Memos
    ) -> None:
        self._engine, self._kinds, self._zone = engine, kinds, zone
        self._texts, self._memos = texts, memos
        self._grains = Grains(engine, kinds, zone)
        self._terms: dict[Expr, Term] = {}
        self._filtered: dict[tuple[Node, Node], Node] = {}

    @property
    def size(self) -> int:
        return len(self._terms)

    def read(self, texts: Sequence[str]) -> list[Expr]:
        trees = read_expressions(self._engine, texts) if texts else []
        if any(tree.find("subquery") for tree in trees):
            raise Unsupported("a subquery")
        return trees

    def value(self, x: Expr, kind: str, condition: Expr | None = None) -> Node:
        """As that type, and null where the condition does not hold."""
        node = self._as(x, kind)
        if condition is None:
            return node
        pair = node, self._as(condition, "BOOLEAN")
        return self._filtered.setdefault(pair, nodes.Filtered(*pair))

    def _as(self, x: Expr, kind: str) -> Node:
        is_fit = not _is_constant(x) and self._term(x).kind == kind
        return self._term(x if is_fit else cast(x, kind)).node

    def _term(self, x: Expr) -> Term:
        if x not in self._terms:
            self._terms[x] = self._translate(x)
        return self._terms[x]

    def _translate(self, x: Expr) -> Term:
        if x.is_column():
            return Term(nodes.Column(x.text), _held(self._kinds[x.text]))
        if _is_constant(x):
            return self._constant(x)
        ways: list[Callable[[Expr], Term]] = [self._operation, self._on_steps]
        is_text = all(self._kinds[name] == "VARCHAR" for name in x.columns())
        for way in *ways, *(() if is_text else [self._on_operand]), self._on_column:
            with suppress(Unsupported):
                return way(x)
        return self._on_operand(x)

    def _constant(self, x: Expr) -> Term:
        if x.kind == "cast" and (micros := micros_of(x)) is not None:  # most jobs have a new one
            return Term(nodes.Constant(micros, np.int64, False), "TIMESTAMP")
        kind, found = self._ask(f"SELECT typeof({x.sql}) AS kind, {x.sql} AS value").columns
        term = _held(kind[0].as_py())
        vector = from_arrow(found, self._texts)
        value = vector.values[1].item() if vector.codes[0] else None
        return Term(nodes.Constant(value, vector.values.dtype.type, term == "VARCHAR"), term)

    def _operation(self, x: Expr) -> Term:
        name, args = x.text, x.args
        if x.kind == "cast":
            return self._cast(x)
        if x.kind == "form" and name == BETWEEN:
            subject, low, high = (cast(arg, self._common_kind(args)) for arg in args)
            return self._term(
                operator("AND", operator(">=", subject, low), operator("<=", subject, high))
            )
        if x.kind == "call" and name in _PICKS:
            kind = self._kind_of(x)
            if kind != "VARCHAR" or name == "coalesce":
                return Term(nodes.Pick(self._all_as(args, kind), _PICKS[name]), kind)
        if x.kind in ("call", "operator") and name in _OF_FLOATS and len(args) == 1:
            return self._unary(x)
        if (x.kind, name) == ("call", PRODUCT_ERROR):
            return Term(nodes.ProductError(self._all_as(args, "DOUBLE")), "DOUBLE")
        if x.kind != "operator":
            raise Unsupported(name)
        if name in ("+", "-", "*", "/") and len(args) == 2:
            return self._arithmetic(x)
        if name in ("%", "//") and args[1].is_whole and 0 < int(args[1].text) < 2**63:
            kind = self._kind_of(x)
            if kind in INTEGERS:
                operands = self._all_as(args[:1], kind)
                return Term(nodes.Divide(operands, int(args[1].text), name == "%"), kind)
        if name == "CASE":
            kind = self._kind_of(x)
            kinds = ["BOOLEAN", kind] * (len(args) // 2) + [kind]
            return Term(nodes.Case(tuple(map(self._as, args, kinds))), kind)
        return Term(self._test(name, args), "BOOLEAN")

    def _test(self, name: str, args: tuple[Expr, ...]) -> Node:
        if name in ("AND", "OR"):
            return nodes.Junction(self._all_as(args, "BOOLEAN"), name == "OR")
        if name == "NOT":
            return nodes.Not(self._all_as(args, "BOOLEAN"))
        if name == "IS NULL":
            return nodes.IsNull((self._term(args[0]).node,))
        if name not in (*nodes.MIRRORS, "IN"):
            raise Unsupported(name)
        kind = self._common_kind(args)
        if name == "IN":
            return self._among(args[0], args[1:], kind)
        if kind == "VARCHAR" and name not in ("=", "<>"):
            raise Unsupported("the order of texts")
        if _is_constant(args[0]):
            name, args = nodes.MIRRORS[name], args[::-1]
        return nodes.Compare(self._all_as(args, kind), name)

    def _among(self, subject: Expr, members: tuple[Expr, ...], kind: str) -> Node:
        if kind in FLOATS or not all(map(_is_constant, members)):
            raise Unsupported("a list of floats, or of columns")
        listed = ", ".join(cast(member, kind).sql for member in members)
        found = from_arrow(self._ask(f"SELECT unnest([{listed}]) AS value")[0], self._texts)
        if found.has_nulls:
            raise Unsupported("a list with a null")
        return nodes.Among((self._as(subject, kind),), found.values[1:], kind == "VARCHAR")

    def _unary(self, x: Expr) -> Term:
        node, kind = self._term(x.args[0])
        if kind in FLOATS and self._kind_of(x) == kind:
            return Term(nodes.Unary((node,), _OF_FLOATS[x.text]), kind)
        if not (_is_exact(kind) and x.text in ("-", "abs") and self._kind_of(x) == kind):
            raise Unsupported(x.text)
        negated = nodes.Exact((node, nodes.Constant(-1, np.int64)), "*", *whole_range(kind))
        return Term(negated if x.text == "-" else nodes.Pick((node, negated), ">"), kind)

    def _arithmetic(self, x: Expr) -> Term:
        kind = self._kind_of(x)
        kinds = [self._term(arg).kind for arg in x.args]
        if not all(each in FLOATS or _is_exact(each) for each in (kind, *kinds)):
            raise Unsupported("arithmetic on what is not a number")
        if kind in FLOATS:
            return Term(nodes.Inexact(self._all_as(x.args, kind), x.text, kind == "FLOAT"), kind)
        if x.text in ("+", "-"):
            operands = self._all_as(x.args, kind)
        elif x.text == "*" and sum(map(decimal_scale, kinds)) == decimal_scale(kind):
            operands = tuple(self._term(arg).node for arg in x.args)
        else:
            raise Unsupported("a result that is rounded")
        return Term(nodes.Exact(operands, x.text, *whole_range(kind)), kind)

    def _cast(self, x: Expr) -> Term:
        node, source = self._term(x.args[0])
        target = x.text if is_held(x.text) and "(" not in x.text else self._kind_of(x)
        pair = {source, target}
        is_same = len(pair) == 1 or (source, target) == ("FLOAT", "DOUBLE")
        if is_same or (pair == _MOMENTS and self._zone == "UTC"):
            return Term(node, target)
        if _is_exact(source) or source == "BOOLEAN":
            scale = decimal_scale(source)
            if (target == "DOUBLE" and scale < 23) or (target == "FLOAT" and source in INTEGERS):
                return Term(nodes.ToFloat((node,), scale, target == "FLOAT"), target)
            if _is_exact(target) and 0 <= (digits := decimal_scale(target) - scale) <= 18:
                low, high = (0, 1) if source == "BOOLEAN" else whole_range(source)
                least, most = whole_range(target)
                if digits or low < least or high > most:
                    node = nodes.Exact(
                        (node, nodes.Constant(10**digits, np.int64)), "*", least, most
                    )
                return Term(node, target)
        raise Unsupported(f"a cast from {source} to {target}")

    def _on_steps(self, x: Expr) -> Term:
        """A cut of a time to some unit. A function of that is then one of few values."""
        subject = _only([part for part in x.walk() if part.is_column()])
        kind = self._term(subject).kind
        try:
            grain = self._grains.of_cut(x) if kind.startswith("TIMESTAMP") else None
        except QueryError:
            grain = None
        if not grain or grain % 60:
            raise Unsupported("not a bucket of whole minutes")
        minutes = 1 if grain % ZONE_STEP else ZONE_STEP // 60
        return self._lookup(x, subject, minutes * _TICKS_A_MINUTE.get(kind, 60 * 10**6))

    def _on_operand(self, x: Expr) -> Term:
        return self._lookup(x, _only(x.args))

    def _on_column(self, x: Expr) -> Term:
        return self._lookup(x, _only([part for part in x.walk() if part.is_column()]))

    def _lookup(self, x: Expr, subject: Expr, step: int = 1) -> Term:
        operand, sql = self._term(subject), x.replace(subject, _OPERAND).sql
        kind = self._kind_of_sql(sql, [operand.kind])
        query = f"SELECT {sql} AS value FROM (SELECT CAST(x AS {operand.kind}) AS x0 FROM operands)"
        recipe = Recipe(query, operand.kind, self._zone, step)
        memo = self._memos.setdefault(recipe, Memo(self._engine, recipe, self._texts))
        return Term(Lookup(operand.node, memo), kind)

    def _all_as(self, args: Sequence[Expr], kind: str) -> tuple[Node, ...]:
        return tuple(self._as(arg, kind) for arg in args)

    def _common_kind(self, args: Sequence[Expr]) -> str:
        """In which they are compared. That is the type of a choice among them, unless it rounds."""
        typed = tuple(arg for arg in args if arg.string is None)  # a string takes any type
        kind = self._kind_of(Expr("call", "coalesce", typed))
        if kind.startswith("DECIMAL(38"):
            kinds = [self._term(arg).kind for arg in args]
            if max(map(decimal_scale, kinds)) > decimal_scale(kind):
                raise Unsupported("decimals that no one type holds")
        return kind

    def _kind_of(self, x: Expr) -> str:
        varying = list(dict.fromkeys(arg for arg in x.args if not _is_constant(arg)))
        shape = x.map(lambda arg: Expr("name", f"x{varying.index(arg)}") if arg in varying else arg)
        return self._kind_of_sql(shape.sql, [self._term(arg).kind for arg in varying])

    def _kind_of_sql(self, sql: str, kinds: list[str]) -> str:
        """Its operands are `x0`, `x1`, ..."""
        operands = ", ".join(f"NULL::{kind} AS x{i}" for i, kind in enumerate(kinds))
        return _held(
            self._ask(f"SELECT typeof({sql}) AS kind FROM (SELECT {operands})")[0][0].as_py()
        )

    def _ask(self, sql: str) -> pa.Table:
        try:
            return self._engine.recall([sql], lambda _: [self._engine.query(sql)])[0]
        except QueryError as error:
            raise Unsupported("a part that fails by itself") from error


def _is_constant(x: Expr) -> bool:
    return not any(part.kind == "name" for part in x.walk())


def _is_exact(kind: str) -> bool:
    return kind in INTEGERS or kind.startswith("DECIMAL")


def _held(kind: str) -> str:
    if not is_held(kind):
        raise Unsupported(f"the type {kind}")
    return kind


def _only(parts: Sequence[Expr]) -> Expr:
    varying = {part for part in parts if not _is_constant(part)}
    if len(varying) != 1:
        raise Unsupported("a function of several operands")
    return varying.pop()
