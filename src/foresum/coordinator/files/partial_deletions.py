"""Doubts a file that was deleted on only some of its holders, once its rows may be in another.

Its user may have meant to keep the other originals, or may have failed to reach them while
compacting. No coordinator can see which. That matters unless the files' ranges prove that no file
since the add has any of its rows, so each that comes is held to it for as long as it counts.
"""

import time
from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.coordinator.files.tombstones import has_same_bytes
from foresum.model.catalog.entry import PartialDeletion, SourceState
from foresum.model.table import Table

PATIENCE = 15.0
"""The seconds in which a user may still get to the other holders. An answer may lag that long."""


def noted(
    places: SourceState, before: Table, after: Table, deleted: Mapping[int, str], may_wait: bool
) -> SourceState:
    """`deleted` has the chunks that have just lost an original so, each with its holder."""
    known = {
        new.id: own
        for id, own in places.partly_deleted.items()
        if (old := before.by_id.get(id)) and (new := after.by_path.get(old.path))
        if has_same_bytes(old, new) and not _has_original(after, new.id, own.holder)
    }
    known |= {id: PartialDeletion(at) for id, at in deleted.items() if id not in known}
    known = {id: own for id, own in known.items() if id not in places.doubted}
    summaries = after.summaries.combine_chunks() if known else after.summaries
    later = before.next_id if places.first_later_id is None else places.first_later_id
    for id, own in known.items():
        place, start = np.searchsorted(after.ids, [id, later if id in deleted else before.next_id])
        others = summaries[start : max(start, place)], summaries[max(start, place + 1) :]
        if not own.since and any(_may_share_rows(summaries[place : place + 1], o) for o in others):
            known[id] = replace(own, since=time.time())
    due = {id: own.holder for id, own in known.items() if _is_due(own, PATIENCE * may_wait)}
    known = {id: own for id, own in known.items() if id not in due}
    return replace(places, partly_deleted=known, doubted=places.doubted | due, first_later_id=later)


def is_overdue(places: SourceState) -> bool:
    """Whether a survey would put one in doubt, though nothing has changed."""
    return any(_is_due(own, PATIENCE) for own in places.partly_deleted.values())


def _is_due(deletion: PartialDeletion, patience: float) -> bool:
    return bool(deletion.since) and abs(time.time() - deletion.since) >= patience


def _has_original(table: Table, id: int, holder: str) -> bool:
    return any(name == holder for name, _, _ in table.by_id[id].copies)


def _may_share_rows(one: pa.Table, others: pa.Table) -> bool:
    """By their summaries. Two files share none if a column's ranges are apart, and not both have
    rows outside those: nulls or NaNs."""
    if not len(others) or one["rows"][0].as_py() == 0:
        return False
    names, is_near = set(one.column_names), pc.not_equal(others["rows"], 0).fill_null(True)
    for i in (name.removeprefix("min") for name in names if name.startswith("min")):
        low, high = f"min{i}", f"max{i}"
        rests = {f"nulls{i}", *[f"nan{i}"] * pa.types.is_floating(one[low].type)}
        if not names >= rests:
            continue
        is_apart = pc.or_kleene(
            pc.less(others[high], one[low][0]), pc.greater(others[low], one[high][0])
        )
        for rest in rests:
            if one[rest][0].as_py() != 0:
                is_apart = pc.and_kleene(is_apart, pc.invert(others[rest].cast(pa.bool_())))
        is_near = pc.and_not(is_near, is_apart.fill_null(False))
    return bool(pc.any(is_near).as_py())
