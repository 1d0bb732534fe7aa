"""The one test of whether a file is safe. Repairs, drains and the counts of short files all use it.

A file is safe if it has as many sound copies as it should, in as many zones and on as many hosts
as the pool allows. Workers that see one and the same file, as in a data folder that they share,
have one copy together.
"""

from collections.abc import Collection, Iterable, Mapping

from foresum.model.catalog.entry import SourceState
from foresum.model.synopses.placement import Site
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import disks, wanted


class Safety:
    def __init__(
        self,
        sites: Mapping[str, Site],
        places: SourceState,
        stated: int | None,
        failing: Collection[str] = (),
    ) -> None:
        """`stated` is the table's `copies`. The originals of `failing` workers are in doubt."""
        self._hosts = {name: site.host for name, site in sites.items() if not site.is_leaving}
        self._most_hosts = len(set(self._hosts.values()))
        has_zones = any(sites[name].zone for name in self._hosts)
        self._zones = {name: sites[name].domain for name in self._hosts if has_zones}
        self._most_zones = len(set(self._zones.values()))
        self._stated, self._failing = stated, failing
        self._changed = {(h, path) for h, paths in places.pending.items() for path in paths}
        self._rotten = {(h, id) for h, ids in places.rotten.items() for id in ids}

    def sound(self, chunk: Chunk) -> list[str]:
        """The holders whose copies are not known to be lost, changed or damaged."""
        return [
            name
            for place, name in enumerate(chunk.holders)
            if (name, chunk.piece) not in self._rotten
            if place >= len(chunk.stamps)
            or not (name in self._failing or (name, chunk.path) in self._changed)
        ]

    def counted(self, holders: Iterable[str]) -> list[str]:
        """Those that are connected, and are staying."""
        return [name for name in holders if name in self._hosts]

    def lack(self, chunk: Chunk, holders: Iterable[str]) -> int:
        """How far from safe sound copies on these workers would leave the file. 0 is safe."""
        return sum(self._lacks(chunk, holders))

    def due(self, chunk: Chunk, holders: Iterable[str]) -> int:
        """How many more copies would make it safe, if each went to the best place."""
        return max(self._lacks(chunk, holders))

    def _lacks(self, chunk: Chunk, holders: Iterable[str]) -> tuple[int, int, int]:
        """Of copies, hosts and zones."""
        names, goal = self.counted(holders), wanted(chunk, self._stated)
        own = disks(chunk) if len(chunk.stamps) > 1 else {}
        copies, hosts = {own.get(n, n) for n in names}, {self._hosts[n] for n in names}
        zones = {self._zones[name] for name in names} if self._zones else ()
        return (
            max(goal - len(copies), 0),
            max(min(goal, self._most_hosts) - len(hosts), 0),
            max(min(goal, self._most_zones) - len(zones), 0),
        )

    def can_be_mended(self, chunk: Chunk) -> bool:
        """Whether there is a copy to make more from, and another worker that would help."""
        sound = self.counted(self.sound(chunk))
        return bool(sound) and any(self.would_help(chunk, sound, name) for name in self._hosts)

    def would_help(self, chunk: Chunk, holders: Collection[str], name: str) -> bool:
        """Whether a copy on that worker would make the file safer than these do."""
        return self.lack(chunk, [*holders, name]) < self.lack(chunk, holders)

    def enough(self, chunk: Chunk, holders: list[str]) -> list[str]:
        """As few of them as keep it safe, the first by preference. None, if all together do not."""
        kept = [] if self.lack(chunk, holders) else holders
        for name in reversed(kept):
            if not self.lack(chunk, fewer := [other for other in kept if other != name]):
                kept = fewer
        return kept

    def count_short(self, table: Table) -> tuple[int, int]:
        """How many of its files are not safe, and how many have no sound copy that counts."""
        held = [(chunk, self.counted(self.sound(chunk))) for chunk in table.chunks]
        return sum(bool(self.lack(*each)) for each in held), sum(not names for _, names in held)
