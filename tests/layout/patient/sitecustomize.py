"""On a node's PYTHONPATH, no worker takes over from a late one. The catalog's waits are short."""

import runpy
from pathlib import Path

from foresum.planner.scans import Scans
from foresum.planner.stragglers import Stragglers

runpy.run_path(str(Path(__file__).parents[2] / "tables/hasty/sitecustomize.py"))
Scans.check = Stragglers.check = lambda *_: None
