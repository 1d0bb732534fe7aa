"""Write traffic of narrow ad-hoc questions about the ad log, for benchmarks/scale/drive.py.

    python -m benchmarks.load.narrow [--jobs 60] [--rate 0.5] [--seed 1] > narrow.jsonl

Each question's smallest headline cell holds about 0.02 to 1% of the table's rows. Its filter is an
expression that drill-downs never use, so no rollup serves it, and no shard's order prunes it. A
kind is named for its filter. Those of `bucket` and `sampled` read `auction_id`, which drill-downs
do not read at all. benchmarks/scale/truth.py can check every answer.
"""

import argparse
import json
import random
from collections.abc import Callable, Iterator
from math import exp, log

from scipy import stats

LEAST_SHARE, MOST_SHARE = 2e-4, 1e-2
WIN_RATE = 0.3
LATENCY, CLEARING = stats.gamma(3.5, 4, 12.5), stats.beta(6, 2)
MEASURES = (
    "count(*) AS auctions",
    "sum(price_micros) AS spend",
    "count(*) AS auctions, sum(bid_cpm) AS bids",
    "avg(latency_ms) AS latency",
    "count_if(won) AS wins",
    "avg(price_micros) AS price",
    "count_if(won) / count(*) AS win_rate",
    "sum(bid_cpm * 1000 - price_micros) AS surplus",
)
KEYS = {"": 1.0, "auction_id // 7 % 2": 0.5, "region": 0.25, "device = 'phone'": 0.4}
"""Each has the share of its smallest headline group."""


def bucket(chance: random.Random, share: float) -> str:
    count = round(1 / share)
    return f"auction_id % {count} = {chance.randrange(count)}"


def sampled(chance: random.Random, share: float) -> str:
    start = chance.randrange(90_000)
    return f"auction_id % 100000 BETWEEN {start} AND {start + round(share * 200_000)} AND {_slow()}"


def holdout(chance: random.Random, share: float) -> str:
    count = round(1 / share)
    return f"user_id // 16 % {count} = {chance.randrange(count)}"


def timeouts(_: random.Random, share: float) -> str:
    return f"latency_ms * 1.1 + 5 > {LATENCY.isf(share) * 1.1 + 5:.1f}"


def full_price(_: random.Random, share: float) -> str:
    return f"price_micros > bid_cpm * {1000 * CLEARING.isf(share / WIN_RATE):.2f}"


def cents(chance: random.Random, share: float) -> str:
    count = round(1 / share)
    return f"(bid_cpm * 1000000)::BIGINT % {count} = {chance.randrange(count)}"


def small_sites(chance: random.Random, share: float) -> str:
    """Those from the 2,000th on have about a seventh of the rows."""
    count = max(2, round(1 / 7 / share))
    return f"publisher_id >= 2000 AND publisher_id % {count} = {chance.randrange(count)}"


def ticks(chance: random.Random, share: float) -> str:
    """A moment of each minute, as when a periodic task runs."""
    length = round(share * 60_000)
    start = chance.randrange(60_000 - length)
    return f"epoch_ms(ts) % 60000 BETWEEN {start} AND {start + length}"


def _slow() -> str:
    return f"latency_ms - 4 > {LATENCY.median() - 4:.0f}"


FILTERS: tuple[Callable[[random.Random, float], str], ...] = (
    bucket,
    holdout,
    timeouts,
    full_price,
    sampled,
    cents,
    small_sites,
    ticks,
)


def questions(chance: random.Random) -> Iterator[tuple[str, str]]:
    """Gives kinds and texts without end, with the kinds in turn."""
    while True:
        for write in FILTERS:
            key = chance.choice(["", *KEYS])
            key = "" if write in (bucket, sampled) and "auction_id" in key else key
            share = exp(chance.uniform(log(LEAST_SHARE), log(MOST_SHARE))) / KEYS[key]
            items = [f"{key} AS part"] * bool(key) + [chance.choice(MEASURES)]
            sql = f"SELECT {', '.join(items)} FROM events WHERE {write(chance, share)}"
            yield write.__name__, sql + " GROUP BY 1" * bool(key)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=60)
    parser.add_argument("--rate", type=float, default=0.5, help="jobs a second")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    asked, clock, at = questions(random.Random(options.seed)), random.Random(-options.seed), 0.0
    for number in range(options.jobs):
        kind, sql = next(asked)
        at += clock.expovariate(options.rate)
        job = {"at_seconds": round(at, 3), "analyst": f"a{number}", "kind": kind, "sql": sql}
        print(json.dumps(job))


if __name__ == "__main__":
    main()
