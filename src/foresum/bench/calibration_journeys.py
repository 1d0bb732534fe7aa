"""Funnels, retention and sessions, over the table whose users were built to fool a sample."""

from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from foresum.bench.calibration_slices import WHOLE
from foresum.bench.calibration_suite import Case
from foresum.bench.calibration_users import USERS_SUITE


def _write(folder: Path) -> None:
    """In `seen`, one row in 300 is up to a day late. And each busy user of the first chunk, but
    for the very busiest, has all their rows in one day, so that day's peak is their whole size."""
    USERS_SUITE.write(folder)
    paths, chance = sorted(folder.iterdir()), np.random.default_rng(19)
    ids, counts = np.unique(pq.read_table(paths[0])["user_id"].drop_null(), return_counts=True)
    bursting, day = ids[np.argsort(-counts, kind="stable")[50:250]], 86_400 * 10**6
    for path in paths:
        times = (rows := pq.read_table(path))["ts"].to_numpy()
        late = (chance.random(len(rows)) < 1 / 300) * chance.integers(0, day, len(rows))
        burst = np.datetime64("2026-01-03", "us") + times.view(np.int64) % day
        seen = np.where(np.isin(rows["user_id"], bursting), burst, times - late)
        pq.write_table(rows.append_column("seen", [seen]), path)


