"""The parent of a node's executors: a copy of the node as it was at the start, with a warm engine.

A fork takes a few milliseconds, where importing and connecting take a second, and executors share
the pages that they do not change. The server also signals and reaps them, so no pid is used after
it could have been given to another process. When one dies, the server sends the reply that it
owed. When the node goes, the server does, and takes every executor with it.
"""

import faulthandler
import gc
import os
import select
import shutil
import signal
import socket
import stat
import struct
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, NamedTuple

from foresum.engine import Engine
from foresum.executors.executor import Reply, serve
from foresum.executors.messages import Message
from foresum.executors.shared import memory_file
from foresum.model.disks import machine_fault
from foresum.model.errors import Crashed
from foresum.system import die_with

ORDER = struct.Struct("<QB")
"""An executor's number, and a signal for it. Signal 0 starts it, and comes with its socket."""
STARTED = struct.Struct("<QI")
"""The answer to that: its number and pid."""
LAST_WORDS = 4096
STACK_DUMP = "Fatal Python error"


class Settings(NamedTuple):
    folder: Path
    memory_mb: int
    engine_mb: int
    warm: Callable[[Engine], object]


class ForkServer:
    """The node's end."""

    def __init__(self, settings: Settings) -> None:
        self.orders, theirs = socket.socketpair()
        """Readable when an executor has started, or the server has died."""
        with theirs:
            self.pid = fork(theirs, lambda: _Server(theirs, settings).run())

    def start(self, number: int, end: socket.socket) -> None:
        socket.send_fds(self.orders, [ORDER.pack(number, 0)], [end.fileno()])

    def take_started(self) -> tuple[int, int] | None:
        """An executor's number and pid, or None if the server has died."""
        with suppress(OSError, struct.error):
            return STARTED.unpack(self.orders.recv(STARTED.size))
        return None

    def signal(self, number: int, signum: int) -> None:
        with suppress(OSError):  # its executors have died with it
            self.orders.sendall(ORDER.pack(number, signum))

    def close(self) -> None:
        with suppress(OSError):
            self.orders.shutdown(socket.SHUT_RDWR)
        self.orders.close()
        with suppress(ChildProcessError):
            os.waitpid(self.pid, 0)


@dataclass
class _Child:
    pid: int
    end: socket.socket
    stderr: IO[bytes]
    scratch: Path


class _Server:
    def __init__(self, orders: socket.socket, settings: Settings) -> None:
        self._orders, self._folder, self._memory_mb = orders, settings.folder, settings.memory_mb
        self._children: dict[int, _Child] = {}
        self._engine = Engine(settings.engine_mb)
        settings.warm(self._engine)

    def run(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)
        gc.freeze()
        deaths, notices = socket.socketpair()
        notices.setblocking(False)
        signal.set_wakeup_fd(notices.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        poll = select.poll()  # `select` cannot take the high numbers of a node with many links
        for end in (self._orders, deaths):
            poll.register(end, select.POLLIN)
        try:
            while True:
                if deaths.fileno() in dict(poll.poll()):
                    deaths.recv(4096)
                    self._reap()
                    continue
                order, files, *_ = socket.recv_fds(self._orders, ORDER.size, 1)
                if not order:
                    return
                number, signum = ORDER.unpack(order)
                if files:
                    self._start(number, socket.socket(fileno=files[0]))
                elif child := self._children.get(number):
                    os.kill(child.pid, signum)
        except ConnectionResetError:  # the node has stopped, and left some news unread
            return
        finally:
            signal.set_wakeup_fd(-1)  # it is about to be closed
            for child in self._children.values():
                os.kill(child.pid, signal.SIGKILL)

    def _start(self, number: int, end: socket.socket) -> None:
        scratch, parent = self._folder / str(number), os.getpid()

        def become() -> None:
            die_with(parent)
            faulthandler.enable(2, all_threads=False)
            serve(end, self._engine, scratch, self._memory_mb)

        try:
            stderr = memory_file()
            pid = fork(end, become, stderr.fileno())
        except OSError as error:
            _send_failure(end, machine_fault(error, f"cannot start an executor: {error}"))
        else:
            self._children[number] = _Child(pid, end, stderr, scratch)
            with suppress(OSError):
                self._orders.send(STARTED.pack(number, pid), socket.MSG_DONTWAIT)

    def _reap(self) -> None:
        for number, child in list(self._children.items()):
            pid, status = os.waitpid(child.pid, os.WNOHANG)
            if not pid:
                continue
            del self._children[number]
            with child.stderr as stderr:
                stderr.seek(max(0, stderr.seek(0, os.SEEK_END) - 4 * LAST_WORDS))
                said = (stderr.read() or b"").decode(errors="replace")
            _send_failure(child.end, _crash(os.waitstatus_to_exitcode(status), said))
            shutil.rmtree(child.scratch, ignore_errors=True)


def _crash(code: int, said: str) -> Crashed:
    cause = signal.strsignal(-code) if code < 0 else f"exit code {code}"
    lines = said.partition(STACK_DUMP)[0].strip().splitlines()
    error = Crashed(f"the process that ran it died ({cause}{': ' + lines[-1] if lines else ''})")
    error.signum = max(0, -code)
    error.add_note(said[-LAST_WORDS:])
    return error


def _send_failure(end: socket.socket, error: Exception) -> None:
    with end, suppress(OSError):  # the node has closed its end if it ordered the death
        end.setblocking(False)
        reply = Message()
        reply.add(Reply(None, error))
        reply.send(end)


def _let_go(number: int) -> None:
    """A pipe's number stays taken, as libuv closes its own by number again in each later fork."""
    if stat.S_ISFIFO(os.fstat(number).st_mode):
        os.dup2(2, number)
    else:
        os.close(number)


def fork(end: socket.socket, main: Callable[[], object], stderr: int = 2) -> int:
    """Run `main` in a child that keeps no file but `end`, and none of the signal handlers."""
    if pid := os.fork():
        return pid
    try:
        gc.freeze()  # or the collector would copy shared pages, and close descriptors twice
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for signum in (signal.SIGINT, signal.SIGTERM):  # these are the node's to act on
            signal.signal(signum, signal.SIG_IGN)
        for number in (1, 2):
            os.dup2(stderr, number)
        for name in os.listdir("/dev/fd"):  # noqa: PTH208
            if int(name) not in (0, 1, 2, end.fileno()):
                with suppress(OSError):
                    _let_go(int(name))
        main()
    except BaseException:
        os.write(2, traceback.format_exc().encode())
    finally:
        os._exit(1)
