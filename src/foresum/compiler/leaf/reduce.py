"""Each aggregate that a query may run over the table, in terms of those that a plan has."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import cache
from typing import NamedTuple

from foresum.compiler.leaf.holistic import Holistic, holistic
from foresum.engine import Engine
from foresum.model.plan import Function
from foresum.model.sql.macros import PRODUCT_ERROR
from foresum.model.sql.types import in_byte_order
from foresum.sql.expressions.expression import (
    NULL,
    ONE,
    TRUE,
    Expr,
    cast,
    conjoin,
    not_null,
    operator,
)
from foresum.sql.expressions.read import read_expressions, sort_expression
from foresum.sql.syntax.mistake import unsupported


class Primitive(NamedTuple):
    """A plan's aggregate, before its types are known."""

    function: Function
    argument: Expr
    filter: Expr
    quantile: float | None = None
    is_median: bool = False
    """A median is discrete instead where its argument cannot be interpolated."""
    formula: str | None = None
    centre: tuple[int, int, int] | None = None
    term: int = 0
    is_approximate: bool = False
    """It is exact all the same, but has the type of `approx_quantile`."""
    is_listed: bool = False
    """Whether that was given a list of shares, for which DuckDB has other types."""
    is_mirrored: bool = False
    """Whether its share was given from the top."""
    shown: Expr | None = None
    """The part of its argument that must come out as it went in. See `twins.py`."""
    sorts: tuple[Expr, ...] = ()
    """If it has any, its argument is a pair that begins with their key. See `with_sort_key`."""


Use = Callable[[Primitive], Expr]
"""Gives the name of a primitive."""


_PLAIN: dict[str, Function] = {
    "count": "count",
    "count distinct": "count_distinct",
    "approx_count_distinct": "count_distinct",
    "sum": "sum",
    "avg": "avg",
    "min": "min",
    "min distinct": "min",
    "any_value": "min",
    "bool_and": "min",
    "max": "max",
    "max distinct": "max",
    "bool_or": "max",
    "var_pop": "var_pop",
    "var_samp": "var_samp",
}
_DEVIATIONS: dict[str, Function] = {
    "stddev_samp": "var_samp",
    "stddev_pop": "var_pop",
}
_QUANTILES: dict[str, Function] = {
    "quantile_disc": "quantile_disc",
    "quantile_cont": "quantile_cont",
    "approx_quantile": "quantile_disc",
}
EXTREMES: dict[str, Function] = {"arg_min": "min", "arg_max": "max"}
EXTREMES |= {"arg_min_null": "min", "arg_max_null": "max"}
ENDS: dict[str, Function] = {"first": "min", "any_value": "min", "last": "max"}
_ORDERLY = ("list", "string_agg", "first", "last")

_PAIRED = {
    "covar_pop": "c",
    "covar_samp": "CASE WHEN n > 1 THEN c * (n / (n - 1)) END",
    "corr": "c / (sqrt(vx) * sqrt(vy))",
    "regr_count": "n::UINTEGER",
    "regr_avgx": "mx",
    "regr_avgy": "my",
    "regr_sxx": "n * vx",
    "regr_syy": "n * vy",
    "regr_sxy": "n * c",
    "regr_slope": "c / vx",
    "regr_intercept": "CASE WHEN vx > 0 THEN my - c / vx * mx END",
    "regr_r2": "CASE WHEN vx = 0 THEN NULL WHEN vy = 0 THEN 1 "
    "ELSE pow(c / (sqrt(vx) * sqrt(vy)), 2) END",
}
"""Over the count, the two means and variances, and the covariance."""


def reduce(call: Expr, use: Use) -> Expr:
    """What `call` equals."""
    name, (condition, *rest) = call.text, call.args
    args, sorts = [x for x in rest if x.kind != "sort"], [x for x in rest if x.kind == "sort"]
    if sorts and name in EXTREMES:
        raise unsupported(f"ORDER BY inside {name}", call.at, "Use first(x ORDER BY ...).")
    found = _by_order(name, condition, args, sorts, use)
    found = found or _quantiles(name, condition, args, use)
    found = found or _plain(name, condition, args, use)
    if found := found or _paired(name, condition, args, use):
        return found
    if args and (listed := holistic(name, args, sorts)):
        return _from_values(name, condition, args, listed, use)
    raise unsupported(f"In one stage, this use of {name}")


