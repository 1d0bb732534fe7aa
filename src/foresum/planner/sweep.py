"""Where the long tail of a job is scanned.

On an idle pool, chunks are dealt so that all machines finish together. On a busy one each chunk
goes to its home, which is the same for every job and planner, so that a worker finds many jobs
waiting on the same chunks and can scan for them all at once.
"""

from collections import defaultdict
from statistics import median

from pyroaring import BitMap

from foresum.model.table import Chunk, Table, bulk
from foresum.planner.placement import deal
from foresum.planner.pool import NEARLY_IDLE, Machine
from foresum.planner.scans import Scans, Terms

CACHED_TABLES = 8


class Homes:
    """Each chunk's usual machine, in proportion to the classes' speeds."""

    def __init__(self) -> None:
        self._cache: dict[str, tuple[frozenset[str], dict[int, str]]] = {}

    def of(self, version: str, table: Table, machines: dict[str, Machine]) -> dict[int, str]:
        names, homes = self._cache.get(version, (frozenset(), {}))
        if names != machines.keys():
            dealt = deal(
                table.chunks,
                bulk,
                machines,
                lambda _: 0.0,
                _holders if table.is_local else None,
                speed=lambda machine: machine.hello.machine.cpu,
            )
            homes = {chunk.id: name for name, hand in dealt.hands.items() for chunk in hand}
            if len(self._cache) >= CACHED_TABLES:
                self._cache.clear()
            self._cache[version] = frozenset(machines), homes
        return homes


def _holders(chunk: Chunk) -> tuple[str, ...]:
    return chunk.holders


def usual_wait(machines: dict[str, Machine], now: float) -> float:
    return max(0.0, median([m.sweep_free for m in machines.values()] or [now]) - now)


def is_busy(machines: dict[str, Machine], now: float) -> bool:
    return usual_wait(machines, now) > NEARLY_IDLE


def send_home(
    scans: Scans, order: list[int], homes: dict[int, str], terms: Terms, now: float
) -> None:
    """Grant those of `order` whose home can take them. The others keep waiting."""
    hands: dict[str, list[int]] = defaultdict(list)
    machines = scans.machines(now)
    for chunk in order:
        if (name := homes.get(chunk)) in machines and scans.may_go_home(chunk):
            hands[name].append(chunk)
    scans.grant(hands, terms, now)


def spread(
    scans: Scans, order: list[int], chosen: dict[str, Machine], terms: Terms, now: float
) -> BitMap:
    """Grant `order` to `chosen` or, where they hold no copy, to others. Returns what is left."""
    for machines in (chosen, scans.machines(now)):
        dealt = scans.deal(order, machines, "sweep", now)
        scans.grant(dealt.hands, terms, now)
        if not (order := dealt.stranded):
            break
    return BitMap(order)
