"""A table as a job must take it: with no statistics but those that have been held to the rows.

A heavy add decodes only the footers of its large files, and the times of those on disks. Until such
a file has been sampled or read whole, a job takes its other statistics for false. Nothing is
stored, so its chunk and all that is being built for it stay.
"""

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Shape, Table
from foresum.tables.parquet.proving import distrusting, places_of_times
from foresum.tables.stores import s3


def unproved(table: Table, synopsis: Synopsis | None) -> npt.NDArray[np.intp]:
    """The places of those chunks."""
    places = table.unproved
    if not (len(places) and synopsis and "id" in synopsis.summaries.schema.names):
        return places
    counted = synopsis.summaries
    is_proved = counted["id"].is_valid()
    if "is_disproved" in counted.schema.names:
        is_proved = pc.and_not(is_proved, counted["is_disproved"].fill_null(False))
    if pc.all(is_proved).as_py():  # each job asks this
        return places[:0]
    return np.intersect1d(places, np.flatnonzero(~is_proved.to_numpy()))


def as_proved(table: Table, synopsis: Synopsis | None) -> tuple[Table, Synopsis | None]:
    if not len(places := unproved(table, synopsis)):
        return table, synopsis
    shapes, chunks = table.layout.shapes, list(table.chunks)
    has_objects = any(s3.is_url(chunks[place].path) for place in places.tolist())
    names = [_doubted(shape, has_objects) for shape in shapes]
    doubted = np.full(len(chunks), len(shapes))
    for place in places.tolist():
        doubted[place] = number = chunks[place].shape
        chunks[place] = replace(chunks[place], shape=len(shapes) + number)
    stored = [
        own - set(map(str.lower, shape.partitions))
        for shape, own in zip(shapes, names, strict=True)
    ]

    def without_ranges(summaries: pa.Table) -> pa.Table:
        arrays = dict(zip(summaries.schema.names, summaries.columns, strict=True))
        for i, column in enumerate(table.layout.columns):
            is_claimed = np.array([*(column.name.lower() in own for own in stored), False])
            kept = pa.array(np.arange(len(chunks)), mask=is_claimed[doubted])
            for name in arrays.keys() & {f"min{i}", f"max{i}", f"nulls{i}"}:
                arrays[name] = arrays[name].take(kept)
        return pa.table(arrays)

    layout = replace(table.layout, shapes=(*shapes, *map(distrusting, shapes, names)))
    table = replace(table, layout=layout, chunks=chunks, summaries=without_ranges(table.summaries))
    return table, synopsis and replace(synopsis, summaries=without_ranges(synopsis.summaries))


def _doubted(shape: Shape, has_objects: bool) -> set[str]:
    times = [] if has_objects else places_of_times(shape.written or shape.columns)
    return {column.name.lower() for place, column in enumerate(shape.columns) if place not in times}


class AsProved:
    """Jobs on one version share its objects, so that executors are sent them only once."""

    KEPT = 8

    def __init__(self) -> None:
        self._kept: list[tuple[Table, Synopsis | None, tuple[Table, Synopsis | None]]] = []

    def __call__(self, table: Table, synopsis: Synopsis | None) -> tuple[Table, Synopsis | None]:
        for kept_table, kept_synopsis, found in self._kept:
            if kept_table is table and kept_synopsis is synopsis:
                return found
        if (found := as_proved(table, synopsis))[0] is not table:
            self._kept = [(table, synopsis, found), *self._kept][: self.KEPT]
        return found
