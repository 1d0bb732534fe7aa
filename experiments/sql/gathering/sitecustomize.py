"""For the nodes of experiments/sql/mid_size_state.py: slow first contact, and other ways to finish.

FORESUM_SLOW_DIALS=1 delays each new connection between workers by 1 to 2 s. FORESUM_WAY is
`direct` (no gathering), `dials` (nor any limit on dials at once) or `pull` (the planner has each
holder send its own runs, 32 holders at a time).
"""

import asyncio
import os
import random

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

from foresum.pieces import fetching
from foresum.worker.network import links

PULLS = 32
dial_peer = links.Links._dial_peer


async def dial_slowly(self, address):
    await asyncio.sleep(random.uniform(1, 2))
    return await dial_peer(self, address)


def pull_from_each(self, stocks, *_):
    """A gather of one holder's own runs, all of which it may send."""
    self.policy = gathering.Policy(tries=1, depth=PULLS / len(self.dispatcher.machines))
    return [
        gathering.Batch(gathering.Gather(stock.runs, 0, self.span, 10**9), [name], stock.rows)
        for name, stock in stocks.items()
    ]


if os.environ.get("FORESUM_SLOW_DIALS") == "1":
    links.Links._dial_peer = dial_slowly
if way := os.environ.get("FORESUM_WAY"):
    from foresum.planner.reduce import gathering

    if way == "pull":
        gathering.Gathering._merging, gathering.GATHER_SLACK = pull_from_each, 1e9
    else:
        gathering.Gathering._merging = lambda *_: []
    if way == "dials":
        fetching.DIALS = 10**9
