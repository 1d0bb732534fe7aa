"""On a coordinator's PYTHONPATH, no job on shards reads samples or excerpts, and none has stages.

It is the rival in experiments/synopses/what_stays.py.
"""

import os
from math import inf

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

from foresum.estimate.shards import Prospect
from foresum.planner.composite import routing
from foresum.planner.shards import routes, waves

Prospect.suits_samples = routes.can_sample = lambda *_: False
waves.SAMPLES_SECONDS = inf
routing.has_bulky_result = lambda *_: True
