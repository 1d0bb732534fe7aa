"""Drawn and derived rows, waiting on the disk of the worker that made them until packed.

A chunk's or a bundle's file is compressed, in one batch for each sample and band of priorities,
so that taking a shallow layer decodes few rows. Every file is sealed with a checksum.
"""

import json
import shutil
from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import closing
from functools import partial
from itertools import accumulate, islice, pairwise
from pathlib import Path
from typing import Any
from uuid import uuid4

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.errors import NotFound
from foresum.model.pieces import REPLY_BYTES, Fetch, Fetched, StagedRows
from foresum.model.sealing import Sealer, read_sealed, seal
from foresum.model.synopses.synopsis import Recipe
from foresum.synopses.samples.draw import SAMPLES, between, is_between
from foresum.system import drafted

BAND_EDGES = np.array([0, 1 / 128, 1 / 32, 1 / 8, 1 / 4, 1 / 2, 1])
"""As shares of the rate that was drawn at."""
FILES_AT_ONCE = 64
"""A worker may have thousands for one pack, which are too many for one reply's time."""
PLACE = "\0place"
"""No column of a table can have this name."""
BANDS = b"foresum.bands"
OPTIONS = pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
VIEW_OPTIONS = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
"""A view's columns are mostly small numbers in wide types, which LZ4 leaves large."""
READING = pa.ipc.IpcReadOptions(use_threads=False)


def _packed(rows: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_file(sink, rows.schema, options=VIEW_OPTIONS) as writer:
        writer.write_table(rows)
    data: bytes = sink.getvalue().to_pybytes()
    return data


def unpack(data: bytes | memoryview) -> pa.Table:
    """Rows travel compressed, and are opened only in the executor that packs them."""
    return pa.ipc.open_file(pa.py_buffer(data), options=READING).read_all()


class Staging:
    def __init__(self, folder: Path) -> None:
        """What an earlier process left is of no use, since its builds' links have closed."""
        self._folder = folder
        shutil.rmtree(folder, ignore_errors=True)

    def begin(self, build: str) -> None:
        self._path(build).mkdir(parents=True, exist_ok=True)

    def has_begun(self, build: str) -> bool:
        """And has not ended."""
        return self._path(build).is_dir()

    def end(self, build: str) -> Callable[[], None]:
        """Returns the slow part, which is safe beside a late `put` or the same build's `begin`."""
        ended = self._folder / f"ended-{uuid4().hex}"
        try:
            self._path(build).rename(ended)
        except OSError:  # it never began here, or the disk is too full even for a new name
            ended = self._path(build)
        return partial(shutil.rmtree, ended, ignore_errors=True)

    def candidates(self, build: str, chunk: int | str) -> Path:
        return self._path(build) / f"{chunk}-candidates"

    def put(self, build: str, chunk: int | str, drawn: pa.Table, recipe: Recipe) -> None:
        """Raises `OSError` if the disk is full or the build has ended."""
        bands = [(s, *ends) for s in SAMPLES for ends in pairwise(BAND_EDGES * recipe.rates[s][-1])]
        members = [np.flatnonzero(is_between(drawn, *band)) for band in bands]
        places = np.concatenate(members).astype(np.uint32)
        taken = drawn.take(places).append_column(PLACE, pa.array(places))
        rows = pa.record_batch(
            [column.combine_chunks() for column in taken.columns], taken.column_names
        )
        schema = rows.schema.with_metadata({BANDS: json.dumps(bands)})
        with (
            drafted(self._path(build) / str(chunk)) as draft,
            closing(Sealer(draft.open("wb"))) as file,
            pa.ipc.new_file(file, schema, options=OPTIONS) as writer,
        ):
            for start, end in pairwise(accumulate(map(len, members), initial=0)):
                writer.write_batch(rows[start:end])

    def put_view(self, build: str, chunk: int | str, name: str, layers: list[pa.Table]) -> None:
        """Raises as `put` does."""
        for layer, rows in enumerate(layers):
            with drafted(self._view_path(build, chunk, name, layer)) as draft:
                draft.write_bytes((data := _packed(rows)) + seal(data))

    def read(self, request: Fetch, take: StagedRows, bundles: Mapping[int, str] = {}) -> Fetched:
        """The data are for `unpack`. `bundles` names that of each chunk which was staged in one."""
        build = request.lease.owner
        files = defaultdict[int | str, list[int]](list)
        for chunk in take.chunks:
            files[bundles.get(chunk, chunk)].append(chunk)

        def own(file: int | str, rows: pa.Table) -> pa.Table:
            if isinstance(file, int):
                return rows
            return rows.filter(pc.is_in(rows["_chunk"], pa.array(files[file], pa.uint32())))

        def of_view(file: int | str) -> bytes:
            data = bytes(read_sealed(self._view_path(build, file, take.part, take.layer)))
            if isinstance(file, int):
                return data
            wanted = own(file, rows := unpack(data))
            return data if len(wanted) == len(rows) else _packed(wanted)

        taken, room, left = list[Any](), min(request.limit, REPLY_BYTES), take.chunks
        try:
            for file in islice(files, FILES_AT_ONCE):
                if take.rates is None:
                    taken.append(memoryview(of_view(file)))
                else:
                    taken.append(own(file, self._take(build, take.part, file, take.rates)))
                left -= ChunkSet(files[file])
                if (room := room - taken[-1].nbytes) <= 0:
                    break
        except (OSError, pa.ArrowInvalid):
            return Fetched([], missing=request.ids)
        if take.rates is not None:
            taken = [memoryview(_packed(pa.concat_tables(taken).combine_chunks()))]
        rest = Fetch(request.lease, request.ids, replace(take, chunks=left)) if left else None
        return Fetched(taken, rest=rest)

    def _view_path(self, build: str, chunk: int | str, name: str, layer: int) -> Path:
        if not name.isalnum():
            raise NotFound(f"{name!r} is no view's name")
        return self._path(build) / f"{chunk}-{name}-{layer}"

    def _take(
        self, build: str, part: str, chunk: int | str, rates: tuple[float, float]
    ) -> pa.Table:
        with pa.BufferReader(read_sealed(self._path(build) / str(chunk))) as file:
            reader = pa.ipc.open_file(file, options=READING)
            batches = [
                reader.get_batch(number)
                for number, (sample, low, high) in enumerate(
                    json.loads(reader.schema.metadata[BANDS])
                )
                if sample == part and low < rates[1] and rates[0] < high
            ]
        rows = between(pa.Table.from_batches(batches, reader.schema), part, *rates)
        return rows.sort_by(PLACE).drop_columns(PLACE).replace_schema_metadata()

    def _path(self, build: str) -> Path:
        if not build.isalnum():
            raise NotFound(f"{build!r} is no build's id")
        return self._folder / build
