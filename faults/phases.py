"""Kills nodes in each phase of a table's shards and of an exchange, and checks what follows.

A phase is known by its first new file on a worker's disk. That worker is then killed, with or
without its disk, or else all coordinators are. Answers must be DuckDB's at once, and again when
each segment has two copies. Once the table is dropped, nothing of it may stay on any worker.
"""

import glob
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random

import duckdb

import foresum
from faults.beside import PATIENCE, insist
from faults.cluster import Cluster, Node, wait_until
from faults.inject import killed
from faults.others import JOINS, route_of
from faults.record import ANSWER, MISS, STEPS, Asked, Fault, Record
from faults.schedule import recover

TABLE, FILES = "phased", 16
VICTIMS = "a worker", "a worker and its disk", "all coordinators"
PARCELS, SEGMENTS, PIECES = "staging/**/*", "packs/shard*", "held/**/*"
QUERIES = {
    "reach": "SELECT device, count(DISTINCT user_id), sum(price_micros), count(*) FROM {0} "
    "WHERE latency_ms % 7 <> campaign_id % 5 GROUP BY 1 ORDER BY 1",
    "users": "SELECT user_id, sum(latency_ms), count(*) FROM {0} GROUP BY 1 ORDER BY 1",
    "join": JOINS["a large join"],
}


