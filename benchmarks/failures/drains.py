"""Drains a worker amid one other fault at a time, and says how each drain ended.

    python -m benchmarks.failures.drains [FAULT ...]

The table has 48 small files, each on two of six workers. The fault begins 1 s before the SIGTERM.
"short" counts the leaver's files that the other workers' disks had fewer than two copies of at its
exit, so an exit of 3 with none short is a false alarm. The exit status is 1 if any drain exits
with 3, or exits with 0 and leaves a file short.
"""

import random
import re
import shutil
import sys
import tempfile
import threading
import time
import warnings
from collections import Counter
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from benchmarks.failures import rig as r


@contextmanager
def paused(nodes):
    r.send(pids := [pid for node in nodes for pid in node.pids()], r.signal.SIGSTOP)
    try:
        yield
    finally:
        r.send(pids, r.signal.SIGCONT)


@contextmanager
def arriving(leaver, other):
    """A log shipper goes on giving the leaver and another worker a file every 2 s."""
    over = threading.Event()

    def ship():
        while not over.wait(2):
            put(random.randrange(1000, 1 << 30), [leaver, other])

    (thread := threading.Thread(target=ship)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def restarting(node, every):
    over = threading.Event()

    def crash():
        while not over.wait(every):
            r.kill([node])
            node.start()

    (thread := threading.Thread(target=crash)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def cut(nodes, others):
    return r.dropping([n.host for n in nodes], [n.host for n in others], both_ways=True)


FAULTS = {  # how long it lasts, and the fault, given the rig, the leaver and another worker
    "none": (0, lambda rig, w, o: nullcontext()),
    "worker off": (70, lambda rig, w, o: r.powered_off(rig, [o])),
    "worker paused": (70, lambda rig, w, o: paused([o])),
    "worker slow": (70, lambda rig, w, o: r.slowed(o, 0.015)),
    "worker cut from peers": (70, lambda rig, w, o: cut([o], [n for n in rig.ws if n is not o])),
    "worker crashing": (70, lambda rig, w, o: restarting(o, 8)),
    "c0 off": (70, lambda rig, w, o: r.powered_off(rig, rig.cs[:1])),
    "c0 paused": (70, lambda rig, w, o: paused(rig.cs[:1])),
    "c0 cut from leaver": (70, lambda rig, w, o: cut([w], rig.cs[:1])),
    "c0 cut from worker": (70, lambda rig, w, o: cut([o], rig.cs[:1])),
    "all coordinators off 10 s": (10, lambda rig, w, o: r.powered_off(rig, rig.cs)),
    "no quorum 20 s": (20, lambda rig, w, o: paused(rig.cs[:2])),
    "leaver cut 10 s": (10, lambda rig, w, o: cut([w], rig.cs)),
    "leaver cut 35 s": (35, lambda rig, w, o: cut([w], rig.cs)),
    "files arriving": (70, lambda rig, w, o: arriving(w, o)),
}


def put(number, nodes):
    rows = pa.table({"id": np.arange(20_000) + number * 20_000})
    for node in nodes:
        (node.data / "t").mkdir(parents=True, exist_ok=True)
        pq.write_table(rows, node.data / "t/.draft")
        (node.data / "t/.draft").rename(node.data / f"t/f{number}.parquet")


def held(node):
    names = {path.name for path in node.data.glob("t/*.parquet")}
    for label in node.folder.glob("file-copies/all/*/.label"):
        with suppress(OSError):
            names.update(re.findall(r"f\d+\.parquet", label.read_text(errors="ignore")))
    return names


def settle(rig):
    def is_sound():
        with suppress(foresum.Error), rig.connect(timeout=5) as db:
            table = db.system("tables")[0]
            return table["build"] == "stored" and not table["short_files"]
        return False

    rig.start()
    r.until(is_sound, 60, 1)
    time.sleep(3)


def cluster(folder):
    rig = r.Rig(folder, 6, "fast", has_zones=False)
    for number in range(48):
        put(number, random.Random(number).sample(rig.ws, 2))
    rig.start()
    with rig.connect() as db:
        db.add_table("t", "workers:t", copies=2).wait()
    return rig


def drain(rig, name):
    """Gives whether it went well. A worker that has left is replaced by an empty one."""
    (seconds, fault), (leaver, other) = FAULTS[name], rig.ws[:2]
    with ExitStack() as stack:
        stack.enter_context(fault(rig, leaver, other))
        time.sleep(1)
        began, size = r.now(), leaver.log.stat().st_size
        r.send([leaver.process.pid], r.signal.SIGTERM)
        if not r.until(lambda: not leaver.alive, seconds - 1):
            stack.close()
            for node in rig.cs:
                node.alive or node.start()
            r.until(lambda: not leaver.alive, 70)
        took, code = r.now() - began, leaver.process.poll()
        copies = Counter(file for node in rig.ws if node is not leaver for file in held(node))
        short = sum(copies[file] < 2 for file in held(leaver))
    told = leaver.log.read_text()[size:].partition("did not hand over")[2].strip()
    told = re.sub(r"/\S*/", "", told)[:110]
    files = f"{short} of {len(held(leaver))} files short"
    print(f"{name:27} exit {code} after {took:4.1f} s, {files}. {told}", flush=True)
    r.kill([leaver])
    if code == 0 and name != "files arriving":
        rig.ws.remove(leaver)
        shutil.rmtree(leaver.data)
        rig.new_worker()
    return code == 0 and not short


def main():
    r.enter()
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        rig, verdicts = cluster(Path(folder)), []
        try:
            for name in sys.argv[1:] or FAULTS:
                settle(rig)
                verdicts.append(drain(rig, name))
        finally:
            rig.close()
    return int(not all(verdicts))


if __name__ == "__main__":
    sys.exit(main())
