"""Two linked logs that are large enough for every use of shards, and random queries over them.

Each query has one right answer. Its order is total, and no window leaves a tie to the engine.
"""

from collections.abc import Iterable
from pathlib import Path
from random import Random

import duckdb

from tests.differential.queries import Query
from tests.differential.uneven import uneven

KINDS = ("top", "top", "totals", "totals", "staged", "by_key", "by_key", "joined", "joined")
KINDS += ("series", "frequent", "cohorts")
ROWS = 40_000
"""In a file of `shown`. The clicks have a third as many."""
_SHOWN = """
SELECT
    i AS row_id, CASE WHEN u(i, 1) < 0.02 THEN NULL WHEN u(i, 1) < 0.04 THEN 0
        WHEN u(i, 1) < 0.06 THEN 77 + i % 3 ELSE u(i, 2) ^ 1.5 * 50000 END::BIGINT AS user_id,
    if(u(i, 3) < 0.005, NULL, i - (u(i, 3) > 0.9)::INT) * 7919 AS auction_id,
    TIMESTAMP '2026-11-01' + to_seconds((i * 1.08 - 9000 * u(i, 4) ^ 9)::INT) AS ts,
    nullif(zipf(i, 5, 3000), 2) * 1000003 AS site, nullif(zipf(i, 6, 200), 5)::INT - 3 AS shop,
    if(u(i, 7) < 0.03, 'new ' || i // {rows}, 'it''s ' || nullif(zipf(i, 8, 400), 3)) AS item,
    ['tv', 'phone', 'phone', 'é', '', NULL][1 + floor(6 * u(i, 9))::INT] AS device,
    u(i, 10) < 0.4 AS won, u(i, 11) < 0.015 AS clicked,
    if(won, (100 / u(i, 12) ^ 0.6)::BIGINT, NULL) AS price, floor(200 * u(i, 13))::INT AS delay,
    ln(u(i, 14)) * if(i % 2, 9, -7) AS bid, (-40 * ln(u(i, 15)))::DECIMAL(12, 3) AS cash,
    if(i % {rows} = 7, 'nan'::DOUBLE, u(i, 16)) AS rate, if(i % 9000 = 5, 1e11, 1.5e0) AS spike
FROM range({first}, {first} + {rows}) t(i)"""
_CLICKS = f"""
SELECT
    row_id, user_id::INT + 60000 * (u(row_id, 21) < 0.1)::INT AS user_id, auction_id,
    ts + to_seconds((4000 * u(row_id, 22) - 300)::INT) AS ts, device, shop,
    nullif(floor(1 / u(row_id, 23))::BIGINT, 3) AS price, bid * u(row_id, 24) AS bid
FROM ({_SHOWN}) WHERE u(row_id, 25) < 1 / 3"""
TABLES = {"shown": _SHOWN, "clicks": _CLICKS}
_MEASURES = ["count(*)", "sum(price)", "avg(bid)", "sum(bid)", "sum(cash)", "count_if(clicked)"]
_MEASURES += ["min(ts)", "max(price)", "count(price)", "avg(delay) FILTER (won)"]


def write_file(
    folder: Path, number: int, seed: int, tables: Iterable[str] = TABLES, is_uneven: bool = False
) -> None:
    """Writes one file of each table."""
    duck = duckdb.connect(config={"threads": 1})
    duck.execute(f"CREATE MACRO u(i, k) AS (1 + hash(hash(i, {seed}) // 2 + k) % 1e9::INT) / 1e9")
    duck.execute("CREATE MACRO zipf(i, k, n) AS floor(n ^ u(i, k))::BIGINT")
    for name in tables:
        (folder / name).mkdir(exist_ok=True)
        rows = TABLES[name].format(first=number * ROWS, rows=ROWS)
        rows = uneven(rows, duck.sql(rows).columns, number, seed) if is_uneven else rows
        duck.execute(f"COPY ({rows}) TO '{folder}/draft.parquet'")
        (folder / "draft.parquet").rename(folder / name / f"{number}.parquet")


