"""Sources that change as users change them, and the states that they pass through.

A state is the values of the files, each of which has one value in all its rows. A source is a
generator, which makes its files, gives their address, and then takes one step at a time.
"""

import itertools
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from pyarrow import fs
from pyiceberg.catalog import Catalog

from benchmarks.rig.seaweed import put
from faults.sandbox import command

FILES, ROWS = 24, 100
PAGE = 1000
"""S3 lists so many objects at a time."""
Steps = Iterator[str | None]


@dataclass
class World:
    folder: Path
    own: Path
    """A worker's own folder."""
    store: fs.S3FileSystem
    catalog: Catalog
    can_mount: bool


@dataclass
class Span:
    """The files cannot have been in this state outside these times."""

    values: Counter[int]
    began: float
    ended: float = inf


class History:
    def __init__(self) -> None:
        self.spans: list[Span] = []
        self.unmounted: list[Span] = []

    @contextmanager
    def becoming(self, values: Iterable[int]) -> Iterator[None]:
        self.spans.append(Span(Counter(values), time.monotonic()))
        yield
        for span in self.spans[-2:-1]:
            span.ended = time.monotonic()

    def had(self, values: Counter[int], since: float, until: float) -> bool:
        return any(s.began <= until and since <= s.ended and s.values == values for s in self.spans)

    def nearest(self, values: Counter[int]) -> str:
        span = min(self.spans[::-1], key=lambda s: len((s.values - values) + (values - s.values)))
        more, less = dict(values - span.values), dict(span.values - values)
        return f"that of {span.began:.1f} to {span.ended:.1f}, with {more} and without {less}"


def rows(*values: int) -> pa.Table:
    return pa.table({"x": pa.array([value for value in values for _ in range(ROWS)], pa.int64())})


def parquet(value: int) -> bytes:
    """All are of one size."""
    pq.write_table(rows(value), sink := pa.BufferOutputStream(), compression="none")
    return sink.getvalue().to_pybytes()


def _write(path: Path, value: int) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(parquet(value))
    return path


def _in_folders(
    world: World, history: History, dice: random.Random, root: Path, source: str
) -> Steps:
    """Files move to new folders, twice in a row, are rewritten in place, and lose their mount.

    One that has just moved is overwritten, and not emptied first. A new file with no footer has no
    rows, so the files would really be in a state without it, which could hide one that was missed.
    """
    values, mount, disk = itertools.count(FILES), root / "mount", root.with_name("disk")
    files = {_write(root / f"{n % 3}/{n}/a.parquet", n): n for n in range(8, FILES)}
    still = {_write(root / f"still/{n}.parquet", n): n for n in range(4, 8)}
    for n in range(4):
        _write(disk / f"{n}.parquet", n)
    mount.mkdir()

    def present() -> list[int]:
        return [*range(4), *still.values(), *files.values()]

    def attach() -> object:
        return command("mount", "--bind", disk, mount) if world.can_mount else disk.rename(mount)

    def detach() -> object:
        if world.can_mount:
            return command("umount", "--lazy", mount)
        mount.rename(disk)
        return mount.mkdir()

    with history.becoming(range(FILES)):
        attach()
    yield source
    for step in itertools.count():
        for path in dice.sample(sorted(files), 4):
            for _ in range(2):
                (new := root / f"{dice.randrange(3)}/{next(values)}").mkdir()
                files[new / path.name] = files.pop(path)
                path, old = path.rename(new / path.name), path
                old.parent.rmdir() if dice.random() < 0.9 else None
                time.sleep(dice.random() / 30)
        files[path] = next(values)
        with history.becoming(present()), path.open("r+b", buffering=0) as file:
            file.write(parquet(files[path]))
        still[path := dice.choice(sorted(still))] = next(values)
        with history.becoming(present()):
            _write(path, still[path])
        if step % 40 == 6:
            history.unmounted.append(away := Span(Counter(), time.monotonic()))
            detach()
            time.sleep(dice.uniform(2, 6))
            attach()
            away.ended = time.monotonic()
        yield None


