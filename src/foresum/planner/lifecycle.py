"""The states of a job's stage, the moves between them, and a bounded log of what happened to it.

    direct ──▶ sampling ──▶ ranked ──▶ queued ──▶ sweeping ──▶ finishing ──▶ over
       └───────────┴──────────────────────▲

Any state that scans moves to `finishing` once every chunk is counted, and to `stopping` at a limit.
Any state moves to `over` on a failure or a cancel. Being ready is not a state: it only demotes the
job's work, in whichever state it comes.
"""

from collections import deque
from collections.abc import Callable
from typing import Literal

from foresum.model.messages.control import Event

State = Literal[
    "direct", "sampling", "ranked", "queued", "sweeping", "finishing", "stopping", "over"
]

MOVES: dict[State, set[State]] = {
    # Rollups and shards are read, but no samples. A job with neither starts at the next state.
    "direct": {"sampling", "queued", "finishing", "stopping", "over"},
    # Samples are read, ever deeper. Nothing is scanned.
    "sampling": {"ranked", "queued", "finishing", "stopping", "over"},
    # The top-ranked chunks are scanned, and ranked again after each estimation round.
    "ranked": {"queued", "finishing", "stopping", "over"},
    # The sweep is next. It waits a moment for a first or ready answer to get out.
    "queued": {"sweeping", "finishing", "stopping", "over"},
    # Every chunk that is left has been assigned, or waits for a worker that can read it.
    "sweeping": {"finishing", "stopping", "over"},
    # The runs are folded into the exact answer. If one is lost, it is made again meanwhile.
    "finishing": {"stopping", "over"},
    # A deadline or a cost has been reached. One last estimate may still be on its way.
    "stopping": {"over"},
    # Its workers and executors are free. Its last snapshot may not yet be acknowledged.
    "over": set(),
}
FIRST_EVENTS, LAST_EVENTS = 40, 80
"""The log keeps so many from each end."""
LONGEST_TEXT = 300


class Lifecycle:
    def __init__(self, clock: Callable[[], float], age: float, state: State = "sampling") -> None:
        self._clock, self.born = clock, clock() - age
        self._state = state
        self._first: list[Event] = []
        self._last: deque[Event] = deque(maxlen=LAST_EVENTS)
        self._count = 0

    @property
    def age(self) -> float:
        return self._clock() - self.born

    def is_in(self, *states: State) -> bool:
        return self._state in states

    def move(self, to: State, why: str) -> None:
        """To move to the present state is to stay."""
        if to != self._state:
            if to not in MOVES[self._state]:
                raise RuntimeError(f"a job cannot go from {self._state} to {to}")
            self._state = to
            self.note(why)

    def start_again(self, why: str) -> None:
        """All that the stage had counted has been dropped."""
        self._state = "queued"
        self.note(why)

    def note(self, text: str) -> None:
        self._count += 1
        kept = self._first if self._count <= FIRST_EVENTS else self._last
        kept.append(Event(self.age, self._state, text[:LONGEST_TEXT]))

    def events(self) -> list[Event]:
        if (dropped := self._count - FIRST_EVENTS - LAST_EVENTS) <= 0:
            return [*self._first, *self._last]
        gap = Event(self._last[0].age, self._last[0].state, f"({dropped} events are left out)")
        return [*self._first, gap, *self._last]
