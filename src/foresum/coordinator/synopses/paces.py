"""How fast each worker has proved to be in one build.

Machines of one class differ twofold. A worker's core also moves bytes, for the build and for
replicas, and a fast one that holds much may have only a fifth of it left for its calls.
"""

from collections import defaultdict

from foresum.coordinator.pool.workers import Worker

LEAST_SECONDS = 0.25
"""A call that usually takes less tells more of the network than of its worker."""
MEMORY, MOST_SLOWNESS = 0.7, 8.0
"""Each call leaves this share of what was known before, and counts as at most so slow."""


def speed(worker: Worker) -> float:
    """Gives that of its class."""
    return worker.hello.machine.cpu


class Paces:
    def __init__(self) -> None:
        self._slowness = defaultdict[str, float](lambda: 1.0)

    def note(self, worker: Worker, seconds: float, usual: float) -> None:
        """A call has taken so many seconds. `usual` is what its like take at full speed."""
        if usual >= LEAST_SECONDS:
            name, own = worker.hello.name, min(seconds * speed(worker) / usual, MOST_SLOWNESS)
            self._slowness[name] = MEMORY * self._slowness[name] + (1 - MEMORY) * own

    def slowness(self, worker: Worker) -> float:
        """Against its class. None is taken to be quicker than that."""
        return max(self._slowness[worker.hello.name], 1.0)

    def speed(self, worker: Worker) -> float:
        return speed(worker) / self.slowness(worker)
