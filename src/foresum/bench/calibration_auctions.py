"""Click rates and deduplication by an id that only thin shards have, built to fool a sample."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.bench.calibration_slices import THIN
from foresum.bench.calibration_suite import Case
from foresum.bench.calibration_users import USERS_SUITE

CHUNKS, AUCTIONS, STUCK, STUCK_ROWS = 20, 50_000, -1, 50


def _chunk(number: int) -> pa.Table:
    """Each auction is shown, one in a hundred twice, and may be clicked up to three times.

    3% of the ids are null and a few are zero, and those rows are unlike the rest. One id is stuck,
    and has a million matches. One click in 2,000 has a large value. Some clicks have no impression.
    In `seen`, one row in 300 is up to two days late, and the last day has just begun.
    """
    chance = np.random.default_rng([17, number])
    ids = 1 + number * AUCTIONS + np.arange(AUCTIONS)
    country, lot = chance.choice(4, AUCTIONS, p=[0.4, 0.3, 0.25, 0.05]), chance.random(AUCTIONS)
    appeal = np.where(lot < 0.03, 0.6, 0.1 + 0.05 * country)
    shown = np.where(chance.random(AUCTIONS) < 0.05, 0, 1 + (chance.random(AUCTIONS) < 0.01))
    clicks = (chance.random(AUCTIONS) < appeal) * chance.choice([1, 1, 1, 2, 3], AUCTIONS)
    ids[lot > 0.999], country[lot < 0.03] = 0, 0
    ids[0], lot[0], shown[0], clicks[0] = STUCK, 0.5, STUCK_ROWS, STUCK_ROWS
    price = (1000 * chance.lognormal(0, 0.7, AUCTIONS)).astype(np.int64)
    auction = np.concatenate([np.arange(AUCTIONS).repeat(each) for each in (shown, clicks)])
    is_click = np.arange(rows := len(auction)) >= shown.sum()
    value = 100 * np.where(chance.random(rows) < 5e-4, 400, 1) * chance.lognormal(0, 1, rows)
    seconds = (number + auction / AUCTIONS) * 86_400 / 5
    late = np.where(chance.random(rows) < 1 / 300, 2 * 86_400 * chance.random(rows), 0)
    start, seen = np.datetime64("2026-01-01", "ms"), 1.01 * seconds - late
    return pa.table(
        {
            "ts": start + (1000 * seconds).astype(np.int64),
            "seen": start.astype("datetime64[us]") + (1e6 * seen).astype(np.int64),
            "auction_id": pa.array(ids[auction], mask=lot[auction] < 0.03),
            "is_click": is_click,
            "country": country[auction],
            "price": price[auction],
            "value": pa.array(value.astype(np.int64), mask=~is_click),
        }
    )


def _write(folder: Path) -> None:
    for number in range(CHUNKS):
        pq.write_table(_chunk(number), folder / f"{number:03}.parquet")


_SHOWN, _CLICKS = "(FROM events WHERE NOT is_click) i", "(FROM events WHERE is_click) c"
_LEFT = f"FROM {_SHOWN} LEFT JOIN {_CLICKS} USING (auction_id)"
_SOUND = "WHERE i.auction_id > 0"
_CLICKED = f"FROM {_SHOWN} WHERE auction_id IN (SELECT auction_id FROM {_CLICKS})"
_RATE = "count(c.value) / count(*)"
_QUERIES = {
    "click rate": f"SELECT i.country, {_RATE} {_LEFT} {_SOUND} GROUP BY 1",
    "a rate with a million matches": f"SELECT count(*), {_RATE} {_LEFT}",
    "a rate that needs most thin shards": f"SELECT {_RATE} {_LEFT} {_SOUND} AND i.country = 3",
    "click rate of each day": f"SELECT i.ts::DATE, {_RATE} {_LEFT} {_SOUND} GROUP BY 1",
    "click rate of days with late rows": f"SELECT i.seen::DATE, count(*), {_RATE}, avg(i.price) "
    f"{_LEFT} {_SOUND} GROUP BY 1",
    "large spenders of days with late rows": "SELECT i.seen::DATE, sum(c.value) "
    f"{_LEFT} {_SOUND} GROUP BY 1",
    "repeats of days with late rows": "SELECT seen::DATE, count(*) - count(DISTINCT auction_id) "
    "FROM events GROUP BY 1",
    "auctions of days with late rows": "SELECT day, count(*) "
    "FROM (SELECT DISTINCT auction_id, seen::DATE AS day FROM events) GROUP BY 1",
    "a mean that some groups lack": "SELECT n, count(*), avg(top[2]) FROM (SELECT count(*) AS n, "
    "max(country + 1, 2) AS top FROM events GROUP BY auction_id) GROUP BY 1",
    "click rate by a lookup": f"SELECT tier, count(*), {_RATE} {_LEFT} "
    f"JOIN tiers ON team = i.country {_SOUND} GROUP BY 1",
    "clicked impressions": f"SELECT country, count(*) {_CLICKED} GROUP BY 1",
    "a count that needs most thin shards": f"SELECT count(*) {_CLICKED} AND price > 3300",
    "clicked spend": f"SELECT sum(price) {_CLICKED}",
    "clicks with no impression": f"SELECT count(*) FROM {_CLICKS} "
    f"ANTI JOIN {_SHOWN} USING (auction_id)",
    "value with rare large spenders": f"SELECT sum(c.value) {_LEFT} {_SOUND}",
    "spend without repeats": f"SELECT country, count(*), sum(price) FROM (FROM {_SHOWN} QUALIFY "
    "row_number() OVER (PARTITION BY auction_id ORDER BY ts, price, country) = 1) GROUP BY 1",
    "distinct auctions": "SELECT count(*), avg(price) "
    f"FROM (SELECT DISTINCT auction_id, price FROM {_SHOWN})",
    "auctions by their rows": "SELECT least(n, 3), count(*) "
    "FROM (SELECT count(*) AS n FROM events GROUP BY auction_id) GROUP BY 1",
}

AUCTIONS_SUITE = USERS_SUITE._replace(
    write=_write, cases=[Case(*each, modes=(THIN,)) for each in _QUERIES.items()], key="auction_id"
)
