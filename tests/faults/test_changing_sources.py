"""Sources change under their jobs, and every fresh exact answer is of a state that they had.

A state is the values of the files, each of which has one value in all its rows. Each is recorded
before the step that may bring it about.
"""

import random
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

import foresum
from benchmarks.seaweed import Proxy, environment, put, seaweed
from tests.tables.rig import write
from tests.tables.test_lakes import catalog_in
from tests.tables.test_s3 import parquet
from tests.waiting import eventually

pytestmark = [
    pytest.mark.filterwarnings("ignore::UserWarning"),
    pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed"),
]
FILES, ROWS, STEPS = 24, 100, 12


def rows(*values):
    return pa.table({"x": pa.array([value for value in values for _ in range(ROWS)], pa.int64())})


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    catalog = catalog_in(tmp_path_factory.mktemp("lake"))
    with (
        seaweed(tmp_path_factory.mktemp("s3")) as (port, store),
        Proxy(port) as proxy,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in environment(proxy.port).items():
            patch.setenv(name, value)
        patch.setenv("PYICEBERG_CATALOG__LAKE__URI", catalog.properties["uri"])
        with foresum.LocalCluster(workers=2, planners=1) as up, foresum.connect(up.url) as db:
            yield db, store, catalog


def on_a_disk(world, folder, record):
    """Files move to new folders, twice in a row, are rewritten in place, and lose their mount."""
    dice, values = random.Random(0), count(FILES)
    files = {write(folder / f"t/{n % 3}/{n}/a.parquet", rows(n)): n for n in range(FILES)}
    record(files.values())
    yield folder / "t"
    for step in range(STEPS):
        for path in dice.sample(sorted(files), 4):
            for _ in range(2):
                (new := folder / f"t/{dice.randrange(3)}/{next(values)}").mkdir()
                files[new / path.name] = files.pop(path)
                path = path.rename(new / path.name)
                time.sleep(dice.random() / 30)
        files[path] = next(values)
        record(files.values())
        write(path, rows(files[path]))
        if step == STEPS // 2:
            (mount := folder / "t/1").rename(folder / "away")
            mount.mkdir()
            yield
            (folder / "away").rename(mount)
        yield


def in_s3(world, folder, record):
    """A move is a copy and then a delete."""
    store, dice = world[1], random.Random(0)
    for n in range(FILES):
        put(store, f"s3://logs/t/m/{n}.parquet", parquet(rows(n)))
    record(range(FILES))
    yield "s3://logs/t"
    for n in range(STEPS):
        record([*range(FILES), n])
        store.move(f"logs/t/m/{n}.parquet", f"logs/t/{dice.choice('az')}/{n}.parquet")
        record(range(FILES))
        yield


def in_a_lake(source, append, delete, record):
    values = []
    for step in range(STEPS // 2):
        record(values := [*values, 2 * step, 2 * step + 1])
        append(rows(*values[-2:]))
        yield source
        gone, *values = values
        record(values)
        delete(f"x = {gone}")
        yield


def in_delta(world, folder, record):
    def append(more):
        write_deltalake(folder, more, mode="append")

    return in_a_lake(folder, append, lambda which: DeltaTable(folder).delete(which), record)


def in_iceberg(world, folder, record):
    table = world[2].create_table("n.t", rows().schema)
    return in_a_lake("iceberg://lake/n.t", table.append, table.delete, record)


def ask(db, name):
    snapshot = db.submit(f"SELECT x, count(*) // {ROWS} FROM {name} GROUP BY x").wait_exact(120)
    return snapshot, Counter(dict(zip(*snapshot.values.to_pydict().values(), strict=True)))


@pytest.mark.parametrize("source", [on_a_disk, in_s3, in_delta, in_iceberg])
def test_a_fresh_answer_is_of_a_state_that_the_files_had(world, tmp_path, source):
    db, name, states, answers = world[0], source.__name__, [], []
    steps = source(world, tmp_path, lambda values: states.append((time.time(), Counter(values))))
    table, ending = db.add_table(name, next(steps)), threading.Event()

    def keep_asking():
        while not ending.is_set():
            sent = time.time()
            try:
                answers.append((sent, *ask(db, name)))
            except foresum.JobStopped as error:  # which is no answer
                assert ".parquet" in str(error)

    with ThreadPoolExecutor(2) as users:
        asking = [users.submit(keep_asking) for _ in range(2)]
        try:
            for _ in steps:
                time.sleep(0.5)
        finally:
            ending.set()
        [each.result() for each in asking]
    eventually(lambda: not table.refresh().info.stale)
    answers.append((time.time(), *ask(db, name)))
    assert answers[-1][2] == states[-1][1] and not answers[-1][1].stale
    for sent, snapshot, found in answers:
        # A state is over only once the step after the next one has begun.
        ends = [*(at for at, _ in states[2:]), float("inf"), float("inf")]
        had = [state for (_, state), end in zip(states, ends, strict=False) if end > sent - 30]
        assert snapshot.stale or found in had
    table.drop()


@pytest.mark.parametrize("place", ["disk", "s3"])
def test_a_table_that_keeps_gaining_files_answers_and_is_not_stale(world, tmp_path, place):
    def add(n):
        if place == "s3":
            return put(store, f"s3://logs/growing/{n % 5}/{n}.parquet", parquet(rows(n)))
        return write(tmp_path / f"{n % 5}/.draft", rows(n)).rename(tmp_path / f"{n % 5}/{n}.pq")

    def grow():
        for n in count(1):
            if ending.wait(0.2):
                return
            add(n)

    def has_grown():
        snapshot, found = ask(db, "growing")
        assert not snapshot.stale and set(found.values()) == {1}
        return len(found) > 20

    (db, store, _), ending = world, threading.Event()
    add(0)
    table = db.add_table("growing", "s3://logs/growing" if place == "s3" else tmp_path)
    with ThreadPoolExecutor(1) as writer:
        writing = writer.submit(grow)
        try:
            eventually(has_grown)
        finally:
            ending.set()
        writing.result()
    table.drop()
