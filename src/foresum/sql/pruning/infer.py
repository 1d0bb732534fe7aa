"""What follows from summaries, for the rows that pass a condition.

`Facts` describe some rows of each chunk. Assuming that a condition is true, or false, narrows
them: AND assumes its parts in turn, and OR keeps what holds after either. A row's weight is at
least each column's size over its scale, so a narrower range can raise the least weight.
Whatever is not understood narrows nothing, and has an open span.
"""

import re
from collections.abc import Callable, Iterator, Mapping
from functools import reduce
from typing import NamedTuple

import numpy as np

from foresum.model.sql.types import FLOATS, INTEGERS
from foresum.model.synopses.synopsis import Recipe
from foresum.sql.expressions.ends import are_alike
from foresum.sql.expressions.expression import BETWEEN, NULL, TRUE, Expr, not_null, operator
from foresum.sql.pruning import computed, span, times
from foresum.sql.pruning.probe import MIRRORS, OPPOSITES, Test
from foresum.sql.pruning.span import Flags, Floats, Span
from foresum.sql.pruning.summary import Summaries

MOST_STEPS = 5_000
"""After this many, the rest of a huge expression is taken as unknown."""

_HEAVIEST = 2.0**100
"""The weight of a row that holds a NaN or an infinity, and the most that any row has."""
_FALSE = Expr("literal", "false")
_LOGIC = {"AND", "OR", "NOT"}
_PREDICATES = {*MIRRORS, *_LOGIC, "IN", "IS NULL", "~~", "!~~", "~~*", "!~~*"}
_BINARY = {"+": span.add, "-": span.subtract, "*": span.multiply, "/": span.divide}
_BINARY |= {"//": span.floor_divide, "%": span.remainder}
_UNARY: dict[str, Callable[[Span], Span]] = {
    "+": lambda x: x,
    "-": span.negate,
    "abs": span.absolute,
    "sign": lambda x: span.between(-1, 1, x.weight, x.nullable),
    "sqrt": lambda x: span.rising(x, np.sqrt),
    "exp": lambda x: span.rising(x, np.exp),
    "ln": lambda x: span.rising(x, np.log),
    "log10": lambda x: span.rising(x, np.log10),
    **dict.fromkeys(("round", "floor", "ceil", "ceiling", "trunc"), lambda x: span.rounded(x, 1)),
}


class Facts(NamedTuple):
    weight: Floats
    """The least weight of one of these rows. Infinite where the chunk has none."""
    columns: Mapping[str, Span]
    """Those whose range is narrower than the summaries say."""

    def only(self, possible: Flags) -> "Facts":
        if possible.all():
            return self
        return self._replace(weight=np.where(possible, self.weight, np.inf))


_ANY_CHUNK = Facts(np.ones(1), {})
"""A constant is worked out once under these, and numpy repeats it for every chunk."""


def simplify(value: Expr) -> Expr:
    """The same expression in fewer forms. It is for reasoning about, not for running."""
    value = value.map(simplify)
    match value.kind, value.text, value.args:
        case "form", text, (x, low, high) if text == BETWEEN and are_alike([low, high]):
            if x.find("name"):
                return operator("AND", operator(">=", x, low), operator("<=", x, high))
        case "call", "if", (_, _, _):
            return operator("CASE", *value.args)
    return value


def _among_rows(x: Span, facts: Facts) -> Span:
    return span.tighten(x._replace(weight=np.maximum(x.weight, facts.weight)))


def _is_predicate(x: Expr) -> bool:
    return (x.kind == "operator" and x.text in _PREDICATES) or (x.kind, x.text) == ("form", BETWEEN)


def _number(x: Expr) -> float | None:
    """The value of a numeric literal, or of an integer parameter."""
    return (
        x.args[0].number
        if x.kind == "cast" and x.text in INTEGERS and x.args[0].is_whole
        else x.number
    )


def tests(value: Expr, outcomes: tuple[bool, ...] = ()) -> Iterator[Test]:
    """The simple conditions in `value`, and the outcomes that bear on its `outcomes`."""
    is_operator = value.kind == "operator"
    if _is_predicate(value):
        outcomes = outcomes or (True, False)
    if is_operator and value.text in _LOGIC:
        flipped = tuple(outcome != (value.text == "NOT") for outcome in outcomes)
        yield from (test for arg in value.args for test in tests(arg, flipped))
        return
    yield from ((value, outcome) for outcome in outcomes)
    for i, arg in enumerate(value.args):
        is_condition = (
            is_operator and value.text == "CASE" and i % 2 == 0 and i + 1 < len(value.args)
        )
        yield from tests(arg, (True, False) if is_condition else ())


