"""A whole cluster on this machine, with every node a process of its own."""

import fcntl
import os
import shutil
import socket
import tempfile
import time
import weakref
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Literal, Self

import msgspec
import urllib3

from foresum.cluster import ports, settings
from foresum.cluster.processes import LOG, Launch, Nursery, kill, live_pids
from foresum.model.config import Audit, Config, Limits, Member, Oidc
from foresum.model.errors import Error, Unavailable
from foresum.model.machine import STANDARD_POOL, UNTHROTTLED, MachineClass
from foresum.model.messages.api import Health
from foresum.model.tuning import Tuning
from foresum.system import usable_cores
from foresum.wire.tls import node_context

CONFIG = "foresum.toml"
MANY_WORKERS = 16
STARTUP_SECONDS, DYING_SECONDS = 180.0, 2.0


def deal(workers: int) -> list[MachineClass]:
    """One of each standard class, then always the one furthest below its share."""
    dealt = list(STANDARD_POOL)
    counts = Counter(dealt)
    for size in range(len(dealt) + 1, workers + 1):
        dealt.append(min((counts[m] - s * size, m.price, m) for m, s in STANDARD_POOL.items())[2])
        counts[dealt[-1]] += 1
    return dealt[:workers]


class Node:
    def __init__(self, nursery: Nursery, launch: Launch) -> None:
        self.name, self.folder, self.machine = launch.name, Path(launch.folder), launch.machine
        self.role: Literal["coordinator", "worker"] = "worker" if self.machine else "coordinator"
        self._nursery, self._launch = nursery, launch
        self._session = nursery.start(launch)

    @property
    def pids(self) -> list[int]:
        """Every live process of the node, the leading one first."""
        return live_pids([self._session])

    @property
    def is_running(self) -> bool:
        return self._session.is_led

    def kill(self) -> None:
        """End all its processes at once, as a crash would."""
        kill([self._session])

    def start(self) -> None:
        """Bring it back after it was killed. It rejoins in its own time."""
        deadline = time.monotonic() + DYING_SECONDS
        while self.is_running:
            if time.monotonic() > deadline:
                return
            time.sleep(0.01)
        self.kill()
        self._session = self._nursery.start(self._launch)

    def __repr__(self) -> str:
        return f"<Node {self.name}>"


