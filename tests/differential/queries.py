"""Random queries of several kinds over the messy table, in the batches in which they are sent."""

from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from random import Random
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa

from tests.sql.generate import SYMBOLS, Writer
from tests.sql.messy import START

KINDS = (
    "general",
    "drilldown",
    "join",
    "parameters",
    "mixed",
    "fallible",
    "cuts",
    "ranks",
    "outer",
    "rows",
    "holistic",
    "stages",
)
ZONES = ("UTC", "UTC", "UTC", "America/New_York", "Asia/Kolkata")
MEASURES = ["count(*)", "sum(price)", "sum(cash)", "avg(price)", "count(*) FILTER (WHERE won)"]
MEASURES += ["sum(n)", "sum(bid)", "min(ts)", "max(price)", "count(DISTINCT n)", "count(price)"]
MEASURES += ["sum(price) FILTER (WHERE fraud)", "sum(price) / count(*)", "median(price)"]
UNIQUE = "id, ts, tz"
"""Ids repeat between large chunks, and a chunk may lack one of the times."""
LISTED = "(VALUES ('US', 1), ('DE', 2), ('DE', 5), (NULL, 0)) AS v(country, k)"


class Query(NamedTuple):
    kind: str
    sql: str
    is_ordered: bool = False
    params: dict[str, Any] | None = None
    time_zone: str = "UTC"


def with_users(rows: pa.Table, dice: Random) -> pa.Table:
    """Adds an id that recurs among chunks. It is often null, and often one heavy value."""
    ids = [dice.choice([None, 0, *[dice.randrange(1, 300)] * 6]) for _ in range(len(rows))]
    return rows.append_column("user_id", pa.array(ids, pa.int64()))


