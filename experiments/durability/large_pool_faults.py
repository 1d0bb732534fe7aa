"""The fault harness's load and checks, on a pool large enough to gather, or under crowds.

    foresum generate logs --chunks 320 --rows 10000 --users 1000000
    python -m experiments.durability.large_pool_faults logs OUT pool|crowd SEED ROUNDS

`pool` kills and pauses workers and coordinators. `crowd` makes 400 submits at once while a
coordinator is lost. The planners note in OUT/trace what they met, which is counted at the end.
Every node also runs any Python in the variable ALSO, which may lower a threshold.
"""

import os
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import foresum
from faults.__main__ import _judge
from faults.cluster import TABLES, wait_until
from faults.inject import paused
from faults.load import Load
from faults.queries import QUERIES, USUAL
from faults.raw import Access
from faults.record import Fault, Record

WORKERS, JOBS, CROWD = 80, 32, 400
TRACER = """
import os
from foresum.estimate.estimator import Estimator
from foresum.scheduler.dispatch import Dispatcher
from foresum.planner.reduce.gathering import Gathering
from foresum.scheduler.pool import Pool

def trace(owner, name, describe):
    real = getattr(owner, name)
    def traced(*arguments):
        result = real(*arguments)
        if line := describe(*arguments):
            with open(os.environ["TRACE"], "a") as file:
                file.write(line + "\\n")
        return result
    setattr(owner, name, traced)

def gather(_, machine, lane, task, now, peers=()):
    return type(task).__name__ == "Gather" and f"gather: {machine.name} {' '.join(peers)}"

def outcome(_, o, now):
    return "gather " + ("failed" if type(o).__name__ == "Failed" else "held" if o.held else "sent")

trace(Dispatcher, "send", gather)
trace(Gathering, "hear", outcome)
trace(Gathering, "_abandon", lambda *_: "gather given up")
trace(Estimator, "lose", lambda *_: "read lost")
trace(Estimator, "regain", lambda _: "packs asked for again")
excused = lambda p, _: any(m.excused for m in p.machines.values()) and "correlated silence"
trace(Pool, "_excuse_correlated_silence", excused)
"""


@contextmanager
def killed(nodes):
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(lambda node: node.kill(), nodes))
    yield
    for node in nodes:
        node.start()


HARMS = {"kill": killed, "pause": lambda nodes: paused([p for n in nodes for p in n.pids])}


def in_a_gather(workers, trace, dice):
    """A worker that has just been given a gather, and one that it fetches from."""
    with trace.open() as file:
        file.seek(0, os.SEEK_END)
        deadline = time.monotonic() + 15
        while not (line := file.readline()).startswith("gather: "):
            if time.monotonic() > deadline:
                return []
            time.sleep(0 if line else 0.002)
    gatherer, *peers = line.split()[1:]
    names = dice.choice([{gatherer}, {dice.choice(peers)}, {gatherer, dice.choice(peers)}])
    return [node for node in workers if node.name in names]


def pool_round(cluster, load, dice, trace):
    coordinators, workers = cluster.nodes[:3], cluster.nodes[3:]
    victims = {
        "a worker": lambda: dice.sample(workers, 1),
        "30% of the workers": lambda: dice.sample(workers, 3 * WORKERS // 10),
        "60% of the workers": lambda: dice.sample(workers, 6 * WORKERS // 10),
        "the packs' holders": lambda: [
            node for node in workers if node.machine.name in ("fast", "standard")
        ],
        "in a gather": lambda: in_a_gather(workers, trace, dice),
        "in another gather": lambda: in_a_gather(workers, trace, dice),
        "a coordinator": lambda: dice.sample(coordinators, 1),
        "two coordinators": lambda: dice.sample(coordinators, 2),
    }
    faults = [(harm, whom) for harm in HARMS for whom in victims]
    for harm, whom in dice.sample(faults, len(faults)):
        if nodes := victims[whom]():
            with HARMS[harm](nodes):
                began = time.monotonic()
                time.sleep(dice.choice([0.5, 1.5, 3, 6, 14]))
            yield f"{harm} {whom}", nodes, began


def crowd_round(cluster, load, dice, trace):
    light = [name for name, query in USUAL.items() if query.kind not in ("wide", "distinct")]

    def submit(number, query, table, gate):
        seed = next(load._seeds)
        load._submitted.add(seed)
        options = {"sql": QUERIES[query].sql(table), "error": 0.02, "reuse": False, "seed": seed}
        with foresum.connect(cluster.url, f"crowd-{number}") as db:
            gate.wait()
            load._run_python(f"crowd-{number}", query, options, db)

    for harm in HARMS.values():
        nodes, gate = dice.sample(cluster.nodes[:3], 1), threading.Barrier(CROWD + 1)
        with ThreadPoolExecutor(CROWD) as pool:
            asks = [(n, dice.choice(light), dice.choice(TABLES), gate) for n in range(CROWD)]
            futures = [pool.submit(submit, *ask) for ask in asks]
            gate.wait()
            time.sleep(dice.uniform(0, 0.5))
            with harm(nodes):
                began = time.monotonic()
                time.sleep(dice.choice([4, 10, 20]))
            yield f"{'kill' if harm is killed else 'pause'} a coordinator in a crowd", nodes, began
            if not wait_until(lambda fs=futures: all(f.done() for f in fs), 300):
                load._over.set()  # the check then names the jobs that hung
        for future in futures:
            future.result()


def main(data: Path, out: Path, play, seed: int, rounds: int) -> None:
    record, dice, trace = Record(out), random.Random(seed), out / "trace"
    record.begin()
    trace.touch()
    (out / "sitecustomize.py").write_text(TRACER + os.environ.get("ALSO", ""))
    path = os.pathsep.join([str(out), *sys.path])
    os.environ.update(TRACE=str(trace), PYTHONPATH=path)
    with foresum.LocalCluster(out / "nodes", 3, WORKERS, throttle=True) as cluster:
        workers = cluster.nodes[3:]
        for number, file in enumerate(sorted(data.glob("*.parquet"))):
            for holder in (workers[number % WORKERS], workers[(number + 1) % WORKERS]):
                (holder.folder / "chunks").mkdir(exist_ok=True)
                (holder.folder / "chunks" / file.name).symlink_to(file)
        with foresum.connect(cluster.url) as db:
            db.add_table("shared", str(data), seed=1).wait()
            db.add_table("local", "workers:", seed=1).wait()
            db.add_table("plain", str(data), seed=1, rollups=False).wait()
        load = Load(Access(cluster.url), record, TABLES, seed)
        with load.running(JOBS if play is pool_round else 4):
            time.sleep(5)
            for _ in range(rounds):
                for kind, nodes, began in play(cluster, load, dice, trace):
                    record.add(Fault(kind, [n.name for n in nodes], began, time.monotonic()))
                    cluster.wait()
                    time.sleep(2)
    print(dict(Counter(line.partition(":")[0] for line in trace.read_text().splitlines())))
    _judge(out, data)


if __name__ == "__main__":
    data, out, mode, seed, rounds = sys.argv[1:]
    play = {"pool": pool_round, "crowd": crowd_round}[mode]
    main(Path(data).resolve(), Path(out).resolve(), play, int(seed), int(rounds))
