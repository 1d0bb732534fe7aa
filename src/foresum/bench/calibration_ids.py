"""A table and queries built to fool the bounds of distinct counts, minimums and maximums."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.bench.calibration_suite import Case, Suite
from foresum.model.tuning import RollupTuning
from foresum.synopses.samples import Sizes

CHUNKS, ROWS, USERS = 40, 10_000, 150_000
BOTS, BOT_ROWS = 5, 100


def _chunk(number: int) -> pa.Table:
    """A few users come very often. Of the visitors, a third are null and a third are one id.

    Every chunk has its own crawlers. Four chunks make a day, and the last day has just begun.
    """
    chance, is_hot = np.random.default_rng([11, number]), number in (7, 22)
    user = (USERS * chance.random(ROWS) ** 2).astype(np.int64)
    visitor = chance.integers(1, USERS, ROWS)
    visitor[: BOTS * BOT_ROWS] = -(number * BOTS + np.arange(BOTS).repeat(BOT_ROWS)) - 1
    visitor[-ROWS // 3 :] = 0
    is_null = np.arange(ROWS) // (ROWS // 3) == 1
    order = chance.permutation(ROWS)
    seconds = (number * ROWS + np.arange(ROWS) + 600) * (86_400 / 4 / ROWS)
    return pa.table(
        {
            "ts": np.datetime64("2026-01-01", "ms") + (1000 * seconds).astype(np.int64),
            "user_id": user,
            "visitor_id": pa.array(visitor[order], mask=is_null[order]).cast(pa.string()),
            "team": chance.integers(0, 30, ROWS),
            "kind": chance.choice(list("abcd"), ROWS, p=[0.55, 0.3, 0.13, 0.02]),
            "won": chance.random(ROWS) < 0.3,
            "price": (100 * (8 if is_hot else 1) * chance.lognormal(0, 1, ROWS)).astype(np.int64),
        }
    )


def _write(folder: Path) -> None:
    for number in range(CHUNKS):
        pq.write_table(_chunk(number), folder / f"{number:03}.parquet", row_group_size=ROWS // 8)


def _case(name: str, select: str, rest: str = "", cut: str = "") -> Case:
    return Case(name, f"SELECT {select} FROM events {rest}", cut, modes=("warm", "slid"))


_USERS, _VISITORS = "count(DISTINCT user_id)", "count(DISTINCT visitor_id)"
_TEAMS = f"team, {_USERS} AS n", "GROUP BY team"
_CASES = [
    _case("users", _USERS),
    _case("users by kind", f"kind, {_USERS}", "GROUP BY kind"),
    _case("bots and nulls", _VISITORS),
    _case("bots in a few rows", _VISITORS, "WHERE won AND kind = 'a' AND visitor_id IS NOT NULL"),
    _case("all but a placeholder", f"count(*) / {_VISITORS}", "WHERE visitor_id <> '0'"),
    _case("near ties in a top 5 of users", *_TEAMS, "ORDER BY n DESC LIMIT 5"),
    _case("near ties at a HAVING on users", *_TEAMS, "HAVING n > 12000"),
    _case("users of each day", f"ts::DATE AS day, {_USERS}", "GROUP BY day"),
    _case("two ids beside a sum", f"{_USERS} FILTER (won), {_VISITORS}, sum(price)"),
    _case("share of users who won", f"count(DISTINCT CASE WHEN won THEN user_id END) / {_USERS}"),
    _case("rows for each user", f"count(*) / {_USERS}", "WHERE kind <> 'a'"),
    _case("users under a rollup", f"won, {_USERS}", "GROUP BY ROLLUP (won)"),
    _case("users by a lookup", f"tier, {_USERS}", "JOIN tiers USING (team) GROUP BY tier"),
    _case("too few users", _USERS, "WHERE kind = 'd' AND team = 3"),
    _case("highest price", "kind, max(price), avg(price)", "GROUP BY kind"),
    _case("top 5 prices", "team, max(price) AS m", "GROUP BY team", "ORDER BY m DESC LIMIT 5"),
    _case("highest of a few rows", "max(price) FILTER (won), max(-price)", "WHERE kind = 'd'"),
    Case(
        "users in new files",
        f"SELECT {_USERS} FROM events WHERE ts < '2026-01-07'",
        modes=("half warm",),
    ),
]
_TIERS = pa.table({"team": np.arange(40) % 30, "tier": np.arange(40) % 4})
_VIEWS = RollupTuning(key_budget=0.5, extremes_budget=0.03, shallowest_key_rows=2000)

IDS = Suite(_write, Sizes(budget=0.05, shallowest_rows=2000), {"tiers": _TIERS}, _CASES, _VIEWS)
