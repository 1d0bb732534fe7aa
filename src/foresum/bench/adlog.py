"""A month of made-up ad auctions, one Parquet file a chunk.

A chunk is one region's auctions in one slice of time. It follows from the options and its own
number alone, so machines can each write their own part of one table.

The skew is what makes real logs hard to estimate. Campaigns run for hours or weeks, on budgets
that differ a thousandfold. A live event multiplies one chunk's prices, and an attack fills another
with fraud. A few publishers and users are in every chunk, and a few conversions carry most value.
"""

from dataclasses import dataclass
from functools import cache
from math import ceil
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

Array = npt.NDArray[Any]

FIRST_DAY, DAYS = np.datetime64("2026-11-01"), 30
CAMPAIGNS, ADVERTISERS, PUBLISHERS = 4000, 800, 20_000
DEVICES = {"phone": 0.6, "desktop": 0.26, "tablet": 0.09, "tv": 0.05}
LIVE_CHANCE, ATTACK_CHANCE = 0.03, 0.02


class Region(NamedTuple):
    name: str
    cpm: float
    countries: str


class Format(NamedTuple):
    name: str
    share: float
    live_share: float
    cpm: float
    click_rate: float


REGIONS = (
    Region("amer", 2.1, "US CA BR MX CL PE"),
    Region("emea", 1.4, "DE GB FR IT NL SE"),
    Region("apac", 0.7, "JP IN AU KR TH VN"),
    Region("rest", 0.3, "TR SA KE MA NZ FJ"),
)
FORMATS = (
    Format("banner", 0.64, 0.15, 1.0, 0.005),
    Format("native", 0.21, 0.10, 2.0, 0.012),
    Format("video", 0.13, 0.25, 5.5, 0.020),
    Format("ctv", 0.02, 0.50, 21.0, 0.025),
)


class Campaigns(NamedTuple):
    advertiser: Array
    start: Array
    end: Array
    """These two are shares of the month."""
    budget: Array
    markup: Array


@dataclass(frozen=True)
class AdLog:
    chunks: int
    rows: int
    """In an average chunk."""
    seed: int = 1
    users: int = 10_000_000
    row_group: int = 122_880

    def write(self, folder: Path, number: int) -> None:
        """A file gets its name only once it is whole."""
        draft = folder / f".chunk-{number:05}"
        pq.write_table(self.chunk(number), draft, row_group_size=self.row_group)
        draft.replace(folder / f"chunk-{number:05}.parquet")

    def chunk(self, number: int) -> pa.Table:
        random = np.random.default_rng((self.seed, number + 1))
        region, slices = REGIONS[number % len(REGIONS)], ceil(self.chunks / len(REGIONS))
        start, end = ((number // len(REGIONS) + edge) / slices for edge in (0, 1))
        is_live, is_attacked = random.random(2) < (LIVE_CHANCE, ATTACK_CHANCE)
        rows = ceil(self.rows * random.triangular(0.85, 1, 1.15))

        def pick(weights: npt.ArrayLike) -> Array:
            edges = np.cumsum(weights)
            return np.searchsorted(edges[:-1] / edges[-1], random.random(rows), side="right")

        def happens(chance: float | Array) -> Array:
            return random.random(rows) < chance

        campaigns = _campaigns(self.seed)
        overlap = np.minimum(campaigns.end, end) - np.maximum(campaigns.start, start)
        campaign = pick(campaigns.budget * overlap.clip(0))
        format_ = pick([f.live_share if is_live else f.share for f in FORMATS])
        market = region.cpm * np.exp(random.normal(1.6 * is_live, 0.4))
        bid = np.exp(random.normal(np.log(market), 0.8, rows))
        bid *= np.take([f.cpm for f in FORMATS], format_) * campaigns.markup[campaign]
        won, is_fraud = happens(0.3), happens(0.2 if is_attacked else 0.0004)
        click_rate = np.take([f.click_rate for f in FORMATS], format_)
        clicked = won & happens(click_rate + 0.1 * is_fraud)
        converted = clicked & ~is_fraud & happens(0.08)
        value = pa.array(20 / random.power(1.3, rows), mask=~converted)
        moments = np.sort(random.uniform(start, end, rows)) * DAYS * 86_400e6
        countries = region.countries.split()
        return pa.table(
            {
                "ts": FIRST_DAY + moments.astype("timedelta64[us]"),
                "auction_id": random.integers(np.iinfo(np.int64).max, size=rows),
                "region": pa.repeat(region.name, rows),
                "country": pc.take(countries, pick(np.arange(1, len(countries) + 1) ** -1.2)),
                "publisher_id": ranks(random, PUBLISHERS, 1.1, rows).astype(np.int32),
                "advertiser_id": campaigns.advertiser[campaign],
                "campaign_id": campaign.astype(np.int32),
                "user_id": _scatter(ranks(random, self.users, 0.7, rows)),
                "device": pc.take(list(DEVICES), pick(list(DEVICES.values()))),
                "format": pc.take([f.name for f in FORMATS], format_),
                "bid_cpm": bid,
                "won": won,
                "price_micros": pa.array(
                    (1000 * bid * random.beta(6, 2, rows)).astype(np.int64), mask=~won
                ),
                "clicked": clicked,
                "conversion_value": value.cast(pa.decimal128(18, 2)),
                "is_fraud": is_fraud,
                "latency_ms": (4 + random.gamma(3.5, 12.5, rows)).astype(np.int32),
            }
        )


@cache
def _campaigns(seed: int) -> Campaigns:
    random = np.random.default_rng((seed, 0))
    length = np.exp(random.normal(np.log(2 / DAYS), 1.1, CAMPAIGNS))
    start = random.uniform(-length, 1)
    start[0], length[0] = 0, 1  # so that no moment is without a campaign
    everyone = np.arange(1, ADVERTISERS + 1)
    advertiser = np.append(everyone, ranks(random, ADVERTISERS, 0.9, CAMPAIGNS - ADVERTISERS))
    budget, markup = np.exp(random.normal(0, [[1.6], [0.5]], (2, CAMPAIGNS)))
    return Campaigns(advertiser.astype(np.int32), start, start + length, budget, markup)


def ranks(random: np.random.Generator, count: int, skew: float, size: int) -> Array:
    """Numbers from 1 to `count`, whose chances fall as a power of the number."""
    low, high = sorted((1.0, (count + 1.0) ** (1 - skew)))
    drawn: Array = random.uniform(low, high, size) ** (1 / (1 - skew))
    return np.clip(drawn.astype(np.int64), 1, count)


def _scatter(numbers: Array) -> Array:
    """One to one, so that ids are neither small nor in order of activity."""
    return (numbers.astype(np.uint64) * np.uint64(0x5DEECE66D) % np.uint64(1 << 40)).astype(
        np.int64
    )
