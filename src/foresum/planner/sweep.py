"""Where the long tail of a job is scanned.

On an idle pool, chunks are assigned so that all machines finish together. On a busy one each chunk
goes to its usual machine, which is the same for every job and planner, so that a worker finds many
jobs waiting on the same chunks and can scan for them all at once.
"""

from collections import defaultdict
from statistics import median

from pyroaring import BitMap

from foresum.model.table import Chunk, Table, bulk
from foresum.planner.placement import assign
from foresum.planner.pool import NEARLY_IDLE, Machine
from foresum.planner.scans import Reporting, Scans

CACHED_TABLES = 8


class Affinity:
    """Each chunk's usual machine, in proportion to the classes' speeds."""

    def __init__(self) -> None:
        self._cache: dict[str, tuple[frozenset[str], dict[int, str]]] = {}

    def of(self, version: str, table: Table, machines: dict[str, Machine]) -> dict[int, str]:
        names, affinity = self._cache.get(version, (frozenset(), {}))
        if names != machines.keys():
            placement = assign(
                table.chunks,
                bulk,
                machines,
                lambda _: 0.0,
                _holders if table.is_local else None,
                speed=lambda machine: machine.hello.machine.cpu,
            )
            affinity = {
                chunk.id: name
                for name, assignment in placement.assignments.items()
                for chunk in assignment
            }
            if len(self._cache) >= CACHED_TABLES:
                self._cache.clear()
            self._cache[version] = frozenset(machines), affinity
        return affinity


def _holders(chunk: Chunk) -> tuple[str, ...]:
    return chunk.holders


def usual_wait(machines: dict[str, Machine], now: float) -> float:
    return max(0.0, median([m.sweep_free for m in machines.values()] or [now]) - now)


def is_busy(machines: dict[str, Machine], now: float) -> bool:
    return usual_wait(machines, now) > NEARLY_IDLE


def grant_by_affinity(
    scans: Scans, order: list[int], affinity: dict[int, str], reporting: Reporting, now: float
) -> None:
    """Grant those of `order` whose usual machine can take them. The others keep waiting."""
    assignments: dict[str, list[int]] = defaultdict(list)
    machines = scans.machines(now)
    for chunk in order:
        if (name := affinity.get(chunk)) in machines and scans.has_never_failed(chunk):
            assignments[name].append(chunk)
    scans.grant(assignments, reporting, now)


def spread(
    scans: Scans, order: list[int], chosen: dict[str, Machine], reporting: Reporting, now: float
) -> BitMap:
    """Grant `order` to `chosen` or, where they hold no copy, to others. Returns what is left."""
    for machines in (chosen, scans.machines(now)):
        placement = scans.assign(order, machines, "sweep", now)
        scans.grant(placement.assignments, reporting, now)
        if not (order := placement.stranded):
            break
    return BitMap(order)
