"""How long a revoked token's streams and sessions last, on a busy cluster.

    python -m experiments.access.revocation_delay DATA

DATA is from `foresum generate`. Eight analysts keep two workers busy. In each round a new token
opens an event stream, a long poll and a Postgres session on each coordinator, and is revoked.
"""

import select
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import urllib3

import foresum
from foresum.cluster import certificates
from foresum.gateway import tokens

SLOW = "SELECT max(md5(repeat(user_id::TEXT, 200000))) FROM events"
BUSY = "SELECT publisher_id, sum(price_micros) FROM events GROUP BY 1"


def main(data, folder):
    certificates.make(folder, ["127.0.0.1"], days=1)
    key, ca, over = tokens.read_key(folder), folder / "ca.pem", threading.Event()
    pool = urllib3.PoolManager(ca_certs=ca, maxsize=8)

    def connect(user):
        return foresum.connect(cluster.url, token=tokens.issue(key, user, True, 1), ca=ca)

    def analyse(db):
        while not over.is_set():
            db.submit(BUSY, reuse=False).result()

    def fetch(member, token, path):
        url = f"https://{member.host}:{member.port}/v1/jobs/{job.id}/{path}"
        reply = pool.request("GET", url, headers={"Authorization": f"Bearer {token}"})
        assert b"revoked" in reply.data
        return time.monotonic()

    def idle(member, token):
        with psycopg.connect(host=member.host, port=member.port, password=token) as session:
            select.select([session], [], [])
            return time.monotonic()

    with (
        foresum.LocalCluster(None, 3, 2, certificates=folder / "127.0.0.1", gateways=2) as cluster,
        ThreadPoolExecutor(20) as threads,
    ):
        (root := connect("root")).add_table("events", data, samples=False)
        job, members = root.submit(SLOW), cluster.config.coordinators
        for number in range(8):
            threads.submit(analyse, connect(f"analyst-{number}"))
        for _ in range(10):
            token = tokens.issue(key, "ann", False, 1)
            ends = {
                "stream": [threads.submit(fetch, m, token, "snapshots") for m in members],
                "poll": [threads.submit(fetch, m, token, "next?after=99&wait=60") for m in members],
                "session": [threads.submit(idle, m, token) for m in members],
            }
            time.sleep(2)
            sent = time.monotonic()
            root.revoke_token(token)
            print(*(f"{k} {max(e.result() for e in v) - sent:.2f} s" for k, v in ends.items()))
        over.set()
        job.cancel()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(sys.argv[1]), Path(folder))
