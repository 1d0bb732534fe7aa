"""The processes of a local cluster: how one is asked for, and how a node's are found."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Collection
from contextlib import suppress

import msgspec
import psutil

from foresum.model.config import ONE_THREAD, Config
from foresum.model.errors import Error
from foresum.model.machine import MachineClass
from foresum.system import python_environment

LOG = "node.log"


class Launch(msgspec.Struct, frozen=True):
    config: Config
    name: str
    folder: str
    machine: MachineClass | None
    """None for a coordinator."""
    is_outnumbering: bool = False
    """Whether the workers are so many that they could starve the coordinators."""


class Nursery:
    """The user's end of `foresum.cluster.nursery`."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [sys.executable, "-m", "foresum.cluster.nursery"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=python_environment() | ONE_THREAD,
            start_new_session=True,  # so that Ctrl-C reaches only the user's process
        )

    def start(self, launch: Launch) -> "Session":
        orders, replies = self._process.stdin, self._process.stdout
        assert orders and replies
        with self._lock:
            try:
                orders.write(msgspec.json.encode(launch) + b"\n")
                orders.flush()
                return Session(int(replies.readline()))
            except (OSError, ValueError):
                raise Error(f"cannot start {launch.name}: the cluster has stopped") from None

    def stop(self) -> None:
        """Return once every node is gone."""
        with self._lock:
            self._process.communicate(b"\n")


class Session:
    """The processes of one run of a node. It is not misled when the leader's pid is used again."""

    def __init__(self, leader: int) -> None:
        self.leader, self._process = leader, None
        with suppress(psutil.NoSuchProcess):
            self._process = psutil.Process(leader)

    @property
    def is_led(self) -> bool:
        return self._has_leader and _is_alive(self.leader)

    @property
    def may_have_members(self) -> bool:
        """The kernel hands a pid out again only once the session that it named is empty."""
        return self._has_leader or not psutil.pid_exists(self.leader)

    @property
    def _has_leader(self) -> bool:
        return self._process is not None and self._process.is_running()


def live_pids(sessions: Collection[Session]) -> list[int]:
    """Leaders first."""
    leaders, found = {s.leader for s in sessions if s.may_have_members}, []
    for pid in psutil.pids():
        with suppress(OSError):
            if (pid in leaders or os.getsid(pid) in leaders) and _is_alive(pid):
                found.append(pid)
    return sorted(found, key=lambda pid: pid not in leaders)


def kill(sessions: Collection[Session]) -> None:
    """Nodes are built to crash, and all that they have acknowledged is on disk."""
    while pids := live_pids(sessions):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.01)


def _is_alive(pid: int) -> bool:
    """A process whose first thread has exited holds its files and ports until the last has."""
    try:
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False
