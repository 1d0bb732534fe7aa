"""Random queries that nest sources, wrappers and modifiers, under names that clash.

DuckDB tells the writer which columns each part offers, so it imitates no rule about names. Where
the manual settles what DuckDB leaves open, a text has both spellings: `«ours¦DuckDB's»`.
"""

import random
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial, reduce
from typing import NamedTuple

import duckdb

from foresum.engine import quote
from tests.differential.orders import Orders

NAMES = ["k", "K", "price", "id", "name", "zip", "n", "É", "é", "_k0", "_0", "_m0", "k0", "a0", "t"]
NAMES += ["k_1", "localtime", "current_date", "pivot", "c0", "v0", "geo", "count_star()", "l0"]
NUMBERS = ("INTEGER", "BIGINT", "HUGEINT", "DOUBLE", "DECIMAL")
ODD_VALUES = [
    "(({} % 3) || ':00:00+05')::TIMETZ",
    "md5({}::VARCHAR)::UUID",
    "md5_number({}::VARCHAR)",
    "to_json([{}])",
    "({} % 5)::TINYINT::BIT",
]
"""Of types that Arrow does not carry as they are."""
_BOTH = re.compile("«([^«»¦]*)¦([^«»¦]*)»")
_TIED = re.compile(
    r"(?:list|string_agg|first|any_value)\((?!DISTINCT).*?( ORDER BY .*)?«¦(.*)»(.*)"
)
"""A call whose order the manual settles: its own sort key, what is added, and its FILTER."""
_FIRST_KEY = re.compile(r' ORDER BY ((?:"[^"]*")+|\d+)')
_RELATION = re.compile(r'\b[elr]\d+\.(?=")')


class Nested(NamedTuple):
    sql: str
    truth: str
    is_ordered: bool
    features: frozenset[str]
    orders: Orders | None
    """Set if it is sorted, and yet has several right orders."""


class Ref(NamedTuple):
    sql: str
    type: str


class Source(NamedTuple):
    """A FROM clause."""

    sql: str
    relations: tuple[str, ...]
    is_sorted: bool = False
    """Whether its rows come in one order."""


def spelled(text: str, side: int) -> str:
    while (shorter := _BOTH.sub(rf"\{side}", text)) != text:
        text = shorter
    return text


@contextmanager
def optimizing(duck: duckdb.DuckDBPyConnection) -> Iterator[None]:
    duck.execute("PRAGMA enable_optimizer")
    try:
        yield
    finally:
        duck.execute("PRAGMA disable_optimizer")


