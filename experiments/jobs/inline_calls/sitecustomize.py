"""Planners with no isolation, the baseline of experiments/jobs/executor_overhead.py.

On nodes that have this folder on their PYTHONPATH, a planner makes each call on its own loop, and a
job's estimator is never saved.
"""

import os
from functools import cache

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

from foresum.engine import Engine
from foresum.planner.compute import checkpoint, computations
from foresum.planner.process.executor_queue import CallQueue

engine = cache(Engine)


def submit(self, computation, *_):
    result = self._loop.create_future()
    try:
        result.set_result(computation.function(engine(), *computation.args))
    except Exception as error:
        result.set_exception(error)
    return result


def advance(engine, source, plan, round, most_mb):
    return advance_in_executor(engine, source, plan, round._replace(is_urgent=False), most_mb)


CallQueue.submit = submit
checkpoint.save = checkpoint.load = lambda _, __, estimator: estimator
advance_in_executor, computations.advance = computations.advance, advance
