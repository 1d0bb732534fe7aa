"""Macros that plans use. Two mend faults of DuckDB's that put a row in the wrong span of time.

They are not typed, since DuckDB picks among typed macros by implicit casts. Each tests `typeof`,
which is folded away, and casts so that it binds whatever it is given. They are not temporary, so
that cursors have them too.
"""

import math
import re
from fractions import Fraction

WHOLE_MICROS = "whole_micros"
"""A time with its nanoseconds cut off, and anything else as it is.

DuckDB rounds them, so that it puts 23:59:59.999999999 in the next day.
"""
PRODUCT_ERROR, SPLITTER = "product_error", 2**27 + 1
"""Exactly what the product of two doubles loses to rounding, by Dekker's method.

Each is split into halves of 26 bits, whose products are exact. It is taken for zero past 1e300,
where they overflow.
"""
ROUNDED_SUM, SUM_TERM = "rounded_sum", "sum_term"
"""`rounded_sum(plain, values, 0)` is the exact sum of a list of doubles, rounded once.

With a higher last argument, it is what the terms before have left out, rounded again. `plain` is
DuckDB's own sum, which is never evaluated. It tells a plan which aggregate is meant, and stands in
where the rows are only estimates. The second name is `sum_term` below, which each engine registers.
"""
ROUNDED_PARTS, PARTS_TERM = "rounded_parts", "parts_term"
"""The same in bounded space. `SUM_PARTS` cut a double into whole numbers of `UNITS`, or nulls.

A double of a usual size is cut into three BIGINTs, and any other is one BIGNUM. The part after
those is the double itself, if it is not finite.
"""
UNITS = (0, -62, -124, 0, -1074)
"""As powers of two."""
SUM_PARTS = tuple(f"sum_part_{i}" for i in range(len(UNITS) + 1))
TRUNCATIONS = ("date_trunc", "datetrunc")
CALLER_WORDS = ("user", "current_user", "session_user", "current_role")
"""DuckDB takes each for a call that gives its own name, even where an outer query has that column.

A macro that needs an argument hides the function. DuckDB's error quotes the argument's name.
"""
_NO_CALLER = (
    "Asking for the caller with user or its like is not supported. "
    "Pass the name as a parameter. If you mean a column, name its table too."
)
_PART = re.compile(r"""'[^']*'|"[^"]*"|\b(sum_part_\d)\(""")
_ONE = 2**1074
"""In units of the least double."""
_MICROSECONDS = {
    3600 * 10**6: "hour hours h hr hrs",
    60 * 10**6: "minute minutes m min mins",
    10**6: "second seconds s sec secs",
    10**3: "millisecond milliseconds ms msec msecs msecond mseconds",
    1: "microsecond microseconds us usec usecs usecond useconds",
}


def explained(error: str) -> str:
    """DuckDB's error, or what it means if it is that one of `CALLER_WORDS` was called."""
    return _NO_CALLER if _NO_CALLER in error else error


def for_usual_doubles(sql: str) -> str:
    """Printed SQL whose sums have the same totals, but that fails on a double that needs a BIGNUM.

    It fails with a conversion error. Even where they have no value, those sums cost half the time.
    """
    return _PART.sub(lambda found: f"usual_{found[0]}" if found[1] else found[0], sql)


def sum_term(values: list[float], n: int) -> float:
    """Their exact sum, less its first n terms, as the nearest double."""
    if wild := [value for value in values if not math.isfinite(value)]:
        return 0.0 if n else sum(wild)
    try:
        total = math.fsum(values)
    except OverflowError:  # though perhaps only on the way
        total = _nearest(sum(int(Fraction(value) * _ONE) for value in values))
    if n and math.isfinite(total):
        return sum_term([*values, -total], n - 1)
    return 0.0 if n else total


def parts_term(sums: str, n: int) -> float:
    """The same, from the sum of each part."""
    rest = sum(int(each) << (1074 + unit) for each, unit in zip(sums.split(), UNITS, strict=True))
    for _ in range(n):
        if not math.isfinite(term := _nearest(rest)):
            return 0.0
        rest -= int(Fraction(term) * _ONE)
    return _nearest(rest)


def _nearest(units: int) -> float:
    try:
        return units / _ONE
    except OverflowError:
        return math.inf if units > 0 else -math.inf


