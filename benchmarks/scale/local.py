"""Rehearse a large run on one machine, with a process for each node.

    local.py FOLDER DATA WORKERS STAGE...

The workers are throttled, and link to the chunks in DATA that layout.py gives them. After each of
drive.py's stages it prints what each kind of process used. The `faults` stage kills one worker in
twenty and freezes a coordinator as the crowd peaks, and brings them back later. `faults:0,10` kills
just those workers; these two are fast, so they share the most packs and chunks. The same FOLDER
reopens the same cluster.
"""

import os
import random
import signal
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import drive
import layout
import psutil
import usage

import foresum
from foresum.model.machine import CLASSES

WORKERS_A_PLANNER = 200
OUTAGE = 20.0


def link_chunks(folder, files, workers):
    for file, pair in zip(files, layout.holders(workers, len(files)), strict=True):
        for worker in pair:
            link = folder / f"worker-{worker}" / "chunks" / file.name
            link.parent.mkdir(parents=True, exist_ok=True)
            with suppress(FileExistsError):
                link.symlink_to(file)


def processes_of(cluster):
    for node in cluster.nodes[3:]:
        yield node.machine.name, psutil.Process(node._session.leader)
    for node in cluster.nodes[:3]:
        for process in map(psutil.Process, node.pids):
            yield usage.role(process), process


@contextmanager
def metered(cluster, stage):
    """Says what each kind of process used meanwhile."""
    logs, done = [(*pair, [], []) for pair in processes_of(cluster)], threading.Event()

    def read():
        for _, process, times, readings in logs:
            with suppress(psutil.Error):
                readings.append(sum(process.cpu_times()[:2]))
                times.append(time.monotonic())

    def watch():
        while not done.wait(usage.WINDOW):
            read()

    read()
    began = time.monotonic()
    (watcher := threading.Thread(target=watch, daemon=True)).start()
    yield
    done.set()
    watcher.join()
    read()
    processes = [(kind, times, readings) for kind, _, times, readings in logs if times]
    drive.say(stage, **usage.summary(processes, began, time.monotonic()), load=os.getloadavg()[0])


def inject(cluster, chosen):
    arrivals, workers = drive.crowd("faults"), cluster.nodes[3:]
    if chosen:
        victims = [workers[int(number)] for number in chosen.split(",")]
    else:
        victims = random.Random(1).sample(workers, max(1, round(len(workers) / 20)))
    frozen = cluster.nodes[0].pids
    time.sleep(arrivals[len(arrivals) // 2].at)
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
    for node in victims:
        node.kill()
    time.sleep(OUTAGE / 2)
    with foresum.connect() as db:
        reasons = [job.progress.message for job in db.jobs() if job.progress.state == "running"]
    drive.say(
        "faults", killed=len(victims), running=len(reasons), said=sorted(filter(None, reasons))[:3]
    )
    time.sleep(OUTAGE / 2)
    for pid in frozen:
        os.kill(pid, signal.SIGCONT)
    for node in victims:
        node.start()


def main(folder, data, workers, *stages):
    folder, workers = Path(folder).absolute(), int(workers)
    link_chunks(folder, sorted(Path(data).absolute().glob("*.parquet")), workers)
    planners = max(2, workers // WORKERS_A_PLANNER)
    with foresum.LocalCluster(folder, 3, 0, planners=planners) as cluster:
        for worker in range(workers):
            cluster.add_worker(CLASSES[layout.class_of(worker)])
        cluster.wait()
        os.environ["FORESUM_URL"] = cluster.url
        for stage, _, victims in (stage.partition(":") for stage in stages):
            target = inject if stage == "faults" else None
            faults = threading.Thread(target=target, args=[cluster, victims])
            with metered(cluster, stage):
                faults.start()
                drive.main(folder, stage)
                faults.join()


if __name__ == "__main__":
    main(*sys.argv[1:])
