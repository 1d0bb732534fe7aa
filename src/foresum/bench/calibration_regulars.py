"""Series over users who come nearly every day, from first waves of 8 shards in thousands.

All the points of such a series rest on one draw of users, so they hold or miss together.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.bench.calibration_shards import MANY
from foresum.bench.calibration_suite import Case
from foresum.bench.calibration_users import USERS_SUITE

DAYS, USERS, HEAVY = 8, 160_000, 300


def _day(number: int) -> pa.Table:
    """Each user has a rate of visits and a price level. A few come a hundred times as often, and
    only a third of those are listed as heavy. One in 400 spends thirty times as much."""
    world, chance = np.random.default_rng(23), np.random.default_rng([23, number])
    rate, level = world.lognormal(0, [[0.7], [0.5]], (2, USERS))
    rate[:HEAVY] *= 100 / np.sqrt(np.arange(1, HEAVY + 1))
    richness = np.where(world.random(USERS) < 1 / 400, 30, 1)
    visits = (chance.random(USERS) < 0.97) + chance.poisson(rate / 2)
    rows = len(user := chance.permutation(np.arange(USERS).repeat(visits)))
    price, moments = level[user] * chance.lognormal(0, 0.5, rows), np.arange(rows) / rows + number
    return pa.table(
        {
            "ts": np.datetime64("2026-01-01", "us") + (moments * 86_400e6).astype(np.int64),
            "user_id": user,
            "age": world.integers(0, 100, USERS)[user],
            "won": chance.random(rows) < 0.2 + 0.4 * (user % 3 == 0),
            "price": price,
            "cost": price * chance.beta(6, 2, rows) + 0.2 * (user % 10 == 0),
            "value": (100 * price * richness[user]).astype(np.int64),
            "site": chance.zipf(1.3, rows) % 5_000,
        }
    )


def _write(folder: Path) -> None:
    for number in range(DAYS):
        pq.write_table(_day(number), folder / f"{number:03}.parquet")


_USERS = "count(DISTINCT user_id)"
_SERIES = {
    "users": (_USERS, "true"),
    "users, just too few for one wave": (_USERS, "age < 66"),
    "users, too few for two waves": (_USERS, "age < 20"),
    "users who won": (f"{_USERS} FILTER (won)", "true"),
    "share of users who won": (f"{_USERS} FILTER (won) / {_USERS}", "true"),
    "rows": ("count(*)", "true"),
    "rows for each user": (f"count(*) / {_USERS}", "true"),
    "spend": ("sum(price)", "true"),
    "mean price": ("avg(price)", "true"),
    "rate of wins": ("avg(won::INT)", "true"),
    "margin": ("sum(price - cost)", "true"),
    "value with rare large spenders": ("sum(value)", "true"),
    "median price": ("median(price)", "true"),
}
_CASES = [
    Case(
        f"daily {name}", f"SELECT ts::DATE, {x} FROM events WHERE {test} GROUP BY 1", modes=(MANY,)
    )
    for name, (x, test) in _SERIES.items()
]
_CASES += [
    Case(
        f"top sites by {name}",
        f"SELECT site, {_SERIES[name][0]} AS n FROM events GROUP BY 1",
        "ORDER BY n DESC LIMIT 8",
        modes=(MANY,),
    )
    for name in ("users", "rows", "spend")
]

REGULARS = USERS_SUITE._replace(write=_write, cases=_CASES)
