"""Keeps jobs running on a cluster, and records every exchange. It judges nothing.

An *analyst* submits a job, follows it to its end, and starts the next. Most use the Python client.
Every fourth uses raw HTTP, hangs up on its first tries at a submit, and repeats them elsewhere.
As analysts are soon all held by long jobs, a few *browsers* ask only what a rollup may serve. A
*prober* keeps asking one coordinator about the snapshots that others have just received, and about
old ones. When the faults are over, every version of every job is read back from every coordinator.

Meanwhile tables are written, and the files of one change: see `faults.writers` and
`faults.changes`. `faults.auditing` adds calls for the audit log.

Each submit has a seed of its own, by which a job that was made twice is recognised. Only one
that allows reuse is sent twice by the Python client, on purpose, so that there is a job to copy.
"""

import itertools
import random
import re
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Any

import foresum
from faults import auditing, changes
from faults.beside import PATIENCE
from faults.queries import LIGHT, QUERIES, SCOUTED, SLICED, USUAL
from faults.raw import Access, Coordinator, Failure
from faults.record import EXCUSED, GLANCE_ROWS, STEPS, Call, Record
from faults.writers import WRITERS, Writer

BROWSERS = 4


class Load:
    def __init__(
        self,
        access: Access,
        record: Record,
        tables: list[str],
        seed: int,
        files: Path | None = None,
        changers: Sequence[changes.Changer] = (),
    ) -> None:
        """`files` is where writers may put files for the workers to read."""
        self.published = threading.Event()
        """Set whenever a client receives a version that none had seen."""
        self.open_jobs: dict[str, str] = {}
        """The query of each job that an analyst is following."""
        self.errors = [0.005, 0.02, 0.1]
        """Each job's target is one of these."""
        self.queries = list(USUAL)
        self.aims_at_moves = False
        """Whether a followed table loses a file only once a long job has an early snapshot."""
        self.moved = threading.Event()
        """Set once such a job has gone on with another version of its table."""
        self._explored: list[str] = []
        self._long_queries = ["margins", "premium", "reach", "slow_extremes"]
        self._access, self._record, self._changers, self._seed = access, record, changers, seed
        self._tables = [*tables, changes.PINNED] if changers else tables
        self._coordinators = access.coordinators()
        self._writers = [Writer(access, record, n, seed, files) for n in range(WRITERS)]
        self._seeds = itertools.count(secrets.randbits(30) << 20)
        self._submitted: set[int] = set()
        self._newest: dict[str, int] = {}
        self._news: list[tuple[str, int]] = []
        self._ending = threading.Event()
        self._over = threading.Event()

    def widen(self, waves: bool, joins: bool) -> None:
        """Adds the jobs that have early answers or scouts, if the shards are set to give waves."""
        if waves:
            self.errors += [0.3, 0.3]
            self._explored = [*SCOUTED, *(SLICED if joins else ())]
            self.queries += self._explored
            self._long_queries += self._explored

    @contextmanager
    def running(self, jobs: int) -> Iterator[None]:
        """The faults belong inside the block. Leaving it finishes the jobs and reads them back."""
        threads = (
            jobs + BROWSERS + 2 * len(self._coordinators) + 2 * WRITERS + len(self._changers) + 4
        )
        with ThreadPoolExecutor(threads) as pool:
            analysts = [pool.submit(self._analyse, number, self.queries) for number in range(jobs)]
            analysts += [pool.submit(self._analyse, jobs + n, LIGHT, 1.5) for n in range(BROWSERS)]
            probers = [pool.submit(self._probe, *p) for p in enumerate(2 * self._coordinators)]
            analysts += [pool.submit(writer.write, self._ending) for writer in self._writers]
            probers += [pool.submit(writer.watch, self._over) for writer in self._writers]
            witnessing = self._coordinators, self._record, self._news, self._over, self._seed
            probers.append(pool.submit(auditing.witness, *witnessing))
            analysts += [pool.submit(self._change, changer) for changer in self._changers]
            analysts += [pool.submit(self._explore)] if self._explored else []
            if self._changers and jobs:
                analysts += [pool.submit(self._ask_followed), pool.submit(self._scan_followed)]
            try:
                yield
                self._ending.set()
                deadline = time.monotonic() + PATIENCE
                while time.monotonic() < deadline and not all(a.done() for a in analysts):
                    time.sleep(0.1)
            finally:
                self._ending.set()
                self._over.set()
        for future in analysts + probers:
            future.result()
        self.read_back(deadline)

    @contextmanager
    def _call(self, op: Any, client: str, via: str, **fields: Any) -> Iterator[Call]:
        call = Call(op, client, via, time.monotonic(), **fields)
        with self._record.timing(call):
            yield call

    def _saw(self, call: Call, snapshot: foresum.Snapshot | dict[str, Any]) -> None:
        call.received = time.monotonic()
        call.version = snapshot["version"] if isinstance(snapshot, dict) else snapshot.version
        if call.version > self._newest.get(call.job, 0):
            self._newest[call.job] = call.version
            self._news.append((call.job, call.version))
            self.published.set()
        if isinstance(snapshot, dict):
            call.glance = self._record.keep_json(snapshot)
        else:
            call.glance, call.whole = self._record.keep_snapshot(snapshot)

    def _analyse(self, number: int, queries: list[str], longest_rest: float = 0.0) -> None:
        name = f"analyst-{number}"
        dice = random.Random(f"{self._seed} {name}")
        with self._access.connect(f"user-{number % 5}") as db:
            while not self._ending.wait(dice.uniform(0, longest_rest)):
                query = dice.choice(queries)
                options = self._options(query, dice.choice(self._tables), dice)
                if number % 4 == 3:
                    self._run_raw(name, query, options, random.Random(dice.random()))
                else:
                    self._run_python(name, query, options, db)

    def _change(self, changer: changes.Changer) -> None:
        dice = random.Random(self._seed)
        with self._access.connect() as db:
            ask = partial(self.ask, "changer", db, dice, changer.table)
            is_aimed = self.aims_at_moves and changer.table != changes.PINNED
            aim = partial(self._under_way, db, dice, changer.table) if is_aimed else nullcontext
            changer.change(db, ask, self._ending, aim)

    @contextmanager
    def _under_way(self, db: foresum.Connection, dice: random.Random, table: str) -> Iterator[None]:
        """The block runs as soon as a new job has published, and the job is then followed."""
        query, job, first = "hashed", None, None
        options = self._options(query, table, dice) | {"reuse": False}
        with self._call("submit", "mover", "python", request=options | {"query": query}) as submit:
            job = db.submit(**options)
            submit.job, submit.submitted = job.id, job.submitted
        with suppress(foresum.Error):
            first = next(job.snapshots(timeout=30)) if job else None
        yield
        if job:
            self._follow_by_python("mover", query, job)
            with suppress(foresum.Error):
                if first and job.snapshot().moves > first.moves:
                    self.moved.set()

    def ask(
        self, client: str, db: foresum.Connection, dice: random.Random, table: str, query: str
    ) -> None:
        """Runs one job to its end."""
        self._run_python(client, query, self._options(query, table, dice), db)

    def _explore(self) -> None:
        """Takes the queries of `widen` in turn, each at least twice, on tables that have shards."""
        dice = random.Random(f"{self._seed} explorer")
        with self._access.connect() as db:
            for number, query in enumerate(itertools.cycle(self._explored)):
                if self._ending.is_set() and number >= 2 * len(self._explored):
                    return
                self.ask("explorer", db, dice, dice.choice(["shared", "local"]), query)

    def _ask_followed(self) -> None:
        """The same few questions again and again, so that reuse meets the changes too."""
        dice = random.Random(f"{self._seed} follower")
        with self._access.connect() as db:
            while not self._ending.wait(dice.uniform(0, 1)):
                query = dice.choice(["countries", "one_week"])
                options = self._options(query, dice.choice([changes.SHARED, changes.OWN]), dice)
                self._run_python("follower", query, options | {"reuse": True}, db, pause=2)

    def _scan_followed(self) -> None:
        """Jobs that publish early and then scan, so that files go from under them."""
        dice = random.Random(f"{self._seed} scanner")
        with self._access.connect() as db:
            while not self._ending.is_set():
                query = dice.choice(self._long_queries)
                options = self._options(query, dice.choice([changes.SHARED, changes.OWN]), dice)
                self._run_python("scanner", query, options, db)

    def _options(self, query: str, table: str, dice: random.Random) -> dict[str, Any]:
        self._submitted.add(seed := next(self._seeds))
        return {
            "sql": QUERIES[query].sql(table),
            "error": dice.choice(self.errors),
            "order": dice.choice(["significance", "significance", "random"]),
            "reuse": dice.random() < 0.1,
            "seed": seed,
        }

    def _run_python(
        self,
        name: str,
        query: str,
        options: dict[str, Any],
        db: foresum.Connection,
        pause: float = 0.0,
    ) -> None:
        """A query that may reuse is sent twice, with a `pause` between."""
        jobs, request = [], options | {"query": query}
        for turn in range(2 if options["reuse"] else 1):
            time.sleep(turn * pause)
            with self._call("submit", name, "python", request=request) as submit:
                jobs.append(db.submit(**options))
                submit.job, submit.submitted = jobs[-1].id, jobs[-1].submitted
        if not jobs:
            time.sleep(0.5)
        for job in reversed(jobs):
            self._follow_by_python(name, query, job)

    def _follow_by_python(self, name: str, query: str, job: foresum.Job) -> None:
        def follow(after: int, end: Call) -> Iterator[foresum.Snapshot]:
            try:
                yield from job.snapshots(after, timeout=30)
                end.state = "ended"
            except foresum.JobStopped:
                end.state = "failed"
                raise
            if job.progress.state != "cancelled" or job.progress.version:
                with self._call("newest", name, "python", job=job.id) as call:
                    self._saw(call, job.snapshot())

        self._follow(name, query, job.id, follow)

    def _run_raw(self, name: str, query: str, options: dict[str, Any], dice: random.Random) -> None:
        job = f"raw-{options['seed']}"
        request = options | {"query": query}
        for timeout in itertools.chain([0.002, 0.01], itertools.repeat(3)):
            node = dice.choice(self._coordinators)
            with self._call("submit", name, node.url, job=job, request=request) as submit:
                node.call("PUT", f"/v1/jobs/{job}", options, timeout)
            if submit.error not in EXCUSED or self._over.wait(timeout / 20):
                break
        if submit.error:
            time.sleep(0.5)
            return

        def follow(after: int, end: Call) -> Iterator[dict[str, Any]]:
            node = dice.choice(self._coordinators)
            end.via = node.url
            path = f"/v1/jobs/{job}/snapshots?after={after}&limit={GLANCE_ROWS}"
            for event, data in node.events(path):
                if event == "snapshot":
                    yield data
                elif event == "failure":
                    raise Failure(data["error"], data["message"])
                elif event == "end":
                    end.state = data["state"]
                elif self._over.is_set():
                    return

        self._follow(name, query, job, follow)

    def _follow(
        self, name: str, query: str, job: str, follow: Callable[[int, Call], Iterator[Any]]
    ) -> None:
        """Opens the job's stream again and again, from the last version seen, until it ends."""
        self.open_jobs[job] = query
        after = 0
        while not self._over.is_set():
            with self._call("end", name, "python", job=job, asked=after) as end:
                for snapshot in follow(after, end):
                    with self._call("stream", name, end.via, job=job, asked=after) as call:
                        self._saw(call, snapshot)
                    after = call.version or after
            if end.state or end.error == "NotFound":
                break
            time.sleep(0.2)
        del self.open_jobs[job]

    def _probe(self, number: int, node: Coordinator) -> None:
        name = f"prober-{number}"
        dice = random.Random(f"{self._seed} {name}")
        while not self._over.wait(dice.uniform(0.02, 0.2)):
            if not self._news:
                continue
            job, version = dice.choice(self._news[-dice.choice([1, 1, 10, 100, 100_000]) :])
            op = dice.choice(["newest", "newest", "status", "read"])
            self._ask(op, name, node, job, version if op == "read" else None)

    def _ask(
        self, op: str, name: str, node: Coordinator, job: str, asked: int | None = None
    ) -> Call:
        last = self._over.is_set() and name == "reader"
        timeout = 20 if last else 3
        with self._call(op, name, node.url, job=job, asked=asked, last=last) as call:
            if op in ("status", "cancel"):
                method, tail = ("GET", "") if op == "status" else ("POST", "/cancel")
                progress = node.call(method, f"/v1/jobs/{job}{tail}", timeout=timeout)["progress"]
                call.version, call.state = progress["version"], progress["state"]
                call.message = progress["message"]
            else:
                path = f"/v1/jobs/{job}/snapshots/{asked or 'newest'}?limit={GLANCE_ROWS}"
                self._saw(call, node.call("GET", path, timeout=timeout))
        return call

    def cancel_some(self, over: threading.Event) -> None:
        """Of the jobs that analysts follow, and of those that have just published."""
        dice = random.Random(f"{self._seed} canceller")
        while not over.wait(dice.uniform(0, 2)):
            recent = [job for job, _ in self._news[-1:]]
            if jobs := dice.choice([list(self.open_jobs.copy()), recent]):
                self._ask("cancel", "canceller", dice.choice(self._coordinators), dice.choice(jobs))

    def read_back(self, deadline: float) -> None:
        """It may be called again, after a restore."""
        nodes = self._coordinators
        while time.monotonic() < deadline and not all(node.is_fit() for node in nodes):
            time.sleep(0.5)
        auditing.read_back(nodes, self._record)
        for writer in self._writers:
            writer.read_back()
        jobs = set(self._newest)
        for node in nodes:
            with self._call("list", "reader", node.url, last=True) as call:
                listed = node.call("GET", "/v1/jobs?limit=100000", timeout=30)
                seeds = {job["id"]: job["request"]["seed"] for job in listed}
                call.jobs = {job: seed for job, seed in seeds.items() if seed in self._submitted}
            jobs |= set(call.jobs)
        with self._access.connect() as db, ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda job: self._read_job(db, job, deadline), sorted(jobs)))
        self._newest.clear()

    def _read_job(self, db: foresum.Connection, job: str, deadline: float) -> None:
        # A submit that got no reply may have made a job that no analyst waited for.
        while True:
            status = self._ask("status", "reader", self._coordinators[0], job)
            if status.state != "running" or time.monotonic() > deadline:
                break
            time.sleep(1)
        for version in range(1, max(status.version or 0, self._newest.get(job, 0)) + 1):
            with self._call("read", "reader", "python", job=job, asked=version, last=True) as call:
                self._saw(call, db.job(job).snapshot(version))
            for node in self._coordinators:
                self._ask("read", "reader", node, job, version)
        with self._call("story", "reader", "python", job=job, last=True) as call:
            call.paths = Counter(db.job(job).story()["access"].to_pylist())
            log = "\n".join(event.text for event in db.job(job).log())
            call.steps = [step for step, words in STEPS.items() if re.search(words, log)]
