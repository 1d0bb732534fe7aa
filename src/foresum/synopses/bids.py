"""What a job asks of each kind of view, and what the kinds offer. `access` chooses among them."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import RollupRead
from foresum.model.plan import Plan
from foresum.model.synopses.rollup import Demand
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.synopses.rollups.needs import Fit


class Inquiry(NamedTuple):
    engine: Engine
    plan: Plan
    table: Table
    synopsis: Synopsis
    wanted: ChunkSet
    """The chunks that are neither pruned nor counted."""
    pruned: ChunkSet = ChunkSet()
    """They have no matching row, so it does no harm to read them with others."""


class Offer(NamedTuple):
    """One view can give these chunks' exact partial results."""

    title: str
    chunks: ChunkSet
    cost: float
    """The seconds of a full core, for an average chunk."""
    take: Callable[[ChunkSet], RollupRead]
    """How to read those of them that it is given."""


class Bid(NamedTuple):
    offers: Sequence[Offer] = ()
    limit: str = ""
    """Why the kind offers no more, for people."""
    demand: Demand | None = None
    """What it would need to serve the job."""
    fit: Fit | None = None
    """Rollups say here what any other of their kind must have, and which chunks would suit it."""
