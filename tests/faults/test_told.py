"""What Postgres clients were told of their writes under faults, against what is there at last."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count
from threading import Event, Timer

import psutil
import psycopg
import pytest
from pyarrow import fs

import foresum
from foresum.model.config import Limits
from tests.unload.test_copy import Place, bucket, pytestmark
from tests.waiting import eventually

__all__ = ["bucket", "pytestmark"]
ROWS, UNKNOWN = 50, (None, "08007", "40003")
KINDS = "transaction", "autocommit", "view", "folder", "s3"


class Load:
    """Each write has a name of its own, and a third of them are cancelled at a random moment."""

    def __init__(self, cluster, out, bucket):
        self.cluster, self._out, self._bucket = cluster, out, bucket
        self.told, self.stop, self._numbers = {}, Event(), count()

    def place(self, name):
        if name.startswith("s3"):
            return Place(self._bucket, "s3://", f"logs/told/{name}")
        is_folder = name.startswith("folder")
        return Place(fs.LocalFileSystem(), "", f"{self._out}/{name}") if is_folder else None

    def client(self, seat):
        host = self.cluster.postgres_url.partition("@")[2].partition("/")[0].split(",")[seat]
        took = 0.2
        while not self.stop.wait(0.02):
            number, began = next(self._numbers), time.monotonic()
            name, url = f"{KINDS[number % len(KINDS)]}_{number}", f"postgresql://local@{host}/x"
            with suppress(psycopg.OperationalError), closing(psycopg.connect(url)) as pg:
                self.told[name] = self._write(pg, name, None if number % 3 else took)
                took = min(2, time.monotonic() - began) if self.told[name] == "done" else took

    def _write(self, pg, name, cancel_within):
        def cancel():
            with suppress(psycopg.Error):
                handle.cancel()

        handle, query = pg.pgconn.get_cancel(), f"FROM range({ROWS})"
        pg.autocommit = name.startswith("autocommit")
        if cancel_within:
            Timer(random.uniform(0, cancel_within), cancel).start()
        may_commit = pg.autocommit or self.place(name)
        try:
            if place := self.place(name):
                pg.execute(f"COPY ({query}) TO '{place.url}'")
            else:
                pg.execute(f"CREATE {'VIEW' if 'view' in name else 'TABLE'} {name} AS {query}")
                may_commit = True
                pg.commit()
        except psycopg.Error as error:
            return "unknown" if may_commit and error.sqlstate in UNKNOWN else "failed"
        return "done"

    def await_more(self, writes):
        enough = len(self.told) + writes
        eventually(lambda: len(self.told) >= enough)

    def lies(self, db):
        tables, found = {table.name for table in db.tables()}, []
        for name, told in self.told.items():
            if place := self.place(name):
                is_there = any(file.endswith(".parquet") for file in place.files())
                is_whole = is_there and "it is/_SUCCESS" in place.files()
                is_whole = is_whole and len(place.read()) == ROWS
            else:
                is_there = is_whole = name in tables
            if is_there != is_whole or told == ("failed" if is_there else "done"):
                found.append(name)
        return found


def restart(node, load):
    node.kill()
    load.await_more(6)
    node.start()
    load.cluster.wait()


def cut_off(node, load):
    """For longer than a gateway waits for its quorum."""
    (etcd,) = (each for each in map(psutil.Process, node.pids) if each.name() == "etcd")
    etcd.suspend()
    try:
        time.sleep(18)
    finally:
        with suppress(psutil.NoSuchProcess):
            etcd.resume()
    load.cluster.wait()


@pytest.fixture
def cluster(tmp_path, bucket):
    limits = Limits(uploaded_tables=10_000, uploaded_tables_per_user=10_000)
    options = {"planners": 1, "limits": limits, "outputs": [tmp_path, "s3://logs/told"]}
    with foresum.LocalCluster(None, workers=2, coordinators=3, **options) as cluster:
        yield cluster


def test_no_client_is_told_what_is_not_so(cluster, tmp_path, bucket):
    load, (first, second, _, worker, _) = Load(cluster, tmp_path, bucket), cluster.nodes
    with ThreadPoolExecutor() as threads:
        clients = [threads.submit(load.client, seat) for seat in (0, 0, 1, 1, 2)]
        try:
            for fault, node in (restart, first), (cut_off, second), (restart, worker):
                load.await_more(15)
                fault(node, load)
        finally:
            load.stop.set()
    for client in clients:
        client.result()
    with foresum.connect(cluster.url, "local") as db:
        eventually(lambda: all(job.progress.state != "running" for job in db.jobs()))
        assert load.lies(db) == [], Counter(load.told.values())
        done = {name.partition("_")[0] for name, told in load.told.items() if told == "done"}
        assert done == set(KINDS)
        late = next(name for name, told in load.told.items() if told == "failed")
        place = load.place(late)
        query = f"FROM range({ROWS})"
        db.query(f"COPY ({query}) TO '{place.url}'" if place else f"CREATE TABLE {late} AS {query}")
        assert load.lies(db) == [late]
