"""How much longer than predicted this worker's urgent work lately takes.

Predictions go by the machine's class. They know nothing of a slow host, of a relay's messages, or
of a cold cache. A backlog in those terms would make the very workers that are behind look free.
"""

HALF_LIFE = 3.0
PRIOR_SECONDS = 0.3
"""So much work is taken to have gone as predicted."""
MOST, LONGEST = 8.0, 0.25
"""One slice counts as at most so many times slower or quicker, and as one of so many seconds."""


def weighed(predicted: float, taken: float) -> tuple[float, float]:
    """What a slice's two times count for."""
    ratio = min(max(taken / predicted, 1 / MOST), MOST)
    weight = min(predicted, LONGEST / max(1.0, ratio))
    return weight, weight * ratio


class Slowness:
    def __init__(self) -> None:
        self._taken = self._predicted = self._at = 0.0

    def note(self, predicted: float, taken: float, now: float) -> None:
        if predicted > 0 and taken > 0:
            self._fade(now)
            predicted, taken = weighed(predicted, taken)
            self._taken, self._predicted = self._taken + taken, self._predicted + predicted

    def at(self, now: float) -> float:
        self._fade(now)
        return (self._taken + PRIOR_SECONDS) / (self._predicted + PRIOR_SECONDS)

    def _fade(self, now: float) -> None:
        kept, self._at = 2 ** ((self._at - now) / HALF_LIFE), now
        self._taken, self._predicted = kept * self._taken, kept * self._predicted
