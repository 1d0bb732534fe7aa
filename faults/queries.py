"""The queries that the load runs, over the ad log that `foresum generate` writes.

Each is kept in parts, so that the oracle can ask for the same sums over a list of chunks.
"""

import re
from collections.abc import Iterable
from dataclasses import dataclass


@dataclass(frozen=True)
class Query:
    kind: str
    keys: tuple[str, ...]
    sums: dict[str, str]
    """The bare SUMs and COUNTs by column name. These have subtotals."""
    others: dict[str, str]
    where: str = "true"
    tail: str = ""
    source: str = "events"
    """A join or a window keeps the columns of `events`."""

    @property
    def measures(self) -> dict[str, str]:
        return self.sums | self.others

    def sql(self, table: str) -> str:
        columns = [*self.keys, *(f"{sql} AS {name}" for name, sql in self.measures.items())]
        group = f"GROUP BY {', '.join(self.keys)}" if self.keys else ""
        sql = f"SELECT {', '.join(columns)} FROM {self.source} WHERE {self.where} {group} "
        return (sql + self.tail).replace("FROM events", f"FROM {table}")


def table_in(sql: str, tables: Iterable[str]) -> str:
    """The first of these that the query reads, if any."""
    return next((table for table in tables if re.search(rf"FROM {table}\b", sql)), "")


SPEND = {"spend": "sum(price_micros)", "n": "count(*)"}
BIDS = {"bids": "sum(bid_cpm)", "n": "count(*)"}
USERS = {"users": "count(DISTINCT user_id)"}
EXTREMES = {"least": "min(bid_cpm)", "most": "max(price_micros)"}
CAMPAIGNS = {"campaigns": "count(DISTINCT campaign_id)"}
LATEST = "ts >= (SELECT max(ts) FROM events) - INTERVAL 12 DAY"
SHARE = {"share": "sum(bid_cpm) / (SELECT sum(bid_cpm) FROM events WHERE won)"}
LEARNT = "waits"
"""Its measure is no column, so only a rollup that was chosen from the traffic can serve it."""

USUAL = {
    "total": Query("broad", (), SPEND, {"worst": "max(latency_ms)"}),
    "countries": Query("broad", ("country",), SPEND, {}, tail="ORDER BY country"),
    "devices": Query("broad", ("device", "format"), SPEND, {"latency": "avg(latency_ms)"}, "won"),
    "fraud": Query("concentrated", ("region",), SPEND, {}, "is_fraud"),
    "premium": Query("concentrated", (), SPEND, {}, "bid_cpm > 500"),
    "one_week": Query("concentrated", ("device",), SPEND, {}, "ts < '2026-11-08'"),
    "sales": Query("concentrated", ("region",), {"sales": "sum(conversion_value)"}, {}, "clicked"),
    "by_user": Query("wide", ("user_id",), SPEND, {}),
    "top_users": Query("wide", ("user_id",), SPEND, {}, "won", "ORDER BY 2 DESC, 1 LIMIT 50"),
    "bids_by_user": Query("wide", ("user_id",), BIDS, {}, "device = 'tv'"),
    "reach": Query("distinct", ("region",), {"n": "count(*)"}, USERS),
    "buyers": Query("distinct", (), SPEND, USERS, "won"),
    "audience": Query("distinct", ("device",), {}, USERS),
    "campaigns": Query("distinct", ("device",), {}, CAMPAIGNS),
    "extremes": Query("extreme", ("region",), {}, EXTREMES),
    "slow_extremes": Query("extreme", ("device",), {}, EXTREMES, "latency_ms > 20.5 * bid_cpm"),
    "typical": Query("quantile", ("region",), {}, {"typical": "median(bid_cpm)"}, "won"),
    LEARNT: Query("broad", ("device",), {"waited": "sum(price_micros * latency_ms)"}, {}),
    "latest": Query("staged", ("device",), SPEND, {}, LATEST),
    "shares": Query("staged", ("region",), {}, SHARE),
    "bids": Query("float", ("country",), BIDS, {"mean": "avg(bid_cpm)"}),
    "margins": Query("float", ("campaign_id",), {"margin": "sum(bid_cpm - latency_ms / 9)"}, {}),
}
PAIR, TOP = ("publisher_id", "campaign_id"), "ORDER BY 3 DESC, 1, 2 LIMIT 10"
SCOUTED = {
    "top_bids": Query("top", PAIR, {}, {"most": "max(bid_cpm)"}, tail=TOP),
    "top_prices": Query(
        "top", PAIR, {}, {"most": "max(price_micros)", "mean": "avg(latency_ms)"}, "won", TOP
    ),
}
"""Given shards, scouts look for the winners of these first."""
BILLED = "events LEFT JOIN bills USING (auction_id)"
GAPS = "(SELECT *, ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS gap FROM events)"
SLICED = {
    "billed": Query("join", ("device",), {}, {"rate": "count(bill_ts) / count(*)"}, source=BILLED),
    "bill_waits": Query("join", (), {}, {"wait": "avg(bill_latency_ms)"}, source=BILLED),
    "returners": Query("window", ("region",), {}, USERS, "gap > INTERVAL 1 DAY", source=GAPS),
}
"""Given shards, these have early answers from slices of their keys. See `faults.bills`."""
LENGTHY = {"hashed": Query("broad", (), SPEND, {}, "md5(repeat(auction_id::TEXT, 20)) > '4'")}
"""Its scan takes seconds of CPU, so a file can go between its first snapshot and its last."""
QUERIES = USUAL | SCOUTED | SLICED | LENGTHY
LIGHT = ["total", "countries", "devices", "fraud", "one_week", "sales", "bids", LEARNT]
