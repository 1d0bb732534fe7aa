"""Random queries that compose joins, windows, set operations and aggregations of large tables.

Every relation has the same six columns, so any operator can read any other. A query is either
*determined*, and has one right answer, or *open*: it leaves ties to the engine and adds floats that
round, so it can only be compared with itself.
"""

import random
from datetime import datetime, timedelta
from decimal import Decimal
from typing import NamedTuple

import pyarrow as pa

LARGE = ("visits", "orders", "refunds")
TYPES = {"a": "INT", "b": "BIGINT", "s": "TEXT", "t": "TIMESTAMP", "x": "DOUBLE"}
TYPES |= {"d": "DECIMAL(18,2)"}
ALL = ", ".join(TYPES)
_HOURS = [datetime(2026, 11, 1) + timedelta(hours=h) for h in (0, 1, 1, 2, 23, 24, 30, 49)]
_POOLS = {
    "a": (pa.int32(), [0] * 6 + [1, 1, 2, 3, 4, 5, -5, None, None]),
    "b": (pa.int64(), [*range(12), -5, None]),
    "s": (pa.string(), ["a", "b", "B", "é", "", "1", "2", None]),
    "t": (pa.timestamp("us"), [*_HOURS, None]),
    "x": (pa.float64(), [0.0, -0.0, 0.25, 1.0, 2.0, -5.0, 1024.5, None]),
    "d": (pa.decimal128(18, 2), [*map(Decimal, ["0", "1", "2.5", "-5", "19.75"]), None]),
}
OPERATORS = ("join", "asof", "subquery", "lateral", "window", "qualify", "distinct_on", "group")
OPERATORS += ("set_operation", "limit", "shared", "where", "unnest")


def random_tables(seed: int) -> tuple[dict[str, list[pa.Table]], dict[str, pa.Table]]:
    """The large tables' chunks, and a lookup. They have a hot key, and nulls in most chunks."""
    rng = random.Random(seed)

    def rows(count: int) -> pa.Table:
        drawn = {
            n: pa.array(rng.choices(pool, k=count), kind) for n, (kind, pool) in _POOLS.items()
        }
        return pa.table(drawn)

    sizes = dict(zip(LARGE, ([12, 0, 9, 12], [8, 8, 1], [2, 3]), strict=True))
    return {name: list(map(rows, own)) for name, own in sizes.items()}, {"kinds": rows(6)}


class Joined(NamedTuple):
    sql: str
    is_determined: bool
    is_ordered: bool
    features: frozenset[str]


