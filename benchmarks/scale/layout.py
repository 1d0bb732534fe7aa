"""Which class each worker of a large run has, and which chunks it holds.

    layout.py WORKERS CHUNKS FIRST COUNT    list the chunks that those workers hold

Each chunk has two copies, placed in proportion to the classes' speeds, and in two zones if the pool
has any. With ORIGINALS=1 in the environment it has one, and the cluster is to make the others.
Every machine works this out alone.
"""

import heapq
import os
import random
import sys
from collections import Counter

SPEEDS = {"fast": 1.0, "standard": 0.6, "slow": 0.3, "cheap": 0.15}
TWENTY = "FSLCLCSLCLFSLCSLCSLC"
ZONES, ORIGINALS = 10, int(os.environ.get("ORIGINALS", "2"))
NAMES = {"F": "fast", "S": "standard", "L": "slow", "C": "cheap"}


def class_of(worker):
    return NAMES[TWENTY[worker % len(TWENTY)]]


def zone_of(worker, workers):
    """Each has every class. A small pool has none."""
    return f"zone-{worker // len(TWENTY) % ZONES}" if workers >= 3 * len(TWENTY) else ""


def holders(workers, chunks):
    chance, step = random.Random(1), [1 / SPEEDS[class_of(w)] for w in range(workers)]
    turns = sorted((step[w] * chance.random(), w, 0) for w in range(workers))
    for _ in range(chunks):
        drawn = [heapq.heappop(turns) for _ in range(2)]
        while zone_of(drawn[0][1], workers) == zone_of(drawn[-1][1], workers) != "":
            drawn.append(heapq.heappop(turns))
        for turn in drawn[1:-1]:
            heapq.heappush(turns, turn)
        pair = drawn[0], drawn[-1]
        for _, worker, held in pair:
            heapq.heappush(turns, (step[worker] * (held + 1 + chance.random()), worker, held + 1))
        yield [worker for _, worker, _ in pair]


def held(workers, chunks, some):
    """The chunks of each of `some` workers."""
    found = {worker: [] for worker in some}
    for chunk, pair in enumerate(holders(workers, chunks)):
        for worker in found.keys() & pair[:ORIGINALS]:
            found[worker].append(chunk)
    return found


def makers(workers, chunks):
    """For each chunk, the holder that writes it and reads it for the right answers.

    Holders of few chunks choose first, so that the shares come out nearly equal.
    """
    pairs, work = list(holders(workers, chunks)), Counter()
    counts, found = Counter(holder for pair in pairs for holder in pair), {}
    for chunk in sorted(range(chunks), key=lambda chunk: min(map(counts.get, pairs[chunk]))):
        found[chunk] = min(pairs[chunk], key=lambda w: (work[w] >= chunks / workers, counts[w]))
        if work[found[chunk]] >= chunks / workers:
            found[chunk] = min(pairs[chunk], key=work.__getitem__)
        work[found[chunk]] += 1
    return found


if __name__ == "__main__":
    workers, chunks, first, count = map(int, sys.argv[1:])
    print(*sorted(set().union(*held(workers, chunks, range(first, first + count)).values())))
