"""Sums of floats, and the means and variances that rest on them, are exact and rounded once.

Each double is cut into whole numbers, as `model.sql.macros` describes. Their sums do not depend on
the order of the rows, and partial ones add up.
"""

from dataclasses import replace

from foresum.compiler.expressions import (
    Call,
    Expr,
    cast,
    compared,
    function,
    not_null,
    only_if,
    slots,
)
from foresum.compiler.lowering import Lowering
from foresum.compiler.tree import Aggregate, Rel, Tree, Window
from foresum.model.sql.macros import PRODUCT_ERROR, ROUNDED_PARTS, ROUNDED_SUM, SUM_PARTS, UNITS
from foresum.model.sql.moments import CO_MOMENT, CO_MOMENTS, SUMS
from foresum.model.sql.types import FLOATS, decimal_scale

_PART_TYPES = ("BIGINT", "BIGINT", "BIGINT", "BIGNUM", "BIGNUM", "DOUBLE")
_NARROW = ("TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT")
_CORRELATION = "[c] / (sqrt([vx]) * sqrt([vy]))"
_MOMENTS = {
    "var_pop": "[vx]",
    "var_samp": "[s]",
    "stddev_pop": "sqrt([vx])",
    "stddev_samp": "sqrt([s])",
    "sem": "sqrt([vx] / [n])",
    "covar_pop": "[c]",
    "covar_samp": "CASE WHEN [n] > 1 THEN [c] * ([n] / ([n] - 1)) END",
    "corr": _CORRELATION,
    "regr_count": "[n]",
    "regr_avgx": "[mx]",
    "regr_avgy": "[my]",
    "regr_sxx": "[n] * [vx]",
    "regr_syy": "[n] * [vy]",
    "regr_sxy": "[n] * [c]",
    "regr_slope": "[c] / [vx]",
    "regr_intercept": "CASE WHEN [vx] > 0 THEN [my] - [c] / [vx] * [mx] END",
    "regr_r2": f"CASE WHEN [vx] = 0 THEN NULL WHEN [vy] = 0 THEN 1 ELSE pow({_CORRELATION}, 2) END",
}
"""Over the count, the means, the variances, the covariance, and the variance of a sample. The last
argument is x, and the first is y."""


def is_made_exact(call: Call) -> bool:
    return call.name in ("sum", "avg") or (call.name in _MOMENTS and not call.is_distinct)


def is_rounded_once(call: Call) -> bool:
    """Whether it needs an exact sum of floats, which costs far more than one of integers."""
    return is_made_exact(call) and (call.name in _MOMENTS or call.args[0].type in FLOATS)


def make_exact(tree: Tree) -> Tree:
    def rule(rel: Rel) -> Rel:
        if isinstance(rel, Aggregate | Window) and any(map(is_made_exact, rel.calls.values())):
            sums = ExactSums(tree.fresh)
            return sums.apply(rel, sums.value)
        return rel

    return tree.rewritten(rule)


