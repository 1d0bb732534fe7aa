"""Placement that ignores classes: the baseline of experiments/jobs/placement.py.

Nodes that have this folder on their PYTHONPATH are told that every worker is of one class, and
planners learn nothing of a machine's speed. Workers are throttled and billed as before. With
FORESUM_BLIND=static, work also stays where it was first put.
"""

import os

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

from msgspec.structs import replace

from foresum.planner.budgets.allotment import Allotment
from foresum.planner.scans.stealing import Stealing
from foresum.planner.scans.tasks import Scans
from foresum.scheduler.machines import Machine
from foresum.worker import node

MEAN_CPU = 0.4
hello = node.Hello


def alike(name, address, machine):
    return hello(name, address, replace(machine, cpu=MEAN_CPU))


node.Hello = alike
Machine.observe = lambda self, speed_ratio: None
Allotment.sweepers = lambda self, now: self._scans.machines(now)
if os.environ.get("FORESUM_BLIND") == "static":
    Scans.check = Stealing.check = lambda *_: None
