"""Some packs, lent to the process that reads them.

The store lends the columns that it has already decoded, and says where the packs' bytes are. The
reader decodes what else it needs, and the store takes those columns back for the next reader. All
of it is in shared memory, so no reader has a copy of its own, and none takes anything with it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from hashlib import blake2b
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.executors import Shared
from foresum.model.errors import NotFound
from foresum.model.rows import Rows
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import Layout
from foresum.synopses.samples.packfile import (
    BLOCK,
    BLOCK_TYPE,
    OWN_TYPES,
    PackFile,
    cast_sql,
    unfiled,
)

DECODED_CELL_BYTES = 8
SERIAL = "\x01serial"
Screen = Callable[[pa.ChunkedArray], pa.ChunkedArray]
"""Given a column's texts as dictionary codes, which rows are wanted."""


class UnreadablePack(NotFound):
    """It is absent or damaged."""

    def __init__(self, message: str, pack_id: str = "") -> None:
        super().__init__(message)
        self.pack_id = pack_id


@dataclass(frozen=True)
class Outline:
    types: dict[str, str]
    sizes: dict[str, int]

    def names(self, wanted: Iterable[str]) -> list[str]:
        """Those of them that it has. A name stands for its limbs too, as `sum0` for `sum0:1`."""
        stems = set(wanted)
        return [name for name in self.types if name in stems or name.partition(":")[0] in stems]


class Decoded(NamedTuple):
    outlines: dict[str, Outline]
    columns: dict[tuple[str, str], Shared]
    """By pack and name."""


@dataclass
class PackLoan:
    sources: dict[str, Path | Shared] = field(default_factory=dict)
    """Of the packs that something may have to be decoded from."""
    lent: Decoded = field(default_factory=lambda: Decoded({}, {}))
    fresh: Decoded = field(default_factory=lambda: Decoded({}, {}))

    @contextmanager
    def open(
        self,
        engine: Engine,
        packs: Sequence[Pack],
        columns: Iterable[str],
        layout: Layout | None = None,
        numbers_packs: bool = False,
        numbers_rows: bool = False,
        screens: Mapping[str, Screen] = {},
    ) -> Iterator[Rows]:
        """`columns`, `_chunk` and `_weight`, over one or more packs. Raises `UnreadablePack`.

        Packs from before the table's columns changed are converted to `layout`. With
        `numbers_packs`, one more column, `_pack`, tells their rows apart. With `numbers_rows` there
        is `SERIAL`, which is different for each row and the same in any read. Rows that fail the
        `screens` may be left out.
        """
        names, alike = with_own(columns), defaultdict[tuple[str | None, ...], list[pa.Table]](list)
        texts = (
            {c.name for c in layout.columns if c.type == "VARCHAR"} if layout and screens else ()
        )
        for place, pack in enumerate(packs):
            self._decode(pack.id, names)
            stored = tuple(map(self.lent.outlines[pack.id].types.get, names))
            held = {f"c{i}": name for i, name in enumerate(names) if stored[i]}
            rows = pa.table(self.columns(pack.id, [*held.values()]), list(held))
            if numbers_rows:
                first = np.uint64(int.from_bytes(blake2b(pack.id.encode(), digest_size=8).digest()))
                rows = rows.append_column(SERIAL, [first + np.arange(len(rows), dtype=np.uint64)])
            if numbers_packs:
                rows = rows.append_column("_pack", pa.repeat(place, len(rows)))
            for column, name in held.items():
                is_text = name in texts and stored[names.index(name)] == "VARCHAR"
                if is_text and name in screens and pa.types.is_dictionary(rows[column].type):
                    rows = rows.filter(screens[name](rows[column]))
            alike[stored].append(rows)
        types = self.lent.outlines[packs[0].id].types | {BLOCK: BLOCK_TYPE}
        numbers = ", _pack" * numbers_packs + f", {quote(SERIAL)}" * numbers_rows
        types = types | {column.name: column.type for column in (layout.columns if layout else ())}
        selects, tables = [], {}
        for number, (stored, parts) in enumerate(alike.items()):
            casts = (
                f"{cast_sql(f'c{i}', stored[i], types[n])} AS {quote(n)}"
                for i, n in enumerate(names)
            )
            tables[relation := f"_packs{number or ''}"] = pa.concat_tables(parts)
            selects.append(f"SELECT {', '.join(casts)}{numbers} FROM {relation}")
        yield Rows(f"({' UNION ALL '.join(selects)})", tables)

    def columns(self, pack_id: str, names: list[str]) -> list[pa.ChunkedArray]:
        self._decode(pack_id, names)
        return [self.lent.columns[pack_id, name].table[0] for name in names]

    def _decode(self, pack_id: str, names: list[str]) -> None:
        """Those of these columns that the pack has."""
        outlines, columns = self.lent
        held = outlines[pack_id].types if pack_id in outlines else names
        lacking = [name for name in names if name in held and (pack_id, name) not in columns]
        if lacking or pack_id not in outlines:
            file = load(pack_id, self.sources[pack_id])[1]
            outlines[pack_id] = self.fresh.outlines[pack_id] = Outline(file.types, file.sizes())
            for name in filter(file.types.__contains__, lacking):
                decoded = Shared.of(file.read([name], keep_dictionaries=True))
                columns[pack_id, name] = self.fresh.columns[pack_id, name] = decoded

    def names(self, pack_id: str, wanted: Iterable[str]) -> list[str]:
        self.columns(pack_id, [])
        return self.lent.outlines[pack_id].names(wanted)

    def stored_bytes(self, pack: Pack, columns: Iterable[str]) -> int:
        """Of a pack that has been opened."""
        outline = self.lent.outlines[pack.id]
        return sum(outline.sizes[name] for name in outline.names(with_own(columns)))

    def warm(self, pack: Pack, room: int) -> None:
        """Check a pack, and decode it ahead of its first read if that should fit in `room`."""
        self.columns(pack.id, [])
        names = list(self.lent.outlines[pack.id].types)
        if DECODED_CELL_BYTES * pack.rows * len(names) <= room:
            self.columns(pack.id, names)

    @property
    def reused(self) -> list[object]:
        """What an executor should keep from one loan to the next."""
        return [*self.lent.outlines.values(), *self.lent.columns.values()]


def load(pack_id: str, source: Path | Shared) -> tuple[memoryview, PackFile]:
    try:
        if isinstance(source, Shared):
            data = source.data
        else:
            data = memoryview(unfiled(pack_id, source.read_bytes()))
        return data, PackFile(data)
    except (OSError, NotFound) as error:
        raise UnreadablePack(f"pack {pack_id} cannot be read here: {error}", pack_id) from error


def with_own(columns: Iterable[str]) -> list[str]:
    return list(dict.fromkeys([*columns, *OWN_TYPES]))
