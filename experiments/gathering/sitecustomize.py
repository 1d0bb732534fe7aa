"""For the nodes of experiments/mid_size_state.py: slow first contact, and other ways to finish.

FORESUM_SLOW_DIALS=1 delays each new connection between workers by 1 to 2 s. FORESUM_WAY is
`direct` (no gathering), `dials` (nor any limit on dials at once) or `pull` (the planner has each
holder send its own runs, 32 holders at a time).
"""

import asyncio
import os
import random

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

from foresum.worker import links, transfers

PULLS = 32
dial_peer = links.Links._dial_peer


async def dial_slowly(self, address):
    await asyncio.sleep(random.uniform(1, 2))
    return await dial_peer(self, address)


def pull_from_each(self, _, machines, now):
    """A gather of one holder's own runs, all of which it may send."""
    own = {}
    for run in self._accumulator.held.values():
        own.setdefault(run.worker, []).append(run)
    self.unpulled = list(own.items())
    for _ in range(PULLS):
        pull_next(self, now)


def pull_next(self, now):
    if self.unpulled:
        name, runs = self.unpulled.pop()
        machine = self._dispatcher.pool.machines[name]
        task = gathering.Gather(runs, 0, self.span, 10**9)
        self.open[self._dispatcher.send(machine, "sweep", task, now)] = task


def hear_and_pull(self, outcome, now):
    hear(self, outcome, now)
    pull_next(self, now)


if os.environ.get("FORESUM_SLOW_DIALS") == "1":
    links.Links._dial_peer = dial_slowly
if way := os.environ.get("FORESUM_WAY"):
    from foresum.planner import gathering

    if way == "pull":
        hear, gathering.GATHER_SLACK = gathering.Gathering.hear, 1e9
        gathering.Gathering._send, gathering.Gathering.hear = pull_from_each, hear_and_pull
    else:
        gathering.Gathering._gathering_tasks = lambda _: []
    if way == "dials":
        transfers.DIALS = 10**9
