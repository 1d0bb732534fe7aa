"""On a node's PYTHONPATH, this makes shortcuts pay on a small table, and notes each use of one.

FORESUM_USES names the file, which gets a line for each use that no job's log would show.
If FORESUM_LACKS_PACKS is not empty, `verify` finds no stored pack.
"""

import os
from functools import wraps
from pathlib import Path

from foresum import fold
from foresum.compiler.leaf.plan_cache import PlanCache
from foresum.estimate.pointers import Pointers
from foresum.synopses import redrawing
from foresum.synopses.shards import access
from foresum.synopses.shards.rollups import choosing, costs, upkeep
from foresum.synopses.shards.segments import scanning, sparing
from foresum.worker import core, recount

access.LEAST_REPLACED, access.is_better = 0, lambda *_: True
costs.ROW_SECONDS, costs.ROW_WORK = 1e-4, 0.01
choosing.NARROWING = choosing.MOST_RATIO = upkeep.MOST_RATIO = 1
upkeep.DEALT_ROWS, upkeep.PART_ROWS = 150_000, 20_000
scanning.LEAST_SIFTED = 1
Pointers._money, Pointers.may_serve = lambda *_: float("inf"), lambda self, *_: not self._is_over


async def lack_packs(_, packs, __):
    """So that `verify` draws each again."""
    return [pack.id for pack in packs]


if os.environ["FORESUM_LACKS_PACKS"]:
    recount.ensure_packs = lack_packs


def note(owner, function, name, is_use):
    plain = getattr(owner, function)

    @wraps(plain)
    def noted(*args):
        if is_use(result := plain(*args), *args):
            with Path(os.environ["FORESUM_USES"]).open("a") as file:
                file.write(f"{name}\n")
        return result

    setattr(owner, function, noted)


def is_pass(begun, *_):
    return len(begun.works) > 1 and not begun.works[0].is_urgent


note(PlanCache, "recall", "plans recalled", lambda plan, *_: plan)
note(sparing, "can_spare", "reads spared", lambda can, *_: can)
note(fold, "sifted", "reads sifted", lambda kept, _, __, rows, *___: len(kept) < len(rows))
note(redrawing, "packed", "packs redrawn", lambda *_: True)
note(core, "shared_read", "reads shared", lambda begun, *_: len(begun.works) > 1)
note(core, "shared_read", "passes shared", is_pass)