_FIRST = "SELECT user_id, min(ts) AS ts FROM events GROUP BY 1"
_WON = "SELECT user_id, min(e.ts) AS ts FROM events e JOIN saw USING (user_id)"
_STEPS = (
    f"WITH saw AS ({_FIRST}), won AS ({_WON} WHERE won AND e.ts > saw.ts GROUP BY 1), "
    "bought AS (SELECT DISTINCT user_id FROM events e JOIN won USING (user_id) "
    "WHERE value > 0 AND e.ts > won.ts) "
)
_GAPS = "(SELECT *, ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS gap FROM events)"
_SESSIONS = "count_if(gap IS NULL OR gap > INTERVAL 30 MINUTE)"
_USERS = "(SELECT user_id, count(*) AS n, sum(value) AS spent FROM events GROUP BY 1)"
_TEAMS = "(SELECT DISTINCT team, user_id FROM events WHERE team < 4)"
_COHORTS = (
    "SELECT first::DATE AS cohort, seen::DATE - cohort AS age, count(DISTINCT user_id) FROM events "
    "JOIN (SELECT user_id, min(seen) AS first FROM events GROUP BY 1, kind) USING (user_id) "
    "WHERE {} GROUP BY ALL"
).format
_EXPOSURES = "(SELECT count(*) AS n FROM events GROUP BY user_id, team)"
_QUERIES = {
    "funnel": _STEPS + "SELECT (SELECT count(*) FROM saw), (SELECT count(*) FROM won), "
    "(SELECT count(*) FROM bought)",
    "funnel's rate, by outer joins": _STEPS + "SELECT count(b.user_id) / count(w.user_id) "
    "FROM saw s LEFT JOIN won w ON w.user_id = s.user_id "
    "LEFT JOIN bought b ON b.user_id = w.user_id",
    "retention": f"SELECT e.ts::DATE - c.ts::DATE AS age, count(DISTINCT user_id) "
    f"FROM events e JOIN ({_FIRST}) c USING (user_id) GROUP BY 1",
    "overlap": f"SELECT a.team, b.team, count(*) FROM {_TEAMS} a JOIN {_TEAMS} b "
    "ON a.user_id = b.user_id AND a.team < b.team GROUP BY ALL",
    "users who never won": "SELECT count(*) FROM (SELECT user_id FROM events "
    "EXCEPT SELECT user_id FROM events WHERE won)",
    "histogram of frequency": f"SELECT least(n, 4), count(*) FROM {_USERS} GROUP BY 1",
    "busy users, many of them heavy": f"SELECT count(*) FROM {_USERS} WHERE n > 100",
    "share of busy users, most of them heavy": "SELECT avg((n > 150)::INT), sum((n > 150)::INT) "
    f"FROM {_USERS}",
    "share of returning users": f"SELECT avg((n > 1)::INT), sum((n > 9)::INT) FROM {_USERS}",
    "shares of a histogram": "SELECT least(n, 3) AS f, count(*) / sum(count(*)) OVER (), "
    f"sum(count(*)) OVER (ORDER BY f) FROM {_USERS} GROUP BY f",
    "a funnel's steps as rows": _STEPS + "SELECT 'saw', count(*) FROM saw UNION ALL "
    "SELECT 'won', count(*) FROM won UNION ALL SELECT 'bought', count(*) FROM bought",
    "rows by frequency": f"SELECT n > 20, sum(n) FROM {_USERS} GROUP BY 1",
    "mean rows of a user": f"SELECT avg(n) FROM {_USERS}",
    "spend of returning users": f"SELECT sum(spent) FROM {_USERS} WHERE n > 1",
    "sessions by outcome": f"SELECT won, {_SESSIONS} FROM {_GAPS} GROUP BY 1",
    "sessions of each day": f"SELECT ts::DATE, {_SESSIONS} FROM {_GAPS} GROUP BY 1",
    "sessions of days with late rows and bursts": f"SELECT seen::DATE, {_SESSIONS}, count(*) "
    f"FROM {_GAPS.replace('ts', 'seen', 3)} WHERE user_id > 0 GROUP BY 1",
    "new users of days with late rows": "SELECT first::DATE, count(*) "
    "FROM (SELECT min(seen) AS first FROM events WHERE seen < '2026-01-04' GROUP BY user_id) "
    "GROUP BY 1",
    "cohorts at listed ages": _COHORTS("age IN (0, 2, 5) AND cohort < '2026-01-03'"),
    "cohorts, of which one key alone has some ages": _COHORTS(
        "age IN (0, 2, 3) AND cohort < '2026-01-03' AND (age < 3 OR user_id % 9000 = 1)"
    ),
    "rows in each bucket": f"SELECT least(n, 3), count(*), sum(n) FROM {_EXPOSURES} GROUP BY 1",
    "rows in buckets that a slice may miss": f"SELECT least(n, 40), sum(n) FROM {_EXPOSURES} "
    "WHERE n < 40 GROUP BY 1",
    "new users of each day": f"SELECT ts::DATE, count(*) FROM ({_FIRST}) GROUP BY 1",
    "rows for each session": f"SELECT count(*) / {_SESSIONS} FROM {_GAPS}",
    "rows past a daily cap": "SELECT count(*), sum(price) FROM (FROM events QUALIFY "
    "row_number() OVER (PARTITION BY user_id, ts::DATE ORDER BY ts) > 3)",
    "rows of buyers": "SELECT kind, count(*) FROM events "
    "WHERE user_id IN (SELECT user_id FROM events WHERE value > 0) GROUP BY 1",
    "sales after a win": "SELECT count(*) FROM (FROM events WHERE value > 0) s "
    "ASOF JOIN (FROM events WHERE won) w ON w.user_id = s.user_id AND s.ts > w.ts",
    "first touches": "SELECT won, count(*), avg(team) FROM (FROM events "
    "QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY ts, price) = 1) GROUP BY 1",
    "the top two of each user": "SELECT sum(top[1] + top[2]), count(*) "
    "FROM (SELECT max(team, 2) AS top FROM events GROUP BY user_id)",
    "a key with millions of matches": "SELECT count(*) FROM (FROM events WHERE team = 1) a "
    "JOIN (FROM events WHERE team = 2) b USING (user_id)",
}

JOURNEYS = USERS_SUITE._replace(
    write=_write, cases=[Case(*each, modes=(WHOLE,)) for each in _QUERIES.items()]
)
