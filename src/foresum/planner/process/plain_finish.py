"""Finishes a small, plain answer in the planner, which spares it a round trip to an executor.

The planner has no engine, so no SQL can run there. The very function that an executor would run is
given a stand-in, which knows the answer's types and nothing else. If it is asked for more, or
anything else goes wrong, the call goes to an executor after all.
"""

from contextlib import suppress

from foresum.fold.plain import Fields, no_engine
from foresum.planner import Computation


def finished_here(computation: Computation, fields: Fields) -> object:
    """None if it takes an executor."""
    with suppress(Exception):
        return computation.function(no_engine(fields), *computation.args)
    return None