def ties_of(values: list[Expr]) -> dict[Expr, list[Expr]]:
    """By FILTER, sort keys under which these values' lists and picks take tied rows alike."""
    seen: dict[Expr, dict[Expr, None]] = {}
    for call in (part for value in values for part in value.walk() if part.kind == "aggregate"):
        if call.text in _ORDERLY and call.args[1:] and call.args[1].find("name"):
            seen.setdefault(call.args[1], {})[call.args[0]] = None

    def keys(only: Expr) -> Iterator[Expr]:
        """As in `alike.py`, another FILTER may keep the same rows."""
        for x, filters in seen.items():
            if only in filters:
                yield x
            elif only != TRUE and (others := [each for each in filters if each != TRUE]):
                yield operator("CASE", *(part for each in others for part in (each, x)), NULL)

    filters = {only for each in seen.values() for only in each}
    ties = {only: [sort_expression(x, False, False) for x in keys(only)] for only in filters}
    return {only: sorts for only, sorts in ties.items() if sorts[1:]}


def in_order(value: Expr, sorts: list[Expr], ties: dict[Expr, list[Expr]]) -> Expr:
    """Where the rows come from a sorted subquery, aggregates that mind their order take that."""
    if value.kind != "aggregate":
        return value.map(lambda arg: in_order(arg, sorts, ties))
    name, _, distinct = value.text.partition(" ")
    if not sorts or value.find("sort") or name not in _ORDERLY:
        return value
    if not distinct:
        sorts = sorts + ties.get(value.args[0], [])
    if distinct and name == "first":
        return replace(value, text=name, args=(*value.args, *sorts))
    if not distinct or sorts[0].args == value.args[1:2]:
        return replace(value, args=(*value.args, *(sorts[:1] if distinct else sorts)))
    if name == "last":
        raise unsupported("last(DISTINCT ...) of rows that are sorted by another value", value.at)
    return value


def _by_order(
    name: str, condition: Expr, args: list[Expr], sorts: list[Expr], use: Use
) -> Expr | None:
    if not (sorts and name in ENDS and len(args) == 1):
        return None
    present = conjoin([condition, not_null(args[0])]) if name == "any_value" else condition
    pick = Primitive(ENDS[name], _sorted_pair(sorts, args[0]), present, shown=args[0])
    return Expr("field", "x", (use(pick._replace(sorts=tuple(sorts))),))


def with_sort_key(primitive: Primitive, types_of: Callable[[list[str]], list[str]]) -> Primitive:
    """With the key that suits the types of its `sorts`."""
    if not primitive.sorts:
        return primitive
    key, x = primitive.argument.args
    sorts = [replace(s, args=(by,)) for s, by in zip(primitive.sorts, key.args, strict=True)]
    return primitive._replace(argument=_sorted_pair(sorts, x, types_of([k.sql for k in key.args])))


def _sorted_pair(sorts: Sequence[Expr], x: Expr, kinds: Sequence[str] = ()) -> Expr:
    ways = (
        f"{in_byte_order('{}', kind)}, '{sort.text.removeprefix('{} ')}'"
        for sort, kind in zip(sorts, kinds or [""] * len(sorts), strict=True)
    )
    key = Expr("form", f"create_sort_key({', '.join(ways)})", tuple(s.args[0] for s in sorts))
    return _pair(key, x)


def _quantiles(name: str, condition: Expr, args: list[Expr], use: Use) -> Expr | None:
    """A share that is negative counts from the top."""
    if name not in _QUANTILES or len(args) != 2:
        return None
    (x, shares), function = args, _QUANTILES[name]

    def quantile(written: Expr) -> Expr:
        if written.number is None or not -1 <= written.number <= 1:
            raise unsupported("A quantile that is not a plain number from 0 to 1")
        if (share := abs(written.number)) == written.number:
            exact = Primitive(function, x, condition, share)
            rough = exact._replace(is_approximate=True, is_listed=written is not shares)
            return use(rough if name == "approx_quantile" else exact)
        if function == "quantile_cont":
            return use(Primitive(function, x, condition, 1 - share, is_mirrored=True))
        sorts, present = (sort_expression(x, True, False),), conjoin([condition, not_null(x)])
        found = use(Primitive(function, _sorted_pair(sorts, x), present, share, sorts=sorts))
        return Expr("field", "x", (found,))

    if (shares.kind, shares.text) != ("call", "list_value") or not shares.args:
        return quantile(shares)
    return operator("CASE", not_null(quantile(shares.args[0])), shares.map(quantile), NULL)


