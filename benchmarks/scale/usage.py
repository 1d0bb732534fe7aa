"""What a large run's machines use.

    usage.py log                     print this machine's counters every two seconds
    usage.py report DRIVE KIND=LOG...    given drive.py's output, say what each stage used

KIND is `coordinator` or `worker`. Each figure is of all machines of a kind, or of the worst one.
"""

import json
import re
import sys
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np
import psutil


def log():
    while True:
        cpu, links = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
        links.pop("lo", None)
        counters = {
            "clock": round(time.time(), 1),
            "cpu": round(cpu.user + cpu.nice + cpu.system + cpu.softirq, 1),
            "stolen": round(cpu.steal, 1),
            "in_mb": round(max([0, *(link.bytes_recv for link in links.values())]) / 1e6, 1),
            "kills": int(re.findall(r"oom_kill (\d+)", Path("/proc/vmstat").read_text())[0]),
            "memory": psutil.virtual_memory().percent,
        }
        print(json.dumps(counters), flush=True)
        time.sleep(2 - time.time() % 2)


def lines_of(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines() if line[:1] == "{"]


def summary(machines, begin, end):
    totals, peaks = defaultdict(float), defaultdict(float)
    for lines in machines:
        lines = [line for line in lines if begin - 2 <= line["clock"] <= end + 2]
        if len(lines) < 2:
            continue
        seconds = np.diff([line["clock"] for line in lines])
        for name in ("cpu", "stolen", "in_mb", "kills"):
            steps = np.diff([line.get(name, 0) for line in lines])
            totals[name] += steps.sum()
            peaks[f"peak_{name}_s"] = max(peaks[f"peak_{name}_s"], *steps / seconds)
        peaks["peak_memory"] = max(peaks["peak_memory"], *(line["memory"] for line in lines))
    peaks.pop("peak_kills_s", None)
    return {name: round(float(value), 1) for name, value in (totals | peaks).items()}


def report(drive, *sources):
    machines = defaultdict(list)
    for kind, _, path in (source.partition("=") for source in sources):
        machines[kind].append(lines_of(path))
    for first, last in pairwise(line for line in lines_of(drive) if line["event"] != "timed"):
        if first["event"] == "begin":
            for kind, some in machines.items():
                used = summary(some, first["clock"], last["clock"])
                print(first["stage"], f"{last['clock'] - first['clock']:.0f} s", kind, used)


if __name__ == "__main__":
    {"log": log, "report": report}[sys.argv[1]](*sys.argv[2:])
