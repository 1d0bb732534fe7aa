"""Log what a machine uses, twice a second, until a process ends.

    usage.py FILE PID

Each line is JSON. It has the machine's counters, and the CPU seconds of PID and of the processes
under it, by role. All are totals since the start. table.py reads them.
"""

import json
import re
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

TICK = 0.5
ROLES = {"planners": "planner", "gateway": "gateway", "etcd": "etcd"}
"""By a word in the program's name."""


def counters():
    """Of the whole machine, in seconds and megabytes."""
    cpu, links = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
    links.pop("lo", None)
    disks = psutil.disk_io_counters(perdisk=True).values()
    return {
        "core_user": cpu.user + cpu.nice,
        "core_kernel": cpu.system + cpu.softirq + cpu.irq,
        "core_disk": cpu.iowait,
        "core_stolen": cpu.steal,
        "in_mb": max((link.bytes_recv for link in links.values()), default=0) / 1e6,
        "out_mb": max((link.bytes_sent for link in links.values()), default=0) / 1e6,
        "disk_read_mb": max((disk.read_bytes for disk in disks), default=0) / 1e6,
        "disk_written_mb": max((disk.write_bytes for disk in disks), default=0) / 1e6,
        "kills": int(re.findall(r"oom_kill (\d+)", Path("/proc/vmstat").read_text())[0]),
    }


class Family:
    """A process and those under it. A child's own children count together, as its executors."""

    def __init__(self, root):
        self.root, self._names, self._cpu, self._counts = root, {root.pid: "front"}, {}, Counter()

    def _name(self, process):
        if process.pid not in self._names:
            if (parent := process.parent()) == self.root:
                words = " ".join(process.cmdline()[:4])
                role = next((ROLES[word] for word in ROLES if word in words), "other")
                self._counts[role] += 1
                name = role if role in ("etcd", "other") else f"{role} {self._counts[role]}"
            else:
                name = f"{self._name(parent).removesuffix(' executors')} executors"
            self._names[process.pid] = name
        return self._names[process.pid]

    def cpu(self):
        for process in [self.root, *self.root.children(recursive=True)]:
            with suppress(psutil.Error, AttributeError):
                if process.pid in self._names or process.create_time() < time.time() - TICK:
                    self._cpu[self._name(process), process.pid] = sum(process.cpu_times()[:2])
        totals = Counter()
        for (name, _), seconds in self._cpu.items():
            totals[name] += seconds
        return totals


def rounded(figures):
    return {name: round(value, 2) for name, value in figures.items()}


def main(path, pid):
    family = Family(psutil.Process(int(pid)))
    with Path(path).open("a") as log, suppress(psutil.NoSuchProcess):
        while family.root.status() != psutil.STATUS_ZOMBIE:
            line = rounded({"clock": time.time(), "memory": psutil.virtual_memory().percent})
            line |= rounded(counters()) | {"cores": psutil.cpu_count()}
            print(json.dumps(line | {"cpu": rounded(family.cpu())}), file=log, flush=True)
            time.sleep(TICK - time.time() % TICK)


if __name__ == "__main__":
    main(*sys.argv[1:])
