"""Planning that is spread over many short steps, so that a large job holds up no other.

A piece of planning is a generator. It yields `WAIT` while it waits for tasks, and otherwise how
many moves it has just made. A move is about the work of making one split.
"""

from collections import deque
from collections.abc import Callable, Generator, Sequence
from typing import TypeAlias, TypeVar

T = TypeVar("T")
Planning: TypeAlias = Generator[int, None, T]

WAIT, MOVE, STEP = 0, 1, 16
"""The last is the most moves in one step."""
ITEMS_IN_A_MOVE = 128


def for_each(items: Sequence[T], act: Callable[[T], object]) -> Planning[None]:
    """Do a little for each of very many items."""
    for start in range(0, len(items), ITEMS_IN_A_MOVE):
        for item in items[start : start + ITEMS_IN_A_MOVE]:
            act(item)
        yield MOVE


class Stepper:
    def __init__(self) -> None:
        self._active = deque[Planning[None]]()
        self._waiting: list[Planning[None]] = []

    @property
    def is_done(self) -> bool:
        return not (self._active or self._waiting)

    def spawn(self, planning: Planning[None]) -> None:
        self._active.append(planning)

    def step(self) -> bool:
        """Returns whether to step again at once: whatever one generator did may wake another."""
        self._active += self._waiting
        self._waiting, moves = [], 0
        while self._active and moves < STEP:
            made = next(self._active[0], None)
            moves += MOVE if made is None else made
            if not made:
                planning = self._active.popleft()
                if made == WAIT:
                    self._waiting.append(planning)
        return moves > 0
