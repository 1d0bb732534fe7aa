"""More forms for `joining`: those in which a rewrite could lose a key, an argument or an order."""

from tests.differential.joining import ALL, TYPES, Joiner

_TERM = "if(b % 2 = 0, INTERVAL 1 MONTH, INTERVAL 30 DAY)"
_WAIT = "to_days(a) + to_hours(25 * b)"


class Former(Joiner):
    def is_new(self) -> bool:
        return self.rng.random() < 0.5

    def on(self) -> str:
        """One column may be compared with two."""
        twice = "{0}.a = {1}.a AND {0}.a = {1}.b::INT", "{0}.b = {1}.b AND {0}.b = {1}.a"
        return self.pick(super().on(), twice[self.key == "b"].format(*self.some(2, 2, "lr")))

    def join(self, depth: int) -> str:
        if self.rng.random() < 0.8:
            return super().join(depth)
        terms = f"(SELECT *, {_TERM} AS term FROM {self.other(depth)})"
        on = f"DATE '2026-03-01' + l.a {self.pick('=', '=', '<')} DATE '2026-02-01' + term"
        kind = self.pick("SEMI", "ANTI", "RIGHT")
        return f"SELECT l.* FROM {self.relation(depth)} l {kind} JOIN {terms} r ON {on}"

    def asof(self, depth: int) -> str:
        """Its left side is a whole table, as DuckDB itself has hung on a computed one."""
        if self.rng.random() < 0.8:
            return super().asof(depth)
        rows = f"visits l ASOF RIGHT JOIN (SELECT a, t FROM {self.other(0)}) r"
        return f"SELECT l.* FROM {rows} ON l.a = r.a AND l.t >= r.t"

    def subquery(self, depth: int) -> str:
        if not self.is_new():
            return super().subquery(depth)
        if self.rng.random() < 0.15:  # It would fail on a key that no outer row has.
            value = "(SELECT sum(60 // r.b) FROM visits r WHERE r.b = l.b)"
            return f"SELECT {self.items(a=value)} FROM (FROM {self.other(0)} WHERE b > 0) l"
        rows, key = self.joined(self.relation(depth), self.other(0)), self.key
        return (
            f"SELECT {self.items(b=f'{key} IN (SELECT {key} FROM {self.other(0)})')} FROM ({rows})"
        )

    def distinct_on(self, depth: int) -> str:
        """DuckDB keeps each key's first row of a sorted subquery."""
        many = f"SELECT {self.items(b='9 * b + n', x='max(x)')} FROM visits, unnest(range(9)) u(n)"
        groups = self.pick(self.group(depth), f"{many} GROUP BY ALL")
        rows = f"FROM ({groups}) ORDER BY {self.order()}"
        return f"SELECT DISTINCT ON ({', '.join(self.some(1, 1))}) * FROM ({rows})"

    def limit(self, depth: int) -> str:
        if not (self.is_open or self.rng.random() < 0.2):
            rows = super().limit(depth)
            return self.pick(rows, rows, f"({rows}) ORDER BY {self.order()} LIMIT 5")
        self.is_open = True
        return self.pick(
            f"FROM {self.other(depth)} LIMIT 9 OFFSET 2",
            f"SELECT {self.items(b='lag(b) OVER ()')} FROM {self.other(depth)}",
        )

    def aggregate(self) -> tuple[str, str]:
        if not self.is_new():
            return super().aggregate()
        name, way = self.pick(*"abstd"), self.pick("", "DESC", "DESC NULLS FIRST")
        calls = [
            ("s", f"string_agg(DISTINCT {name}, '' ORDER BY {name} {way})"),
            ("s", f"list(DISTINCT b ORDER BY b % 3 {way}, -b)"),
            (name, f"{self.pick('first', 'last')}({name} ORDER BY {_WAIT} {way}, {ALL})"),
            ("s", f"max({name}, 2)"),
            ("b", "product(sign(a) + 0.5 * 2 * (a = 0)::INT)"),
        ]
        if self.is_open:
            calls += [("s", f"list(DISTINCT {name})"), ("s", f"arg_min({name}, a, 2)")]
            calls += [("x", f"{each}(b)") for each in ("entropy", "mode", "kurtosis")]
        column, call = self.pick(*calls)
        return column, call + self.pick("", "", "", f" FILTER ({self.condition()})")

    def group(self, depth: int) -> str:
        if self.rng.random() < 0.8:
            return super().group(depth)
        calls = {name: f"max(l.{name})" for name in TYPES} | {"b": "count(r.*)"}
        if self.is_new():
            calls["b"] = f"{self.pick('first', 'last')}(b ORDER BY {_WAIT} DESC, b)"
            return f"SELECT {self.items(**calls)} FROM visits l GROUP BY l.s"
        rows = f"{self.relation(depth)} l LEFT JOIN kinds r ON l.b = r.b"
        return f"SELECT {self.items(**calls)} FROM {rows} GROUP BY l.a"

    def shared(self, depth: int) -> str:
        if not self.is_new():
            return super().shared(depth)
        rows, call = self.group(depth), self.pick("max(b, 2)", "min(s, 3)", "count(DISTINCT b)")
        self.ctes.append(f"{(name := f'shared{len(self.ctes)}')} AS ({rows})")
        return f"SELECT {self.items(s=f'(SELECT {call} FROM {name})')} FROM {name}"
