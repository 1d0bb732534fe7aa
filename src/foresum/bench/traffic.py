"""What a crowd of analysts asks, and when. It follows from the options and the seed alone.

Arrivals are a Poisson stream whose rate rises for one burst. Analysts, templates and filter values
are each drawn with Zipf's skew. Most templates also take a span of days, often the latest, so most
texts are new even where a value repeats.
"""

import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from foresum.bench.adlog import ADVERTISERS, DAYS, DEVICES, FIRST_DAY, FORMATS, PUBLISHERS, REGIONS

T = TypeVar("T")

SPEND = "sum(price_micros) AS spend"
TEMPLATES = (
    ("broad", f"SELECT {{by}}, {SPEND} FROM events WHERE {{days}}{{slice}} GROUP BY 1"),
    ("concentrated", f"SELECT {SPEND} FROM events WHERE {{days}} AND advertiser_id = {{buyer}}"),
    (
        "broad",
        "SELECT {by}, count(*) AS wins, avg(price_micros) / 1000 AS ecpm FROM events "
        "WHERE {days}{slice} AND won GROUP BY 1",
    ),
    (
        "concentrated",
        f"SELECT {SPEND} FROM events WHERE {{days}}{{slice}} AND advertiser_id = {{buyer}}",
    ),
    (
        "broad",
        "SELECT {by}, count(*) FILTER (WHERE won) / count(*) AS win_rate FROM events "
        "WHERE {days}{slice} GROUP BY 1",
    ),
    (
        "broad",
        f"SELECT publisher_id, {SPEND} FROM events WHERE {{days}}{{slice}} "
        "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    ),
    ("sparse", f"SELECT {SPEND} FROM events WHERE {{days}} AND publisher_id = {{seller}}"),
    ("concentrated", f"SELECT {SPEND} FROM events WHERE {{days}}{{slice}} AND is_fraud"),
    ("sparse", "SELECT count(*) AS slow FROM events WHERE {days}{slice} AND latency_ms > {ms}"),
    ("concentrated", "SELECT count(*) AS premium FROM events WHERE {days} AND bid_cpm > {cpm}"),
    (
        "census",
        "SELECT region, count(DISTINCT user_id) AS clickers FROM events "
        "WHERE {days}{slice} AND clicked GROUP BY 1",
    ),
)
"""The busiest first."""
WIDE = (
    "wide",
    f"SELECT user_id, {SPEND} FROM events WHERE {{days}}{{slice}} AND won "
    "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100",
)
KEYS = ("country", "date_trunc('day', ts) AS day", "format", "device", "region")
SLICES = (
    "",
    *(f" AND device = '{device}'" for device in DEVICES),
    *(f" AND format = '{format_.name}'" for format_ in FORMATS),
    *(f" AND region = '{region.name}'" for region in REGIONS),
)
RECENT_SHARE, SPAN_SHARE = 0.4, 0.2
"""Of jobs, those on the latest days and those on some other span. The rest read all days."""
BURST = (0.45, 0.55)
"""Where in the run it starts and ends."""
FLOODER = "flooder"


class Arrival(NamedTuple):
    at: float
    user: str
    kind: str
    sql: str


@dataclass(frozen=True)
class Traffic:
    jobs: int
    rate: float | None
    """Jobs a second, outside the burst. Without one, all arrive at once."""
    burst: float = 3.0
    analysts: int = 600
    wide_share: float = 0.01
    flood: int = 0
    """Jobs that one more analyst submits together, as the run begins."""
    seed: int = 1

    def arrivals(self) -> list[Arrival]:
        chance, at, arrivals = random.Random(self.seed), 0.0, []
        gaps, questions = random.Random(self.seed + 1), self.questions(chance)
        for number in range(self.jobs):
            user = f"analyst-{zipf(chance, range(self.analysts))}"
            arrivals.append(Arrival(at, user, *next(questions)))
            if self.rate:
                is_burst = BURST[0] <= number / self.jobs < BURST[1]
                at += gaps.expovariate(self.rate * (self.burst if is_burst else 1))
        return [Arrival(0.0, FLOODER, *next(questions)) for _ in range(self.flood)] + arrivals

    def questions(self, chance: random.Random) -> Iterator[tuple[str, str]]:
        """Each one's kind and text."""
        while True:
            yield self._query(chance)

    def _query(self, chance: random.Random) -> tuple[str, str]:
        kind, template = WIDE if chance.random() < self.wide_share else zipf(chance, TEMPLATES)
        return kind, template.format(
            by=zipf(chance, KEYS),
            days=_days(chance),
            slice=zipf(chance, SLICES),
            buyer=zipf(chance, range(1, ADVERTISERS + 1)),
            seller=zipf(chance, range(100, PUBLISHERS // 10)),
            ms=chance.randrange(130, 200),
            cpm=chance.randrange(800, 2500, 10),
        )


def zipf(chance: random.Random, options: Sequence[T]) -> T:
    return chance.choices(options, [1 / rank for rank in range(1, len(options) + 1)])[0]


def _days(chance: random.Random) -> str:
    draw = chance.random()
    if draw < RECENT_SHARE:
        return f"ts >= '{FIRST_DAY + DAYS - zipf(chance, (7, 1, 3, 14, 2, 5, 10, 4))}'"
    if draw < RECENT_SHARE + SPAN_SHARE:
        start, end = sorted(chance.sample(range(DAYS + 1), 2))
        return f"ts >= '{FIRST_DAY + start}' AND ts < '{FIRST_DAY + end}'"
    return "true"
