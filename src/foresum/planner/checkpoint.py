"""A job's estimator between two calls, as bytes that the planner keeps and never opens.

So an executor holds nothing of a job, any executor can take its next call, and one that is killed
loses only the call in hand. The engine and the job's source, which every call has anyway, are
stored as references. An estimator may hold anything else that can be pickled.
"""

import io
import pickle
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate import Estimator
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.planner.inputs import Source

Checkpoint = memoryview
FRAMES_A_LEVEL = 8
"""Pickling one level of an expression takes more frames than reading it did."""


def save(engine: Engine, source: Source, estimator: Estimator) -> Checkpoint:
    file = io.BytesIO()
    with _deeper_stack():
        _Saver(file, _fixtures(engine, source)).dump(estimator)
    return file.getbuffer()


def load(engine: Engine, source: Source, checkpoint: Checkpoint) -> Estimator:
    estimator: Estimator = _Loader(io.BytesIO(checkpoint), _fixtures(engine, source)).load()
    return estimator


def _fixtures(engine: Engine, source: Source) -> list[object]:
    """Each of the source's parts, the fields of those, and the items of fields that are lists."""
    found: list[object] = [engine, *source.lookups.values()]
    for part in filter(None, (source.table, source.synopsis)):
        found.append(part)
        for name in part.__struct_fields__:
            found.append(value := getattr(part, name))
            if isinstance(value, list) and value is not source.table.chunks:
                found += value
    return found


def _fixture(place: int) -> None:
    """It only gives a pickle a name, which `_Loader` resolves."""


class _Saver(pickle.Pickler):
    def __init__(self, file: io.BytesIO, fixtures: list[object]) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._places = {id(fixture): place for place, fixture in enumerate(fixtures)}

    def reducer_override(self, value: Any) -> Any:
        if (place := self._places.get(id(value))) is not None:
            return _fixture, (place,)
        if isinstance(value, pa.Table):  # Arrow's own pickle has an object for every buffer
            return table_from_bytes, (bytes(table_to_bytes(value)),)
        return NotImplemented


class _Loader(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, fixtures: list[object]) -> None:
        super().__init__(file)
        self._fixtures = fixtures

    def find_class(self, module: str, name: str, /) -> Any:
        return (
            self._fixtures.__getitem__ if module == __name__ else super().find_class(module, name)
        )


@contextmanager
def _deeper_stack() -> Iterator[None]:
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(FRAMES_A_LEVEL * limit)
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)
