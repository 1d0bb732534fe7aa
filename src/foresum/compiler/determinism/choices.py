"""What an aggregate gives where SQL leaves that to the order of its rows. See docs/guide/sql.md.

`approx_*` are exact, and `any_value` is the least value. A *pick*, such as `first` or `arg_max`,
takes the least or greatest of the rows that tie, and a list is in rising order. Calls that have the
same order go by all their values, so that they take the same rows.
"""

from collections.abc import Iterable
from dataclasses import replace

from foresum.compiler.determinism.order import Keys, sort_key, total
from foresum.compiler.determinism.sums import is_made_exact
from foresum.compiler.expressions import (
    Call,
    Expr,
    Namer,
    SortKey,
    both,
    cast,
    columns_in,
    not_null,
    only_if,
)
from foresum.compiler.fallible import may_fail
from foresum.compiler.lowering import Lowering
from foresum.model.sql.types import FLOATS, has_twins
from foresum.sql.syntax.mistake import unsupported

ENDS = ("first", "last")
LISTS = ("list", "string_agg")
EXTREMES = ("arg_min", "arg_max", "arg_min_null", "arg_max_null")
_ORDERLESS = {
    *("count", "count_star", "count_if", "min", "max", "bool_and", "bool_or", "bit_and", "bit_or"),
    *("bit_xor", "bitstring_agg", "median", "quantile_cont", "quantile_disc", "mad", "histogram"),
}
_BLIND_TO_REPEATS = ("min", "max", "bool_and", "bool_or", "bit_and", "bit_or")
_TOP_K = """list_transform(list_slice(list_sort(list_transform(map_entries({}), \
lambda _e: struct_pack(rank := -_e.value::BIGINT, x := _e.key))), 1, {}), lambda _e: _e.x)"""


def unsigned(x: Expr) -> Expr:
    """A zero without its sign, which would be that of whichever zero came first."""
    return Expr(f"({{}} + 0::{x.type})", x.type, (x,)) if x.type in FLOATS else x


def exactly(call: Call, lowering: Lowering) -> Expr | None:
    """The exact value of an `approx_*` call. None for any other."""
    call = replace(call, order=())
    match call.name, call.args:
        case "approx_count_distinct", _:
            return lowering.use(replace(call, name="count", is_distinct=True))
        case "approx_quantile", (x, shares):
            brackets = "[]" * shares.type.endswith("]")
            args = x, cast(cast(shares, "VARCHAR"), f"DECIMAL(9,8){brackets}")
            exact = replace(call, name="quantile_disc", args=args, type=x.type + brackets)
            return cast(lowering.use(exact), call.type)
        case "approx_top_k", (x, k):
            counts = replace(call, name="histogram", args=(x,), type=f"MAP({x.type}, UBIGINT)")
            return Expr(_TOP_K, call.type, (lowering.use(counts), k))
    return None


