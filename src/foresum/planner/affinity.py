"""Each chunk's usual machine, which is the same for every job and planner."""

from foresum.model.table import Chunk, Table, bulk
from foresum.planner.placement import assign
from foresum.planner.pool import Machine

CACHED_TABLES = 8


class Affinity:
    """Machines get chunks in proportion to their classes' speeds."""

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
