"""The chain of waits that has brought a job to its present point.

Each task and each computation begins at the end of some path, and its reply ends a longer one. So
the path at a snapshot has just the waits that held that snapshot up, and they sum to the job's age.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

PARTS = (
    "submit",
    "compile",
    "planner",
    "turn",
    "network",
    "relay",
    "queue",
    "worker",
    "late",
    "merge queue",
    "merge",
    "executor",
    "commit",
)
"""docs/internals/scheduling.md says what each is."""


@dataclass(frozen=True, slots=True)
class Path:
    end: float
    parts: Mapping[str, float] = field(default_factory=dict)
    """Seconds, by the names in `PARTS`."""
    slowest: tuple[float, str] = (0.0, "")
    """The longest time that one worker had a task on the path, and that worker."""

    def then(
        self,
        end: float,
        rest: str,
        known: Mapping[str, float] | None = None,
        slowest: tuple[float, str] = (0.0, ""),
    ) -> "Path":
        """Extends it to `end` by the `known` parts. The part `rest` has the time that they leave.

        The known parts come from another machine's clock, so they are shrunk if they do not fit.
        """
        parts, left, total = dict(self.parts), max(0.0, end - self.end), sum((known or {}).values())
        scale = min(1.0, left / total) if total else 0.0
        for name, seconds in (known or {}).items():
            parts[name] = parts.get(name, 0.0) + scale * seconds
        parts[rest] = parts.get(rest, 0.0) + max(0.0, left - total)
        return Path(max(end, self.end), parts, max(self.slowest, slowest))

    def describe(self) -> str:
        shown = (name for name in PARTS if self.parts.get(name, 0.0) >= 0.0005)
        text = ", ".join(f"{name} {self.parts[name]:.3f}" for name in shown)
        seconds, worker = self.slowest
        longest = f"; longest on {worker}, {seconds:.3f} s" if worker else ""
        return f"{sum(self.parts.values()):.3f} s = {text or 0}{longest}"


@dataclass(slots=True)
class Trail:
    """Holds the latest path of a job, or of one task that a relay carries out for a planner."""

    path: Path
    own: str = "planner"
    """The part for the time between a reply and the next task."""

    def at(self, now: float) -> Path:
        return self.path.then(now, self.own)