class Asker:
    def __init__(self, seed: int, kinds: tuple[str, ...] = KINDS) -> None:
        self.rng, self._kinds = Random(seed), kinds

    def pick(self, *options):
        return self.rng.choice(options)

    def query(self) -> Query:
        kind = self.pick(*self._kinds)
        return Query(kind, getattr(self, f"_{kind}")(), True, None, self.pick("UTC", "Asia/Tokyo"))

    def _where(self, *more: str) -> str:
        """Without `more`, it suits either table."""
        day = self.rng.randint(1, 4)
        return self.pick(
            *["true"] * 4,
            *("device = 'phone'", "device IS NULL", "shop IN (-2, 0, 7)", "shop <> -2", "bid > 2"),
            *("user_id <> 0", "user_id NOT IN (0, 77)", "price > 1", "user_id IS NOT NULL"),
            *(f"ts >= '2026-11-0{day}'", f"ts < '2026-11-0{day} 15:30' AND shop < 50"),
            *more,
        )

    def _filter(self) -> str:
        sites = "site = 1000003", "site IN (3000009, 9000027)"
        return self._where("won", "NOT clicked", "item <> 'it''s 1'", "delay < 20", *sites)

    def _top(self) -> str:
        """Most have a form that can be scouted, and the others come near to one."""
        value, way = self.pick("bid", "price", "cash", "ts", "delay"), self.pick("max", "min")
        totals = ["count(*)", "sum(price)", "sum(cash) / 100", "count_if(clicked)", "sum(delay)"]
        totals += ["count(*) FILTER (won)", "sum(price) FILTER (clicked)", "count(price)"]
        near = ["sum(bid)", "avg(price)", "sum(shop)", "max(bid) FILTER (won)", "-max(bid)"]
        rank, order = self.pick(
            *[(f"{way}({value})", "DESC" * (way == "max"))] * 4,
            *[(self.pick(*totals), "DESC")] * 4,
            (self.pick(*near, "max(price) / 1e3"), "DESC"),
            (self.pick(*totals, f"{way}({value})"), self.pick("", "DESC NULLS FIRST")),
        )
        keys = self.rng.sample(["site", "shop", "item"], self.pick(1, 2, 2, 2, 3))
        keys = ", ".join(keys + self.pick(*[[]] * 6, ["device"], ["ts::DATE"], ["user_id"]))
        others = self.rng.sample(_MEASURES, self.pick(0, 1, 2))
        having = self.pick(*[""] * 9, "HAVING count(*) > 2")
        return (
            f"SELECT {', '.join([keys, f'{rank} AS m', *others])} FROM shown "
            f"WHERE {self._filter()} GROUP BY {keys} {having} ORDER BY m {order}, {keys} "
            f"LIMIT {self.pick(1, 3, 5, 10, 25)} OFFSET {self.pick(0, 0, 0, 2)}"
        )

    def _declined(self) -> str:
        """The loop leaves to DuckDB the tasks that meet a NaN, so reads of a shard differ."""
        key = self.pick("device", "delay // 10", "hour(ts)")
        odd = self.pick(*["avg(rate)", "sum(rate)"] * 2, "sum(spike), sum(greatest(spike))")
        where = self.pick("true", self._filter())
        calls = f"count(DISTINCT user_id), {odd}"
        return f"SELECT {key}, {calls} FROM shown WHERE {where} GROUP BY 1 ORDER BY 1"

    def _totals(self) -> str:
        """Waves of shards estimate these, and are then part of the exact answer."""
        users = ["count(DISTINCT user_id)", "count(DISTINCT user_id) FILTER (won)"]
        calls = [*users, "median(delay)", "quantile_cont(bid, 0.9)", "stddev(bid)", "avg(price)"]
        calls += ["count(DISTINCT item)", "corr(delay, bid)", "count_if(won) / count(*)"]
        calls += ["sum(cash) - sum(price)", f"count(*) / {users[0]}", "sum(9 - delay)"]
        calls += ["count(*) / sum(count(*)) OVER ()", "count(*) - count(DISTINCT auction_id)"]
        calls = [self.pick(*calls), *self.rng.sample(_MEASURES, self.pick(0, 1, 2))]
        key = self.pick("0", "0", "device", "won", "ts::DATE", "shop", "delay // 50", "hour(ts)")
        key = self.pick(*[key] * 5, "site, device", "item")
        level, groups = self.pick(*[("0", key)] * 5, (f"grouping({key})", f"ROLLUP ({key})"))
        having = self.pick(*[""] * 5, "HAVING count(*) > 300", "HAVING avg(delay) > 99")
        rest = f"GROUP BY {groups} {having}" if key != "0" else ""
        return (
            f"SELECT {key}, {level if rest else 0} AS level, {', '.join(calls)} FROM shown "
            f"WHERE {self._filter()} {rest} ORDER BY ALL"
        )

    def _staged(self) -> str:
        """Several scans, of which one may wait for another, or list rows."""
        key, call = self.pick("device", "shop", "ts::DATE"), self.pick("count(*)", "sum(bid)")
        call = self.pick(call, "sum(price)", "avg(price)", "count(DISTINCT user_id)")
        rows = [f"FROM {name} WHERE {self._where()}" for name in ("shown", self.pick(*TABLES))]
        one, other = (f"(SELECT {key} AS k, {call} AS m {each} GROUP BY k)" for each in rows)
        id, most = self.pick("user_id", "shop"), self.pick(5, 300, 30_000)
        test = self.pick(
            f"{id} IN (SELECT {id} {rows[1]} ORDER BY ts DESC, row_id LIMIT {most})",
            f"{id} IN (SELECT {id} {rows[1]} GROUP BY 1 ORDER BY max(bid) DESC, 1 LIMIT {most})",
            f"bid > (SELECT {self.pick('median(bid)', 'max(bid) / 9')} {rows[1]})",
        )
        sql = self.pick(
            *[f"SELECT {key} AS k, {call} {rows[0]} AND {test} GROUP BY k"] * 3,
            f"SELECT k, a.m - b.m FROM {one} a {self.pick('', 'LEFT')} JOIN {other} b USING (k)",
            f"SELECT 1 AS arm, * FROM {one} UNION ALL SELECT 2, * FROM {other}",
            f"SELECT k, m / (SELECT count(*) + 1 {rows[1]}) FROM {one}",
            f"SELECT row_id, bid {rows[0]} AND {test} ORDER BY bid DESC, row_id LIMIT 7",
        )
        return f"FROM ({sql}) ORDER BY ALL"

    def _rows(self, table: str, key: str) -> str:
        """Some of a table's rows, or one for each key. The columns are the same either way."""
        rows, columns = f"FROM {table} WHERE {self._where()}", "ts, device, price, bid"
        over = f"OVER (PARTITION BY {key}{self.pick('', '', ', device')} ORDER BY ts, row_id)"
        gap = f"epoch(ts - lag(ts) {over})::BIGINT // 1800"
        rank = self.pick(gap, f"row_number() {over}", f"sum(price) {over}")
        return self.pick(
            f"(SELECT {key}, {columns} {rows})",
            f"(SELECT {key}, ts, device, {rank} AS price, bid {rows})",
            f"(SELECT {key}, {columns} {rows} QUALIFY row_number() {over} <= {self.pick(1, 3)})",
            self._keys(table, key),
        )

    def _keys(self, table: str, key: str) -> str:
        rows, price = f"FROM {table} WHERE {self._where()}", self.pick("count(*)", "sum(price)")
        price = self.pick(price, price, price, "max(price, 2)[2]")
        return self.pick(
            f"(SELECT {key}, min(ts) AS ts, max(device) AS device, {price} AS price, "
            f"max(bid) AS bid {rows} GROUP BY 1 {self.pick('', '', 'HAVING count(*) > 1')})",
            f"(SELECT DISTINCT ON ({key}) {key}, ts, device, price, bid {rows} "
            f"ORDER BY {key}, ts DESC, row_id)",
        )

    def _summed(self, rows: str, key: str, *more: str) -> str:
        calls = ["count(*)", f"count(DISTINCT {key})", "sum(l.price)", "avg(l.price)", "sum(l.bid)"]
        calls += ["count_if(l.price > 2) / count(*)", "count(l.price)", "max(l.ts)", *more * 2]
        calls += [f"count(*) - count(DISTINCT {key})", "count(*) FILTER (l.device = 'tv')"]
        calls += ["sum(CASE WHEN l.bid > 0 THEN l.price END)", "sum(3 - l.price)"]
        by = self.pick("0", "0", "l.device", "l.ts::DATE", "least(l.price, 3)", "l.bid > 0")
        by = self.pick(*[by] * 6, "date_trunc('day', l.ts)", "date_trunc('hour', l.ts)")
        chosen = ", ".join(dict.fromkeys(self.rng.sample(calls, self.pick(1, 1, 2, 3))))
        return f"SELECT {by} AS k, {chosen} FROM {rows} GROUP BY k ORDER BY k"

    def _by_key(self) -> str:
        """Windows and aggregates of aggregates, which run on shards and on slices of a key."""
        key = self.pick("user_id", "user_id", "auction_id")
        return self._summed(f"{self._rows(self.pick('shown', 'shown', 'clicks'), key)} l", key)

    def _joined(self) -> str:
        """Common users are not joined row to row, as that would give too many."""
        key = self.pick("user_id", "user_id", "auction_id")
        one, other = self.pick(*[("shown", "clicks")] * 2, ("clicks", "shown"), ("shown", "shown"))
        left, more = f"{self._rows(one, key)} l", self.pick("", "", "AND r.ts > l.ts")
        rows, keys = f"{self._rows(other, key)} r", f"{self._keys(other, key)} r"
        on, no = f"l.{key} = r.{key}", self.pick("", "NOT")
        source = f"{left} {self.pick('', 'LEFT', 'LEFT', 'RIGHT', 'FULL')} JOIN"
        source += f" {rows if key == 'auction_id' else keys} ON {on} {more}"
        rates = "count(r.ts) / count(*)", "sum(r.price)", f"count(DISTINCT r.{key})"
        tested = self.pick(
            f"{self.pick('SEMI', 'ANTI')} JOIN {rows} ON {on}",
            f"WHERE {no} EXISTS (FROM {keys} WHERE {on} {more})",
            f"WHERE l.{key} {no} IN (SELECT {key} FROM {rows})",
            f"ASOF {self.pick('', 'LEFT')} JOIN {rows} ON {on} AND l.ts >= r.ts",
        )
        operation = self.pick("INTERSECT", "EXCEPT", "UNION")
        return self.pick(
            *[self._summed(source, f"l.{key}", *rates)] * 5,
            *[self._summed(f"{left} {tested}", f"l.{key}")] * 4,
            f"SELECT count(*) FROM (SELECT {key} FROM {left} {operation} SELECT {key} FROM {rows})",
        )

    def _series(self) -> str:
        """Late rows make a tiny first day, which is counted in full beside a slice."""
        key, more = self.pick("auction_id", "auction_id", "user_id"), self.pick("", "AND r.bid > 0")
        clicks = "clicks" if key == "auction_id" else self._keys("clicks", key)
        joined = (
            f"{self.pick('', 'LEFT', 'LEFT', 'FULL')} JOIN {clicks} r ON l.{key} = r.{key} {more}"
        )
        calls = ["count(*)", f"count(DISTINCT l.{key})", "avg(l.delay)", "sum(l.delay)"]
        source, *calls = self.pick(
            *[(f"shown l {joined}", *calls, "count(r.ts) / count(*)")] * 3,
            (f"shown l {self.pick('SEMI', 'ANTI')} JOIN clicks USING ({key})", *calls),
            (f"(SELECT DISTINCT {key}, ts, delay, device FROM shown) l", *calls),
            ("shown l", f"count(*) - count(DISTINCT {key})"),
        )
        day = self.pick("l.ts::DATE", "date_trunc('day', l.ts)", "l.ts::TIMESTAMPTZ::DATE")
        where = self.pick("true", "true", "l.device <> 'tv'", "l.ts < '2026-11-04 00:20'")
        rest = f"FROM {source} WHERE {where} GROUP BY k ORDER BY k"
        return f"SELECT {day} AS k, {self.pick(*calls)} {rest}"

    def _frequent(self) -> str:
        """A shard may test a HAVING on a count, and a histogram's keys bound its counts."""
        keys = self.pick("user_id", "user_id", "user_id, device", "ts::DATE, user_id", "site")
        count = self.pick("count(*)", "count(*)", "count(price)", "count(*) FILTER (won)")
        having = self.pick("n > 3", "n > 12", "n = 1", "n < 2", "n BETWEEN 2 AND 4", "n % 2 = 0")
        having = self.pick(having, having, having, "true", f"{having} OR m > 2000")
        measure = self.pick("sum(price)", "max(delay)", "count(DISTINCT shop)", "median(price)")
        groups = (
            f"SELECT {count} AS n, {keys}, {measure} AS m FROM shown WHERE {self._filter()} "
            f"GROUP BY {keys} HAVING {having}"
        )
        bucket = self.pick("0", "least(n, 3)", "least(n, 20)", "greatest(least(n, 5), 2)")
        calls = self.pick("count(*)", "count(*), sum(n)", "count(*), sum(m)")
        return self.pick(
            f"{groups} ORDER BY n DESC, {keys} LIMIT 50",
            *[f"SELECT {bucket} AS k, {calls} FROM ({groups}) GROUP BY k ORDER BY k"] * 2,
        )

    def _cohorts(self) -> str:
        """A series' first days may be counted apart only through steps that look back in time."""
        rows, way = f"FROM shown WHERE {self._where()}", self.pick("min", "min", "max")
        step = self.pick("lag", "lag", "lead")
        gap = f"abs(epoch(ts - {step}(ts) OVER (PARTITION BY user_id ORDER BY ts, row_id)))"
        users = f"(SELECT user_id, {way}(ts)::DATE AS k {rows} GROUP BY 1)"
        ages = self.pick("true", "age IN (0, 1, 3)", "age IN (0, 1) AND k < '2026-11-03'")
        sql = self.pick(
            "SELECT ts::DATE AS k, count_if(gap IS NULL OR gap > 1800) "
            f"FROM (SELECT ts, {gap} AS gap {rows})",
            f"SELECT k, count(*) FROM {users}",
            "SELECT k, ts::DATE - k AS age, count(DISTINCT user_id) "
            f"FROM {self.pick(*TABLES)} JOIN {users} USING (user_id) WHERE {ages}",
        )
        return f"{sql} GROUP BY ALL ORDER BY ALL"
