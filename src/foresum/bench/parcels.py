"""Ninety days of made-up parcel deliveries: a table that is unlike the ad log on purpose.

A chunk is all depots' parcels in one slice of time, in no order, and a few of its rows arrived
late from the days before. Times have a zone, ids are text or may be null, money is decimal and is
asked for as a product, and files are compressed with zstd in small row groups. One recipient, a
returns warehouse, gets a twentieth of all parcels.
"""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from foresum.bench.adlog import Array, ranks

FIRST_DAY, DAYS = np.datetime64("2026-09-01"), 90
MERCHANTS, DEPOTS, LATE_SHARE = 6000, 120, 0.002
SERVICES = {"standard": 0.7, "express": 0.2, "freight": 0.07, "same day": 0.03}
OUTCOMES = {"delivered": 0.93, "returned": 0.05, "damaged": 0.015, "lost": 0.005}
ZONES = [f"zone {letter}" for letter in "ABCDEFGHIJKL"]


@dataclass(frozen=True)
class Parcels:
    chunks: int
    rows: int
    seed: int = 1
    users: int = 10_000_000
    """The most distinct recipients."""
    row_group: int = 50_000

    def write(self, folder: Path, number: int) -> None:
        draft = folder / f".chunk-{number:05}"
        pq.write_table(self.chunk(number), draft, self.row_group, compression="zstd")
        draft.replace(folder / f"chunk-{number:05}.parquet")

    def chunk(self, number: int) -> pa.Table:
        random = np.random.default_rng((self.seed, number + 1))
        is_sale = random.random() < 0.05
        rows = 1 + int(self.rows * random.uniform(0.6, 1.3) * (2 if is_sale else 1))

        def pick(shares: dict[str, float]) -> Array:
            return random.choice(len(shares), rows, p=list(shares.values()))

        days = (number + random.random(rows)) * DAYS / self.chunks
        is_late = (random.random(rows) < LATE_SHARE) & (number % 8 == 7)
        days = np.maximum(days - is_late * random.uniform(0, 2, rows), 0)
        moments = FIRST_DAY + (days * 86_400).astype("timedelta64[s]")
        merchant, depot = ranks(random, MERCHANTS, 1.2, rows), ranks(random, DEPOTS, 0.6, rows)
        service = pick(SERVICES)
        recipient = ranks(random, self.users, 0.4, rows) * 7919
        recipient[random.random(rows) < 0.05] = 1
        kilograms = random.lognormal(np.take([0.3, 0, 4, 0], service), 0.9)
        cents = 300 + np.minimum(random.pareto(1.8, rows) * 900 * (1 + merchant % 7), 1e8)
        return pa.table(
            {
                "parcel": random.integers(1 << 62, size=rows),
                "shipped_at": pa.array(moments, pa.timestamp("s", "UTC")).cast(
                    pa.timestamp("us", "UTC")
                ),
                "merchant": pc.take([f"shop-{n}" for n in range(MERCHANTS + 1)], merchant),
                "depot": depot.astype(np.int16),
                "zone": pc.take(ZONES, depot % len(ZONES)),
                "service": pc.take(list(SERVICES), service),
                "outcome": pc.take(list(OUTCOMES), pick(OUTCOMES)),
                "recipient": pa.array(recipient, mask=random.random(rows) < 0.1),
                "items": random.geometric(0.45, rows).astype(np.int32),
                "unit_price": pa.array(cents.round() / 100).cast(pa.decimal128(12, 2)),
                "kilograms": kilograms.astype(np.float32),
                "transit_hours": random.gamma(3, np.take([16, 7, 30, 2], service)).astype(np.int32),
                "insured": random.random(rows) < 0.12,
            }
        )
