"""Finishes a small, plain answer in the planner, which spares it a round trip to an executor.

The planner has no engine, so no SQL can run there. The very function that an executor would run is
given a stand-in, which knows the answer's types and nothing else. If it is asked for more, or
anything else goes wrong, the call goes to an executor after all.
"""

from collections.abc import Sequence
from contextlib import suppress
from typing import cast

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.plain import Fields
from foresum.planner import Computation


class _NoEngine:
    def __init__(self, fields: Fields) -> None:
        self._fields = fields

    def use_time_zone(self, _: str) -> None:
        """The fields are those of the job's own."""

    def recall(self, questions: Sequence[str], _: object) -> list[pa.Field]:
        return [self._fields[question] for question in questions]


def finished_here(computation: Computation, fields: Fields) -> object:
    """None if it takes an executor."""
    with suppress(Exception):
        return computation.function(cast(Engine, _NoEngine(fields)), *computation.args)
    return None
