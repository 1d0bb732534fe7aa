"""Ways to answer ten `advertiser_id = ?` jobs, and five spans of time, from the same chunks.

python -m experiments.sql.shared_scans 'TABLE/chunk-0010[0-3].parquet'

Times are one core's CPU milliseconds, the least of three.
"""

import sys
import time

from foresum.engine import Engine, literal

ADVERTISERS = (12, 140, 3, 7, 55, 90, 200, 31, 1, 2)
TOTALS = "count(*), sum(price_micros)"


def ways(keys: str, conditions: list[str]) -> dict[str, list[str]]:
    filtered = [f"count(*) FILTER ({c}), sum(price_micros) FILTER ({c})" for c in conditions]
    mask = " + ".join(f"CASE WHEN {c} THEN {1 << n} ELSE 0 END" for n, c in enumerate(conditions))
    return {
        "apart": [f"SELECT {keys} {TOTALS} FROM events WHERE {c} GROUP BY ALL" for c in conditions],
        "a FILTER each": [f"SELECT {keys} {', '.join(filtered)} FROM events GROUP BY ALL"],
        "a key each": [f"SELECT {keys} {', '.join(conditions)}, {TOTALS} FROM events GROUP BY ALL"],
        "one mask": [f"SELECT {keys} {mask}, {TOTALS} FROM events GROUP BY ALL"],
    }


def report(engine: Engine, title: str, options: dict[str, list[str]]) -> None:
    print(title)
    for name, queries in options.items():
        times = []
        for _ in range(3):
            began = time.process_time()
            for sql in queries:
                engine.query(sql)
            times.append(time.process_time() - began)
        print(f"  {name}: {1000 * min(times):.0f}")


if __name__ == "__main__":
    engine = Engine()
    engine.execute(f"CREATE VIEW events AS FROM read_parquet({literal(sys.argv[1])})")
    lifted = f"SELECT advertiser_id, {TOTALS} FROM events WHERE advertiser_id IN {ADVERTISERS}"
    pinned = ways("", [f"advertiser_id = {n}" for n in ADVERTISERS])
    report(engine, "advertisers", pinned | {"column as key": [f"{lifted} GROUP BY ALL"]})
    spans = ways("country,", [f"ts >= '2000-01-0{day}'" for day in range(1, 6)])
    dropped = f"SELECT country, {TOTALS} FROM events GROUP BY ALL"
    report(engine, "spans that hold for every row", spans | {"dropped": [dropped]})