class Inference:
    def __init__(
        self,
        summaries: Summaries,
        recipe: Recipe | None,
        outcomes: Mapping[Test, Flags],
        lookup_ranges: Mapping[str, tuple[float, float]],
    ) -> None:
        self._summaries, self._outcomes, self._lookup_ranges = summaries, outcomes, lookup_ranges
        self._scales = recipe.scales if recipe else {}
        self._boosts = recipe.boosts if recipe else {}
        self._steps = 0
        self.all_rows = Facts(np.where(summaries.rows == 0, np.inf, 1.0), {})

    def keep_to(self, heaviest: Floats) -> None:
        """Speak only of rows that weigh no more, whose scaled columns are then limited too."""
        columns = {}
        for name, scale in self._scales.items():
            x, most = self._summary(name), scale * heaviest * (1 + span.SLACK)
            low, high = np.clip([x.low, x.high], -most, most)
            columns[name] = span.tighten(x._replace(low=low, high=high))
        self.all_rows = self.all_rows._replace(columns=columns)

    def assume(self, condition: Expr, outcome: bool, facts: Facts) -> Facts:
        """The facts of those rows for which `condition` is `outcome`, and so not null."""
        if self._is_spent():
            return facts
        if (condition, outcome) in self._outcomes:
            facts = facts.only(self._outcomes[condition, outcome])
        match condition.kind, condition.text, condition.args:
            case "literal", "true" | "false" | "NULL" as text, _:
                return facts.only(np.array(text == str(outcome).lower()))
            case "operator", "NOT", (inner,):
                return self.assume(inner, not outcome, facts)
            case "operator", "AND" | "OR" as symbol, parts:
                if (symbol == "AND") == outcome:
                    return reduce(lambda known, p: self.assume(p, outcome, known), parts, facts)
                return reduce(self._either, (self.assume(p, outcome, facts) for p in parts))
            case "operator", "IS NULL", (x,):
                return (
                    facts.only(self.value(x, facts).nullable) if outcome else self._have(x, facts)
                )
            case "operator", "IS NOT DISTINCT FROM", (x, y) if outcome and y in (TRUE, _FALSE):
                return self._compare(x, "=", y, facts)
            case "operator", symbol, (x, y) if symbol in MIRRORS:
                return self._compare(x, symbol if outcome else OPPOSITES[symbol], y, facts)
            case "form", text, (x, low, high) if text == BETWEEN:
                return self._between(x, low, high, outcome, facts)
            case "operator", "IN", (x, *items):
                return self._among(x, items, facts) if outcome else self._have(x, facts)
            case "call", "isfinite" | "isnan" as name, (x,) if outcome == (name == "isfinite"):
                return self._not_nan(x, facts)
            case "field", name, _ if condition.is_column() and self._is_boolean(name):
                return self._narrow(name, float(outcome), float(outcome), facts)
        return facts

    def value(self, x: Expr, facts: Facts) -> Span:
        if self._is_spent():
            return span.unknown(facts.weight)
        if x.is_column():
            return self._column(x.text, facts)
        known = self._nested(x) or times.span_of(x, self._summaries)
        if (known := known or computed.length_span(x, self._summaries)) is not None:
            return _among_rows(known, facts)
        match x.kind, x.text, x.args:
            case "literal", _, _:
                return self._literal(x, facts)
            case "field", _, (base,) if base.kind == "name" and x.sql in self._lookup_ranges:
                return span.loosen(span.between(*self._lookup_ranges[x.sql], facts.weight, True))
            case "cast", type, (inner,):
                return self._cast(inner, type, facts)
            case "try_cast", type, (inner,) if computed.json_span(inner, self._summaries):
                return self._cast(inner, type, facts)
            case "operator", "CASE", args:
                return self._case(args, facts)
            case _ if _is_predicate(x):
                return self._indicator(x, facts)
            case "operator", symbol, (a, b) if symbol in _BINARY:
                return _BINARY[symbol](self.value(a, facts), self.value(b, facts))
            case "operator" | "call", name, (a,) if name in _UNARY:
                return _UNARY[name](self.value(a, facts))
            case "operator" | "call", "**" | "^" | "pow" | "power", (a, b) if _number(b) == 2:
                return span.square(self.value(a, facts))
            case "call", _, _:
                return self._call(x, facts)
        return span.unknown(facts.weight)

    def _nested(self, x: Expr) -> Span | None:
        path: list[str] = []
        while x.kind == "field" and not x.is_column():
            path, x = [x.text, *path], x.args[0]
        return self._summaries.field_span(x.text, path) if x.is_column() else None

    def _summary(self, name: str) -> Span:
        return self._summaries.kept(("span", name), lambda: self._summaries.span(name))

    def _is_spent(self) -> bool:
        self._steps += 1
        return self._steps > MOST_STEPS

    def _is_boolean(self, name: str) -> bool:
        return self._summaries.types[name] == "BOOLEAN"

    def _range(self, name: str, facts: Facts) -> Span:
        return facts.columns.get(name) or self._summary(name)

    def _column(self, name: str, facts: Facts) -> Span:
        x = self._range(name, facts)
        weight = np.maximum(facts.weight, x.weight)
        if name not in self._scales:
            return span.tighten(x._replace(weight=weight))
        implied = np.maximum(x.low, -x.high) / self._scales[name]
        weight = np.fmax(weight, np.minimum(implied, _HEAVIEST))
        is_finite = x.is_closed | (self._summaries.types[name] not in FLOATS)
        scale = np.where(is_finite, self._scales[name], np.inf)
        share = x._replace(up=np.minimum(x.up, scale), down=np.minimum(x.down, scale))
        return span.tighten(share._replace(weight=weight))

    def _narrow(self, name: str, low: Floats | float, high: Floats | float, facts: Facts) -> Facts:
        """Keep the rows where the column is not null and, if a number, within those ends."""
        x = self._range(name, facts)
        if self._summaries.is_number(name):
            if x.is_whole:
                low, high = np.ceil(low), np.floor(high)
            elif self._summaries.types[name] in FLOATS:  # Any finite end rules out NaN.
                greatest = self._summaries.greatest_number(name)
                high = np.where(np.isfinite(high), np.minimum(high, greatest), high)
            x = x._replace(low=np.maximum(x.low, low), high=np.minimum(x.high, high))
        x = x._replace(nullable=np.zeros_like(x.nullable))
        facts = Facts(np.maximum(facts.weight, x.weight), {**facts.columns, name: x})
        if name in self._scales:
            facts = facts._replace(weight=self._column(name, facts).weight)
        return facts.only(x.low <= x.high)

    def _have(self, x: Expr, facts: Facts) -> Facts:
        """Keep the rows where `x` is not null."""
        if x.is_column():
            return self._narrow(x.text, -np.inf, np.inf, facts)
        return facts._replace(weight=np.maximum(facts.weight, self.value(x, facts).weight))

    def _not_nan(self, x: Expr, facts: Facts) -> Facts:
        if not x.is_column() or self._summaries.types[x.text] not in FLOATS:
            return facts
        return self._narrow(x.text, -np.inf, self._summaries.greatest_number(x.text), facts)

    def _either(self, a: Facts, b: Facts) -> Facts:
        columns = {}
        for name in a.columns.keys() & b.columns.keys():
            x, y = a.columns[name], b.columns[name]
            low, high = np.minimum(x.low, y.low), np.maximum(x.high, y.high)
            columns[name] = x._replace(low=low, high=high, nullable=x.nullable | y.nullable)
        return Facts(np.minimum(a.weight, b.weight), columns)

    def _compare(self, x: Expr, symbol: str, y: Expr, facts: Facts) -> Facts:
        if x.kind == "cast" and x.text == "BOOLEAN" and symbol == "=" and y in (TRUE, _FALSE):
            return self.assume(x.args[0], y == TRUE, facts)
        is_plain = x.is_column() and y.kind == "literal"
        if is_plain and y.string is not None and not self._summaries.is_number(x.text):
            facts = self._have(x, facts)  # only a probe can tell more
            return self._boost(x, [y], facts) if symbol == "=" else facts
        a = span.loosen(self.value(x, facts))
        b = span.loosen(self.value(y, _ANY_CHUNK if is_plain else facts))
        facts = facts._replace(weight=np.maximum(a.weight, b.weight))
        for side, own, other, way in ((x, a, b, symbol), (y, b, a, MIRRORS[symbol])):
            low = other.low if way in ("=", ">", ">=") else np.full_like(own.low, -np.inf)
            high = other.high if way in ("=", "<", "<=") else np.full_like(own.low, np.inf)
            facts = facts.only((own.high >= low) & (own.low <= high))
            if side.is_column():
                facts = self._narrow(side.text, low, high, facts)
        return self._boost(x, [y], self._boost(y, [x], facts)) if symbol == "=" else facts

    def _between(self, x: Expr, low: Expr, high: Expr, outcome: bool, facts: Facts) -> Facts:
        """Spans allow for any cast between numbers, so the ends may be of mixed types."""
        if outcome:
            return self._compare(x, "<=", high, self._compare(x, ">=", low, facts))
        return self._either(self._compare(x, "<", low, facts), self._compare(x, ">", high, facts))

    def _among(self, x: Expr, items: list[Expr], facts: Facts) -> Facts:
        numbers = [item.number for item in items if item.number is not None]
        if len(numbers) == len(items):
            least, most = items[np.argmin(numbers)], items[np.argmax(numbers)]
            return self._compare(x, "<=", most, self._compare(x, ">=", least, facts))
        return self._boost(x, items, self._have(x, facts))

    def _boost(self, x: Expr, items: list[Expr], facts: Facts) -> Facts:
        """Raise the weight, given that `x` equals one of `items`."""
        if not x.is_column() or x.text not in self._boosts:
            return facts
        boosts = self._boosts[x.text]
        least = min(1.0 if i.string is None else boosts.get(i.string, 1.0) for i in items)
        return facts._replace(weight=np.maximum(facts.weight, least))

    def _literal(self, x: Expr, facts: Facts) -> Span:
        if x == NULL:
            nothing = span.between(0, 0, np.full_like(facts.weight, np.inf), True)
            return nothing._replace(is_whole=True)
        number = float(x == TRUE) if x in (TRUE, _FALSE) else x.number
        if number is None:
            return span.between(-np.inf, np.inf, facts.weight, False)
        point = span.between(number, number, facts.weight, False)
        is_whole = x.number is None or x.text.lstrip("-").isdigit()
        return (point if is_whole and abs(number) < 2**24 else span.loosen(point))._replace(
            is_whole=is_whole
        )

    def _cast(self, inner: Expr, type: str, facts: Facts) -> Span:
        whole = re.fullmatch(r"(-?\d+)\.0", inner.string or "", re.A)
        if whole and re.fullmatch(r"DECIMAL\(\d+, ?0\)", type):  # as a plan spells such a constant
            return self._literal(Expr("literal", whole[1]), facts)
        field = computed.json_span(inner, self._summaries)
        x = _among_rows(field, facts) if field else self.value(inner, facts)
        if type in FLOATS:
            return span.loosen(x)._replace(is_whole=False)
        if type in INTEGERS:
            return span.rounded(x, 0.5)._replace(is_whole=True)
        if decimal := re.fullmatch(r"DECIMAL(?:\(\d+(?:, (\d+))?\))?", type):
            return span.rounded(x, 10.0 ** -int(decimal[1] or 0))
        return span.unknown(x.weight)

    def _case(self, args: tuple[Expr, ...], facts: Facts) -> Span:
        results = []
        for condition, result in zip(args[:-1:2], args[1::2], strict=True):
            results.append(self._branch(result, self.assume(condition, True, facts)))
            undecided = facts.only(self._is_nullable(condition, facts))
            facts = self._either(self.assume(condition, False, facts), undecided)
        return reduce(span.hull, results, self._branch(args[-1], facts))

    def _branch(self, result: Expr, facts: Facts) -> Span:
        x = self.value(result, facts)
        return x._replace(nullable=x.nullable & np.isfinite(facts.weight))

    def _indicator(self, condition: Expr, facts: Facts) -> Span:
        one = self._literal(TRUE, self.assume(condition, True, facts))
        zero = self._literal(_FALSE, self.assume(condition, False, facts))
        return span.hull(one, zero)._replace(nullable=self._is_nullable(condition, facts))

    def _is_nullable(self, x: Expr, facts: Facts) -> Flags:
        if not _is_predicate(x):
            return self.value(x, facts).nullable
        parts = () if x.text == "IS NULL" else x.args
        flags = (self._is_nullable(part, facts) for part in parts)
        return reduce(np.logical_or, flags, np.zeros(len(facts.weight), bool))

    def _call(self, call: Expr, facts: Facts) -> Span:
        match call.text, call.args:
            case "coalesce", (*firsts, last):
                branches = [part for x in firsts for part in (not_null(x), x)]
                return self._case((*branches, last), facts)
            case "nullif", (x, _):
                return self.value(x, facts)._replace(nullable=np.ones(len(facts.weight), bool))
            case "round" | "round_even", (x, at) if (n := _number(at)) is not None and n >= 0:
                return span.rounded(self.value(x, facts), 1)
            case "least" | "greatest" as name, args:
                return span.extreme([self.value(x, facts) for x in args], name == "least")
        return span.unknown(facts.weight)
