"""How even each chunk's usual machine leaves the pool, and how many move when a worker is lost."""

import time
from collections import Counter
from statistics import mean

from foresum.model.machine import Hello
from foresum.model.table import bulk
from foresum.planner.scans import affinity
from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import assign
from simulation.scale import Setting


def greedy(table, machines):
    """Each chunk in turn to the machine that would finish it soonest."""
    holders = (lambda chunk: chunk.holders) if table.is_local else None
    placement = assign(table.chunks, bulk, machines, lambda _: 0.0, holders)
    return {chunk.id: name for name, own in placement.assignments.items() for chunk in own}


def bounded(table, machines):
    return affinity.Affinity().of("", table, machines)


def plain(table, machines):
    """Rendezvous hashing with no bound."""
    room, affinity.ROOM = affinity.ROOM, 1000
    try:
        return bounded(table, machines)
    finally:
        affinity.ROOM = room


for workers, copies in ((100, 0), (100, 2), (1000, 0), (1000, 2), (3000, 0)):
    setting = Setting(workers, min(20 * workers, 20_000), copies=copies, jobs=1)
    table = setting.workload(None)[0].table
    pool = {m.name: Machine(Hello(m.name, "", m.kind), 0.0) for m in setting.machines()}
    even = sum(map(bulk, table.chunks)) / sum(machine.speed for machine in pool.values())
    for place in (greedy, plain, bounded):
        began = time.process_time()
        before, loads = place(table, pool), Counter()
        seconds = time.process_time() - began
        for chunk in table.chunks:
            loads[before[chunk.id]] += bulk(chunk) / pool[before[chunk.id]].speed
        moved = []
        for lost in list(pool)[:: workers // 5]:
            after = place(table, {name: m for name, m in pool.items() if name != lost})
            moved.append(sum(after.get(id) != name != lost for id, name in before.items()))
        print(
            f"{workers} workers, {copies} copies, {place.__name__}: {1000 * seconds:.0f} ms, "
            f"the fullest has {max(loads.values()) / even:.2f} shares, "
            f"a loss moves {mean(moved):.0f} chunks of others"
        )
