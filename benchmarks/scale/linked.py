"""A large run's linked tables: making their chunks, and the right answers to their joins.

Each machine writes an equal share of the chunks, and then fetches those that its worker holds. For
the answers, plain DuckDB cuts each machine's share into a bucket for every machine, by the hash of
the id that a query goes by. Each machine runs the query on its bucket, and the client adds them up.
"""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from urllib.error import HTTPError
from urllib.request import urlopen

import journeys
import layout
import truth

PORT, LOST_SECONDS = 7399, 60


def connect():
    return truth.connect().execute("SET memory_limit = '2GB'")


def generate(run, folder, chunk):
    options = ["--chunks", str(run["chunks"]), "--only", str(chunk), "--tables", *journeys.TABLES]
    subprocess.run([*run["generate"], folder, *options], check=True)


def fetch(host, path, to):
    """Waits until the host has the file. It says whether that came before the host was lost."""
    to.parent.mkdir(parents=True, exist_ok=True)
    heard, draft = time.monotonic(), to.with_name(f".{to.name}")
    while not to.exists() and time.monotonic() < heard + LOST_SECONDS:
        try:
            with urlopen(f"http://{host}:{PORT}/{path}", timeout=30) as reply:
                draft.write_bytes(reply.read())
            draft.rename(to)
        except (OSError, HTTPException) as error:
            heard = time.monotonic() if isinstance(error, HTTPError) else heard
            time.sleep(1)
    return to.exists()


def save(rows, path):
    """The file appears whole. Parquet would hold a HUGEINT as a double."""
    kinds = [str(kind).replace("HUGEINT", "DECIMAL(38, 0)") for kind in rows.types]
    casts = ", ".join(f"{c}::{kind} AS {c}" for c, kind in zip(rows.columns, kinds, strict=True))
    rows.select(casts).write_parquet(str(draft := path.with_name(f".{path.name}")))
    draft.rename(path)


def answer(db, key, served):
    for query in journeys.QUERIES:
        if query.key == key:
            save(db.sql(query.sql), served / f"{truth.name_of(query.sql)}.parquet")


def write_buckets(served, machines):
    db = connect()
    for table in journeys.TABLES:
        db.read_parquet(f"{served}/{table}/*.parquet").create_view(table)
    answer(db, None, served)
    for (key, table), select in journeys.BUCKETED.items():
        db.execute(
            f"CREATE OR REPLACE TABLE cut AS SELECT *, (hash({key}) >> 28) % {machines} AS bucket "
            f"FROM ({select}) ORDER BY bucket"
        )
        for n in range(machines):
            rows = db.sql(f"SELECT * EXCLUDE bucket FROM cut WHERE bucket = {n}")
            save(rows, served / f"{key}-{table}-{n}.parquet")


def prepare(run, folder, worker):
    """Leaves the worker's chunks in `data`, and its parts of the answers in `served`."""
    hosts, served, data = run["workers"], folder / "served", folder / "data"
    if (served / "prepared").exists():
        return
    for chunk in range(worker, run["chunks"], len(hosts)):
        generate(run, served, chunk)
    write_buckets(served, len(hosts))

    def obtain(chunk):
        names = [f"{table}/part-{chunk:06}.parquet" for table in journeys.TABLES]
        if not all(fetch(hosts[chunk % len(hosts)], name, data / name) for name in names):
            generate(run, data, chunk)

    def gather(host):
        names = [f"{key}-{table}" for key, table in journeys.BUCKETED]
        return all(fetch(host, f"{n}-{worker}.parquet", buckets / n / host) for n in names)

    buckets, db = folder / "buckets", connect()
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(obtain, layout.held(len(hosts), run["chunks"], [worker])[worker]))
        is_whole = all(list(threads.map(gather, hosts[worker:] + hosts[:worker])))
    for key in {key for key, _ in journeys.BUCKETED if is_whole}:
        for table in (table for by, table in journeys.BUCKETED if by == key):
            db.read_parquet(f"{buckets}/{key}-{table}/*").create_view(table)
        answer(db, key, served)
    shutil.rmtree(buckets)
    (served / ".prepared").write_text("whole" * is_whole)
    (served / ".prepared").rename(served / "prepared")


def collect(run, folder, records):
    """Writes the digest of each answer, unless a machine was lost."""
    names = {f"{truth.name_of(query.sql)}.parquet": query for query in journeys.QUERIES}

    def gather(host):
        is_whole = fetch(host, "prepared", end := folder / host / "prepared") and end.read_text()
        return is_whole and all(fetch(host, name, folder / host / name) for name in names)

    with ThreadPoolExecutor(64) as threads:
        if not all(list(threads.map(gather, run["workers"]))):
            return
    db = connect()
    with (records / "truth.jsonl").open("a") as lines:
        for name, query in names.items():
            db.read_parquet(f"{folder}/*/{name}").create_view("parts")
            found = truth.digest(db, db.sql(f"SELECT {query.total} FROM parts GROUP BY ALL"))
            print(json.dumps({"sql": truth.name_of(query.sql), "digest": found}), file=lines)
