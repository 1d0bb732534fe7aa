"""A cluster of real processes, started by the commands that an operator would use.

In a sandbox each node has its own address and disk, and the cluster uses TLS and tokens. Otherwise
it runs on loopback. A node is a session of processes, so orphans stay in sight. The same chunks
make three tables: `shared` on one path, `local` with two copies of each on workers' own disks, and
`plain`, which is as `shared` but has no rollups, so that its jobs are long and have early answers.
"""

import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from faults import frozen, sandbox
from faults.crashes import crashes
from faults.raw import Access, Failure
from faults.record import Mishap, Record
from foresum.cluster.processes import Session

FORESUM = [sys.executable, "-m", "foresum"]
TABLES = ["shared", "local", "plain"]


def wait_until(condition: Callable[[], object], seconds: float, every: float = 0.05) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True


@dataclass(eq=False)
class Node:
    name: str
    host: str
    disk: Path
    log: Path
    words: list[str]
    environment: dict[str, str]
    _starts: list[subprocess.Popen[bytes]] = field(default_factory=list)
    _sessions: list[Session] = field(default_factory=list)
    _expected: dict[subprocess.Popen[bytes], set[int]] = field(default_factory=dict)

    @property
    def folder(self) -> Path:
        return self.disk / "state"

    @property
    def stacks(self) -> Path:
        return self.log.with_suffix(".stacks")

    @property
    def pid(self) -> int:
        return self._starts[-1].pid

    def is_running(self) -> bool:
        return self._starts[-1].poll() is None

    def expect_exit(self, code: int = -signal.SIGKILL) -> None:
        """A fault is about to end it. That excuses nothing if it has ended already."""
        if self.is_running():
            self._expected.setdefault(self._starts[-1], set()).add(code)

    def unasked_exits(self) -> list[int]:
        """Their codes, also of earlier lives. A kill by anyone but the harness is among them."""
        ended = (process for process in self._starts if process.poll() is not None)
        return [p.returncode for p in ended if p.returncode not in self._expected.get(p, ())]

    def files(self, under: str = "") -> Iterator[Path]:
        for folder, _, names in os.walk(self.folder / under):
            yield from (path for name in names if (path := Path(folder, name)).is_file())

    def start(self, **environment: str) -> None:
        with self.log.open("ab") as log:
            log.write(f"-- started at {time.monotonic():.3f} --\n".encode())
            log.flush()
            process = subprocess.Popen(
                self.words,
                env=os.environ | self.environment | environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._sessions.append(Session(process.pid))
        self._starts.append(process)

    def pids(self) -> list[int]:
        sessions, found = {each.leader for each in self._sessions if each.may_have_members}, []
        for pid in psutil.pids():
            with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
                if os.getsid(pid) in sessions and psutil.Process(pid).status() != "zombie":
                    found.append(pid)
        return found

    def gateways(self) -> list[int]:
        found = []
        for pid in self.pids():
            with contextlib.suppress(psutil.Error):
                found += [pid] * ("foresum.gateway" in psutil.Process(pid).cmdline())
        return found

    def executors(self) -> list[psutil.Process]:
        """They are forks of a fork, so they have the command line of their grandparent."""
        found = []
        for pid in self.pids():
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                forebears = [parent.cmdline() for parent in process.parents()[:2]]
                found += [process] if forebears == 2 * [process.cmdline()] else []
        return found

    def kill(self) -> None:
        kill([self])


def send(pids: Sequence[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def kill(nodes: Sequence[Node]) -> None:
    """Kills them all at one moment, with their children."""
    for node in nodes:
        node.expect_exit()
        with contextlib.suppress(ProcessLookupError):
            if node.is_running():  # or else its pid may be another's by now
                os.killpg(node.pid, signal.SIGKILL)
    while pids := [pid for node in nodes for pid in node.pids()]:
        send(pids, signal.SIGKILL)
        time.sleep(0.01)
    wait_until(lambda: not any(node.is_running() for node in nodes), 30)


class Cluster:
    def __init__(
        self,
        folder: Path,
        coordinators: int,
        classes: Sequence[str],
        *,
        sandboxed: bool = False,
        settings: str = "",
        environment: dict[str, str] | None = None,
    ) -> None:
        """There is a worker for each of `classes`. `settings` go into the TOML file."""
        self.folder, self.sandboxed, self.classes = folder, sandboxed, list(classes)
        self._environment = environment or {}
        self._secrets, self._config = folder / "secrets", folder / "foresum.toml"
        count = coordinators + len(classes)
        hosts = [sandbox.address(n) if sandboxed else "127.0.0.1" for n in range(count)]
        ports = _free_ports(coordinators)
        (folder / "logs").mkdir(parents=True)
        members = [
            f'{{ name = "c{n}", host = "{hosts[n]}", port = {port} }}'
            for n, port in enumerate(ports)
        ]
        self._config.write_text(f"coordinators = [{', '.join(members)}]\n{settings}\n")

        url = ",".join(f"{host}:{port}" for host, port in zip(hosts, ports, strict=False))
        self.access = Access(f"http://{url}")
        if sandboxed:
            sandbox.command(*FORESUM, "certificates", self._secrets, *hosts)
            token = self.token("root", "--operator")
            self.access = Access(f"https://{url}", token, str(self._secrets / "ca.pem"))

        self.coordinators = [
            self._node(f"c{n}", n, hosts[n], ["coordinator"]) for n in range(coordinators)
        ]
        self.workers = []
        for n, machine in enumerate(classes):
            host, data = hosts[coordinators + n], folder / "chunks" / f"w{n}"
            (data / "logs").mkdir(parents=True)
            words = ["worker", "--class", machine, "--listen", f"{host}:0", "--data", str(data)]
            self.workers.append(self._node(f"w{n}", coordinators + n, host, words))
        self.nodes = self.coordinators + self.workers
        self.fronts = dict(zip(self.coordinators, self.access.coordinators(), strict=True))

    def _node(self, name: str, number: int, host: str, words: list[str]) -> Node:
        disk = self.folder / "disks" / name
        disk.mkdir(parents=True)
        options = ["--name", name, "--config", str(self._config), "--folder", str(disk / "state")]
        words = [*FORESUM, *words, *options]
        if self.sandboxed:
            sandbox.add_disk(disk)
            secrets = ["--certificates", str(self._secrets / host)]
            words = [*sandbox.add_host(name, number), *words, *secrets]
        log = self.folder / "logs" / f"{name}.log"
        return Node(name, host, disk, log, words, self._environment)

    @contextlib.contextmanager
    def running(self, record: Record | None = None) -> Iterator["Cluster"]:
        """Nodes that freeze, exit or crash by themselves go into `record`, or else raise."""
        mishaps: list[Mishap] = []
        note = record.add if record else mishaps.append
        for node in self.nodes:
            node.start()
        try:
            if not wait_until(lambda: not self.unfit(), 120, 0.2):
                raise RuntimeError(f"{self.unfit()} did not start: see {self.folder / 'logs'}")
            with _watched(self.nodes, note):
                yield self
        finally:
            kill(self.nodes)
            shutil.rmtree(self.folder / "disks", ignore_errors=True)
        if mishaps:
            raise RuntimeError(f"{mishaps}: see {self.folder / 'logs'}")

    def token(self, user: str, *options: str) -> str:
        return sandbox.command(*FORESUM, "token", user, *options, "--certificates", self._secrets)

    def operate(self, command: str, file: Path) -> subprocess.Popen[str]:
        """Starts `foresum backup` or `restore`."""
        words = [*FORESUM, command, str(file), "--config", str(self._config)]
        if self.sandboxed:
            words += ["--certificates", str(self._secrets / self.coordinators[0].host)]
        return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def unfit(self) -> list[str]:
        """The coordinators that are not healthy or, if all are, the workers that one lacks."""
        if down := [node.name for node, front in self.fronts.items() if not front.is_fit()]:
            return down
        try:
            pools = [front.call("GET", "/v1/pool")["workers"] for front in self.fronts.values()]
        except Failure:
            return ["the pool"]
        joined = set.intersection(*({worker["name"] for worker in pool} for pool in pools))
        return [node.name for node in self.workers if node.name not in joined]

    def holders(self, chunk: int) -> list[Node]:
        return [self.workers[(chunk + copy) % len(self.workers)] for copy in range(2)]

    def copy_path(self, holder: Node, name: str) -> Path:
        return self.folder / "chunks" / holder.name / "logs" / name

    def add_tables(self, data: Path, *, rollups: bool = True) -> None:
        for number, file in enumerate(sorted(data.glob("*.parquet"))):
            for holder in self.holders(number):
                shutil.copy2(file, self.copy_path(holder, file.name))  # links would be one copy
        with self.access.connect() as db:
            db.add_table("shared", str(data), seed=1, rollups=rollups).wait()
            db.add_table("local", "workers:logs", seed=1, rollups=rollups).wait()
            if rollups:
                db.add_table("plain", str(data), seed=1, rollups=False).wait()


@contextlib.contextmanager
def _watched(nodes: Sequence[Node], note: Callable[[Mishap], None]) -> Iterator[None]:
    def watch(node: Node) -> None:
        for text in frozen.freezes(node.pids, node.stacks, over):
            note(Mishap("froze", node.name, time.monotonic(), text))

    over = threading.Event()
    with ThreadPoolExecutor(len(nodes)) as pool:
        watches = [pool.submit(watch, node) for node in nodes]
        try:
            yield
        finally:
            over.set()
            for node in nodes:
                if codes := node.unasked_exits():
                    note(Mishap("exited", node.name, time.monotonic(), f"with the codes {codes}"))
                for sign in crashes(node.log.read_text(errors="replace")):
                    note(Mishap("crashed", node.name, time.monotonic(), sign))
    for each in watches:
        each.result()


def _free_ports(count: int) -> list[int]:
    """Each is the first of ten free ports, below the range that the kernel hands out."""
    ports: set[int] = set()
    while len(ports) < count:
        first = random.randrange(10_000, 32_000, 10)
        with contextlib.suppress(OSError):
            for port in range(first, first + 10):
                socket.create_server(("127.0.0.1", port)).close()
            ports.add(first)
    return sorted(ports)
