"""An answer too large for one process: pages that workers store, and digests for its headline.

A digest has the rows that could be headline rows, with their sizes and the pages' total of each.
Where the answer has no order, those rows are kept back from the pages, and come first in it.
Otherwise the digest has only their numbers.
"""

from math import ceil
from pathlib import Path

import numpy as np
import pyarrow as pa

from foresum.fold.answer import first_rows, headline, most_headlines, size_columns, sizes_of
from foresum.fold.spill import Spill
from foresum.model.codec import table_to_bytes
from foresum.model.job import Request
from foresum.model.messages.tasks import Reduced
from foresum.model.plan import Plan
from foresum.model.sealing import seal
from foresum.model.snapshot import Answer
from foresum.pieces.room import Room

PAGE_BYTES = 16 << 20
_ROW = "_row"


def is_unordered(plan: Plan) -> bool:
    """Whether each group gives its row of the answer with no need of any other."""
    return not (plan.order or plan.limit is not None or plan.offset or plan.has_windows)


class Pager:
    def __init__(self, plan: Plan, spill: Spill) -> None:
        self._plan, self._spill = plan, spill
        self._digests: list[pa.Table] = []
        self._waiting: list[pa.Table] = []
        self._rows = 0
        self._pages: list[tuple[Path, int]] = []

    def add(self, rows: pa.Table) -> None:
        """Take the next rows of the answer: its outputs, and then any sizes."""
        cells = rows.select(range(len(self._plan.outputs)))
        has_sizes = rows.num_columns > cells.num_columns
        sizes = sizes_of(rows.drop_columns(cells.column_names)).T if has_sizes else np.empty(0)
        most = most_headlines(self._plan)
        is_kept = np.full(len(cells), has_sizes and len(cells) <= most)
        for size in sizes if len(cells) > most else ():
            is_kept[np.argpartition(size, -most)[-most:]] = True
        digest = cells.filter(is_kept)
        for m, size in enumerate(sizes):
            total = np.zeros(len(digest))
            total[:1] = size.sum()
            digest = digest.append_column(f"size{m}", pa.array(size[is_kept]))
            digest = digest.append_column(f"total{m}", pa.array(total))
        numbers = self._rows + np.flatnonzero(is_kept)
        self._digests.append(digest.append_column(_ROW, pa.array(numbers)))
        self._rows += len(cells)
        self._waiting.append(cells.filter(~is_kept) if is_unordered(self._plan) else cells)
        if sum(part.nbytes for part in self._waiting) > PAGE_BYTES / 2:
            self._write()

    def close(self) -> tuple[pa.Table, list[tuple[Path, int]]]:
        """The digest, and each page's sealed file and number of rows. `add` must come first."""
        self._write()
        return pa.concat_tables(self._digests), self._pages

    def _write(self) -> None:
        rows, self._waiting = pa.concat_tables(self._waiting or [pa.table({})]), []
        self._pages += write_pages(rows, self._spill)


def write_pages(rows: pa.Table, room: Room) -> list[tuple[Path, int]]:
    """Cut the rows into pages. Returns each one's sealed file and number of rows."""
    length, pages = ceil(len(rows) / ceil((rows.nbytes + 1) / PAGE_BYTES)), []
    for start in range(0, len(rows), length or 1):
        page, path = rows.slice(start, length), room.create()
        room.append(path, [data := table_to_bytes(page), seal(data)])
        pages.append((path, len(page)))
    return pages


def paged_answer(plan: Plan, parts: list[Reduced], request: Request, *, is_ordered: bool) -> Answer:
    digests = pa.concat_tables(part.digest for part in parts)
    cells = digests.select(range(len(plan.outputs)))
    pages = [page for part in parts for page in part.pages]
    if "size0" not in digests.column_names:
        chosen = first_rows(sum(page.rows for page in pages), plan, request)
        return Answer(cells, chosen.tolist(), True, pages)
    measures = range(len(size_columns(plan)))
    sizes = sizes_of(digests.select([f"size{m}" for m in measures]))
    totals = sizes_of(digests.select([f"total{m}" for m in measures])).sum(axis=0)
    chosen = headline(sizes, plan, request, totals)
    if not is_ordered:
        return Answer(cells, chosen.tolist(), True, pages)
    numbers, before = [], 0
    for part in parts:
        assert part.digest is not None
        numbers.append(before + part.digest[_ROW].to_numpy())
        before += sum(page.rows for page in part.pages)
    return Answer(cells[:0], np.concatenate(numbers)[chosen].tolist(), True, pages)
