"""The mean of times, from totals that can be merged. It is DuckDB's own to the last digit."""

from dataclasses import replace

from foresum.compiler.expressions import Call, Expr, Namer, function
from foresum.compiler.lowering import Lowering
from foresum.compiler.tree import Aggregate, Rel

_TICKS = {
    "TIMESTAMP": ("epoch_us", "make_timestamp({0})"),
    "TIMESTAMP WITH TIME ZONE": ("epoch_us", "make_timestamptz({0})"),
    "TIMESTAMP_NS": ("epoch_ns", "make_timestamp_ns({0})"),
    "TIME": (
        "epoch_us",
        "if({0} = 86400000000, TIME '24:00:00', TIME '00:00:00' + to_microseconds({0}))",
    ),
}
"""By type, the function that counts a value's ticks, and the way back."""
_ROUNDED = "CAST({0} // {1} + (2 * ({0} % {1}) > {1})::INTEGER AS BIGINT)"
_UNLESS_INFINITE = (
    "(CASE WHEN isinf({0}) AND isinf({1}) AND {0} < {1} THEN NULL"
    " WHEN isinf({0}) THEN {0} WHEN isinf({1}) THEN {1} ELSE {2} END)"
)


def with_mergeable_means(rel: Aggregate, fresh: Namer) -> Rel | None:
    def value(call: Call) -> Expr:
        if not _is_mean_of_times(call):
            return lowering.use(call)
        to_ticks, back = _TICKS[call.type]
        ticks = lowering.before(function(to_ticks, "BIGINT", *call.args))
        total = lowering.use(Call("sum", (ticks,), "HUGEINT", call.filter))
        count = lowering.use(Call("count", (ticks,), "BIGINT", call.filter))
        mean = Expr(f"({back})", call.type, (Expr(_ROUNDED, "BIGINT", (total, count)),))
        if call.type == "TIME":
            return mean
        ends = (lowering.use(replace(call, name=name, order=())) for name in ("min", "max"))
        return Expr(_UNLESS_INFINITE, call.type, (*ends, mean))

    lowering = Lowering(fresh)
    return lowering.apply(rel, value) if any(map(_is_mean_of_times, rel.calls.values())) else None


def _is_mean_of_times(call: Call) -> bool:
    is_plain = call.name == "avg" and not call.is_distinct
    return is_plain and call.type in _TICKS and call.args[0].type == call.type
