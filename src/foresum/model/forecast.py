"""What `EXPLAIN` predicts of a query that has not been run."""

from msgspec import Struct

from foresum.model.job import Job
from foresum.model.sql.lexing import literal

COST_UNIT = "credits"
"""Of the machine classes' prices. A fast machine costs 8 an hour."""
FIXED_SECONDS = 0.025
"""For submitting, compiling and publishing."""


class Forecast(Struct, frozen=True):
    bytes: int = 0
    """What the workers read for the exact answer."""
    seconds_to_ready: float = 0.0
    seconds_to_exact: float = 0.0
    """These two include the wait behind the work that is queued now."""
    cost: float = 0.0
    plan: str = ""
    """For people, with a line for each step."""
    queued: float = 0.0
    """The seconds of that wait."""
    route: tuple[str, ...] = ()
    """The kinds of work that it needs."""
    is_sized: bool = True
    """If not, its times and its cost leave out work that may be far greater."""

    @property
    def sql(self) -> str:
        """A query whose one row is this."""
        figures = (
            f"{f'{getattr(self, name):.1e}' if self.is_sized else 'NULL::DOUBLE'} AS {name}"
            for name in ("seconds_to_ready", "seconds_to_exact", "cost")
        )
        items = f"{self.bytes}::BIGINT AS bytes", *figures, f"{literal(self.plan)} AS plan"
        return f"SELECT {', '.join(items)}"


class FindPruned(Struct, frozen=True):
    """Asks a planner for the chunks of that table which are proved to hold no row that the job
    counts. The reply is a `ChunkSet`."""

    is_cancellable = True

    job: Job
    table: str


class Predict(Struct, frozen=True):
    """Asks a planner about a job. The reply is an `Outline` that has only a `forecast`."""

    is_cancellable = True

    job: Job
