"""A log with a tiny winner, a tiny last day and ties, and some questions in many spellings.

The first column of each answer says which row it is. `{rows}` stands for the table.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

FILES, ROWS = 12, 240_000
FIRSTS = "(FROM events QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY visit) = 1)"
"""Nearly the same rows, in a form that only slices can estimate."""


def write_visits(folder, seed=1):
    """Site 0 has two rows, and is the dearest. So has the last day. Every site has a top tier.

    Nearly all users come once. Those who come twice are heavy keys, but for one in the last file.
    """
    chance, visit = np.random.default_rng(seed), np.arange(ROWS)
    site, user, day = chance.integers(1, 4, ROWS), visit.copy(), visit * 3 // ROWS
    price = np.minimum(chance.geometric(0.1 / 3**site), 999)
    tier = chance.integers(1, 4, ROWS)
    site[1000:1002], price[1000:1002], tier[1000:1002], day[-2:] = 0, 999, 3, 3
    user[2000:2300], user[-9] = 2000 + np.arange(300) // 3, user[-10]
    columns = {"visit": visit, "user_id": user, "site": site, "price": price, "tier": tier}
    columns |= {"day": np.datetime64("2026-03-01") + day, "land": np.array(["DE", "US"])[visit % 2]}
    rows, size = pa.table(columns), ROWS // FILES
    for number in range(FILES):
        pq.write_table(rows.slice(number * size, size), folder / f"{number:02}.parquet")


def _by(key, measure, where="true"):
    return f"SELECT {key}, {measure} AS x FROM {{rows}} WHERE {where} GROUP BY {key}"


def _first(groups, value, way):
    order, best = f"ORDER BY {value} {way}", "max" if way == "DESC" else "min"
    ties = ["x IS NULL", "CASE WHEN x IS NULL THEN 1 ELSE 0 END", "max(tier) DESC", "count(*) < 0"]
    return [
        f"{groups} {order} LIMIT 1",
        f"FROM ({groups}) {order} LIMIT 1",
        *(f"{groups} ORDER BY {tie}, {value} {way} LIMIT 1" for tie in ties),
        f"{groups} ORDER BY rank() OVER ({order}) LIMIT 1",
        f"{groups} QUALIFY row_number() OVER ({order}) <= 1",
        f"{groups} QUALIFY {value} = {best}({value}) OVER ()",
        f"{groups} QUALIFY lag(x) OVER ({order}) IS NULL",
        f"{groups} QUALIFY sum(count(*)) OVER ({order}) = count(*)",
        f"{groups} HAVING count(*) > 1 QUALIFY percent_rank() OVER ({order}) = 0",
        f"SELECT * EXCLUDE n FROM (SELECT *, rank() OVER ({order}) n FROM ({groups})) WHERE n = 1",
    ]


_LISTS = [
    "site IN (0, 3)",
    "site = 0 OR 3 = site",
    "site = ANY([0, 3])",
    "site IN (VALUES (0), (3))",
    "site IN (SELECT unnest([0, 3]))",
    "site IN (SELECT 0 UNION SELECT 3)",
    "site IN (FROM range(1)) OR site = 3",
    "list_contains([0, 3], site)",
    "site::VARCHAR IN ('0', '3')",
    "(site IN (0, 3)) IS TRUE",
    "NOT (site <> 0 AND site NOT IN (3, 7))",
    "(site, 1) IN ((0, 1), (3, 1))",
    "EXISTS (FROM (VALUES (0), (3)) v(s) WHERE s = site)",
]
_SPEND, _MEAN = _by("site", "sum(price)"), _by("site", "avg(price)")
QUESTIONS = {
    "dearest site": [*_first(_MEAN, "x", "DESC"), f"{_MEAN} ORDER BY x DESC LIMIT 10"],
    "least spend": [
        *_first(_SPEND, "x", "ASC"),
        f"{_SPEND} ORDER BY x OFFSET 1",
        f"{_SPEND} ORDER BY x IS NULL, x LIMIT 1 OFFSET 1",
    ],
    "latest day": _first(_by("day", "count(*)"), "day", "DESC"),
    "listed sites": [
        *(_by("site", "count(*)", each) for each in _LISTS),
        *(f"FROM ({_SPEND}) WHERE {each}" for each in _LISTS),
        f"{_SPEND} HAVING site IN (0, 3)",
        "SELECT s, count(*) FROM {rows} JOIN (VALUES (0), (3)) v(s) ON s = site GROUP BY s",
    ],
    "each day": [
        _by("day, land", "count(*)", "land = ANY(['DE'])"),
        f"FROM ({_by('day, land', 'count(*)')}) WHERE land = 'DE'",
    ],
}
SOUND = [
    f"{_SPEND} ORDER BY x DESC LIMIT 1",
    f"{_SPEND} ORDER BY x DESC, site LIMIT 1",
    f"{_SPEND} ORDER BY x IS NULL, x DESC LIMIT 1",
    f"{_SPEND} HAVING site NOT IN (0, 2)",
]
_NAMED = "SELECT site * (tier // tier) AS site, {} FROM events GROUP BY 1".format
STAGED = [
    f"FROM ({_NAMED('count(*) n')}) JOIN ({_NAMED('sum(tier) t')}) USING (site) WHERE ?",
    f"FROM ({_NAMED('count(*) n')} UNION ALL {_NAMED('sum(tier)')}) WHERE ?",
]
