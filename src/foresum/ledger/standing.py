"""Which members may start when etcd has no quorum. The rule is pure, and the same for all.

Any minority may have come back with an old or empty disk, and nobody can tell which. But the
best log of all holds every acknowledged write. So exactly a majority starts, with the best log
among them: an election then needs that member's vote, which it gives to no shorter log. A disk
that is known to be damaged is one of that minority, and counts as empty.
"""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from foresum.ledger.wal import Position


class AskStanding(Struct, frozen=True):
    """The reply is a `Standing`."""


class WriteOff(Struct, frozen=True):
    """The operator's word that a machine is gone for good, so that nobody waits for it."""

    name: str


class Standing(Struct, frozen=True):
    state: Literal["stopped", "joining", "running"] = "stopped"
    log: Position | None = None
    """As it was when etcd last started or stopped."""
    founded: bool = False
    """Whether this disk has seen the cluster work."""
    failing: bool = False
    """Whether etcd last stopped of its own accord, or blobs could not be copied for it."""
    damaged: bool = False
    """Whether its files were blamed, by etcd or by a check of its records."""
    cluster: str = ""
    """The id drawn as its cluster was founded. Empty if an earlier release founded it, until
    all its members have agreed on one."""
    ticket: str = ""
    """For `vouching`. Empty unless it has caught up, and been vetted, since etcd started."""
    proposed: str = ""
    """The id that its cluster is to take, if it has none."""
    seats: tuple[str, ...] = ()
    """The names of the coordinators in its configuration."""
    opening: tuple[tuple[Position, int], ...] = ()
    """How its log begins, if its cluster has no id. In one cluster, a position has one entry."""

    def is_stranger_to(self, other: "Standing") -> bool:
        """An empty disk is of no cluster."""
        are_of_any = all(each.founded or each.log for each in (self, other))
        if not (self.cluster or other.cluster) and self.log and other.log:
            mine = dict(self.opening)
            return any(mine.get(position, data) != data for position, data in other.opening)
        ids = {each.cluster or each.proposed for each in (self, other)}
        return are_of_any and self.cluster != other.cluster and len(ids) > 1


def starters(everyone: Mapping[str, Standing]) -> list[str]:
    """The stopped members that may start now, given the standing of every member."""
    if any(member.state == "joining" for member in everyone.values()):
        return []  # it may have a vote by now; it will soon say so, or stop
    logs = {name: each.log for name, each in everyone.items() if each.log and not each.damaged}
    running = {name for name, member in everyone.items() if member.state == "running"}
    healthy = {name for name in logs if not everyone[name].failing}
    best = max(logs, key=lambda n: (logs[n], n in running, n in healthy, n), default=None)
    waiting = sorted(logs.keys() - running, key=lambda n: (n == best, n in healthy, logs[n], n))
    return waiting[::-1][: max(0, len(everyone) // 2 + 1 - len(running))]
