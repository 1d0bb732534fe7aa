"""The parent of a local cluster's nodes.

It imports the node programs once and forks a node for each `Launch` on its standard input, so
nodes start in milliseconds and share those pages. It is a fresh interpreter, so the user's script
is never imported again. Each node leads a session of its own, which is how its processes are
found even after their leader has died.

Nothing outlives the user's process: when that goes, the nursery kills every node. If the nursery
itself is killed, each node sees its lifeline close and kills its own processes.
"""

import gc
import logging
import os
import select
import signal
import sys
import threading
import time
import warnings
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import NoReturn

import msgspec

from foresum import native
from foresum.cluster.launch import run_coordinator, run_worker
from foresum.cluster.processes import LOG, Launch, Session, kill
from foresum.model.errors import Error
from foresum.system import JsonLines, forgo_pandas
from foresum.unquoting import stack_of

WORKER_NICENESS = 7
"""Of each worker's session. A coordinator, or the user's own program, then outweighs five."""


def main() -> None:
    parent = os.getppid()
    forgo_pandas()
    for module in ("engine", "coordinator.node", "worker.node"):  # the engine configures DuckDB
        import_module(f"foresum.{module}")
    native.is_ready()
    # The only other thread is Arrow's allocator's, which is made to be forked.
    warnings.filterwarnings("ignore", ".* use of fork", DeprecationWarning)
    gc.freeze()  # or each node's collector would write to, and so copy, the shared pages
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # or the kernel might discard how a node ended
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    lifeline, sessions, launched = os.pipe(), {}, dict[int, Launch]()
    try:
        # A copy of the user's process may hold the pipe open, so its end alone proves nothing.
        while os.getppid() == parent:
            _log_deaths(launched)
            if not select.select([sys.stdin], [], [], 0.2)[0]:
                continue
            if not (line := sys.stdin.buffer.readline().strip()):
                break
            launch = msgspec.json.decode(line, type=Launch)
            if not (pid := os.fork()):
                _become(launch, lifeline)
            sessions[launch.name], launched[pid] = Session(pid), launch
            os.write(1, b"%d\n" % pid)
    finally:
        kill(sessions.values())
        for pid in launched:
            os.waitpid(pid, os.WNOHANG)
        os.killpg(0, signal.SIGKILL)  # itself, and any compiler that `native` has started


def _log_deaths(launched: dict[int, Launch]) -> None:
    """A node that is killed, as for want of memory, cannot say so itself."""
    with suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            launch, code = launched.pop(ended[0], None), os.waitstatus_to_exitcode(ended[1])
            if launch and code < 0:
                said = f"the node was ended by signal {-code} ({signal.strsignal(-code)})"
                fields = {"name": __package__, "levelname": "ERROR", "msg": said}
                line = JsonLines(launch.name).format(logging.makeLogRecord(fields))
                with suppress(OSError):  # its folder may be on its way out, so no log is made
                    log = os.open(Path(launch.folder, LOG), os.O_WRONLY | os.O_APPEND)
                    with os.fdopen(log, "w") as file:
                        print(line, file=file)


def _become(launch: Launch, lifeline: tuple[int, int]) -> NoReturn:
    try:
        os.setsid()
        os.umask(0o077)  # for the log
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        os.close(lifeline[1])
        folder = Path(launch.folder)
        folder.mkdir(mode=0o700, exist_ok=True)
        with Path(os.devnull).open() as nothing, (folder / LOG).open("a") as log:
            for file, number in ((nothing, 0), (log, 1), (log, 2)):
                os.dup2(file.fileno(), number)
        threading.Thread(target=_end_with_nursery, args=lifeline[:1], daemon=True).start()
        if launch.machine is None:
            run_coordinator(launch.config, launch.name, folder)
        else:
            if launch.is_outnumbering:
                threading.Thread(target=_step_back, daemon=True).start()
            run_worker(launch.config, launch.name, folder, launch.machine)
    except Error as error:
        print(error, file=sys.stderr)
    except BaseException as error:
        sys.stderr.write(stack_of(error))
    finally:
        with suppress(OSError):
            sys.stderr.flush()
        os._exit(1)


def _step_back() -> None:
    """Linux may share the CPU between sessions first, whatever their processes' niceness. All of a
    coordinator, with its etcd, would then get no more than one busy worker does."""
    with suppress(OSError):
        while True:
            with suppress(BlockingIOError):  # the whole machine may do this ten times a second
                Path("/proc/self/autogroup").write_bytes(b"%d" % WORKER_NICENESS)
                return
            time.sleep(0.1)


def _end_with_nursery(lifeline: int) -> None:
    os.read(lifeline, 1)
    os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    main()
