"""Notices a process that is alive and not paused, but serves nobody, and saves its stacks.

Every few seconds it *knocks* on each port on which a node's Python code listens: it connects, and
hangs up its own half. The kernel accepts for a frozen process too, but only one whose event loop
turns hangs up in return. So this needs no certificate, and finds a frozen planner or gateway, which
the rest of its node may hide.
"""

import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import psutil

KNOCK_SECONDS = 3.0
SUSPECT_SECONDS, FROZEN_SECONDS = 20.0, 60.0
"""Stacks are saved at both, since a later fault may end the process before the second."""
LISTENING = "0A"
DUMPERS = [
    ["py-spy", "dump", "--native", "--pid"],
    ["gdb", "-batch", "-nx", "-iex", "set debuginfod enabled off", "-ex", "t a a bt 40", "-p"],
]

Address = tuple[str, int]


def freezes(
    pids: Callable[[], list[int]],
    stacks: Path,
    over: threading.Event,
    limits: tuple[float, float] = (SUSPECT_SECONDS, FROZEN_SECONDS),
) -> Iterator[str]:
    """Describes each freeze among one node's processes, until it is `over`."""
    silences: dict[tuple[Address, tuple[int, ...]], float] = {}
    while not over.wait(0 if any(silences.values()) else KNOCK_SECONDS):
        before, silences = silences, {}
        for address, owners in _listeners(pids()).items():
            if _is_ignored(address) and not any(map(_is_paused, owners)):
                was = before.get(port := (address, tuple(owners)), 0.0)
                now = silences[port] = was + KNOCK_SECONDS
                text = f"port {address[1]} of {owners} has served nobody for {now:.0f} s"
                if any(was < limit <= now for limit in limits):
                    save_stacks(owners, stacks, text)
                if was < limits[1] <= now:
                    yield text


def save_stacks(pids: list[int], path: Path, why: str) -> None:
    """By py-spy and gdb, if they are installed. The kernel's view of each thread needs neither."""
    with path.open("a", buffering=1) as file:
        print(f"==== at {time.monotonic():.3f}: {why}", file=file)
        for pid in pids:
            with suppress(psutil.Error, OSError):
                process = psutil.Process(pid)
                print(f"== {pid}, {process.cpu_percent(0.5)}% busy:", *process.cmdline(), file=file)
                for waiting in Path(f"/proc/{pid}/task").glob("*/wchan"):
                    print(f"thread {waiting.parent.name} is in {waiting.read_text()}", file=file)
            for words in (words for words in DUMPERS if shutil.which(words[0])):
                with suppress(subprocess.TimeoutExpired):
                    subprocess.call([*words, str(pid)], stdout=file, stderr=file, timeout=60)


def _listeners(pids: list[int]) -> dict[Address, list[int]]:
    """psutil would look only in this process's network namespace. etcd would log each knock."""
    found = defaultdict[Address, list[int]](list)
    for pid in pids:
        with suppress(psutil.Error, OSError):
            files = set() if psutil.Process(pid).name() == "etcd" else set(_open_files(pid))
            for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines() if files else ():
                _, local, _, state, _, _, _, _, _, inode, *_ = line.split()
                if state == LISTENING and f"socket:[{inode}]" in files:
                    host, port = (int(part, 16) for part in local.split(":"))
                    found[socket.inet_ntoa(host.to_bytes(4, sys.byteorder)), port].append(pid)
    return found


def _open_files(pid: int) -> Iterator[str]:
    for entry in os.scandir(f"/proc/{pid}/fd"):
        with suppress(FileNotFoundError):
            yield str(Path(entry).readlink())


def _is_ignored(address: Address) -> bool:
    """A full queue of connections leaves a knock unanswered too, as does a cut while it lasts."""
    try:
        with socket.create_connection(address, KNOCK_SECONDS) as knock:
            knock.shutdown(socket.SHUT_WR)
            knock.recv(1)
    except OSError as error:
        return isinstance(error, TimeoutError)
    return False


def _is_paused(pid: int) -> bool:
    with suppress(psutil.Error):
        return psutil.Process(pid).status() == psutil.STATUS_STOPPED
    return False