class Trial:
    def __init__(
        self, cluster: Cluster, record: Record, db: foresum.Connection, victim: str, seed: int
    ) -> None:
        self._cluster, self._record, self._db, self._victim = cluster, record, db, victim
        self._folder, self._dice = cluster.folder / TABLE, Random(f"{seed} {victim}")

    def run(self, data: Path) -> None:
        chunks = self._dice.sample(sorted(data.glob("*.parquet")), 2 * FILES)
        self._folder.mkdir()
        self._link(chunks[:FILES])
        with self._striking("dealing", PARCELS, self._deal_again):
            self._add()
        with self._striking("writing segments", SEGMENTS):
            self._link(chunks[FILES:])
            self._db.table(TABLE).refresh()
        with self._striking("a read of shards", PIECES) as queries:
            queries += ["users", "reach"]
        with self._striking("an exchange", PIECES) as queries:
            queries += ["join"]
        with self._striking("a merge", SEGMENTS):
            for chunk in chunks[::2]:
                (self._folder / chunk.name).unlink()
            self._db.table(TABLE).refresh()
        holder = self._dice.choice([n for n in self._cluster.workers if _files([n], SEGMENTS)])
        with self._striking("a repair", SEGMENTS), killed([holder]):
            shutil.rmtree(holder.folder)
        self._db.table(TABLE).drop()
        shutil.rmtree(self._folder)
        left = partial(_files, self._cluster.workers, "packs/*.pack", PARCELS, PIECES)
        self._expect("nothing is left", lambda: not left(), lambda: str(list(left())[:5]))

    @contextmanager
    def _striking(
        self, phase: str, sign: str, again: Callable[[], None] = lambda: None
    ) -> Iterator[list[str]]:
        """The block sets the phase going, or lists queries that do.

        Those are asked each second until the phase is met, as a job may end before its submit does.
        `again` is called as often, for another phase that can pass unseen.
        """
        workers, jobs, queries = self._cluster.workers, list[foresum.Job](), list[str]()
        old, new = _files(workers, sign), {}

        def has_begun() -> bool:
            new.update(each for each in _files(workers, sign).items() if each[0] not in old)
            return bool(new)

        def provoke() -> bool:
            again()
            jobs.extend(self._submit(*queries))
            return wait_until(has_begun, 1, 0.002)

        yield queries
        is_met = wait_until(provoke, PATIENCE / 3, 0)
        nodes = [next(iter(new.values()), workers[0])]
        nodes = nodes if "worker" in self._victim else self._cluster.coordinators
        time.sleep(self._dice.choice([0, 0, 0.02, 0.1]))
        began = time.monotonic()
        with killed(nodes):
            if "disk" in self._victim:
                shutil.rmtree(nodes[0].folder)
        kind = f"kill {self._victim} in {phase}" if is_met else MISS + phase
        self._record.add(Fault(kind, [node.name for node in nodes], began, time.monotonic(), ""))
        self._check(kind, jobs + self._submit("reach", "users"))
        recover(self._cluster, self._record)
        self._expect(f"shards heal after {kind}", self._is_healed, lambda: str(self._copies()))
        self._check(kind, jobs := self._submit("reach"))
        paths = set(insist(jobs[0].story)["access"].to_pylist())
        log = "; ".join(event.text for event in insist(jobs[0].log))
        self._note("a read of healed shards", paths == {"layout"}, f"{kind}: {log}")
        if STEPS[step := "read shards through cells"] in log:
            self._note(step, True, kind)

    def _add(self) -> None:
        self._db.add_table(TABLE, self._folder, seed=1, pinned=True)
        wait_until(partial(self._packs, "samples"), PATIENCE)

    def _deal_again(self) -> None:
        """Parcels go once the shards are stored, so a quick build leaves no sign of its dealing."""
        if self._packs("shards"):
            self._db.table(TABLE).drop()
            self._add()

    def _link(self, chunks: list[Path]) -> None:
        for chunk in chunks:
            (self._folder / chunk.name).symlink_to(chunk)

    def _packs(self, kind: str) -> int:
        """Counts the packs of a synopsis, if it covers every file."""
        rows = insist(partial(self._db.system, "synopses"))
        files = len(list(self._folder.iterdir()))
        return sum(row["packs"] for row in rows if (row["kind"], row["chunks"]) == (kind, files))

    def _copies(self) -> Counter[int]:
        """Counts the segments by their number of copies."""
        names = Counter(path.name for path, _ in _files(self._cluster.workers, SEGMENTS))
        return Counter(names.values())

    def _is_healed(self) -> bool:
        is_built = insist(partial(self._db.table, TABLE)).info.samples == "stored"
        copies = self._copies()
        return is_built and self._packs("shards") == copies.total() and min(copies, default=0) >= 2

    def _submit(self, *names: str) -> list[foresum.Job]:
        texts = (QUERIES[name].format(TABLE) for name in names)
        return [insist(partial(self._db.submit, sql, reuse=False)) for sql in texts]

    def _check(self, when: str, jobs: list[foresum.Job]) -> None:
        duck = duckdb.connect(config={"threads": 1, "async_threads": 0})
        duck.read_parquet(f"{self._folder}/*.parquet").create_view(TABLE)
        for job in jobs:
            rows = job.result(PATIENCE, allow_stale=True).to_pylist()
            is_right = [tuple(row.values()) for row in rows] == duck.sql(job.request.sql).fetchall()
            outcome = "right" if is_right else "wrong"
            self._record.add(Asked("Python", ANSWER, outcome, f"{when}: {job.request.sql}"))
            if job.request.sql == QUERIES["join"].format(TABLE):
                self._record.add(route_of(job))

    def _expect(self, what: str, holds: Callable[[], bool], state: Callable[[], str]) -> None:
        self._note(what, wait_until(holds, PATIENCE, 0.25), state())

    def _note(self, what: str, holds: bool, detail: str) -> None:
        self._record.add(Asked("Python", what, "right" if holds else "failed", detail))


def _files(nodes: list[Node], *patterns: str) -> dict[tuple[Path, int], Node]:
    """Gives the node of each such file, by its path and inode."""
    found = {}
    for node in nodes:
        matching = partial(glob.iglob, root_dir=node.folder, recursive=True, include_hidden=True)
        for pattern in patterns:
            for name in matching(pattern):
                with suppress(FileNotFoundError):  # One that goes must not hide the others.
                    if (path := node.folder / name).is_file():
                        found[path, path.stat().st_ino] = node
    return found
