"""Aims faults at each step of a commit, and holds what clients were told against what is there.

In a round, one write of each kind waits at each of its steps. One fault then strikes them all. Some
are cancelled, and some go on while it lasts. A write that succeeded must be there at once, and one
that failed never. One whose outcome its client was not told must in the end be whole or absent.
"""

import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial
from itertools import count
from pathlib import Path
from random import Random
from typing import Literal, NamedTuple

import psutil
import psycopg
from pyarrow import fs

import foresum
from benchmarks.rig.seaweed import environment, seaweed
from faults import sandbox
from faults.beside import PATIENCE, insist
from faults.cluster import Cluster, Node, send, wait_until
from faults.inject import isolated, killed, paused
from faults.record import ANSWER, MISS, Asked, Fault, Record
from faults.schedule import recover
from faults.told import STEPS, Write

BUCKET = "logs/copies"
SETTINGS = "planners = 1\nlimits.uploaded_tables = 10000\nlimits.uploaded_tables_per_user = 10000\n"


class Relay:
    """The way to S3. While it is down, it hangs up in place of passing anything on."""

    def __init__(self, target: int, host: str) -> None:
        self._target, self._listener, self._is_down = target, socket.create_server((host, 0)), False
        self.environment = environment(self._listener.getsockname()[1], host)
        threading.Thread(target=self._serve, daemon=True).start()

    @contextmanager
    def down(self) -> Iterator[None]:
        self._is_down = True
        yield
        self._is_down = False

    def _serve(self) -> None:
        while True:
            ends = self._listener.accept()[0], socket.create_connection(("127.0.0.1", self._target))
            for way in ends, ends[::-1]:
                threading.Thread(target=self._pass_on, args=way, daemon=True).start()

    def _pass_on(self, source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            while (data := source.recv(1 << 16)) and not self._is_down:
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@contextmanager
def relayed_s3(out: Path, sandboxed: bool) -> Iterator[tuple[fs.FileSystem, Relay]]:
    (out / "s3").mkdir(parents=True)
    os.environ.pop("AWS_SESSION_TOKEN", None)
    with seaweed(out / "s3") as (port, store):
        yield store, Relay(port, sandbox.CLIENTS if sandboxed else "127.0.0.1")


class Blow(NamedTuple):
    strike: Callable[["Rounds"], AbstractContextManager[object]]
    seconds: float = 1
    needs_root: bool = False


def _etcd(node: Node) -> list[int]:
    return [pid for pid in node.pids() if psutil.Process(pid).name() == "etcd"]


def _kill_gateways(rounds: "Rounds") -> AbstractContextManager[None]:
    send(rounds.first.gateways(), signal.SIGKILL)
    return nullcontext()


CANCEL, HANG_UP = "cancel", "hang up"
BLOWS = {
    CANCEL: Blow(lambda _: nullcontext()),
    HANG_UP: Blow(lambda _: nullcontext()),
    "kill the gateways": Blow(_kill_gateways),
    "kill the coordinator": Blow(lambda r: killed([r.first]), 4),
    "kill the other coordinators": Blow(lambda r: killed(r.cluster.coordinators[1:]), 18),
    "kill all nodes": Blow(lambda r: killed(r.cluster.nodes)),
    "kill the workers": Blow(lambda r: killed(r.cluster.workers), 12),
    "pause the coordinator": Blow(lambda r: paused(r.first.pids()), 12),
    "pause its ledger": Blow(lambda r: paused(_etcd(r.first)), 18),
    "pause a worker": Blow(lambda r: paused(r.cluster.workers[0].pids()), 18),
    "S3 is down": Blow(lambda r: r.relay.down(), 12),
    "cut off the coordinator": Blow(
        lambda r: isolated(r.cluster, [r.first], clients=False), 18, True
    ),
    "fill the outputs' disk": Blow(lambda r: sandbox.full(r.outputs), 4, True),
    "fill the coordinator's disk": Blow(lambda r: sandbox.full(r.first.disk), 8, True),
}
"""The long ones outlast a gateway's patience, and the wait before a job gets another owner."""


class Rounds:
    def __init__(
        self, cluster: Cluster, record: Record, store: fs.FileSystem, relay: Relay, seed: int
    ) -> None:
        self.cluster, self.relay, self.first = cluster, relay, cluster.coordinators[0]
        self._record, self._store, self._dice = record, store, Random(seed)
        self.outputs, self._marks = cluster.folder / "copies", cluster.folder / "waypoints"
        self._numbers, self._writes = count(), dict[Write, str]()
        self.is_planted = False
        """Whether late cancels are granted, so that a round can wait until they have been."""
        for folder in self.outputs, self._marks:
            folder.mkdir()
        if cluster.sandboxed:
            sandbox.add_disk(self.outputs)

    def play(self, db: foresum.Connection, kind: str) -> None:
        writes = self._aimed(db)
        # Executors are few, so those that wait in one are the last to be sent.
        writes.sort(key=lambda write: write.step == "before stage")
        threads = [self._send(write) for write in writes]
        began = time.monotonic()
        for write in writes:
            self._sign(write).unlink(missing_ok=True)
        wait_until(lambda: all(self._sign(write).exists() for write in writes), PATIENCE / 3)
        for write in (write for write in writes if not self._sign(write).exists()):
            missed = f"{MISS}{write.step} of {write.kind} ({write.message}), for `{kind}`,"
            self._record.add(Fault(missed, [], began, began))
        self._strike(kind, writes)
        self._record.add(Fault(kind, [self.first.name], began, time.monotonic()))
        recover(self.cluster, self._record)
        for write, thread in zip(writes, threads, strict=True):
            thread.join(max(0.0, began + PATIENCE - time.monotonic()))
            if write.told != "unknown":
                write.look(db)
            self._writes[write] = kind
        self._await("every job ends", partial(_running, db))

    def judge(self, db: foresum.Connection) -> None:
        self._await("no staging is left", self._staged)
        for write, fault in self._writes.items():
            write.look(db)
            what = f"{write.name}, {write.kind}, met `{fault}` {write.step}, and "
            is_evasive = fault == CANCEL and write.is_evasive()
            lie = write.lie() or f"was left in doubt ({write.message})" * is_evasive
            outcome: Literal["wrong", "right"] = "wrong" if lie else "right"
            self._record.add(Asked(write.client, ANSWER, outcome, what + (lie or write.message)))
            self._record.add(Asked(write.client, f"{write.kind}: {write.told}", "right"))

    def _aimed(self, db: foresum.Connection) -> list[Write]:
        return [self._write(db, of, step) for of, steps in STEPS.items() for step in steps]

    def _write(self, db: foresum.Connection, kind: str, step: str) -> Write:
        name = f"aimed_{next(self._numbers)}"
        places = {
            "a COPY to a folder": (fs.LocalFileSystem(), f"{self.outputs}/{name}"),
            "a COPY to S3": (self._store, f"{BUCKET}/{name}"),
        }
        is_python = kind in ("a job's table", "an upload")
        is_python |= kind in places and self._dice.random() < 0.4
        write = Write(name, kind, step, "Python" if is_python else "Postgres", places.get(kind))
        if write.old:
            insist(partial(db.upload, name, {"n": [-1], "k": [-1]}, replace=True))
        return write

    def _sign(self, write: Write) -> Path:
        return self._marks / f"{write.name}.reached"

    def _send(self, write: Write) -> threading.Thread:
        (self._marks / write.name).write_text(write.step)
        thread = write.start(self.cluster.access, self._dice.random() < 0.5)
        wait_until(lambda: self._sign(write).exists() or not thread.is_alive(), PATIENCE / 3, 0.01)
        return thread

    def _strike(self, kind: str, writes: list[Write]) -> None:
        def some(share: float) -> list[Write]:
            return [write for write in writes if self._dice.random() < share]

        blow, is_gentle = BLOWS[kind], kind in (CANCEL, HANG_UP)
        for write in writes:
            write.was_waiting = write.told == "nothing"
        with ThreadPoolExecutor(len(writes)) as threads:
            sent = {
                write: threads.submit(_quietly, write.hang_up if kind == HANG_UP else write.cancel)
                for write in (writes if is_gentle else some(0.2))
            }
            if is_gentle:  # or a slow one finds its write gone. Python's may await the release.
                wait(each for write, each in sent.items() if write.client == "Postgres")
            if kind == CANCEL and self.is_planted:
                wait_until(lambda: all(w.told != "nothing" for w in _late(writes)), PATIENCE / 3)
            time.sleep(1)
            with blow.strike(self):
                for write in [] if is_gentle else some(0.2):
                    threads.submit(_quietly, write.cancel)
                self._release(some(0 if is_gentle else 0.7))
                time.sleep(blow.seconds)
            self._release(writes)

    def _release(self, writes: list[Write]) -> None:
        for write in writes:
            (self._marks / write.name).unlink(missing_ok=True)

    def _await(self, what: str, left: Callable[[], list[str]]) -> None:
        is_done = wait_until(lambda: not left(), PATIENCE, 0.5)
        self._record.add(Asked("Python", what, "right" if is_done else "failed", str(left())))

    def _staged(self) -> list[str]:
        found = self._store.get_file_info(fs.FileSelector(BUCKET, True, True))
        objects = [each.path for each in found if each.is_file and "/.foresum-" in each.path]
        return objects + list(map(str, self.outputs.glob(".*")))


def _late(writes: list[Write]) -> list[Write]:
    """Those that have taken effect, and that their clients can still ask to cancel."""
    late = (write for write in writes if write.step in ("after store", "after place"))
    return [write for write in late if write.place or write.client == "Postgres"]


def _running(db: foresum.Connection) -> list[str]:
    jobs = insist(partial(db.jobs, limit=1000))
    return [f"{job.id}: {job.progress.message}" for job in jobs if job.progress.state == "running"]


def _quietly(call: Callable[[], object]) -> None:
    with suppress(foresum.Error, psycopg.Error, OSError):
        call()