class Joiner:
    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)

    def pick(self, *options):
        return self.rng.choice(options)

    def some(self, least: int, most: int, names=TYPES) -> list[str]:
        return self.rng.sample(list(names), self.rng.randint(least, most))

    def keys(self, least: int, most: int, names=TYPES) -> list[str]:
        """A query's operators often share a key, since only then can they share an exchange."""
        others = self.some(least, most, names)
        return self.pick([self.key], [*dict.fromkeys([self.key, *others[1:]])], others)

    def query(self) -> Joined:
        self.key = self.pick("a", "a", "b")
        self.is_open, self.ctes, self.features = self.rng.random() < 0.25, [], set()
        rows = self.relation(self.pick(1, 2, 2, 3))
        keys = ", ".join(self.keys(1, 2))
        calls = ", ".join(f"{self.any_aggregate()} AS m{i}" for i in range(self.pick(1, 2, 4)))
        sql = self.pick(
            f"SELECT * FROM {rows}",
            f"SELECT {', '.join(self.some(1, 4))} FROM {rows}",
            f"SELECT {calls} FROM {rows}",
            f"SELECT {keys}, {calls} FROM {rows} GROUP BY {keys}",
            f"SELECT {keys}, grouping({keys}), {calls} FROM {rows} GROUP BY CUBE ({keys})",
        )
        order = self.pick("", " ORDER BY ALL", " ORDER BY ALL DESC NULLS FIRST LIMIT 20 OFFSET 1")
        ctes = f"WITH {', '.join(self.ctes)} " if self.ctes else ""
        return Joined(ctes + sql + order, not self.is_open, bool(order), frozenset(self.features))

    def relation(self, depth: int) -> str:
        if depth <= 0:
            return self.pick(*LARGE, *LARGE[:2], "kinds")
        operator = self.pick(*OPERATORS, "join", "join", "window", "group", "subquery")
        self.features.add(operator)
        return f"({getattr(self, operator)(depth - 1)})"

    def other(self, depth: int) -> str:
        return self.relation(self.rng.randint(0, depth))

    def items(self, **values: str) -> str:
        """A select list of the six columns, of which these have new values."""
        return ", ".join(
            f"CAST({values[name]} AS {kind}) AS {name}" if name in values else name
            for name, kind in TYPES.items()
        )

    def mixed(self) -> str:
        forms = ("l.{0}", "r.{0}", "l.{0}", "r.{0}", "coalesce(l.{0}, r.{0})")
        return ", ".join(f"{self.pick(*forms).format(name)} AS {name}" for name in TYPES)

    def order(self, is_total: bool = True) -> str:
        ways = ("", " DESC", " NULLS FIRST", " DESC NULLS FIRST")
        keys = ", ".join(name + self.pick(*ways) for name in self.some(1, 2))
        return f"{keys}, {ALL}" if is_total and not self.is_open else keys

    def condition(self, of: str = "") -> str:
        return self.pick(
            *("{0}a <> 0", "{0}b < 6", "{0}s IS NOT NULL", "{0}a IS NULL", "{0}x > 0", "{0}b > 99"),
            *("{0}t >= '2026-11-02'", "({0}b % 2 = 0 OR {0}s IN ('a', ''))", "{0}d * 2 < {0}b"),
        ).format(of)

    def equality(self) -> str:
        if self.rng.random() < 0.5:
            return f"l.{self.key} {self.pick('=', '=', '=', 'IS NOT DISTINCT FROM')} r.{self.key}"
        return self.pick(
            *("l.a = r.a", "l.a = r.a", "l.b = r.b", "l.b = r.b", "l.a = r.b", "l.s = r.s"),
            *("l.a IS NOT DISTINCT FROM r.a", "l.x = r.x", "l.d = r.a", "l.x = r.b"),
            *("l.b + 1 = r.b", "l.t::DATE = r.t", "l.b IS NOT DISTINCT FROM r.b"),
            *("coalesce(l.a, 0) = r.a", "[l.a] = [r.a]", "to_days(l.a) = to_hours(24 * r.a)"),
        )

    def on(self) -> str:
        more = ("l.t < r.t", "l.s <> r.s", "l.b + r.b > 8", self.equality(), self.equality())
        more += (self.condition("l."), self.condition("r."))
        if self.rng.random() < 0.12:
            return self.pick("l.b > r.b + 7", "(l.b = r.b OR l.b = r.a)")
        return " AND ".join([self.equality(), *self.some(0, self.pick(0, 1, 2), more)])

    def joined(self, left: str, right: str) -> str:
        kind = self.pick("", "", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")
        items = "l.*" if kind in ("SEMI", "ANTI") else self.mixed()
        return f"SELECT {items} FROM {left} l {kind} JOIN {right} r ON {self.on()}"

    def join(self, depth: int) -> str:
        return self.joined(*self.rng.sample([self.relation(depth), self.other(depth)], 2))

    def asof(self, depth: int) -> str:
        keys, right = self.keys(0, 2, "abs"), self.other(depth)
        if not self.is_open:
            least = {name: f"min({name})" for name in TYPES if name not in (*keys, "t")}
            right = f"(SELECT {self.items(**least)} FROM {right} GROUP BY ALL)"
        on = [*(f"l.{key} = r.{key}" for key in keys), f"l.t {self.pick('>=', '>', '<=', '<')} r.t"]
        left = f"{self.relation(depth)} l ASOF {self.pick('', 'LEFT')}"
        return f"SELECT {self.mixed()} FROM {left} JOIN {right} r ON {' AND '.join(on)}"

    def subquery(self, depth: int) -> str:
        rows, no, key = (
            f"FROM {self.other(depth)} r",
            self.pick("", "NOT"),
            self.pick(self.key, *"abs"),
        )
        some, own = f"{rows} WHERE {self.condition('r.')}", f"{rows} WHERE {self.on()}"
        test = self.pick(
            f"l.{key} {no} IN (SELECT r.{key} {self.pick(rows, some, some, own)})",
            f"l.{key} {no} IN (SELECT r.{key} {rows} WHERE r.{key} IS NOT NULL)",
            f"{no} EXISTS ({own})",
            f"{no} EXISTS ({self.pick(own, some)})",
            f"(l.a, l.s) {no} IN (SELECT r.a, r.s {some})",
            f"l.b > {self.pick('ANY', 'ALL')} (SELECT r.a {self.pick(some, own)})",
            f"l.b > (SELECT {self.pick('count(*)', 'max(r.a)')} {self.pick(some, own)})",
            f"l.b > (SELECT r.b FROM (SELECT a, min(b) AS b {rows} GROUP BY a) r WHERE r.a = l.a)",
        )
        left = f"FROM {self.relation(depth)} l"
        return self.pick(f"{left} WHERE {test}", f"SELECT {self.items(b=f'({test})')} {left}")

    def lateral(self, depth: int) -> str:
        rows = f"FROM {self.other(depth)} r WHERE {self.on()} ORDER BY {self.order()} LIMIT 2"
        kind = self.pick("", "LEFT")
        return f"SELECT {self.mixed()} FROM {self.relation(depth)} l {kind} JOIN ({rows}) r ON true"

    def partition(self) -> str:
        keys = self.pick(*[self.key] * 4, "s", "a, s", "t::DATE", "x", "")
        return f"PARTITION BY {keys}" if keys else ""

    def window(self, depth: int) -> str:
        """Two windows of unlike total orders could pair their values over equal rows either way."""
        total = None if self.is_open else f"{self.partition()} ORDER BY {self.order()}"
        calls = dict(self.window_call(total) for _ in range(self.pick(1, 2, 3)))
        return f"SELECT {self.items(**calls)} FROM {self.relation(depth)}"

    def window_call(self, total: str | None) -> tuple[str, str]:
        by, name = self.partition(), self.pick(*TYPES)
        tied = f"{by} ORDER BY {self.order(is_total=False)}"
        total = total or tied
        rows = self.pick(
            "2 PRECEDING AND CURRENT ROW", "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
        )
        rows = f"{total} ROWS BETWEEN {rows} {self.pick('', '', 'EXCLUDE CURRENT ROW')}"
        hours = f"ORDER BY t {self.pick('', 'DESC')} RANGE INTERVAL {self.pick(0, 1, 24)} HOUR"
        frames = (
            by,
            tied,
            rows,
            f"{tied} GROUPS 1 PRECEDING EXCLUDE TIES",
            f"{by} {hours} PRECEDING",
        )
        column, call = self.aggregate()
        value = f"{name}{self.pick('', ' IGNORE NULLS')}"
        picks = (f"first_value({value})", f"last_value({value})", f"nth_value({name}, 2)")
        return self.pick(
            ("b", f"{self.pick('row_number()', 'ntile(3)')} OVER ({total})"),
            ("b", f"{self.pick('rank()', 'dense_rank()', '8 * cume_dist()')} OVER ({tied})"),
            (name, f"{self.pick('lag', 'lead')}({value}) OVER ({total})"),
            (name, f"{self.pick(*picks, f'last({name})')} OVER ({self.pick(total, rows)})"),
            (column, f"{call} OVER ({self.pick(*frames)})"),
            (column, f"{call} OVER ({self.pick(*frames)})"),
        )

    def qualify(self, depth: int) -> str:
        call = (
            f"{self.pick('row_number', 'rank')}() OVER ({self.partition()} ORDER BY {self.order()})"
        )
        test = self.pick("= 1", "<= 2", "< 3", "= 2", "> 1")
        return f"FROM {self.relation(depth)} QUALIFY {call} {test}"

    def distinct_on(self, depth: int) -> str:
        keys = ", ".join(self.keys(1, 2))
        return f"SELECT DISTINCT ON ({keys}) * FROM {self.relation(depth)} ORDER BY {self.order()}"

    def aggregate(self) -> tuple[str, str]:
        """A column, and a call whose value it can hold exactly."""
        name = self.pick(*TYPES)
        calls = [("b", "count(*)"), ("b", "sum(a)"), ("x", "sum(x)"), ("d", "sum(d)")]
        calls += [
            ("b", f"count(DISTINCT {name})"),
            ("a", f"count({name})"),
            ("b", "sum(DISTINCT b)"),
        ]
        calls += [(name, f"min({name})"), (name, f"max({name})"), ("x", "median(b)")]
        calls += [(name, f"{self.pick('first', 'last')}({name} ORDER BY {self.order()})")]
        calls += [("s", f"string_agg(s[1], '' ORDER BY {self.order()})"), ("a", "count_if(b > 3)")]
        if self.is_open:
            calls += [(name, f"{each}({name}, b)") for each in ("arg_min", "arg_max_null")]
            calls += [(name, f"any_value({name})"), (name, f"mode({name})"), ("s", "listagg(s[1])")]
            sums = ("sum", "avg", "stddev", "product", "skewness")
            calls += [("x", f"{each}(sin(x) / 7 + sin(b))") for each in sums]
        column, call = self.pick(*calls)
        return column, call + self.pick("", "", "", f" FILTER ({self.condition()})")

    def any_aggregate(self) -> str:
        rounded = (
            "avg(x)",
            "avg(d)",
            "avg(DISTINCT b)",
            "var_pop(x)",
            "stddev(b)",
            "stddev(a)",
            "covar_pop(a, 3 - a)",
            "sum(DISTINCT x)",
        )
        others = (
            "covar_samp(x, b)",
            "list(b ORDER BY b)",
            "max(b, 2)",
            "histogram(s)",
            "entropy(a)",
        )
        others += ("bool_or(a > 1)", "quantile_disc(t, [0.3, 0.9])", "arg_max(s, (b, s))")
        return self.pick(self.aggregate()[1], self.aggregate()[1], self.pick(*rounded, *others))

    def group(self, depth: int) -> str:
        keys = self.keys(1, 3)
        calls = {name: f"max({name})" for name in TYPES} | dict(self.aggregate() for _ in range(3))
        items = self.items(**{name: call for name, call in calls.items() if name not in keys})
        by = self.pick("{}", "{}", "{}", "ROLLUP ({})", "GROUPING SETS (({0}), ({0}))")
        return f"SELECT {items} FROM {self.relation(depth)} GROUP BY {by.format(', '.join(keys))}"

    def set_operation(self, depth: int) -> str:
        operator = f"{self.pick('UNION', 'UNION', 'EXCEPT', 'INTERSECT')} {self.pick('', 'ALL')}"
        items = self.items(**dict.fromkeys(self.some(4 * ("UNION" not in operator), 5), "NULL"))
        arms = (f"SELECT {items} FROM {rows}" for rows in (self.relation(depth), self.other(depth)))
        return f" {operator} ".join(arms)

    def limit(self, depth: int) -> str:
        clause = self.pick("LIMIT 7", "LIMIT 9 OFFSET 3", "OFFSET 2")
        return f"FROM {self.relation(depth)} ORDER BY {self.order()} {clause}"

    def shared(self, depth: int) -> str:
        rows = self.relation(max(depth, 1))
        name = f"shared{len(self.ctes)}"
        self.ctes.append(f"{name} AS {rows}")
        above = f"FROM {name} WHERE b >= (SELECT avg(b) FROM {name})"
        return self.pick(self.joined(name, name), above, f"FROM {name} UNION ALL {above}")

    def where(self, depth: int) -> str:
        if self.rng.random() < 0.3:  # The cast would fail on the rows that are left out.
            guard = self.pick("s IN ('1', '2')", "ascii(s) - 49 IN (0, 1)")
            return f"SELECT {self.items(a='s')} FROM {self.pick(*LARGE)} WHERE {guard}"
        items = self.pick("*", self.items(a="b % 3"), self.items(a="b", b="a"), "DISTINCT *")
        return f"SELECT {items} FROM {self.relation(depth)} WHERE {self.condition()}"

    def unnest(self, depth: int) -> str:
        rows, items = self.relation(depth), self.pick("range(a % 3)", "[a, b]", "list")
        rows = f"(SELECT *, range(b % 3) AS list FROM {rows})"
        return self.pick(
            f"SELECT {self.items(a=f'unnest({items})')} FROM {rows}",
            f"SELECT {self.items(a='u')} FROM {rows} LEFT JOIN unnest({items}) v(u) ON true",
            f"SELECT {self.items(a='u', b='n')} "
            f"FROM {rows}, unnest({items}) WITH ORDINALITY v(u, n)",
        )