class Nester:
    def __init__(self, seed: int, duck: duckdb.DuckDBPyConnection) -> None:
        self.rng, self._duck = random.Random(seed), duck

    def pick(self, *options):
        chosen = self.rng.choice(options)
        return chosen() if callable(chosen) else chosen

    def maybe(self, chance: float) -> bool:
        return self.rng.random() < chance

    def query(self) -> Nested:
        """One that DuckDB binds."""
        while True:
            self._ctes, self._features, self._count = [], set(), 0
            self._is_large, self._paired, self._orders = False, [], None
            try:
                sql, is_ordered = self._top()
                self._columns(sql)
                sql = self._without_idle(self._with(sql))
            except (duckdb.Error, IndexError):
                continue
            features = frozenset(self._features)
            return Nested(spelled(sql, 1), spelled(sql, 2), is_ordered, features, self._orders)

    def _without_idle(self, sql: str) -> str:
        """Of a pair, a call that nothing reads breaks no tie. DuckDB's optimizer tells which."""
        for call, _ in self._paired:
            marked = sql.replace(call, f"CASE WHEN bit_xor(random()::INT) > 0 THEN {call} END")
            with optimizing(self._duck):
                plan = self._duck.sql(f"EXPLAIN (FORMAT json) {spelled(marked, 1)}").fetchall()
            if "bit_xor" not in str(plan):
                self._features.add("idle call")
                return reduce(lambda text, each: text.replace(*each), self._paired, sql)
        return sql

    def _with(self, sql: str) -> str:
        return f"WITH {', '.join(self._ctes)} {sql}" if self._ctes else sql

    def _columns(self, sql: str) -> list[tuple[str, str]]:
        relation = self._duck.sql(spelled(self._with(sql), 1))
        return list(zip(relation.columns, map(str, relation.types), strict=True))

    def _fresh(self, stem: str) -> str:
        self._count += 1
        return f"{stem}{self._count}"

    def _refs(self, source: Source) -> list[Ref]:
        """Each column, by one of the names that reach it."""
        shown = self._columns(f"FROM {source.sql}")
        folded = [name.lower() for name, _ in shown]
        refs = [Ref(quote(n), kind) for n, kind in shown if folded.count(n.lower()) == 1]
        for relation in source.relations:
            own = self._columns(f"SELECT {relation}.* FROM {source.sql}")
            refs += [Ref(f"{relation}.{quote(n)}", kind) for n, kind in own if self.maybe(0.6)]
        return refs

    def _of(self, refs: list[Ref], *kinds: str) -> str:
        fit = [
            r.sql
            for r in refs
            if r.type.startswith(kinds or "") and (not kinds or "[" not in r.type)
        ]
        return self.rng.choice(fit)

    def _whole(self, refs: list[Ref]) -> str:
        return self._of(refs, "INTEGER")

    def _value(self, refs: list[Ref]) -> str:
        ref = self.rng.choice(refs)
        forms = [ref.sql] * 4 + [f"{ref.sql} IS NULL"]
        if ref.type == "INTEGER":
            forms += [f"{ref.sql} % 3", f"-{ref.sql}", f"{ref.sql}::bigint", "1", "'x'"]
        elif ref.type == "VARCHAR":
            forms += [f"upper({ref.sql})", f"coalesce({ref.sql}, 'none')"]
        elif ref.type.startswith("STRUCT(zip"):
            forms += [f"{ref.sql}.zip", f"({ref.sql}).zip"] * 2
        elif ref.type == "TIMESTAMP":
            forms += [f"{ref.sql}::DATE", f"{ref.sql}::date"]
        return self.rng.choice(forms)

    def _named(self, value: str, chance: float = 0.5) -> str:
        is_named = "«" in value or self.maybe(chance)
        return f"{value} AS {quote(self.pick(*NAMES))}" if is_named else value

    def _where(self, refs: list[Ref], chance: float = 0.4) -> str:
        if not self.maybe(chance):
            return ""
        x, table = self._whole(refs), self.pick("events", "archive", "labels", self._shared)
        return " WHERE " + self.pick(
            *[f"{x} % 3 <> 1", f"{x} > 1", f"{x} IS NULL OR {x} < 3"] * 2,
            f"{x} < -99",
            f"{x} >= (SELECT {self.pick('avg', 'min')}(k) FROM {table})",
            f"{x} {self.pick('', 'NOT')} IN (SELECT k FROM {table} WHERE k > 1)",
            f"{self.pick('', 'NOT')} EXISTS (FROM (SELECT k AS z FROM {table}) WHERE z = {x} + 1)",
            f"{x} < (SELECT count(*) FROM (SELECT k AS z FROM {table}) WHERE z = {x})",
        )

    def _shared(self) -> str:
        """A CTE that has been used before, if there is one with a column k."""
        names = [cte.split()[0] for cte in self._ctes]
        names = [n for n in names if ("k", "INTEGER") in self._columns(f"FROM {n}")]
        self._features |= {"shared CTE"} if names else set()
        return self.pick(*names or ["events"])

    def _enclosed(self, sql: str, is_sorted: bool = False) -> Source:
        alias, renamed = self._fresh("r"), f"({quote(self.pick(*NAMES))})" * self.maybe(0.1)
        if self.maybe(0.5):
            return Source(f"({sql}) AS {alias}{renamed}", (alias,), is_sorted)
        self._ctes.append(f"{alias}{renamed} AS ({sql})")
        return Source(alias, (alias,), is_sorted)

    def _table(self) -> Source:
        name, alias = self.pick("events", "events", "archive", "upload"), self._fresh("e")
        self._features |= {"upload"} if name == "upload" else set()
        self._is_large |= name != "upload"
        return Source(f"{name} AS {alias}", (alias,))

    def _rows(self, depth: int) -> Source:
        if depth == 0:
            return self._table()
        make = self.rng.choice([self._union, self._union, self._join, self._padded, self._wrapped])
        return make(self.pick(depth - 1, depth - 1, 0))

    def _union(self, depth: int) -> Source:
        self._features.add("union")
        if self.maybe(0.4):
            self._is_large = True
            arms = self.pick("events", "upload"), self.pick("archive", "archive", "events")
            return self._sorted("FROM {} UNION ALL BY NAME FROM {}".format(*arms), 0.2)
        kinds = [self.pick(("INTEGER", "BIGINT"), ("VARCHAR",), NUMBERS[:3]) for _ in range(2)]
        arms, by_name = [], " BY NAME" * self.maybe(0.2)
        for source in (self._rows(depth), self.pick(self._table, self._table, self._lookup)):
            refs = self._refs(source)
            items = [f"{self._whole(refs)} AS k", *(self._named(self._of(refs, *k)) for k in kinds)]
            arms.append(f"SELECT {', '.join(items)} FROM {source.sql}{self._where(refs, 0.3)}")
        return self._sorted(f" UNION ALL{by_name} ".join(self.rng.sample(arms, 2)), 0.2)

    def _lookup(self) -> Source:
        alias = self._fresh("l")
        sql = self.pick("labels", "labels", "tiers", "(SELECT k, upper(name) FROM labels)")
        return Source(f"{sql} AS {alias}", (alias,))

    def _tied(self, left: Source, how: str, right: Source) -> Source:
        x, y = (self._whole([r for r in self._refs(s) if "." in r.sql]) for s in (left, right))
        inner = f"({right.sql})" if right.relations[1:] else right.sql
        sql = self.pick(
            f"{left.sql} {how} JOIN {inner} USING (k)",
            f"{left.sql} {how} JOIN {inner} USING (k)",
            f"{left.sql} NATURAL {how} JOIN {inner}",
            f"{left.sql} {how} JOIN {inner} ON {x} = {y}",
            f"{left.sql} {how} JOIN {inner} ON {x} = {y} + 1 AND {self.pick(x, y)} <> 2",
        )
        return Source(sql, left.relations + right.relations * (how not in ("SEMI", "ANTI")))

    def _join(self, depth: int) -> Source:
        rows = self._rows(depth)
        other = self.pick(self._lookup, self._lookup, self._totals, self._lookups)
        if self.maybe(0.3):
            return self._tied(other, self.pick("", "RIGHT"), rows)
        return self._tied(rows, self.pick("", "", "LEFT", "SEMI", "ANTI"), other)

    def _lookups(self) -> Source:
        return self._tied(self._lookup(), self.pick("", "LEFT", "FULL"), self._lookup())

    def _totals(self) -> Source:
        call = self._named(self.pick("count(*)", "max(k)", "sum(k)::INTEGER"))
        return self._enclosed(f"SELECT k, {call} FROM {self._shared()} GROUP BY k")

    def _padded(self, depth: int) -> Source:
        self._features.add("padding")
        rows, kept = self._rows(depth), self.pick(self._lookup, self._lookup, self._lookups)
        return (
            self._tied(kept, "LEFT", rows) if self.maybe(0.7) else self._tied(rows, "RIGHT", kept)
        )

    def _wrapped(self, depth: int) -> Source:
        source = self._rows(depth)
        refs = self._refs(source)
        return self._sorted(
            f"SELECT {self._items(source, refs)} FROM {source.sql}{self._where(refs)}"
        )

    def _sorted(self, sql: str, chance: float = 0.35) -> Source:
        if not self.maybe(chance):
            return self._enclosed(sql)
        self._features.add("sorted subquery")
        places = self._places(sql)
        order = f"{self.pick(*places)} {self.pick('', 'DESC')}, {', '.join(places)}"
        return self._enclosed(f"{sql} ORDER BY {order}{' LIMIT 17' * self.maybe(0.2)}", True)

    def _places(self, sql: str) -> list[str]:
        return [str(i + 1) for i in range(len(self._columns(sql)))]

    def _items(self, source: Source, refs: list[Ref]) -> str:
        items = [self._named(self._value(refs)) for _ in range(self.pick(1, 2, 3))]
        name = self._whole(refs).rpartition(".")[2]
        star = self.pick("*", "*", f"{self.pick(*source.relations)}.*")
        star += self.pick(
            "", "", f" EXCLUDE ({name})", f" REPLACE (-{self._whole(refs)} AS {name})"
        )
        items += self.pick([star], [f"{self._whole(refs)} AS k"])
        return ", ".join(self.rng.sample(items, len(items)))

    def _top(self) -> tuple[str, bool]:
        make = self.pick(*[[self._grouped]] * 4, *[[self._listed]] * 2, [self._outer], [self._two])
        return make[0](self._rows(self.pick(0, 1, 1, 1, 2, 2, 3)))

    def _limit(self) -> str:
        return self.pick("", "", " LIMIT 4", " LIMIT 5 OFFSET 3", " LIMIT 9 OFFSET 0", " OFFSET 2")

    def _order(self, sql: str, others: list[str], ties: list[str]) -> str:
        """By a name, a position or another value. The manual says how its ties are broken."""
        names = [quote(name) for name, _ in self._columns(sql)]
        first = self.pick(*names, *self._places(sql), *others)
        first = "1" if first == "'x'" else first
        way = self.pick("", "DESC", "NULLS FIRST")
        return f" ORDER BY {first} {way}«¦{''.join(f', {tie}' for tie in ties)}»"

    def _listed(self, source: Source) -> tuple[str, bool]:
        self._features.add("rows")
        refs, distinct = self._refs(source), "DISTINCT " * self.maybe(0.25)
        items = self.pick(self._items(source, refs), self._named(self._value(refs)))
        if distinct and self.maybe(0.1):
            items += f", count(*) OVER (PARTITION BY {self._whole(refs)})"
        sql = f"SELECT {distinct}{items} FROM {source.sql}{self._where(refs)}"
        if source.is_sorted and not distinct and "OVER" not in sql and "WHERE" not in sql:
            return sql + self._limit(), True
        if self.maybe(0.3):
            return sql, False
        others = [] if distinct else [self._value(refs)]
        order, limit = self._order(sql, others, self._places(sql)), self._limit()
        if distinct and (key := self._unshown_key(sql, order)):
            listed = self._with(sql.replace(f"{items} FROM", f"{items}, {key} FROM", 1) + order)
            self._orders = Orders(spelled(listed, 2), int(limit.partition("OFFSET")[2] or 0))
        return sql + order + limit, True

    def _unshown_key(self, sql: str, order: str) -> str:
        """The first sort key, unless DuckDB plans it as it does one of the positions."""
        key = _FIRST_KEY.match(order)[1]
        texts = [self._with(f"{sql} ORDER BY {each}") for each in (key, *self._places(sql))]
        own, *others = (self._duck.sql(f"EXPLAIN (FORMAT json) {t}").fetchall() for t in texts)
        return "" if own in others else key

    def _call(self, refs: list[Ref], source: Source) -> str:
        x, whole, number = self._of(refs), self._whole(refs), self._of(refs, *NUMBERS)
        only = self.pick("", "", f" FILTER (WHERE {self._whole(refs)} % 2 = 0)")
        by, sign = f"{self._whole(refs)} DESC", self.pick("", "DESC")
        calls = [
            *["count(*)", f"count({x})", f"sum({number})", f"avg({number})"] * 3,
            *[f"min({x})", f"max({x})", f"count(DISTINCT {x})", f"sum(DISTINCT {whole})"] * 2,
            f"count_if({whole} > 1)",
            f"bool_or({whole} > 2)",
            f"«approx_count_distinct(¦count(DISTINCT »{x})",
            f"«any_value¦min»({x})",
            f"any_value({x} ORDER BY {by}«¦, {x}»)",
            f"first({x} ORDER BY {by}«¦, {x}»)",
            f"list(DISTINCT {x} ORDER BY {x} {sign})",
            f"mode({whole}«¦ ORDER BY {whole}»)",
        ]
        if "ORDER BY" not in self._with(source.sql):
            text = f"{x}::VARCHAR"
            calls += [f"list({self.pick('', 'DISTINCT')} {x}«¦ ORDER BY {x}»)"]
            calls += [f"string_agg({self.pick('', 'DISTINCT')} {text}, '|'«¦ ORDER BY {text}»)"]
        elif source.is_sorted:
            calls += [f"first({self.pick('', 'DISTINCT')} {x})", f"last({x})"]
        if not self._features & {"union", "padding"}:
            calls += [f"quantile_{self.pick('cont', 'disc')}({whole}, 0.3 ORDER BY {whole} {sign})"]
            calls += [f"«approx_quantile¦quantile_disc»({whole}, 0.4)"]
        return self.pick(*(call + only for call in calls), f"round(entropy({whole}){only} + 7, 9)")

    def _calls(self, refs: list[Ref], source: Source) -> list[str]:
        """Lists or picks that see the same rows settle their ties together: only in `_pair`."""
        if self._is_large and "ORDER BY" not in self._with(source.sql) and self.maybe(0.1):
            return self._pair(refs)
        calls = {}
        for i in range(self.pick(1, 2, 3)):
            tied = _TIED.fullmatch(call := self._call(refs, source))
            calls.setdefault(
                _RELATION.sub("", f"{tied[1]}{'FILTER' in tied[3]}") if tied else i, call
            )
        return list(calls.values())

    def _pair(self, refs: list[Ref]) -> list[str]:
        """With no FILTER, or with two that keep the same rows or others."""
        self._features.add("pair")
        x, y, by = self._of(refs), self._of(refs), self._whole(refs)
        form = self.pick(
            "list({0}«¦ ORDER BY {ties}»){only}",
            "list({0} ORDER BY {by}«¦, {ties}»){only}",
            "last({0} ORDER BY {by}«¦, {ties}»){only}",
            "«arg_max_null({0}, {by}){only}¦first({0} ORDER BY {by} DESC, {ties}) "
            "FILTER ({by} NOT NULL AND {kept})»",
        )
        if x in (y, _RELATION.sub("", y)) or y == _RELATION.sub("", x):
            raise IndexError("no pair")
        tests = [f"{self._whole(refs)} % {self.pick(2, 3)} {self.pick('=', '<>')} 0" for _ in "xy"]
        kept = self.pick(["true", "true"], tests, tests, [tests[0], f"NOT NOT {tests[0]}"])
        both = ", ".join(f"CASE WHEN {k} THEN {v} END" for k, v in zip(kept, (x, y), strict=True))
        for value, own in zip((x, y), kept, strict=True):
            only = f" FILTER (WHERE {own})" * (own != "true")
            call = partial(form.format, value, by=by, only=only, kept=own)
            alone = value + " DESC NULLS FIRST" * ("arg_max" in form)
            self._paired.append((call(ties=both), call(ties=alone)))
        return [call for call, _ in self._paired]

    def _groups(self, source: Source) -> tuple[str, list[str], list[str]]:
        """The query, values that it may be sorted by, and its keys."""
        self._features.add("groups")
        refs = self._refs(source)
        keys = [self._value(refs) for _ in range(self.pick(0, 1, 1, 1, 2))]
        calls = self._calls(refs, source)
        self._is_large = False
        if self.maybe(0.15):
            self._features.add("total")
            calls.append(f"count(*) / (SELECT count(*) FROM {self._shared()})")
        places = [str(i + 1) for i in range(len(keys))]
        spelled_keys = [self._respelled(key, at) for key, at in zip(keys, places, strict=True)]
        listed = ", ".join(spelled_keys)
        grouping = self.pick(listed, listed, listed, "ALL", f"ROLLUP ({listed})") if keys else ""
        if any(re.match(r"(first|last)\((?!.*ORDER BY)", call) for call in calls):
            grouping = listed  # under a ROLLUP, DuckDB's optimizer forgets a subquery's order
        if keys and "ROLLUP" not in grouping and self.maybe(0.15):
            ties = "".join(f", {key}" for key in keys)
            window = self.pick("row_number()", "lag(count(*))", f"first_value({keys[0]})")
            frame = self.pick("", "", " ROWS 1 PRECEDING")
            calls.append(f"{window} OVER (ORDER BY count(*)«¦{ties}»{frame})")
            grouping = listed
        items = ", ".join(map(self._named, [*keys, *calls]))
        sql = f"SELECT {items} FROM {source.sql}{self._where(refs)}"
        sql += f" GROUP BY {grouping}" * bool(keys)
        if self.maybe(0.25):
            name = quote(self.pick(*(n for n, _ in self._columns(sql) if not n.isdigit())))
            sql += f" HAVING {self.pick('count(*) > 2', f'{name} IS NOT NULL', f'{name} IS NULL')}"
            places += self._unshown_group(sql, name) if grouping == "ALL" else []
        if "ROLLUP" in grouping or "1" in keys or "'x'" in keys:
            return sql, [], []
        return sql, ["count(*)", *keys], places

    def _unshown_group(self, sql: str, name: str) -> list[str]:
        """Under GROUP BY ALL, a column that only HAVING names is a key too, and breaks ties."""
        with suppress(duckdb.BinderException):
            self._columns(f"{sql} ORDER BY min({name})")
            return [f"min({name})"]  # The bare name would be taken for a column of the answer.
        return []

    def _respelled(self, key: str, place: str) -> str:
        bare = _RELATION.sub("", key)
        return place if key in ("1", "'x'") else self.pick(key, key, place, bare)

    def _grouped(self, source: Source) -> tuple[str, bool]:
        sql, others, keys = self._groups(source)
        if not keys or self.maybe(0.4):
            return sql, False
        return sql + self._order(sql, others, keys) + self._limit(), True

    def _outer(self, source: Source) -> tuple[str, bool]:
        """A query of the groups."""
        self._features.add("outer")
        if self.maybe(0.15):
            return self._odd(source), False
        groups = self._enclosed(self._groups(source)[0])
        if self.maybe(0.4):
            groups = self._tied(groups, self.pick("", "LEFT", "FULL"), self._lookup())
        if self.maybe(0.5):
            return self._groups(groups)[0], False
        refs = self._refs(groups)
        sql = f"SELECT {self._items(groups, refs)} FROM {groups.sql}{self._where(refs)}"
        if self.maybe(0.5):
            return sql, False
        order = self._order(sql, [], [])
        return f"{sql}{order}, {', '.join(self._places(sql))}{self._limit()}", True

    def _odd(self, source: Source) -> str:
        self._features.add("odd type")
        value = self.pick(*ODD_VALUES).format(f"abs({self._whole(self._refs(source))})")
        groups = f"SELECT {value} AS x, count(*) AS n FROM {source.sql} GROUP BY 1"
        return f"SELECT typeof(x), x::VARCHAR, n, (SELECT count(*) FROM archive) FROM ({groups})"

    def _two(self, source: Source) -> tuple[str, bool]:
        """Two queries under a set operation."""
        self._features.add("set operation")
        arms, call = [], self.pick("count(*)", "count(DISTINCT {})", "sum({})", "")
        for each in (source, self._rows(self.pick(0, 1))):
            refs = self._refs(each)
            items = [
                f"{self._whole(refs)} AS k",
                call.format(self._whole(refs)) or self._whole(refs),
            ]
            arms.append(f"SELECT {', '.join(items)} FROM {each.sql}{' GROUP BY 1' * bool(call)}")
        how = self.pick("UNION ALL", "UNION ALL BY NAME", "UNION", "EXCEPT", "INTERSECT")
        sql = f" {how} ".join(arms)
        if self.maybe(0.4):
            return sql, False
        return sql + self._order(sql, [], self._places(sql)) + self._limit(), True