def _sum_parts(are_usual: bool = False) -> list[str]:
    """Each step is exact. A usual double has no bit under 2^-124."""
    x, limb, half = "x::DOUBLE", f"{2.0**62!r}", f"{2.0**537!r}"
    is_huge, is_tiny = f"abs({x}) >= {limb}", f"abs({x}) < {2.0**-72!r}"
    second = f"(({x} - trunc({x})) * {limb})"
    limbs = (f"trunc({x})", f"trunc({second})", f"(({second} - trunc({second})) * {limb})")
    if are_usual:
        last = f"CASE WHEN {is_tiny} AND {limbs[2]} % 1 != 0 THEN 'nan' ELSE {limbs[2]} END"
        whole = (f"({each})::BIGINT" for each in (*limbs[:2], last))
        return [*whole, "NULL::BIGNUM", "NULL::BIGNUM", "NULL::DOUBLE"]
    return [
        *(f"CASE WHEN {is_huge} OR {is_tiny} THEN 0 ELSE {each}::BIGINT END" for each in limbs),
        f"CASE WHEN {is_huge} AND isfinite({x}) THEN {x}::BIGNUM END",
        f"CASE WHEN {is_tiny} AND {x} != 0 THEN ({x} * {half} * {half})::BIGNUM END",
        f"CASE WHEN NOT isfinite({x}) THEN {x} END",
    ]


def _rounded_parts() -> str:
    sums = ", ".join(f"coalesce(p{i}::VARCHAR, '0')" for i in range(len(UNITS)))
    names = ", ".join(f"p{i}" for i in range(len(UNITS)))
    return f"""(plain, {names}, wild, n) AS CASE
        WHEN wild IS NOT NULL THEN if(n = 0, wild, 0)
        WHEN p0 IS NOT NULL THEN {PARTS_TERM}(concat_ws(' ', {sums}), n) END"""


def _rounded_sum() -> str:
    """DuckDB takes a NaN from Python for a null."""
    values = "list_filter(x::DOUBLE[], lambda v: v IS NOT NULL)"
    return f"CASE WHEN list_count(x) > 0 THEN coalesce({SUM_TERM}({values}, n), 'nan') END"


def _remainder(number: str, divisor: object) -> str:
    return f"({number} % {divisor} + {divisor}) % {divisor}"


def _whole_micros() -> str:
    branches = []
    for kind, make in (("TIMESTAMP_NS", "make_timestamp"), ("TIMESTAMPTZ_NS", "make_timestamptz")):
        nanos = f"epoch_ns(x::{kind})"
        cut = f"{make}(({nanos} - {_remainder(nanos, 1000)}) // 1000)"
        branches.append(f"WHEN '{kind}' THEN coalesce(cast_to_type({cut}, x), x)")
    return f"CASE typeof(x) {' '.join(branches)} ELSE x END"


def _truncation() -> str:
    """A macro copies its argument at each mention, and calls nest. So a lambda names it once."""
    own = "system.main.date_trunc(unit, x)"
    sizes = (f"WHEN lower(unit) IN {tuple(u.split())} THEN {n}" for n, u in _MICROSECONDS.items())
    size, instant = f"(CASE {' '.join(sizes)} END)", f"{WHOLE_MICROS}(_given['t'])::TIMESTAMPTZ"
    past = _remainder(f"epoch_us({instant}::TIMESTAMP)", "_given['size']")
    each = f"coalesce(make_timestamptz(epoch_us({instant}) - {past}), {instant})"
    given = f"[struct_pack(t := x, size := {size})]"
    cut = f"cast_to_type(list_transform({given}, lambda _given: {each})[1], {own})"
    is_zoned = f"typeof({own}) = 'TIMESTAMP WITH TIME ZONE'"
    return f"CASE WHEN {is_zoned} AND {size} IS NOT NULL THEN {cut} ELSE {own} END"


def _product_error() -> str:
    highs = {x: f"({x} * {SPLITTER}e0 - ({x} * {SPLITTER}e0 - {x}))" for x in "ab"}
    a, b = ((high, f"({x} - {high})") for x, high in highs.items())
    error = " + ".join(["-(a * b)", *(f"{x} * {y}" for x in a for y in b)])
    return f"CASE WHEN NOT isfinite({error}) THEN 0 ELSE {error} END"


ALWAYS = f"CREATE MACRO {WHOLE_MICROS}(x) AS {_whole_micros()};"
ALWAYS += f"CREATE MACRO {ROUNDED_SUM}(plain, x, n) AS {_rounded_sum()};"
ALWAYS += f"CREATE MACRO {ROUNDED_PARTS}{_rounded_parts()};"
ALWAYS += "".join(map("CREATE MACRO {}(x) AS {};".format, SUM_PARTS, _sum_parts()))
ALWAYS += "".join(map("CREATE MACRO usual_{}(x) AS {};".format, SUM_PARTS, _sum_parts(True)))
ALWAYS += "".join(f'CREATE MACRO "{word}"("{_NO_CALLER}") AS NULL;' for word in CALLER_WORDS)
ALWAYS += f"CREATE MACRO {PRODUCT_ERROR}(a, b) AS {_product_error()}"
IN_A_ZONE = "; ".join(
    f"CREATE OR REPLACE MACRO {name}(unit, x) AS {_truncation()}" for name in TRUNCATIONS
)
"""Truncation to an hour or less keeps a time's offset from UTC, as in PostgreSQL.

DuckDB makes one hour of the two that share a name when the clocks go back.
"""
IN_UTC = "; ".join(f"DROP MACRO IF EXISTS memory.main.{name}" for name in TRUNCATIONS)
