"""The CPU time that a large run's processes use.

usage.py log PID              print, every two seconds, the seconds so far of each process of a node
usage.py report LOG URL...    given drive.py's output and each node's log, say what each stage used

Each URL is written KIND=URL, where KIND is `coordinator` or the worker's class.
"""

import json
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from urllib.request import urlopen

import numpy as np
import psutil

WINDOW = 6


def role(process):
    is_planner = ".planners" in " ".join(process.cmdline())
    return "planner" if is_planner else "etcd" if "etcd" in process.name() else "main"


def log(pid):
    node = psutil.Process(int(pid))
    while node.is_running():
        with suppress(psutil.Error):
            for process in (node, *node.children(recursive=True)):
                seconds = sum(process.cpu_times()[:2])
                print(f"{time.time():.1f} {role(process)} {process.pid} {seconds:.2f}", flush=True)
        time.sleep(2 - time.time() % 2)


def fetch(source):
    """Each process's kind, times and readings."""
    kind, url = source.split("=", 1)
    processes = defaultdict(list)
    with suppress(OSError), urlopen(url, timeout=20) as reply:
        for at, name, pid, seconds in map(str.split, reply.read().decode().splitlines()):
            processes[kind if name == "main" else name, pid].append((float(at), float(seconds)))
    return [(name, *np.transpose(readings)) for (name, _), readings in processes.items()]


def summary(processes, begin, end):
    """Each kind's CPU seconds, and its busiest process's share of a core in WINDOW seconds."""
    edges, cpu, peak = [*np.arange(begin, end, WINDOW), end], defaultdict(float), defaultdict(float)
    for kind, times, readings in processes:
        used = np.diff(np.interp(edges, times, readings))
        cpu[kind] = round(cpu[kind] + float(used.sum()), 1)
        peak[kind] = round(max(peak[kind], float(used.max()) / WINDOW), 2)
    return {"seconds": round(end - begin, 1), "cpu": cpu, "peak": peak}


def report(path, *sources):
    with ThreadPoolExecutor(32) as threads:
        processes = [process for node in threads.map(fetch, sources) for process in node]
    said = [json.loads(line) for line in Path(path).read_text().splitlines() if line[:1] == "{"]
    for first, last in pairwise(line for line in said if "event" in line):
        if first["event"] == "begin":
            used = summary(processes, first["clock"], last["clock"])
            print(json.dumps({"stage": first["stage"]} | used))


if __name__ == "__main__":
    {"log": log, "report": report}[sys.argv[1]](*sys.argv[2:])
