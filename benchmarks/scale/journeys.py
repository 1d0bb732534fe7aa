"""The client's side of a large run over impressions, clicks and conversions.

    journeys.py FOLDER STAGE...

A stage is `add`, `wait` (for all synopses), `early` (a funnel, a retention table and a click rate,
each alone: twice until ready, and once until exact), `drills` (drill-downs alone), or `beside` (the
same, while a large join and a sessionization run). Records are kept and checked as by drive.py.
"""

import json
import sys
from pathlib import Path
from typing import NamedTuple

TABLES = "conversions", "clicks", "impressions"
KNOWN = "user_id <> '00000000-0000-0000-0000-000000000000'"
BUCKETED = {
    **{("user_id", table): f"SELECT user_id, ts FROM {table} WHERE {KNOWN}" for table in TABLES},
    ("auction_id", "impressions"): "SELECT auction_id, country, ts::DATE AS ts FROM impressions",
    ("auction_id", "clicks"): "SELECT auction_id, click_id, ts::DATE AS ts FROM clicks",
}
"""By id and table, all that the queries which go by that id need of the table."""


class Query(NamedTuple):
    kind: str
    key: str | None
    """Each value of this id adds to the answer on its own. With none, each row does."""
    sql: str
    total: str
    """This select list adds up the answers over parts of the rows."""


EARLY = [
    Query(
        "funnel",
        "user_id",
        f"""WITH saw AS (SELECT user_id, min(ts) AS ts FROM impressions WHERE {KNOWN} GROUP BY 1),
        clicked AS (SELECT user_id, min(c.ts) AS ts FROM clicks c JOIN saw USING (user_id)
            WHERE c.ts >= saw.ts GROUP BY 1),
        bought AS (SELECT DISTINCT user_id FROM conversions v JOIN clicked USING (user_id)
            WHERE v.ts >= clicked.ts)
        SELECT (SELECT count(*) FROM saw) AS saw, (SELECT count(*) FROM clicked) AS clicked,
            (SELECT count(*) FROM bought) AS bought""",
        "sum(saw) AS a, sum(clicked) AS b, sum(bought) AS c",
    ),
    Query(
        "retention",
        "user_id",
        f"""WITH cohorts AS (
            SELECT user_id, min(ts)::DATE AS cohort FROM impressions WHERE {KNOWN} GROUP BY 1)
        SELECT cohort, i.ts::DATE - cohort AS age, count(DISTINCT user_id) AS users
        FROM impressions i JOIN cohorts USING (user_id)
        WHERE i.ts::DATE - cohort <= 7 GROUP BY ALL ORDER BY cohort, age""",
        "cohort, age, sum(users) AS users",
    ),
    Query(
        "click rate",
        "auction_id",
        """SELECT country, count(*) AS shown, count(click_id) / count(*) AS rate
        FROM impressions LEFT JOIN clicks USING (auction_id) GROUP BY 1 ORDER BY 1""",
        "country, sum(shown) AS n, sum(rate * shown) / sum(shown) AS rate",
    ),
]
LARGE = [
    Query(
        "large join",
        "auction_id",
        """SELECT coalesce(i.ts, c.ts)::DATE AS logged, count(i.auction_id) AS shown,
            count(c.click_id) AS clicked
        FROM impressions i FULL JOIN clicks c ON c.auction_id = i.auction_id GROUP BY 1""",
        "logged, sum(shown) AS a, sum(clicked) AS b",
    ),
    Query(
        "sessions",
        "user_id",
        f"""SELECT ts::DATE AS began, count_if(gap IS NULL OR gap > INTERVAL 30 MINUTE) AS sessions
        FROM (SELECT ts, ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS gap
            FROM impressions WHERE {KNOWN} AND ts >= '2026-11-11') GROUP BY 1""",
        "began, sum(sessions) AS sessions",
    ),
]
DRILLS = [
    Query(
        "drill-down",
        None,
        f"SELECT {by}, count(*) AS n, sum(price_micros) AS spend FROM impressions "
        f"WHERE {column} = {value} AND ts >= '2026-11-{2 + value % 11:02} 09:41' GROUP BY 1",
        f"{by}, sum(n) AS n, sum(spend) AS spend",
    )
    for value in range(3, 93, 3)
    for column, by in (("publisher_id", "country"), ("campaign_id", "device"))
]
QUERIES = *EARLY, *LARGE, *DRILLS


def main(folder, *stages):
    import drive

    import foresum

    def play(name, queries, **options):
        """One query arrives each second."""
        lines = (
            json.dumps({"at_seconds": n, "analyst": f"a{n}", "kind": kind, "sql": sql}) + "\n"
            for n, (kind, _, sql, _) in enumerate(queries)
        )
        (path := Path(folder, f"{name}.jsonl")).write_text("".join(lines))
        drive.play(db, Path(folder), path, clients=min(len(queries), 4), **options)

    Path(folder).mkdir(parents=True, exist_ok=True)
    with foresum.connect(timeout=120) as db:
        for stage in stages:
            with drive.watched(db, stage):
                if stage == "add":
                    for table in TABLES:
                        db.add_table(table, f"workers:{table}/*.parquet", seed=1, replace=True)
                elif stage == "wait":
                    for table in TABLES:
                        db.table(table).wait()
                    for row in db.submit("FROM system.synopses").result().to_pylist():
                        print(*row.values())
                elif stage == "early":
                    for query in EARLY:
                        for stops in True, True, False:
                            play(query.kind.split()[0], [query], stop_when_ready=stops)
                else:
                    play(stage, {"drills": DRILLS, "beside": LARGE + DRILLS}[stage])


if __name__ == "__main__":
    main(*sys.argv[1:])
