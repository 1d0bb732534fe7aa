"""A job's estimator between two calls, as bytes that the planner keeps and never opens.

So an executor holds nothing of a job, any executor can take its next call, and one that is killed
loses only the call in hand. The engine and the job's source, which every call has anyway, are
stored as references. An estimator may hold anything else that can be pickled.
"""

import os
import pickle
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO, Any

import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate import Estimator
from foresum.executors.shared import Shared, memory_file
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.planner.inputs import Source

Checkpoint = bytes | Shared
SHARED_BYTES = 64 << 10
"""A larger one stays in a file in memory, which the planner only passes on."""
FRAMES_A_LEVEL = 8
"""Pickling one level of an expression takes more frames than reading it did."""


def save(engine: Engine, source: Source, estimator: Estimator) -> Checkpoint:
    file = memory_file()
    with _deeper_stack():
        _Saver(file, _fixtures(engine, source)).dump(estimator)
    saved = Shared(file)
    return saved if saved.size > SHARED_BYTES else os.pread(file.fileno(), saved.size, 0)


def load(engine: Engine, source: Source, checkpoint: Checkpoint) -> Estimator:
    file = pa.BufferReader(checkpoint.data if isinstance(checkpoint, Shared) else checkpoint)
    estimator: Estimator = _Loader(file, _fixtures(engine, source)).load()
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
    def __init__(self, file: IO[bytes], fixtures: list[object]) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._places = {id(fixture): place for place, fixture in enumerate(fixtures)}

    def reducer_override(self, value: Any) -> Any:
        if (place := self._places.get(id(value))) is not None:
            return _fixture, (place,)
        if isinstance(value, pa.Table):  # Arrow's own pickle has an object for every buffer
            return table_from_bytes, (pickle.PickleBuffer(table_to_bytes(value).toreadonly()),)
        return NotImplemented


class _Loader(pickle.Unpickler):
    def __init__(self, file: IO[bytes], fixtures: list[object]) -> None:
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
