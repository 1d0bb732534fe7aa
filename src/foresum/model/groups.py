"""What a planner exchanges with the scheduler of a group of workers.

These travel on the planner's link to the member that it has appointed. Each names the appointment,
so that nothing from an earlier one is taken for a later one's. To its members a scheduler is just
another planner, and speaks `model.tasks`.
"""

from msgspec import Struct

from foresum.model.machine import Hello
from foresum.model.table import BlockPath
from foresum.model.tasks import Failed, Measured, Order, Released, RolledUp, Scanned

KNOWN_TABLES = 4
"""Both ends keep the chunks of so many table versions, and drop the least recently used."""


class Roster(Struct, frozen=True):
    """Schedule for these workers, from now on. With none, stop and drop all the group's work."""

    group: int
    members: list[Hello]


class Lead(Struct, frozen=True):
    """A scheduler's first message to a member: take orders on this link, and report on it."""


class Delegation(Struct, frozen=True):
    """An order for a whole group."""

    group: int
    order: Order
    shares: dict[str, list[int]] = {}
    """Of a task, by member: the ids of a scan's chunks, or the places of a read's items."""
    table: str = ""
    """The version of a scan's table. The scan lists only chunks that are new to the group."""
    pace: float = 0.0
    """The seconds that a scan is expected to take for each byte, at full speed."""
    blocks: dict[int, BlockPath] = {}
    """By chunk, its `block` for this scan."""


class MemberLoad(Struct, frozen=True, array_like=True):
    """As in a `Report`."""

    name: str
    early_backlog: float
    sweep_backlog: float
    urgent_backlog: float
    users: int
    speed_ratio: float


class GroupLoad(Struct, frozen=True, array_like=True):
    whole: MemberLoad
    """The backlogs are averages by speed, and `speed_ratio` is the members' speed together."""
    surprises: list[MemberLoad]
    """Of the members whose load is not what the last report would predict."""
    revision: int
    answering: list[str] | None
    """The members that answer it and take work, if those have changed with this `revision`."""


GroupOutcome = Scanned | Released | Measured | RolledUp | Failed


class GroupReport(Struct, frozen=True):
    """Also the scheduler's heartbeat."""

    group: int
    outcomes: list[GroupOutcome]
    load: GroupLoad
    spent: dict[str, float] = {}
    """As in a `Report`, for all its members."""