class ExactSums(Lowering):
    def value(self, call: Call) -> Expr:
        if not is_made_exact(call):
            return self.use(call)
        if call.name in _MOMENTS:
            return self._from_moments(call)
        if call.name == "sum":
            return self._sum(call)
        return self._mean(call) if call.type == "DOUBLE" else self.use(call)

    def _count(self, call: Call) -> Expr:
        return self.use(replace(call, name="count", type="BIGINT"))

    def _mean(self, call: Call) -> Expr:
        kind = call.args[0].type
        exact = f"DECIMAL(38,{decimal_scale(kind)})" if kind.startswith("DECIMAL") else "HUGEINT"
        total = self._sum(replace(call, name="sum", type="DOUBLE" if kind in FLOATS else exact))
        return Expr("({} / {})", "DOUBLE", (cast(total, "DOUBLE"), self._count(call)))

    def _sum(self, call: Call) -> Expr:
        if call.type not in FLOATS:
            return self.use(call)
        if call.is_distinct:
            values = self.use(replace(call, name="list", type=f"{call.args[0].type}[]"))
            return Expr(f"{ROUNDED_SUM}(NULL, {{}}, 0)", "DOUBLE", (values,))
        return self._rounded(self._parts(call))

    def _parts(self, call: Call) -> tuple[Expr, ...]:
        """They have no FILTER, as DuckDB's memory grows with the square of the number of those."""
        x = self.before(only_if(call.filter, call.args[0]))
        parts = (function(*each, x) for each in zip(SUM_PARTS, _PART_TYPES, strict=True))
        return tuple(
            self.use(Call("sum", (part,), part.type.replace("BIGINT", "HUGEINT"), frame=call.frame))
            for part in parts
        )

    def _rounded(self, parts: tuple[Expr, ...]) -> Expr:
        """A sum of a usual size is rounded in SQL, and only the others call Python.

        It is counted in units of 2^-63, of which the last only tells that lower bits were left
        out. Any near double and the small rest are both exact, so adding them rounds once.
        """
        is_usual = f"abs({{0}}) < {2**40} AND {{3}} IS NULL AND {{4}} IS NULL AND {{5}} IS NULL"
        total = f"({{0}} * {2**62} + {{1}} + ({{2}} >> 62)) * 2 + sign({{2}} & {2**62 - 1})"
        units = self.after(Expr(f"CASE WHEN {is_usual} THEN {total} END", "HUGEINT", parts))
        form = (
            f"(CASE WHEN abs({{6}}) >= {2**56} OR ({{6}} & 1) = 0"
            f" THEN ({{6}}::DOUBLE + ({{6}} - {{6}}::DOUBLE::HUGEINT)::BIGINT) * {2.0**-63!r}"
            " WHEN isnan({5}) THEN 'nan'::DOUBLE"
            f" ELSE {ROUNDED_PARTS}(NULL, {{0}}, {{1}}, {{2}}, {{3}}, {{4}}, {{5}}, 0) END)"
        )
        return Expr(form, "DOUBLE", (*parts, units))

    def _from_moments(self, call: Call) -> Expr:
        y, x = (only_if(call.filter, cast(call.args[i], "DOUBLE")) for i in (0, -1))
        is_pair = None if x == y else compared(not_null(x), "AND", not_null(y))
        x, y = self.before(only_if(is_pair, x)), self.before(only_if(is_pair, y))

        def over(value: Expr) -> Call:
            return Call("sum", (value,), "DOUBLE", frame=call.frame)

        def spread(a: Expr, b: Expr, lost_degrees: int = 0) -> Expr:
            products = Expr("({} * {})", "DOUBLE", (a, b)), function(PRODUCT_ERROR, "DOUBLE", a, b)
            if all(arg.name == "cast" and arg.args[0].type in _NARROW for arg in call.args):
                return self._of_whole_numbers(a, b, self._count(over(x)), lost_degrees, call)
            spelled = {column: value for value, column in self._before.items()}
            sums = [self._parts(over(each.given(spelled))) for each in (a, b, *products)]
            return _co_moment(sums, self._count(over(x)), lost_degrees, a == b)

        moments = {
            "n": lambda: self._count(over(x)),
            "mx": lambda: self._mean(over(x)),
            "my": lambda: self._mean(over(y)),
            "vx": lambda: self.after(spread(x, x)),
            "vy": lambda: self.after(spread(y, y)),
            "c": lambda: self.after(spread(x, y)),
            "s": lambda: self.after(spread(x, x, 1)),
        }
        texts = _MOMENTS[call.name].replace("]", "[").split("[")
        args = tuple(moments[name]() for name in texts[1::2])
        return Expr(f"CAST({'{}'.join(texts[::2])} AS {call.type})", call.type, args)

    def _of_whole_numbers(self, a: Expr, b: Expr, rows: Expr, lost: int, call: Call) -> Expr:
        """The same as `_co_moment`, from three sums. Below 2^52, doubles hold each step exactly."""
        a, b = cast(a, "BIGINT"), cast(b, "BIGINT")
        values = a, b, Expr("({} * {})", "BIGINT", (a, b))
        sums = (self.use(Call("sum", (x,), "HUGEINT", frame=call.frame)) for x in values)
        crossed, paired = "{0}::DOUBLE * {1}::DOUBLE", "{3} * {2}::DOUBLE"
        rest = " 0" * (len(UNITS) - 1)
        text = f"concat_ws('{rest},', {{0}}, {{1}}, {{2}}, '0{rest}')"
        form = (
            f"(CASE WHEN {{3}} <= {lost} THEN NULL"
            f" WHEN greatest(abs({crossed}), abs({paired}), {{3}}::DOUBLE * {{3}}) < {2**52}"
            f" THEN ({paired} - {crossed}) / ({{3}} * ({{3}} - {lost}))"
            f" ELSE {CO_MOMENT}({text}, {{3}}, {lost}) END)"
        )
        return Expr(form, "DOUBLE", (*sums, rows))


def _of_usual_values(sums: list[tuple[Expr, ...]], rows: Expr, lost: int) -> Expr:
    """It is null unless every sum has only the three parts that usual values make."""
    p = [[f"{{{6 * i + j}}}" for j in range(6)] for i in range(4)]
    tests = (f"abs({s[0]}) < {2**61} AND {s[3]} IS NULL AND {s[4]} IS NULL" for s in p)
    members = (
        f"{s[0]} * {2**62} + {s[1]} + ({s[2]} >> 62), {s[2]} & {2**62 - 1}"
        for s in (p[0], p[1], [f"({a} + {b})" for a, b in zip(p[2], p[3], strict=True)])
    )
    call = f"{CO_MOMENTS}(row({{24}}, {{24}} * ({{24}} - {lost}), {', '.join(members)})::{SUMS})"
    form = f"(CASE WHEN {{24}} < {2**31} AND {' AND '.join(tests)} THEN {call} END)"
    return Expr(form, "DOUBLE", (*(part for parts in sums for part in parts), rows))


def _co_moment(sums: list[tuple[Expr, ...]], rows: Expr, lost: int, is_variance: bool) -> Expr:
    """It is NaN if any value, or any product, is not finite."""

    def text(parts: tuple[Expr, ...]) -> Expr:
        known = tuple(Expr("coalesce({}::VARCHAR, '0')", "VARCHAR", (x,)) for x in parts[:-1])
        return Expr(f"concat_ws(' ', {slots(known)})", "VARCHAR", known)

    form = f"{CO_MOMENT}(concat_ws(',', {slots(sums)}), {{}}, {lost})"
    slow = Expr(form, "DOUBLE", (*map(text, sums), rows))
    exact = function("coalesce", "DOUBLE", _of_usual_values(sums, rows, lost), slow)
    exact = Expr("greatest({}, 0)", "DOUBLE", (exact,)) if is_variance else exact
    wild = function("coalesce", "DOUBLE", *(parts[-1] for parts in sums))
    cases = f"WHEN {{}} <= {lost} THEN NULL WHEN {{}} IS NOT NULL THEN 'nan'::DOUBLE ELSE {{}}"
    return Expr(f"(CASE {cases} END)", "DOUBLE", (rows, wild, exact))