def on_a_disk(world: World, history: History, dice: random.Random) -> Steps:
    root = world.folder / "shared/t"
    return _in_folders(world, history, dice, root, str(root))


def on_a_worker(world: World, history: History, dice: random.Random) -> Steps:
    return _in_folders(world, history, dice, world.own / "own/t", "workers:own/t")


def in_s3(world: World, history: History, dice: random.Random) -> Steps:
    """Objects are rewritten, and move between two pages of the listing, by a copy and a delete."""
    store, values = world.store, itertools.count(FILES)
    files = {f"logs/t/{dice.choice('az')}/{n}.parquet": n for n in range(FILES)}
    with history.becoming(range(FILES)), ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: put(store, f"logs/t/m/_{n}", b"marker"), range(PAGE)))
        list(pool.map(lambda key: put(store, key, parquet(files[key])), files))
    yield "s3://logs/t"
    while True:
        for old in dice.sample(sorted(files), 2):
            new = f"logs/t/{dice.choice('az')}/{next(values)}.parquet"
            files[new] = files[old]
            with history.becoming(files.values()):
                store.copy_file(old, new)
            del files[old]
            with history.becoming(files.values()):
                store.delete_file(old)
        files[new] = next(values)
        with history.becoming(files.values()):
            put(store, new, parquet(files[new]))
        yield None


def _in_a_lake(
    history: History,
    source: str,
    append: Callable[[pa.Table], object],
    delete: Callable[[str], object],
    tidy: Callable[[list[int]], object],
) -> Steps:
    """A delete rewrites a file, or removes it."""
    values: list[int] = []
    for step in itertools.count():
        with history.becoming(values := [*values, 2 * step, 2 * step + 1]):
            append(rows(*values[-2:]))
        yield source
        gone, *values = values
        with history.becoming(values):
            delete(f"x = {gone}")
        if step % 4 == 3:
            tidy(values)
        yield None


def _in_delta(history: History, source: str) -> Steps:
    def tidy(_: object) -> None:
        DeltaTable(source).optimize.compact()
        DeltaTable(source).vacuum(0, dry_run=False, enforce_retention_duration=False)

    append = partial(write_deltalake, source, mode="append")
    return _in_a_lake(history, source, append, lambda which: DeltaTable(source).delete(which), tidy)


def in_delta(world: World, history: History, dice: random.Random) -> Steps:
    return _in_delta(history, str(world.folder / "delta"))


def in_delta_in_s3(world: World, history: History, dice: random.Random) -> Steps:
    return _in_delta(history, "s3://logs/delta")


def in_iceberg(world: World, history: History, dice: random.Random) -> Steps:
    def tidy(values: list[int]) -> None:
        table.overwrite(rows(*values))

    table: Any = world.catalog.create_table("n.t", rows().schema)
    return _in_a_lake(history, "iceberg://lake/n.t", table.append, table.delete, tidy)


def _growing(history: History, source: str, add: Callable[[int], object]) -> Steps:
    for n in itertools.count():
        with history.becoming(range(n + 1)):
            add(n)
        yield source


def growing_on_a_disk(world: World, history: History, dice: random.Random) -> Steps:
    def add(n: int) -> None:
        _write(root / f"{n % 5}/.draft", n).rename(root / f"{n % 5}/{n}.parquet")

    root = world.folder / "growing"
    return _growing(history, str(root), add)


def growing_in_s3(world: World, history: History, dice: random.Random) -> Steps:
    def add(n: int) -> None:
        put(world.store, f"logs/growing/{n % 5}/{n}.parquet", parquet(n))

    return _growing(history, "s3://logs/growing", add)


GROWING = [growing_on_a_disk, growing_in_s3]
NEVER_STALE = [in_delta, in_delta_in_s3, in_iceberg, *GROWING]
"""With no fault on. The others' files also move, or are unmounted."""
SOURCES = [on_a_disk, on_a_worker, in_s3, *NEVER_STALE]
