"""Random queries over the log `shown`, of the shapes that one shortcut or another is for.

Some of each kind only come near to the shape, so that the shortcut must decline them.
"""

from tests.differential.logs import Asker

_SUMS = ["count(*)", "sum(price)", "sum(cash)", "avg(bid)", "max(delay)", "count(price)"]


class Aimer(Asker):
    def __init__(self, seed: int, kinds: tuple[str, ...]) -> None:
        super().__init__(seed, kinds)
        self._keys_rolled = [self.pick("shop", "item"), self.pick("device", "won")]
        self._sums_rolled = self.rng.sample(_SUMS, 3)
        self._frames = [self._frame() for _ in range(4)]
        self._tested = [self.pick("device", "item", "won"), self.pick("shop", "bid", "cash")]

    def _window(self) -> str:
        """A block is a day or an hour, which the window may cut."""
        start, end = (f"'2026-11-0{day}" for day in sorted(self.rng.sample(range(1, 6), 2)))
        start, end = (day + self.pick("'", "'", " 07:00'", " 09:41:07'") for day in (start, end))
        return self.pick("true", f"ts >= {start}", f"ts < {end}", f"ts BETWEEN {start} AND {end}")

    def _condition(self, column: str) -> str:
        """Constants that look alike may differ in type, sign or width."""
        numbers = "0 -0.0 1 -2 -3 7 2.5 0.25 -7.75 3.1 1e1 50 199 3000000000 -2147483648 '4' NULL"
        constants = {
            "device": ["'tv'", "'phone'", "'é'", "''", "'TV'", "'%'", "NULL"],
            "item": ["'it''s 1'", "'it''s 2'", "'it''s 17'", "'new 3'", "'new'", "'it''s _'"],
            "won": ["true", "false", "NULL", "'t'"],
        }.get(column, numbers.split())
        one, other = self.pick(*constants), self.pick(*constants)
        return self.pick(
            *(f"{column} {sign} {one}" for sign in ("=", "<>", ">", ">=", "<")),
            f"{column} {self.pick('', '', 'NOT ')}IN ({one}, {other})",
            f"{column} {self.pick(f'BETWEEN {one} AND {other}', 'IS NULL', 'IS NOT NULL')}",
        )

    def _newest(self) -> str:
        """As `_rolled`, of the latest hours, which have spans of their own."""
        start = self.pick("04 09:41:07", "04 12:00", "04 13:00", "05")
        return self._rolled(f"ts >= '2026-11-{start}'")

    def _rolled(self, window: str = "") -> str:
        """All of a round's are by the same few columns, so that a rollup is chosen for them."""
        keys = self.rng.sample(self._keys_rolled, self.pick(0, 1, 2, 2))
        keys += self.pick([], [], ["ts::DATE"], ["date_trunc('hour', ts)"], [])
        bar = self.rng.randint(-8, 8) / self.pick(*[1] * 30, *[2] * 9, 10)
        tests = [window or self._window(), f"bid {self.pick('>', '>=', '<')} {bar}"]
        tests += [self._condition(self.pick(*self._keys_rolled))]
        calls = self.rng.sample(self._sums_rolled, self.pick(1, 2, 3))
        calls[0] += self.pick("", "", "", f" FILTER ({tests.pop(1 + self.pick(0, 1))})")
        return (
            f"SELECT {', '.join(keys + calls)} FROM shown WHERE {' AND '.join(tests)} "
            "GROUP BY ALL ORDER BY ALL"
        )

    def _frame(self) -> str:
        keys = self.rng.sample(["shop", "device", "ts::DATE", "delay // 50"], self.pick(0, 1, 1, 2))
        calls = self.rng.sample([*_SUMS, "count(DISTINCT site)", "median(delay)"], self.pick(1, 2))
        limit = self.pick("", "", "LIMIT 5")
        return (
            f"SELECT {', '.join(keys + calls)} FROM shown WHERE {{}} "
            f"GROUP BY ALL ORDER BY ALL {limit}"
        )

    def _drilled(self) -> str:
        """A few frames come again and again, with other conditions."""
        tests = [self._condition(self.pick(*self._tested)) for _ in range(self.pick(1, 1, 2, 3))]
        if (window := self._window()) != "true":
            tests.insert(self.rng.randint(0, len(tests)), window)
        return self.pick(*self._frames).format(" AND ".join(tests))

    def _sparse(self) -> str:
        """Most rows add nothing to these, and a group may have only such rows."""
        calls = ["sum(price)", "max(price)", "avg(price)", "count(price)", "sum(clicked::INT)"]
        calls += ["sum(price) FILTER (clicked)", "count(*) FILTER (clicked)", "count_if(clicked)"]
        calls += ["sum(CASE WHEN clicked THEN delay ELSE 0 END)", "min(bid) FILTER (clicked)"]
        calls += ["sum(CASE WHEN clicked THEN shop ELSE 0 END)", "sum(if(won, cash, NULL))"]
        calls += ["count(DISTINCT user_id) FILTER (clicked)"]
        calls = ", ".join(self.rng.sample(calls, self.pick(1, 1, 2)))
        rows = f"FROM shown WHERE {self._filter()} AND {self._window()}"
        key = self.pick("site", "shop", "item", "device", "user_id")
        period = self.pick("ts::DATE", "date_trunc('hour', ts)", "date_trunc('day', ts)")
        order = self.pick("DESC", "DESC", "DESC", "", "DESC NULLS FIRST")
        limit = f"LIMIT {self.pick(1, 5, 20, 190, 3000)} OFFSET {self.pick(0, 0, 0, 3)}"
        return self.pick(
            f"SELECT {calls} {rows}",
            f"SELECT {period}, {calls} {rows} GROUP BY 1 ORDER BY 1",
            *[f"SELECT {key}, {calls} {rows} GROUP BY 1 ORDER BY 2 {order}, 1 {limit}"] * 2,
        )

    def _per_user(self) -> str:
        """Tests and ranks of users that no count or total alone decides."""
        keys = self.pick("user_id", "user_id", "user_id, device", "won, user_id")
        ranks = ["avg(price)", "median(delay)", "count(DISTINCT shop)", "sum(cash) / count(*)"]
        rank = self.pick(*ranks, "max(delay) - min(delay)", "sum(shop)", "min(bid) + max(bid)")
        bar = self.pick(3, 20, 150, 190)
        having = self.pick(f"m > {bar}", f"m < {bar} AND n > 8", "m IS NULL", "n % 17 = 0")
        order = f"ORDER BY m {self.pick('DESC', 'DESC', '', 'DESC NULLS FIRST')}, {keys}"
        limit = f"LIMIT {self.pick(1, 10, 200)} OFFSET {self.pick(0, 0, 7)}"
        rest = self.pick(f"HAVING {having} {order}", *[f"HAVING {having} {order} {limit}"] * 2)
        return (
            f"SELECT {keys}, {rank} AS m, count(*) AS n FROM shown WHERE {self._filter()} "
            f"GROUP BY {keys} {self.pick(rest, rest, f'{order} {limit}')}"
        )

    def _reach(self) -> str:
        """A wave makes these ready, and a crowd of them then wants the same other shards."""
        keys = self.pick([], [], ["won"], ["device"], ["delay // 100"])
        calls = ["count(DISTINCT user_id)", *self.rng.sample(_SUMS, self.pick(0, 0, 1))]
        where = f"{self._filter()} AND delay > {self.rng.randrange(-1, 19)}"
        return (
            f"SELECT {', '.join(keys + calls)} FROM shown WHERE {where} GROUP BY ALL ORDER BY ALL"
        )

    def _narrow(self) -> str:
        """Too few rows pass for a sample to be enough, but it can point at their row groups."""
        step = self.pick(37, 61, 101, 211)
        column = self.pick("user_id", "auction_id", "row_id // 40", "row_id // 700")
        where = f"({column}) % {step} = {self.rng.randrange(step)} AND {self._filter()}"
        calls = ["count(*)", "avg(delay)", "sum(delay)", "count(price)", "sum(cash)", "avg(cash)"]
        calls = self.rng.sample([*calls, "count_if(won) / count(*)"], self.pick(1, 1, 2))
        keys = self.pick([], [], ["won"], ["delay // 100"])
        return (
            f"SELECT {', '.join(keys + calls)} FROM shown WHERE {where} GROUP BY ALL ORDER BY ALL"
        )
