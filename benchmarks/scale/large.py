"""The large queries of a run on the ad log, and their right answers.

    large.py KIT CHUNKS GENERATE RECENT FEW

RECENT and FEW are globs of chunks' names, for drive.py's stage `bare,recent=RECENT,few=FEW`. RECENT
must match all the chunks from some time on. This writes `groups.jsonl`, a top 100 of all the users
in FEW, and `large.jsonl`, a join, a sessionization and a distinct count over RECENT's time.

Those three group by the remainder of their id, and one remainder's rows are checked. So one machine
can work out the answers beforehand, while an exchange that lost any part would still change them.
"""

import json
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

import truth

PARTS, CHECKED = 61, 7
GROUPS = """SELECT user_id, sum(price_micros) AS spend, count(*) AS auctions FROM few
    GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100"""
LARGE = {
    "large join": """SELECT e.auction_id % {parts} AS part, e.country, count(*) AS auctions,
            count(r.auction_id) AS wins, sum(r.price_micros) AS spend
        FROM events e LEFT JOIN recent r ON r.auction_id = e.auction_id AND r.won
        WHERE e.ts >= '{since}' GROUP BY 1, 2""",
    "sessions": """SELECT user_id % {parts} AS part, count(*) AS auctions,
            count_if(gap IS NULL OR gap > INTERVAL 30 MINUTE) AS sessions
        FROM (SELECT user_id, ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS gap
            FROM events WHERE ts >= '{since}') GROUP BY 1""",
    "reach": """SELECT user_id % {parts} AS part, device, count(DISTINCT user_id) AS reach
        FROM events WHERE ts >= '{since}' GROUP BY 1, 2""",
}
KEPT = f"""SELECT ts, auction_id, user_id, country, device, won, price_micros FROM chunk
    WHERE auction_id % {PARTS} = {CHECKED} OR user_id % {PARTS} = {CHECKED}"""


def keep(generate, chunks, select, folder, chunk):
    with tempfile.TemporaryDirectory() as draft:
        subprocess.run([*generate, draft, "--chunks", chunks, "--only", str(chunk)], check=True)
        db = truth.connect().execute("SET threads = 1")
        db.read_parquet(f"{draft}/*.parquet").create_view("chunk")
        db.sql(select).write_parquet(f"{folder}/{chunk}.parquet")


def main(kit, chunks, generate, recent, few):
    db, digests = truth.connect().execute("SET memory_limit = '6GB'; SET threads = 4"), []

    def load(folder, glob, select):
        some = [n for n in range(int(chunks)) if fnmatch(f"chunk-{n:05}.parquet", glob)]
        with ThreadPoolExecutor(4) as threads:
            list(
                threads.map(lambda n: keep(shlex.split(generate), chunks, select, folder, n), some)
            )
        return db.read_parquet(f"{folder}/*.parquet")

    def write(name, queries, where):
        with Path(kit, name).open("w") as lines:
            for kind, sql in queries.items():
                arrival = {"at_seconds": 0, "analyst": kind, "kind": kind, "sql": sql}
                print(json.dumps(arrival), file=lines)
                digest = truth.digest(db, db.sql(sql).filter(where))
                digests.append({"sql": truth.name_of(sql), "digest": digest, "where": where})

    with tempfile.TemporaryDirectory() as folder:
        load(folder, few, "SELECT user_id, price_micros FROM chunk").create_view("few")
        write("groups.jsonl", {"groups": GROUPS}, "true")
    with tempfile.TemporaryDirectory() as folder:
        load(folder, recent, KEPT).create_view("recent").create_view("events")
        ((since,),) = db.sql(
            "SELECT date_trunc('minute', min(ts)) + INTERVAL 2 MINUTE FROM recent"
        ).fetchall()
        texts = {kind: sql.format(parts=PARTS, since=since) for kind, sql in LARGE.items()}
        write("large.jsonl", texts, f"part = {CHECKED}")
    Path(kit, "truth.jsonl").write_text("".join(json.dumps(each) + "\n" for each in digests))


if __name__ == "__main__":
    main(*sys.argv[1:])