class Choices(Lowering):
    """Settles the calls of one operator, each of which has the order that it should go by."""

    def __init__(self, fresh: Namer, calls: Iterable[Call]) -> None:
        super().__init__(fresh)
        self._values: dict[object, list[Expr]] = {}
        for call in calls:
            shown = [only_if(call.filter, x) for x in call.args[:1]]
            self._values.setdefault(_family(call), []).extend(shown)

    def value(self, call: Call) -> Expr:
        shown = self._values[_family(call)]
        call = _guarded(call)
        if call.name == "mode" and call.frame:
            call = replace(call, args=(unsigned(call.args[0]),))
        if call.name in _ORDERLESS and columns_in(call.args[1:]):
            raise unsupported(f"{call.name} with a second argument that varies")
        if call.name == "bitstring_agg" and not call.args[1:]:
            raise unsupported("bitstring_agg with no bounds", hint="Write bitstring_agg(x, 1, 99).")
        if exact := exactly(call, self):
            return exact
        match call.name, call.args:
            case "any_value", _ if not call.order:
                return unsigned(self.use(replace(call, name="min", is_distinct=False)))
            case "first" | "last" | "any_value", (x,):
                needed = [x] * (call.name == "any_value")
                return self._pick(call, total(call.order, shown), needed)
            case name, (x, by) if name in EXTREMES and not call.order:
                needed = [by] if name.endswith("_null") else [x, by]
                # DuckDB writes a sorted `last` as the greatest of some sort keys.
                is_last = any(part.name == "create_sort_key" for part in by.walk())
                if _is_from_top(call) and len(set(shown)) > 1 and not is_last:
                    order = total([SortKey(by, "DESC NULLS LAST")], shown)
                    return self._pick(replace(call, name="first"), order, needed)
                return self._pick(call, total([SortKey(by)], shown), needed)
            case name, _ if name in _BLIND_TO_REPEATS and len(call.args) == 1:
                # DuckDB would take a bare column's maximum to be the NaN that a footer may omit.
                args = (unsigned(call.args[0]),)
                return self.use(replace(call, args=args, order=(), is_distinct=False))
            case name, _ if name in _ORDERLESS:
                return unsigned(self.use(replace(call, order=())))
            case _ if is_made_exact(call):
                return self.use(replace(call, order=()))
        if call.is_distinct:
            return self._of_distinct(call)
        ordered = replace(call, order=total(call.order, (*shown, *call.args)))
        return self.use((call.frame and _unsorted_top(call)) or ordered)

    def _of_distinct(self, call: Call) -> Expr:
        """Under DISTINCT, DuckDB sorts only by the arguments, and does so anew for each frame."""
        order, has_several = _rising(call), columns_in(call.args[1:])
        is_moving = call.frame and (call.frame.exclusion or not call.frame.is_unbounded)
        if has_several and call.name not in EXTREMES:  # To a statistic, any fixed order is as good.
            order = own_keys(call, order)
        if order == own_keys(call, order) and (has_several or not is_moving):
            return self.use(replace(call, order=order))
        if has_several:
            raise unsupported(f"This ORDER BY inside {call.name}(DISTINCT ...)")
        return sorted_afterwards(call, self)

    def _pick(self, call: Call, order: Keys, needed: list[Expr]) -> Expr:
        """It passes over the rows in which any of `needed` is null."""
        only = call.filter
        for x in needed:
            only = both(only, not_null(x))
        name = "arg_max_null" if _is_from_top(call) else "arg_min_null"
        args = call.args[0], sort_key(order)
        return self.use(Call(name, args, call.type, only, frame=call.frame))


def sorted_afterwards(call: Call, lowering: Lowering) -> Expr:
    """The value of a call with DISTINCT, from a list of its values that is made in no order."""
    x, *rest = call.args
    kind = f"STRUCT(k BLOB, x {x.type})"
    pair = Expr("struct_pack(k := {}, x := {})", kind, (sort_key(_rising(call)), unsigned(x)))
    pairs = lowering.use(replace(call, name="list", args=(pair,), type=f"{kind}[]", order=()))
    form = "list_transform(list_sort({}), lambda _e: _e.x)"
    if call.name != "list":
        form = f"list_aggregate(coalesce({form}, []), '{call.name}'{', {}' * len(rest)})"
    return Expr(form, call.type, (pairs, *rest))


def _rising(call: Call) -> Keys:
    return total((*call.order, *own_keys(call, total((), call.args))), ())


def _unsorted_top(call: Call) -> Call | None:
    """A call for the N least or greatest, in a form that needs no sort of each frame."""
    match call.name, call.args:
        case "arg_min" | "arg_max", (x, by, count) if not call.order:
            way = f"{'DESC' if _is_from_top(call) else 'ASC'} NULLS LAST"
            ranked = x, sort_key(total([SortKey(by, way)], [x])), count
            only = both(both(call.filter, not_null(x)), not_null(by))
            return replace(call, name="arg_min", args=ranked, filter=only)
        case "min" | "max", (x, count) if x.type in FLOATS or not has_twins(x.type):
            return replace(call, args=(unsigned(x), count), order=())
    return None


def _is_from_top(call: Call) -> bool:
    return call.name == "last" or call.name.startswith("arg_max")


def _family(call: Call) -> object:
    """Calls for which this is equal must take tied rows in one order."""
    if call.name in EXTREMES:
        return _is_from_top(call), (SortKey(call.args[1]),), bool(call.filter)
    if call.name in ENDS or (call.name == "any_value" and call.order):
        return _is_from_top(call), call.order, bool(call.filter)
    return (call.order, bool(call.filter)) if call.name in LISTS and not call.is_distinct else call


def _guarded(call: Call) -> Call:
    """An argument raises no error for a row that the FILTER excludes."""
    args = (only_if(call.filter, x) if may_fail(x) else x for x in call.args)
    return replace(call, args=tuple(args))


def own_keys(call: Call, order: Keys) -> Keys:
    """What a call can take of its rows' order. A distinct value stands for many rows."""
    return tuple(key for key in order if key.value in call.args or not call.is_distinct)