def _at_extreme(function: Function, x: Expr, by: Expr, condition: Expr, use: Use) -> Expr:
    return Expr("field", "x", (use(Primitive(function, _pair(by, x), condition, shown=x)),))


def _pair(by: Expr, x: Expr) -> Expr:
    return Expr("form", "struct_pack(by := {}, x := {})", (by, x))


def _plain(name: str, condition: Expr, args: list[Expr], use: Use) -> Expr | None:
    match args:
        case [] if name == "count_star":
            return use(Primitive("count", ONE, condition))
        case [x] if name in _PLAIN:
            return use(Primitive(_PLAIN[name], x, condition))
        case [x] if name == "count_if":
            return use(Primitive("sum", cast(x, "INTEGER"), condition))
        case [x] if name in _DEVIATIONS:
            return _call("sqrt", use(Primitive(_DEVIATIONS[name], x, condition)))
        case [x] if name == "median":
            return use(Primitive("quantile_cont", x, condition, 0.5, is_median=True))
        case [x, by] if name in EXTREMES:
            needed = [by] if name.endswith("_null") else [x, by]
            present = conjoin([condition, *map(not_null, needed)])
            return _at_extreme(EXTREMES[name], x, by, present, use)
        case [x] if name == "sem":
            spread, count = (use(Primitive(each, x, condition)) for each in ("var_pop", "count"))
            return _call("sqrt", operator("/", spread, count))
    return None


def _paired(name: str, condition: Expr, args: list[Expr], use: Use) -> Expr | None:
    """`corr` and its siblings, over the rows that have both values."""
    if len(args) != 2 or name not in _PAIRED:
        return None
    y, x = (cast(arg, "DOUBLE") for arg in args)
    both = conjoin([condition, *map(not_null, sorted(args, key=lambda arg: arg.sql))])

    def mean(value: Expr) -> Expr:
        return use(Primitive("avg", value, both))

    def covariance() -> Expr:
        a, b = sorted([x, y], key=lambda value: value.sql)
        i, j, k = (int(mean(value).text[1:]) for value in (a, b, _call(PRODUCT_ERROR, a, b)))
        return use(Primitive("avg", operator("*", a, b), both, centre=(i, j, k)))

    parts: dict[str, Callable[[], Expr]] = {
        "n": lambda: use(Primitive("count", ONE, both)),
        "mx": lambda: mean(x),
        "my": lambda: mean(y),
        "vx": lambda: use(Primitive("var_pop", x, both)),
        "vy": lambda: use(Primitive("var_pop", y, both)),
        "c": covariance,
    }

    def fill(part: Expr) -> Expr:
        return parts[part.text]() if part.kind == "name" else part.map(fill)

    return fill(_formulas()[name])


@cache
def _formulas() -> dict[str, Expr]:
    return dict(zip(_PAIRED, read_expressions(Engine(), list(_PAIRED.values())), strict=True))


def _from_values(name: str, condition: Expr, args: list[Expr], listed: Holistic, use: Use) -> Expr:
    present = conjoin([condition, not_null(args[0])]) if listed.skips_nulls else condition
    shown = args[0] if name == "list" or name.startswith("string_agg") else None
    found = use(Primitive("holistic", listed.value, present, formula=listed.formula, shown=shown))
    if name == "list":
        return _call("flatten", found)
    if name == "histogram":
        return _call("map_from_entries", found)
    if name == "approx_top_k":
        return _call("list_slice", found, ONE, args[1])
    if name == "entropy":
        count = use(Primitive("count", args[0], condition))
        bits = operator(
            "-", _call("log2", _call("greatest", count, ONE)), operator("/", found, count)
        )
        return _call("greatest", bits, Expr("literal", "0e0"))
    return found


def _call(name: str, *args: Expr) -> Expr:
    return Expr("call", name, args)