class Analysts(Writer):
    def __init__(self, seed: int, kinds: tuple[str, ...] = KINDS) -> None:
        super().__init__(seed, is_tame=True)
        self._kinds = kinds
        self._values: dict[str, Any] = {}

    def batch(self, size: int) -> list[Query]:
        """Most share a time zone, so that they can be fused. Some differ from an earlier one in
        nothing, and some only in their zone or parameters, which reuse must tell apart."""
        zone, queries = self.pick(*ZONES), []
        while len(queries) < size:
            kind = self.pick(*self._kinds)
            self._values = {}
            sql, is_ordered = getattr(self, f"_{kind}")()
            used = {name: value for name, value in self._values.items() if f"${name}" in sql}
            query = Query(kind, sql, is_ordered, used or None, zone)
            queries += [query, *self.pick(*[[]] * 9, [query], [self._twin(query)])]
        return queries[:size]

    def _twin(self, query: Query) -> Query:
        numbers = [n for n, v in (query.params or {}).items() if type(v) in (int, float, Decimal)]
        if not numbers:
            return query._replace(time_zone=self.pick(*ZONES[2:]))
        name, kind = self.pick(*numbers), self.rng.choice([float, Decimal, abs])
        return query._replace(params={**query.params, name: kind(query.params[name])})

    def _general(self) -> tuple[str, bool]:
        return self.query()

    def _drilldown(self, source: str = "events", *more: str) -> tuple[str, bool]:
        """What dashboards ask: a window of time, some ids, buckets, and perhaps the top few."""
        time = self.pick("ts", "ts", "tz")
        buckets = [f"date_trunc('{unit}', {time})" for unit in ("day", "hour", "week")]
        buckets += [
            f"{time}::DATE",
            "day",
            f"hour({time})",
            f"time_bucket(INTERVAL 6 HOUR, {time})",
        ]
        keys = [*self.rng.sample(["device", "n", "won", "e.country"], self.pick(0, 1, 1, 2))]
        keys += self.pick([], [self.pick(*buckets)])
        where = [*more, *self.pick([], [self._window(time)]), *self.pick([], [self._ids()])]
        items = [*keys, f"{self.pick(*MEASURES[:3])} AS m", *self.rng.sample(MEASURES, 2)]
        source = source.replace("events", "events AS e")
        sql = f"SELECT {', '.join(items)} FROM {source} WHERE {' AND '.join(where) or 'true'}"
        if not keys:
            return sql, True
        order = ", ".join(keys)
        ending = self.pick("", f"ORDER BY {order}", f"ORDER BY m DESC, {order} LIMIT 3")
        return f"{sql} GROUP BY {order} {ending}", bool(ending)

    def _reach(self) -> tuple[str, bool]:
        """Distinct counts of an id. Only a table that was given one by `with_users` has it."""
        users = "count(DISTINCT user_id)"
        calls = [f"{users} FILTER (WHERE won)", "count(DISTINCT CASE WHEN n > 0 THEN user_id END)"]
        calls += [f"count(*) / {users}", "count(DISTINCT user_id // 2)", "count(user_id)"]
        calls += ["sum(DISTINCT user_id)", "max(user_id)", *self.rng.sample(MEASURES, 4)]
        key = self.pick("0", "0", "device", "day", "ts::DATE", "n", "user_id % 3", "user_id")
        source = self.pick(*[""] * 4, "JOIN labels ON n = num", ", unnest([n, 1])")
        where = self.pick("true", self._ids, self._window("ts"), "user_id <> 0", "user_id = 7")
        groups = self.pick("k", "k", "k", "ROLLUP(k)", f"k HAVING {users} > 3")
        items = ", ".join([f"{key} AS k", users, *self.rng.sample(calls, self.pick(0, 1, 2))])
        return f"SELECT {items} FROM events AS e {source} WHERE {where} GROUP BY {groups}", False

    def _window(self, time: str) -> str:
        start = START + timedelta(self.rng.randint(-1, 7), hours=self.pick(0, 0, 0, 7, 13.5))
        end = start + timedelta(self.pick(0.25, 1, 1, 3, 30))
        return self.pick(
            f"{time} >= '{start}' AND {time} < '{end}'",
            f"{time} >= TIMESTAMP '{end}' - INTERVAL 2 DAY",
            f"{time} BETWEEN '{start}' AND '{end}'",
            f"{time}::DATE {self.pick(*SYMBOLS)} '{start.date()}'",
            f"day BETWEEN '{start.date()}' AND DATE '{end.date()}'",
        )

    def _ids(self) -> str:
        a, b = self.rng.sample([-3, -1, 0, 1, 2, 5, 40, 41], 2)
        return self.pick(
            f"n = {a}",
            f"n IN ({a}, {b})",
            f"n = {a} AND device = 'tv'",
            f"e.country {self.pick('= ', '<> ', 'IN ')}('{self.pick('US', 'DE', 'FR')}')",
            self.pick("won", "NOT fraud", "price > 20", "device IS NULL", "n"),
        )

    def _join(self) -> tuple[str, bool]:
        how = self.pick("", "", "LEFT", "SEMI", "ANTI")
        lookup = self.pick("countries", LISTED, "(FROM countries WHERE rate >= 1) AS c")
        outer = self.pick("", "LEFT", "FULL")
        correlated = self.pick("n", "e.n", "second(ts) % 3", "hour(tz) // 8")
        source, *where = self.pick(
            [f"events {how} JOIN {lookup} USING (country)"],
            [f"events NATURAL {how} JOIN {lookup}"],
            [f"events {how} JOIN labels ON n {self.pick('=', '=', '<')} num AND label <> 'c'"],
            [f"events {how} JOIN (VALUES (1), (2.5), (40)) AS v(x) ON n = x"],
            [f"events {how} JOIN (SELECT 1 AS x UNION ALL SELECT 5) AS v ON n >= x"],
            [f"{lookup} {self.pick('', 'RIGHT')} JOIN events USING (country)"],
            ["events LEFT JOIN labels ON n = num", self.pick("label IS NULL", "num = 1")],
            [f"events JOIN {LISTED} USING (country) {how} JOIN labels ON k = num"],
            [f"events {self.pick(',', 'CROSS JOIN')} labels", self.pick("n = num", "n > num")],
            [f"events, labels, {LISTED}", "k = num", "e.country = v.country"],
            ["events CROSS JOIN (VALUES (1), (2)) AS v(x)"],
            ["events", f"n {self.pick('', 'NOT')} IN (SELECT num FROM labels)"],
            ["events", f"e.country IN (SELECT country FROM {LISTED} WHERE k > 0)"],
            ["events", "bid > (SELECT max(rate) FROM countries)"],
            [f"labels, {LISTED}, events", "k = num", "e.country = v.country"],
            [f"labels {outer} JOIN {LISTED} ON k = num JOIN events ON n = num"],
            [f"events {how} JOIN ({LISTED} JOIN labels ON k = num) ON e.country = v.country"],
            ["events", f"{self.pick('', 'NOT')} EXISTS (FROM labels WHERE num = {correlated})"],
            ["events", f"price > (SELECT 9 * count(*) FROM labels WHERE num <= {correlated})"],
            [f"events, unnest({self.pick('tags', '[n, 1]', f'range({correlated})')})"],
        )
        return self._drilldown(source, *where)

    def _bind(self, *values: Any) -> str:
        name = f"p{len(self._values):03}"
        self._values[name] = self.rng.choice(values)
        return f"${name}"

    def _moment(self) -> datetime:
        return START + timedelta(self.rng.randint(0, 7), hours=self.pick(0, 0, 1.5, 12, 23))

    def _parameters(self) -> tuple[str, bool]:
        def number() -> str:
            decimals = map(Decimal, ["0.85", "2.5", "-0.494", "1E+1", "0.49"])
            return self._bind(
                *decimals, 1, 2, 40, 0.1, np.float64(2.5), 2**53 + 1, 2**64, "5", None
            )

        def moment() -> str:
            at, zone = self._moment(), timezone(timedelta(hours=self.pick(-8, 2, 5.5)))
            zoned = [at.replace(tzinfo=zone), pd.Timestamp(at, tz=UTC)]
            return self._bind(at, at.date(), str(at), pd.Timestamp(at), np.datetime64(at), *zoned)

        x = self.pick("n", "price", "cash", "ratio", "big", "bid")
        time, symbol = self.pick("ts", "tz", "day", "ts::DATE"), self.pick(*SYMBOLS)
        among = self.pick("IN {}", "NOT IN {}", "= ANY({})").format
        where = self.pick(
            f"{x} {symbol} {number()}",
            f"{x} BETWEEN {number()} AND {number()}",
            f"{x} IN ({number()}, {number()})",
            f"{time} {symbol} {moment()}",
            f"{time} BETWEEN {moment()} AND {moment()}",
            f"{time} + {self._bind(timedelta(hours=-5), pd.Timedelta('30h'))} < {moment()}",
            f"n {among(self._bind([1, 2], (5,), [0, None], np.array([40, -1]), [0.5, 2], []))}",
            f"e.country {among(self._bind(['US', 'é'], ['DE', None], ['', 'x']))}",
            f"day {among(self._bind([date(2026, 11, 2), date(2026, 11, 5)]))}",
            f"encode(e.country) {symbol} {self._bind(b'US', 'é'.encode(), bytes(1))}",
            f"won = {self._bind(True, False, 1, 'true')}",
        )
        if self.rng.random() < 0.6:
            return self._drilldown("events", where)
        y = self.pick("n", "price", "cash")
        return (
            f"SELECT sum({y}) * {number()}, max({y} + {number()}) FROM events AS e WHERE {where}",
            True,
        )

    def _mixed(self) -> tuple[str, bool]:
        """Comparisons whose operands must first be cast to one type."""
        term, constant = self.pick(
            (
                self.pick("ts", "tz", "day", "ts::DATE", "date_trunc('day', tz)"),
                self._time_constant,
            ),
            (self.pick("ts", "day", "day::TIMESTAMP", "tz::TIMESTAMP_S"), self._time_constant),
            (self.pick("n", "ratio", "big", "cash", "wild", "price"), self._number_constant),
            (self.pick("n::FLOAT", "cash::INT", "ratio::DOUBLE", "won"), self._number_constant),
        )
        a, b, negation = constant(), constant(), self.pick("", "", "NOT")
        if constant == self._time_constant:  # or a local time, and an open end such as `now()`
            local = f"'{self._moment()}{self.pick('+14', '+09', '-11')}'"
            past, future = "TIMESTAMPTZ '2020-01-01'", "TIMESTAMPTZ '2030-01-01'"
            a, b = self.pick((a, b), (a, b), (local, future), (past, local))
        where = self.pick(
            f"{term} {negation} BETWEEN {a} AND {b}",
            f"{term} {negation} BETWEEN {a} AND {b}",
            f"{term} {negation} IN ({a}, {b}, {constant()})",
            f"{negation} ({a} {self.pick(*SYMBOLS)} {term})",
            f"{a} {negation} BETWEEN {term} AND {b}",
        )
        return (
            f"SELECT count(*), sum(price), count(*) FILTER ({where}) FROM events WHERE {where}",
            True,
        )

    def _time_constant(self) -> str:
        at = self._moment()
        text = self.pick(at.date(), at, *(f"{at}{zone}" for zone in ("+14", "-11", "+05:30")))
        kind = self.pick(*[""] * 4, "DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMPTZ")
        return self.pick(*[f"{kind} '{text}'"] * 9, f"DATE '{text}' + INTERVAL 5 HOUR", "NULL")

    def _number_constant(self) -> str:
        text = self.pick("0", "1", "0.1", "-0.7", "0.494", "1.5", "2.4", "5", "9007199254740992")
        kind = self.pick("FLOAT", "DOUBLE", "BIGINT", "HUGEINT", "DECIMAL(38, 1)")
        return self.pick(text, text, f"'{text}'", f"'{text}'", f"{text}e0", f"({text})::{kind}")

    def _cuts(self) -> tuple[str, bool]:
        """Parts of times that a cast has rounded or moved, which their ends do not give away."""
        x = self.pick("ts", "ts", "tz")
        casts = ["TIMESTAMP(0)", "TIMESTAMP_S", "TIMESTAMP(3)", "TIMESTAMP_NS", "TIMESTAMPTZ"]
        time = self.pick(
            *(f"{x}::{kind}" for kind in casts),
            x,
            f"timezone('Asia/Kathmandu', {x})",
            f"({x} + INTERVAL 30 SECOND)",
            f"date_trunc('second', {x})",
            f"time_bucket(INTERVAL 20 SECOND, {x})",
        )
        part, unit = self.pick("second", "second", "minute", "hour"), self.pick("minute", "day")
        number = self.pick(
            f"extract({part} FROM {time})",
            f"{part}({time}) % 2",
            f"{part}({time}) - {part}({x})",
            f"millisecond({time}) // 20000",
            f"strftime({time}, '{self.pick('%S', '%M', '%d')}')::INT",
            f"epoch(date_trunc('{unit}', {time}))::BIGINT % 7",
            f"minute(time_bucket(INTERVAL 1 HOUR, {time}, INTERVAL 90 SECOND))",
            f"day({time}::DATE)",
        )
        test = f"{number} {self.pick(*SYMBOLS)} {self.pick(0, 0, 1, 2, 30)}"
        if self.rng.random() < 0.4:
            return self._drilldown("events", test)
        key = self.pick(number, number, test)
        return f"SELECT {key}, count(*), sum(price), max({number}) FROM events GROUP BY 1", False

    def _ranks(self) -> tuple[str, bool]:
        """Quantiles and extremes of values that a double would round."""
        x = self.pick("cash", "cash * n", "(price / 7)::DECIMAL(9, 2)", "big", "ts", "tz", "day")
        x = self.pick(x, x, "big::DECIMAL(30, 3)", "ts::TIMESTAMP_MS", "ts::TIME", "ratio")
        share, key = self.pick(0, 0.1, 0.37, 0.95, 0.99, 1), self.pick("device", "n", "id % 9", "0")
        calls = [f"quantile_{way}({x}, {share})" for way in ("cont", "disc")]
        items = ", ".join([*calls, f"{self.pick('median', 'min', 'max')}({x})"])
        where = self.pick("true", self._ids)
        return f"SELECT {key} AS k, {items} FROM events AS e WHERE {where} GROUP BY k", False

    def _outer(self) -> tuple[str, bool]:
        """Windows over the groups, and aggregations of those."""
        a, b = self.rng.sample(["device", "n", "e.country", "day", "id % 5", "bid", "won"], 2)
        measure = self.pick("count(*)", "sum(price)", "sum(cash)", "max(bid)", "count(DISTINCT n)")
        groups = f"SELECT {a} AS a, {b} AS b, {measure} AS m FROM events AS e"
        groups += f" WHERE {self.pick('true', self._ids)} GROUP BY 1, 2"
        groups += self.pick("", "", " HAVING count(*) > 1", " ORDER BY 3, 1, 2 LIMIT 7")
        by = self.pick("PARTITION BY a", "PARTITION BY a", "PARTITION BY a, b", "")
        window = self.pick(
            "m",
            f"{self.pick('rank()', 'row_number()', 'lag(m)')} OVER ({by} ORDER BY m DESC, b, a)",
            f"{self.pick('dense_rank()', 'sum(m)', 'min(m)', 'avg(m)')} OVER ({by} ORDER BY b)",
            f"sum(m) OVER ({by} ORDER BY b, a ROWS 1 PRECEDING)",
            f"{self.pick('sum', 'max', 'count')}(m) OVER ({by})",
        )
        rows = f"SELECT a, b, m, {window} AS w FROM ({groups})"
        rows += self.pick("", "", " WHERE m > 1" if window == "m" else " QUALIFY w <= 2")
        function = self.pick("sum", "avg", "median", "stddev", "max", "count")
        total, key = f"{function}(w), count(DISTINCT m), min(b)", self.pick("a", "m > 2", "w")
        return self.pick(
            (rows, False),
            (f"{rows} ORDER BY w DESC, a, b {self.pick('', 'LIMIT 4')}", True),
            (f"SELECT {total} FROM ({rows})", True),
            (f"SELECT {key}, {total} FROM ({rows}) GROUP BY 1 ORDER BY 1", True),
            (f"SELECT DISTINCT c FROM (SELECT a, count(w) AS c FROM ({rows}) GROUP BY 1)", False),
        )

    def _rows(self) -> tuple[str, bool]:
        """Rows that are listed. Those that tie are copies of one row of the table."""
        pool = ["ts", "tz", "day", "e.country", "n", "big", "wild", "ratio", "cash", "won", "tags"]
        pool += ["geo", "price / 7", "-n", "ts::DATE", "upper(device)", "bid * n", "id"]
        shown = ", ".join(self.rng.sample(pool, self.pick(1, 2, 4)))
        source = self.pick(
            "", "", "", "LEFT JOIN labels ON n = num", "JOIN countries c ON rate > n"
        )
        where = self.pick("true", self._ids, self._window("ts"))
        rest = f"FROM events AS e {source} WHERE {where}"
        way = self.pick("", "DESC", "NULLS FIRST", "DESC NULLS FIRST")
        order = f"ORDER BY {self.pick(*pool)} {way}, {UNIQUE}"
        limit = f"LIMIT {self.pick(0, 1, 5, 40)} OFFSET {self.pick(0, 0, 3, 35)}"
        return self.pick(
            (f"SELECT {self.pick(shown, '*')} {rest}", False),
            (f"SELECT {shown} {rest} {order} {self.pick('', 'OFFSET 7')}", True),
            (f"SELECT {self.pick(shown, 'e.*')} {rest} {order} {limit}", True),
            (f"SELECT {self.pick(shown, 'e.*')} {rest} {order} {limit}", True),
            (f"SELECT count(*) FROM (SELECT {shown} {rest} {limit})", True),
            (f"SELECT n, sum(price) FROM (SELECT e.* {rest} {order} {limit}) GROUP BY n", False),
        )

    def _holistic(self) -> tuple[str, bool]:
        """Aggregates of a group's distinct values, in an order, and of two columns."""
        number, x = self.pick("n", "price", "cash", "bid"), self.pick("n", "device", "day", "geo")
        by = self.pick(UNIQUE, f"ts DESC, {UNIQUE}")
        calls = [
            f"{self.pick('sum', 'avg', 'var_pop')}(DISTINCT {number})",
            f"{self.pick('corr', 'covar_samp', 'regr_slope', 'regr_r2')}({number}, id * id)",
            f"{self.pick('list', 'first', 'last')}({x} ORDER BY {by})",
            f"string_agg({self.pick('', 'DISTINCT')} e.country, '|' ORDER BY e.country)",
            f"histogram({self.pick('n', 'device')})",
            self.pick(*MEASURES[:11]),
        ]
        only = ("", "", "FILTER (WHERE won)")
        items = [
            call + self.pick(*only) * ("FILTER" not in call) for call in self.rng.sample(calls, 3)
        ]
        key, where = self.pick("device", "id % 9", "0", "won"), self.pick("true", self._ids)
        rest = f"FROM events AS e WHERE {where} GROUP BY {self.pick('k', 'k', 'ROLLUP(k)')}"
        return f"SELECT {key} AS k, {', '.join(items)} {rest}", False

    def _stages(self) -> tuple[str, bool]:
        """Several aggregations: side by side, stacked, or one in the filter of another."""

        def where() -> str:
            return self.pick("true", self._ids, self._ids, self._window("ts"))

        def rows(alias: str = "e") -> str:
            return f"FROM events AS {alias} WHERE {where().replace('e.', f'{alias}.')}"

        key = self.pick("device", "n", "country", "day", "won", "cash", "bid", "tz", "big")
        x = self.pick("n", "price", "cash", "bid", "ratio", "big", "ts", "tz", "day", "country")
        number = self.pick("n", "price", "cash")
        measure = self.pick("count(*)", f"sum({number})", f"avg({number})", f"max({number})")
        extreme, symbol = f"{self.pick('min', 'max', 'median')}({x})", self.pick(*SYMBOLS)
        a, b = (f"SELECT {key} AS k, {measure} AS m {rows()} GROUP BY 1" for _ in range(2))
        join, no = self.pick("", "LEFT", "RIGHT", "FULL"), self.pick("", "NOT")
        operation = self.pick("UNION ALL", "UNION", "INTERSECT", "EXCEPT", "EXCEPT ALL")
        arms = [f"SELECT {key} AS k, {self.pick('n', 'price', 'cash')} AS v {rows()}" for _ in "ab"]
        calls = self.rng.sample(["count(*)", "sum(v)", "avg(v)", "min(v)", "count(DISTINCT v)"], 3)
        calls.append(self.pick("count_if(v > 1)", "sum(v) FILTER (v < 30)", "bool_or(v > 5)"))
        tied = f"{rows('i')} AND i.{key} = e.{key}"
        condition = self.pick(
            f"{x} {symbol} (SELECT {extreme} {rows()})",
            f"{x} {symbol} (SELECT {extreme} {rows()})",
            f"{key} {no} IN (SELECT {key} {rows()} GROUP BY 1 HAVING count(*) > {self.pick(1, 9)})",
            f"{key} {no} IN (SELECT {key} {rows()})",
            f"{x} {symbol} {self.pick('ANY', 'ALL')} (SELECT {x} {rows()})",
            f"{no} EXISTS (SELECT 1 {self.pick(rows(), tied, f'{tied} AND i.n <> e.n')})",
            f"{number} {symbol} (SELECT {self.pick(measure, 'count_if(fraud)')} {tied})",
        )
        on = self.pick("device", "won", "n % 2", "day", "device IN ('tv', NULL)", "won, fraud")
        return self.pick(
            self._drilldown("events", condition),
            self._drilldown("events", condition),
            (f"SELECT id {rows()} AND {condition} ORDER BY id LIMIT 5", True),
            (
                f"SELECT k, a.m, b.m AS o, a.m - b.m AS d "
                f"FROM ({a}) a {join} JOIN ({b}) b USING (k)",
                False,
            ),
            (
                f"WITH b AS (SELECT {extreme} AS z {rows()} {self.pick('', 'GROUP BY won')}) "
                f"SELECT {self.pick('', 'z, ')}count(*) FROM {self.pick('events, b', 'b, events')} "
                f"WHERE {x} {symbol} {self.pick('z', 'b.z')} GROUP BY ALL",
                False,
            ),
            (
                f"SELECT u.v, k FROM ({' UNION ALL '.join(arms)}) AS u WHERE v <> 1 ORDER BY "
                f"{self.pick('v, k', 'ALL', '-v, 2', 'u.k DESC, v')} "
                f"{self.pick('', 'LIMIT 6 OFFSET 2')}",
                True,
            ),
            (f"({a}) {operation} ({b}) ORDER BY ALL", True),
            (f"({arms[0]}) {operation.replace('EXCEPT ALL', 'UNION')} ({arms[1]})", False),
            (
                f"SELECT {self.pick('k, ', '')}{', '.join(calls)} "
                f"FROM ({' UNION ALL '.join(arms)}) GROUP BY ALL",
                False,
            ),
            (
                f"SELECT {key}, {measure} - (SELECT {measure} {rows()}) AS d {rows()} GROUP BY 1 "
                f"ORDER BY 2, 1 {self.pick('', 'LIMIT 3')}",
                False,
            ),
            (f"WITH a AS ({a}) SELECT count(*), sum(m) FROM events JOIN a ON k = {key}", True),
            (f"PIVOT (SELECT * {rows()}) ON {on} USING {measure} GROUP BY country", False),
            (
                f"SELECT i, m FROM generate_series(-3, 5) AS g(i) LEFT JOIN "
                f"(SELECT n, {measure} AS m {rows()} GROUP BY 1) ON n = i ORDER BY i",
                True,
            ),
        )

    def _fallible(self) -> tuple[str, bool]:
        """Conditions that fail on some rows, beside others that may keep those rows from them."""
        risks = [
            "device::INT > 2",
            "device = 5",
            "big * n > 0",
            "big + 1 < 9",
            "price::TINYINT = 10",
        ]
        guards = ["device = '5'", "upper(device) = '5' OR n = 41", "big < 8", "abs(price) < 30"]
        parts = [*self.rng.sample(risks, self.pick(1, 1, 2)), self.pick(*guards, self._ids)]
        self.rng.shuffle(parts)
        if self.rng.random() < 0.2:
            value = self.pick("device::INT", "big * n", "price::TINYINT", "n // 0")
            call = self.pick("sum", "max", "avg", "count", "stddev", "median")
            only = f"FILTER (WHERE {self.pick(*guards)})"
            return f"SELECT won, {call}({value}) {only} FROM events GROUP BY 1", False
        return self._drilldown("events", *(f"({part})" for part in parts))
