"""Rows that are kept from a chunk's one reading, so that its samples can be drawn without another.

The final weights and rate need every chunk's summary, so they are not known while chunks are read.
A generous *guess* at them sieves out candidates. Afterwards a chunk's summary shows whether the
guess kept every row that the final recipe can draw. If not, the chunk is read again. The samples
are the same either way, so a poor guess costs time and nothing else.
"""

import math
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.model.sealing import Sealer, check_sealed
from foresum.model.synopses.synopsis import Recipe
from foresum.model.table import Layout
from foresum.synopses.samples.draw import SAMPLES
from foresum.synopses.samples.staging import OPTIONS, READING
from foresum.synopses.samples.weights import (
    LEAST_BOOST,
    LEAST_SKEW,
    as_floats,
    choose_weights,
    largest,
)

MARGIN = 1.6
"""The guessed rate is so many times the likely one."""
MOST_SHARE, LEAST_ROOM = 0.75, 1 << 20
"""A chunk far heavier than was guessed is given up when its candidates take this share of its own
bytes."""
PIECE_BYTES = 16 << 20
"""They are read back about so many at a time, as a piece costs some Python whatever its size."""


def widened(recipe: Recipe, layout: Layout, known: pa.Table) -> Recipe:
    """With all weights that may prove wanted, though a heavy chunk be among those `known`."""
    wide = choose_weights(layout, known, recipe.seed, LEAST_SKEW / 2, LEAST_BOOST / MARGIN)
    rows, scales = as_floats(known["rows"]), {}
    for i, column in enumerate(layout.columns):
        if column.name in wide.scales:
            means = np.sort(as_floats(known[f"mass{i}"])[rows > 0] / rows[rows > 0])
            usual, mean = float(means[(len(means) - 1) // 2]), float(means.mean())
            scale = recipe.scales.get(column.name, wide.scales[column.name])
            scales[column.name] = scale * usual / mean if 0 < usual < mean else scale
    return replace(wide, scales=scales)


def covers(guess: Recipe, recipe: Recipe, layout: Layout, summary: pa.Table) -> bool:
    """Whether the guess keeps every row of these chunks that the recipe can draw."""
    wanted = (s for s in SAMPLES if recipe.rates[s][-1])
    spare = min(guess.rates[s][-1] / recipe.rates[s][-1] for s in wanted)
    if guess.seed != recipe.seed or spare < 1:
        return False
    for i, column in enumerate(layout.columns):
        if scale := recipe.scales.get(column.name):
            has_nan = (
                summary.schema.get_field_index(f"nan{i}") >= 0
                and pc.any(summary[f"nan{i}"]).as_py()
            )
            is_light = not has_nan and largest(summary, i).max() <= spare * scale
            if not is_light and guess.scales.get(column.name, math.inf) > spare * scale:
                return False
        if rare := recipe.boosts.get(column.name):
            guessed, present = guess.boosts.get(column.name, {}), summary[f"values{i}"]
            short = {value for value, w in rare.items() if w > spare * guessed.get(value, 1.0)}
            if short and (
                present.null_count or short & {*pc.list_flatten(present).unique().tolist()}
            ):
                return False
    return True


class Writer:
    """Puts a chunk's candidates at `path`, unless there is no room for them."""

    def __init__(self, path: Path, chunk_bytes: int) -> None:
        self._path, self._draft = path, path.with_suffix(f".{uuid4().hex}")
        self._room = max(LEAST_ROOM, MOST_SHARE * chunk_bytes)
        self._stream: pa.ipc.RecordBatchStreamWriter | None = None
        self._is_given_up = False

    def add(self, rows: pa.Table) -> None:
        if self._is_given_up:
            return
        try:
            if self._stream is None:
                self._file = Sealer(self._draft.open("wb"))
                self._stream = pa.ipc.new_stream(self._file, rows.schema, options=OPTIONS)
            self._stream.write_table(rows)
            if self._file.tell() > self._room:
                self.close()
        except OSError:
            self.close()

    def close(self) -> None:
        """Give them up, unless they are finished."""
        if self._stream is not None:
            with suppress(OSError):
                self._file.close()
        self._is_given_up, self._stream = True, None
        self._draft.unlink(missing_ok=True)

    def finish(self) -> bool:
        """Whether they are there."""
        try:
            if self._stream is not None:
                self._stream.close()
                self._file.close()
                self._draft.replace(self._path)
        except OSError:
            self.close()
        return not self._is_given_up


def read(path: Path) -> Iterator[pa.Table]:
    """In at least one piece. Raises `OSError` or `ArrowInvalid` if the file is gone or damaged."""
    check_sealed(path)
    with pa.OSFile(str(path)) as file, pa.ipc.open_stream(file, options=READING) as stream:
        batches, size = list[pa.RecordBatch](), 0
        for batch in stream:
            if size > PIECE_BYTES:
                yield pa.Table.from_batches(batches).combine_chunks()
                batches, size = [], 0
            batches.append(batch)
            size += batch.get_total_buffer_size()
        yield pa.Table.from_batches(batches, stream.schema).combine_chunks()
