"""Starts N workers by forking a preloaded parent, and then as N fresh interpreters.

python -m experiments.jobs.node_startup N [forked]
"""

import subprocess
import sys
import time

import psutil

import foresum


def report(way, began, pids):
    seconds = time.perf_counter() - began
    memory = sum(psutil.Process(pid).memory_full_info().pss for pid in pids) / len(pids) / 1e6
    cpu = sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids) / len(pids)
    print(f"{way}: joined in {seconds:.1f} s; {memory:.0f} MB and {cpu * 1e3:.0f} ms of CPU each")


if __name__ == "__main__":
    count = int(sys.argv[1])
    with foresum.LocalCluster(workers=0) as cluster:
        began = time.perf_counter()
        nodes = [cluster.add_worker() for _ in range(count)]
        cluster.wait()
        report("forked", began, [node._session.leader for node in nodes])
    if "forked" in sys.argv:
        sys.exit()
    with foresum.LocalCluster(workers=0) as cluster, foresum.connect(cluster.url) as db:
        command = [
            sys.executable,
            "-m",
            "foresum",
            "worker",
            "--config",
            "foresum.toml",
            "--folder",
        ]
        began = time.perf_counter()
        fresh = [subprocess.Popen([*command, f"w{n}"], cwd=cluster.folder) for n in range(count)]
        try:
            while len(db.pool().workers) < count:
                time.sleep(0.05)
            report("fresh", began, [process.pid for process in fresh])
        finally:
            for process in fresh:
                process.kill()
                process.wait()