class LocalCluster:
    """Starts every node, returns once all have joined, and stops them on exit.

    By default it has a temporary folder, one coordinator (or as many as the folder had) and a
    worker a core. `throttle` deals the workers into the four standard classes. A setting that is
    not given stays as the folder's `foresum.toml` has it.
    """

    def __init__(
        self,
        folder: str | os.PathLike[str] | None = None,
        coordinators: int | None = None,
        workers: int | None = None,
        throttle: bool = False,
        *,
        port: int | None = None,
        planners: int | None = None,
        gateways: int | None = None,
        limits: Limits | None = None,
        certificates: str | os.PathLike[str] | None = None,
        tuning: Tuning | None = None,
        audit: Audit | None = None,
        oidc: Oidc | None = None,
        outputs: Sequence[str | os.PathLike[str]] | None = None,
        synopsis_store: str | os.PathLike[str] | None = None,
    ) -> None:
        workers = usable_cores() if workers is None else workers
        self._has_many = workers >= MANY_WORKERS
        with ExitStack() as stack:
            self.folder = _claim(folder, stack)
            path = self.folder / CONFIG
            saved = settings.load(path) if path.exists() else None
            members = _members(path, saved.coordinators if saved else (), coordinators, port, stack)
            given: dict[str, object] = {
                "coordinators": members,
                "planners": planners,
                "certificates": str(Path(certificates).absolute()) if certificates else None,
                "limits": limits,
                "tuning": tuning,
                "gateways": gateways,
                "audit": audit,
                "oidc": oidc,
                "outputs": None if outputs is None else tuple(map(_place, map(str, outputs))),
                "synopsis_store": synopsis_store and _place(str(synopsis_store)),
            }
            many = _gateways(len(members), workers)
            config = msgspec.structs.replace(
                saved or Config(members, planners=max(2, many), gateways=many),
                **{name: value for name, value in given.items() if value is not None},
            )
            if workers < 0 or config.planners > ports.BLOCK - 4:
                raise Error(f"cannot start {workers} workers and {config.planners} planners")
            self.config = settings.checked(config)
            if config != saved:
                settings.save(config, path)
            self.url, self.postgres_url = settings.url_of(config), settings.postgres_url_of(config)
            self._nursery = Nursery()
            stack.callback(self._nursery.stop)
            self.nodes = [self._start(member.name, None) for member in members]
            self.wait()  # workers that find everyone listening join at their first try
            for machine in deal(workers) if throttle else [UNTHROTTLED] * workers:
                self.add_worker(machine)
            self.wait()
            self._close = weakref.finalize(self._nursery, _close, stack.pop_all(), os.getpid())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._close()

    def add_worker(self, machine: MachineClass = UNTHROTTLED) -> Node:
        """Start one more. `wait()` returns once it has joined."""
        number = len(self.nodes) - len(self.config.coordinators)
        self.nodes.append(self._start(f"worker-{number}", machine))
        return self.nodes[-1]

    def wait(self) -> None:
        """Return once every coordinator is healthy and knows every worker."""
        deadline = time.monotonic() + STARTUP_SECONDS
        workers = len(self.nodes) - len(self.config.coordinators)
        for member in self.config.coordinators:
            while not ((health := self._health(member)) and health.workers >= workers):
                for node in self.nodes:
                    if not node.is_running:
                        last = (node.folder / LOG).read_text(errors="replace")[-2000:]
                        raise Error(f"{node.name} has stopped. Its log ends:\n{last}")
                if time.monotonic() > deadline:
                    raise Unavailable(f"the cluster did not come up: see {self.folder}/*/{LOG}")
                time.sleep(0.02)

    def _start(self, name: str, machine: MachineClass | None) -> Node:
        launch = Launch(self.config, name, str(self.folder / name), machine, self._has_many)
        return Node(self._nursery, launch)

    def _health(self, member: Member) -> Health | None:
        tls = node_context(self.config.certificates, server=False)
        url = f"{'https' if tls else 'http'}://{member.host}:{member.port}/health"
        try:
            with urllib3.PoolManager(ssl_context=tls, retries=False, timeout=5.0) as http:
                reply = http.request("GET", url)
        except urllib3.exceptions.HTTPError:
            return None
        return msgspec.json.decode(reply.data, type=Health) if reply.status == 200 else None


def _gateways(coordinators: int, workers: int) -> int:
    """A few workers cannot give a coordinator the load that would pay for another process."""
    return min(workers // 8, usable_cores() // (4 * coordinators))


def _close(stack: ExitStack, owner: int) -> None:
    if os.getpid() == owner:  # a forked copy of the user's process must leave the cluster alone
        stack.close()


def _place(path: str) -> str:
    return path if path.startswith("s3://") else str(Path(path).absolute())


def _claim(folder: str | os.PathLike[str] | None, stack: ExitStack) -> Path:
    if folder is None:
        folder = tempfile.mkdtemp(prefix="foresum-")
        stack.callback(shutil.rmtree, folder, ignore_errors=True)
    path = Path(folder).expanduser().absolute()
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        fcntl.flock(stack.enter_context((path / "lock").open("w")), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise Error(f"another cluster is running in {path}") from None
    except OSError as error:
        raise Error(f"cannot keep a cluster in {path}: {error}") from error
    return path


def _members(
    saved: Path, known: tuple[Member, ...], count: int | None, port: int | None, stack: ExitStack
) -> tuple[Member, ...]:
    """A folder's coordinators keep their ports, since etcd members know each other by them."""
    if known and count not in (None, len(known)):
        raise Error(f"{saved.parent} holds a cluster of {len(known)} coordinators, not {count}")
    if len(known) > 1:
        if port not in (None, known[0].port):
            raise Error(f"{saved.parent} holds a cluster on port {known[0].port}, not {port}")
        return tuple(_member(member.name, ports.reserve(member.port), stack) for member in known)
    members = []
    for number in range(1 if count is None else count):
        if port is None:
            hold = (ports.reserve(known[0].port) if known else None) or ports.reserve_any()
        else:
            hold = ports.reserve(port + number * ports.BLOCK)
        members.append(_member(f"coordinator-{number}", hold, stack))
    return tuple(members)


def _member(name: str, hold: socket.socket | None, stack: ExitStack) -> Member:
    if hold is None:
        raise Unavailable(f"the ports of {name} are in use by another program")
    return Member(name, port=stack.enter_context(hold).getsockname()[1])
