"""Machine classes, and how a worker describes itself."""

from msgspec import Struct


class MachineClass(Struct, frozen=True):
    name: str
    cpu: float
    """The share of one core that it may use."""
    read_mb_s: float | None
    price: float
    """For an hour."""


UNTHROTTLED = MachineClass("unthrottled", 1.0, None, 8.0)
STANDARD_POOL = {
    MachineClass("fast", 1.0, 200, 8.0): 0.10,
    MachineClass("standard", 0.6, 100, 3.0): 0.25,
    MachineClass("slow", 0.3, 50, 1.2): 0.35,
    MachineClass("cheap", 0.15, 25, 0.4): 0.30,
}
"""Each standard class, and its share of the pool."""
CLASSES = {machine.name: machine for machine in (UNTHROTTLED, *STANDARD_POOL)}


class Tenancy(Struct, frozen=True):
    """What tells two workers of one name apart."""

    folder: str
    """The id in its folder's mark."""
    path: str
    process: str
    """Drawn at each start."""
    is_default: bool
    """Whether its name was made from its host's and its folder's."""


class Hello(Struct, frozen=True, omit_defaults=True):
    """A worker's first message on each link that it opens."""

    name: str
    address: str
    """Where peers fetch from it."""
    machine: MachineClass
    tenancy: Tenancy | None = None
    """Only coordinators are told. They answer `Refused` if the name is another's."""
    host: str = ""
    """The machine that it shares with other workers, if its address does not say, as in a pod."""
    zone: str = ""
    """The rack or zone that it shares its failures with."""
    stint: int = 0
    """How often its process has been cut off from every coordinator. Only they are told."""
