"""The messages of cells, through which a large pool and its planners hear each other.

Each worker keeps links to the few relays of its cell, and each relay keeps one to every planner. A
relay passes on the parcels of its members' tunnels. It also schedules the tasks that planners
delegate to the whole cell. For those, it speaks `tasks` to its members as a planner does.
"""

from msgspec import Struct

from foresum.model.machine import Hello
from foresum.model.messages.tasks import (
    Failed,
    Measured,
    Order,
    Released,
    RolledUp,
    Scanned,
    ShardsCounted,
)
from foresum.model.table import Chunk

KNOWN_TABLES = 4
"""Both ends keep the chunks of so many table versions, and drop the least recently used."""


def in_turn(relays: list[str], turn: int) -> list[str]:
    """A cell's relays, as the planner of that turn prefers them. So they share the planners."""
    return [relays[(turn + place) % len(relays)] for place in range(len(relays))]


class Enrol(Struct, frozen=True):
    """A member sends this to a relay first, and again when it learns of more planners."""

    hello: Hello
    planners: list[str]


class Reach(Struct, frozen=True):
    """A relay tells its members the planners to which it has links, whenever those change."""

    planners: list[str]
    is_draining: bool


class OpenCell(Struct, frozen=True):
    """A relay sends this to a planner first. All that is delegated to it goes with the link."""

    relay: str


class Delegation(Struct, frozen=True):
    """An order for a whole cell."""

    relay: str
    order: Order
    shares: dict[str, list[int]] = {}
    """By member: the ids of a scan's chunks, the places of a read's items, or shards' numbers."""
    table: str = ""
    """The version of a scan's table. The scan lists only chunks that are new to the relay."""
    pace: float = 0.0
    """The seconds that a scan is expected to take for each byte, at full speed."""
    files: dict[str, list[Chunk]] = {}
    """By member, the `files` of its read of shards."""
    may_move: bool = False
    """Whether a member that falls behind a crowd gives its shards back."""


class MemberLoad(Struct, frozen=True, array_like=True):
    """As in a `Report`."""

    name: str
    early_backlog: float
    sweep_backlog: float
    urgent_backlog: float
    users: int
    speed_ratio: float
    read_backlog: float = 0.0
    pace: float = 0.0


class CellLoad(Struct, frozen=True, array_like=True):
    whole: MemberLoad
    """The backlogs are averages by speed, and `speed_ratio` is the members' speed together."""
    surprises: list[MemberLoad]
    """These members' loads are not what the last report would predict."""
    silent: list[str]
    """The relay vouches that all its other members answer."""
    is_draining: bool


CellOutcome = Scanned | Released | Measured | RolledUp | ShardsCounted | Failed


class CellReport(Struct, frozen=True):
    """This is also the heartbeat of the relay and of all its members."""

    outcomes: list[CellOutcome]
    load: CellLoad
    spent: dict[str, float] = {}
    """As in a `Report`, for the delegated tasks of all members."""
