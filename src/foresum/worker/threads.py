"""A slot's thread and DuckDB connection. Neither exists until the slot's first step."""

import logging
import shutil
import threading
import time
from collections.abc import Callable
from pathlib import Path
from queue import SimpleQueue

from foresum.engine import Engine
from foresum.model.errors import Error, OutOfMemory, QueryError, Unavailable
from foresum.worker.work import Product, Result, Slice

Perform = Callable[[Engine, Slice], tuple[list[Product], int]]
"""Gives a step's products, and the bytes that it read."""

MACHINE_FAULTS = ("IO Error", "FATAL Error")
"""How DuckDB's message begins when it cannot spill, or has lost its state."""
log = logging.getLogger(__name__)


class SlotThread:
    def __init__(
        self, memory_mb: int, spill: Path, perform: Perform, done: Callable[[Result], object]
    ) -> None:
        """`done` is called on the slot's thread."""
        shutil.rmtree(spill, ignore_errors=True)
        self._memory_mb, self._spill, self._perform, self._done = memory_mb, spill, perform, done
        self._steps: SimpleQueue[Slice | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name=spill.name, daemon=True)
        self._engine: Engine | None = None

    def start(self, step: Slice) -> None:
        self._steps.put(step)
        if self._thread.ident is None:
            self._thread.start()

    def interrupt(self) -> None:
        if engine := self._engine:
            engine.interrupt()

    def close(self, timeout: float) -> None:
        if self._thread.ident is not None:
            self._steps.put(None)
            self.interrupt()
            self._thread.join(timeout)

    def _serve(self) -> None:
        while step := self._steps.get():
            self._done(self._run(step))
            del step  # or its inputs would stay in memory while the slot is idle

    def _run(self, step: Slice) -> Result:
        began = time.thread_time()
        try:
            if self._engine is None:
                self._spill.parent.mkdir(parents=True, exist_ok=True)
                self._engine = Engine(self._memory_mb, self._spill)
                began = time.thread_time()
            products, size = self._perform(self._engine, step)
        except Exception as error:
            return Result(time.thread_time() - began, 0, [], self._explain(error))
        return Result(time.thread_time() - began, size, products)

    def _explain(self, error: Exception) -> Exception:
        if isinstance(error, MemoryError | OutOfMemory):
            self._engine = None
            detail = str(error).partition("\n")[0]
            return OutOfMemory(f"the query needs more memory than a worker has ({detail})")
        if isinstance(error, QueryError) and str(error).startswith(MACHINE_FAULTS):
            self._engine = None
            return Unavailable(str(error))
        if not isinstance(error, Error):
            log.error("a step failed", exc_info=error)
        return error
