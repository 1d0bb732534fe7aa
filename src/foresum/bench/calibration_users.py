"""A table and queries built to fool the bounds that shards give, whose unit is a whole user."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.bench.calibration_shards import MODES
from foresum.bench.calibration_suite import Case, Suite
from foresum.synopses.samples import Sizes

CHUNKS, ROWS, USERS = 24, 40_000, 100_000
OLD_BOT, NEW_BOT, BOTNET = -1, -2, 60


def _chunk(number: int) -> pa.Table:
    """Each user has a rate of visits, a price level, a delay and a favourite site of their own.

    A tenth of the ids are null, and a twentieth are zero. One bot was always there. After the heavy
    list was fixed came another, and a net of 60 that visit one site alone. One user in 2,000 is a
    large spender. Four chunks make a day, and the last chunk is a small one.
    """
    world, chance = np.random.default_rng(13), np.random.default_rng([13, number])
    rate, level, delay = world.lognormal(0, [[1.2], [0.8], [0.5]], (3, USERS))
    favourite, is_rich = world.zipf(1.3, USERS) % 5_000, world.random(USERS) < 5e-4
    rows = ROWS if number < CHUNKS - 1 else ROWS // 40
    person, lot = chance.choice(USERS, rows, p=rate / rate.sum()), chance.random(rows)
    is_late, user = number > CHUNKS // 2, person + 1
    user[lot < 0.18], user[lot < 0.15] = OLD_BOT, 0
    is_new_bot, is_net = is_late & (lot > 0.95), is_late & (lot > 0.93) & (lot <= 0.95)
    user[is_new_bot], user[is_net] = NEW_BOT, -3 - chance.integers(0, BOTNET, is_net.sum())
    site = np.where(chance.random(rows) < 0.4, favourite[person], chance.zipf(1.3, rows) % 5_000)
    site[is_new_bot], site[is_net] = 3, 5
    is_sale = chance.random(rows) < 0.1
    value = (100 * np.where(is_rich[person], 400, 1) * chance.lognormal(0, 1, rows)).astype(
        np.int64
    )
    price = level[person] * chance.lognormal(0, 0.5, rows)
    seconds = (number + np.arange(rows) / rows) * 86_400 / 4
    return pa.table(
        {
            "ts": np.datetime64("2026-01-01", "us") + 1000 * (1000 * seconds).astype(np.int64),
            "user_id": pa.array(user, mask=lot < 0.1),
            "site_id": site,
            "team": chance.integers(0, 12, rows),
            "kind": np.array(list("aaaabbcd"))[person % 8],
            "won": chance.random(rows) < 0.1 + 0.6 * (person % 3 == 0),
            "price": price,
            "value": pa.array(value, mask=~is_sale),
            "net": np.where(person % 10 == 0, -3, 1) * (100 * price).astype(np.int64),
            "delay": (50 * delay[person] * chance.lognormal(0, 0.1, rows)).astype(np.int32),
        }
    )


def _write(folder: Path) -> None:
    for number in range(CHUNKS):
        pq.write_table(_chunk(number), folder / f"{number:03}.parquet")


def _case(name: str, select: str, rest: str = "", cut: str = "", every_row: bool = False) -> Case:
    sql = f"SELECT {select} FROM events {rest}"
    return Case(name, sql, cut, modes=MODES[:2], every_row=every_row)


_USERS = "count(DISTINCT user_id)"
_TEAMS = "team, count(*) AS n", "GROUP BY team"
_CASES = [
    _case("rows by kind", "kind, count(*)", "GROUP BY kind"),
    _case("users who differ", "sum(price), avg(price)", "WHERE won"),
    _case("a rate that users decide", "kind, avg(won::INT)", "GROUP BY kind"),
    _case("a guarded ratio", "sum(price) / nullif(count_if(won), 0)"),
    _case("a bot that came later", "count(*)", "WHERE site_id = 3"),
    _case("a net of small bots", "count(*)", "WHERE site_id IN (1, 5)"),
    _case("only the net of bots", "count(*)", "WHERE user_id < -2"),
    _case("one bot of the net", "count(*)", "WHERE user_id = -5"),
    _case("a few bots of the net", "count(*)", "WHERE user_id IN (-5, -6, -7) OR team = 1"),
    _case("a tail that users decide", "kind, count(*)", "WHERE delay > 90 GROUP BY kind"),
    _case("a tail of a few spenders", "count(*), count_if(net < -900)", "WHERE value >= 2000"),
    _case("null and zero ids", "count(*), sum(price)", "WHERE coalesce(user_id, 0) = 0"),
    _case("rare large spenders", "sum(value)"),
    _case("capped prices", "sum(least(price, 3)) FILTER (won)"),
    _case("refunds by a few users", "sum(net)"),
    _case("a difference", "sum(120 * price - net)"),
    _case("a difference that a few users decide", "kind, sum(value - net)", "GROUP BY kind"),
    _case("a mean over a floor", "avg(price - 0.5), stddev(net - delay)", "WHERE won"),
    _case("deviation", "stddev(delay)"),
    _case("quantiles that users decide", "median(delay), quantile_cont(delay, 0.95)"),
    _case("medians by kind", "kind, median(price)", "GROUP BY kind"),
    _case("top 2 of many sites", "site_id, count(*) AS n", "GROUP BY 1", "ORDER BY n DESC LIMIT 2"),
    _case(
        "top pairs, from cut digests",
        "site_id, won, team % 2, hour(ts) // 12, count(*) AS n",
        "GROUP BY ALL",
        "ORDER BY n DESC LIMIT 4",
    ),
    _case(
        "means of groups that some digests cut",
        "site_id, won, team, count(*), avg(price), sum(net)",
        "WHERE site_id < 400 GROUP BY ALL",
        "ORDER BY 4 DESC LIMIT 30",
        every_row=True,
    ),
    _case(
        "a top site that two bots make",
        "site_id, count(*) AS n",
        "WHERE user_id IN (-5, -6) OR site_id > 400 GROUP BY 1",
        "ORDER BY n DESC LIMIT 2",
    ),
    _case(
        "a top pair that two bots make",
        "site_id, kind, count(*) AS n",
        "WHERE user_id IN (-5, -6) OR (site_id > 400 AND team = 1) GROUP BY ALL",
        "ORDER BY n DESC LIMIT 3",
    ),
    _case("each hour", "date_trunc('hour', ts) AS hour, count(*), sum(price)", "GROUP BY hour"),
    _case("near ties in a top 3", *_TEAMS, "ORDER BY n DESC LIMIT 3"),
    _case("near ties at a HAVING", *_TEAMS, "HAVING n > 76750"),
    _case("each day", "ts::DATE AS day, count(*)", "GROUP BY day"),
    _case("share of total", "won, count(*) / sum(count(*)) OVER ()", "GROUP BY won"),
    _case("rows by a lookup", "tier, count(*)", "JOIN tiers USING (team) GROUP BY tier"),
    _case("highest price", "max(price), min(net), avg(price)"),
    _case("users", _USERS),
    _case("users by kind", f"kind, {_USERS}", "GROUP BY kind"),
    _case("users of each day", f"ts::DATE AS day, {_USERS}", "GROUP BY day"),
    _case("few users, many of them heavy", _USERS, "WHERE team = 3 AND minute(ts) = 7"),
    _case("users beside a count", f"{_USERS} FILTER (won), count_if(won)"),
    _case("share of users who won", f"{_USERS} FILTER (won) / {_USERS}"),
    _case("rows for each user", f"count(*) / {_USERS}", "WHERE kind <> 'a'"),
    _case("users under a rollup", f"won, {_USERS}", "GROUP BY ROLLUP (won)"),
    _case("top 3 by users", f"team, {_USERS} AS n", "GROUP BY team", "ORDER BY n DESC LIMIT 3"),
]
_TIERS = pa.table({"team": np.arange(16) % 12, "tier": np.arange(16) % 2})
_SIZES = Sizes(budget=0.05, shallowest_rows=2000)

USERS_SUITE = Suite(_write, _SIZES, {"tiers": _TIERS}, _CASES, key="user_id")
