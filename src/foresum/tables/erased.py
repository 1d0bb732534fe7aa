"""Knows the files that a purge has erased, wherever they turn up again.

A file has a 64-bit *digest* of all its bytes. If it lies in `key=value` folders it has a second,
which covers their values too, as those are part of its rows. A purge records the digests of the
files that have left the table and are nowhere to be found. A `Screen` then keeps such files out.
Compressed text has those of what it unpacks to as well, so it is known however it is packed.

A file whose rows were digested has two more: one of its rows, which knows it in any order or
format, and a *link*, which is that one XOR a digest of its bytes. The first counts only while those
bytes are erased, as a purge that finds the file somewhere learns only of its bytes.

A worker that was forgotten may also return with files that the table never had. A *bar* keeps out
those that are older than the purge which could not look at them. Its key is the worker's name.
0.3.0 also barred single folders, by a name and a digest of the folder's path, and those bars hold.

A file that 0.4.0 erased, or that left before an upgrade had read it, has digests only of its
fingerprint. Those keep out each file with that fingerprint whose bytes are not known to count. So
do those of the `Chunk.outline` of a large file that left before it had been read whole.
"""

from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from hashlib import blake2b
from pathlib import Path
from typing import Protocol

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace
from pyroaring import BitMap

from foresum.model.errors import ChunkError
from foresum.model.table import Chunk, Column, Shape, Table
from foresum.tables import merges
from foresum.tables.inspection import Findings, identify
from foresum.tables.sources.mounts import folder_of, with_parents

Digests = npt.NDArray[np.uint64]
DIGEST = np.dtype("<u8")
NONE: Digests = np.empty(0, DIGEST)
ERASED, BARRED = "has rows that were purged", "is old enough to hold rows that were purged"


class Known(Protocol):
    """A chunk, or the label of its replica."""

    @property
    def path(self) -> str: ...
    @property
    def fingerprint(self) -> str: ...
    @property
    def content(self) -> str: ...


class Identify(Struct, frozen=True):
    """Asks a worker to read these files whole. The reply has a `Chunk` for each that it can."""

    paths: list[str]
    gives_way: bool = False
    """Whether nobody waits for it, so that jobs go first."""
    reads: int = 0
    """The bytes, if it is to have the time that so many may take."""


def identify_all(order: Identify, folder: Path) -> list[Chunk]:
    found = []
    for path in order.paths:
        with suppress(ChunkError):
            found.append(identify(path, folder))
    return found


def recorded(file: Known) -> list[int]:
    """The digests that are recorded when it leaves a table."""
    outline = file.outline if isinstance(file, Chunk) else ""
    return digests_of(file.path, file.content or outline or file.fingerprint, _unpacked(file))


def _unpacked(file: Known) -> str:
    return file.unpacked if isinstance(file, Chunk) else ""


def outlined(files: Iterable[Chunk]) -> Digests:
    """Unlike other digests, these never show that a file is one that was recorded."""
    return np.array([d for f in files if f.outline for d in digests_of(f.path, f.outline)], DIGEST)


def matching(files: Iterable[Known]) -> Digests:
    """Those that any release may have recorded of these."""
    own = (digests_of(f.path, f.fingerprint, f.content, _unpacked(f)) for f in files)
    return np.array([digest for digests in own for digest in digests], DIGEST)


def digests_of(path: str, *fingerprints: str) -> list[int]:
    values = sorted(name for name in path.split("/")[:-1] if "=" in name)
    texts = {text for own in fingerprints if own for text in (own, "/".join([own, *values]))}
    return list(map(digest, texts))


def digest(text: str) -> int:
    return int.from_bytes(blake2b(text.encode(), digest_size=8).digest())


def digests_in(table: Table, ids: Iterable[int] | None = None) -> Digests:
    """Of these chunks, or of all. A file with no rows has nothing to erase, and many are alike."""
    places = np.arange(len(table.ids)) if ids is None else np.searchsorted(table.ids, list(ids))
    chunks = (table.chunks[n] for n in places[table.summaries["rows"].to_numpy()[places] > 0])
    return np.array([d for chunk in chunks for d in (*recorded(chunk), *_linked(chunk))], DIGEST)


def _of_rows(path: str, rows_digest: int) -> int:
    return _in_partition(path, f"rows {rows_digest}")


def _in_partition(path: str, mark: str) -> int:
    return digest("/".join([mark, *sorted(name for name in path.split("/")[:-1] if "=" in name)]))


def _linked(chunk: Chunk) -> list[int]:
    if not chunk.rows_digest:
        return []
    rows = _of_rows(chunk.path, chunk.rows_digest)
    return [rows, rows ^ _in_partition(chunk.path, chunk.content or chunk.fingerprint)]


def without(findings: Findings, holder: str, denied: Collection[tuple[str, str]]) -> Findings:
    groups = []
    for group in findings.groups:
        if kept := [n for n, file in enumerate(group.files) if (holder, file.path) not in denied]:
            groups.append(group.at(kept))
    return replace(findings, groups=groups)


def without_deleted_values(table: Table) -> Table:
    """A footer's least and greatest values may be those of rows that a lake has deleted."""
    shapes, summaries = np.array([chunk.shape for chunk in table.chunks]), table.summaries
    for number, shape in enumerate(table.layout.shapes):
        if shape.has_deletes:
            summaries = without_ranges(summaries, table.layout.columns, shape, shapes == number)
    return replace(table, summaries=summaries)


def without_ranges(
    summaries: pa.Table, columns: Iterable[Column], shape: Shape, rows: npt.NDArray[np.bool_]
) -> pa.Table:
    """In these rows, but for the values that a file's log or folder gives to all its rows."""
    given = set(map(str.lower, shape.partitions))
    own = [n for n, column in enumerate(columns) if column.name.lower() not in given]
    ends = {f"{end}{n}" for n in own for end in ("min", "max")}
    kept = pa.array(np.arange(len(rows)), mask=rows)  # a null that is taken has nothing beneath it
    arrays = [
        summaries[n].take(kept) if n in ends else summaries[n] for n in summaries.column_names
    ]
    return pa.table(arrays, schema=summaries.schema)


def folder_bar(holder: str, scope: str) -> str:
    """The key of a bar on a folder or, if the scope ends in a slash, on all that is under it."""
    return f"{holder}\0{blake2b(scope.encode(errors='surrogatepass'), digest_size=8).hexdigest()}"


@dataclass(frozen=True)
class Screen:
    """What the purges of one name keep out of its tables."""

    erased: Digests = field(default_factory=NONE.copy)
    departed: Digests = field(default_factory=NONE.copy)
    """Of the files that have counted since the last purge. An operator may have accepted them."""
    bars: Mapping[str, float] = field(default_factory=dict)
    """Each with the Unix time of its purge."""
    table: Table | None = None
    """The version before, whose own files may be anywhere."""
    deleted: Mapping[int, BitMap] = field(default_factory=dict)
    """The rows that a lake had deleted when it was purged. See `sources.deleted`."""
    is_purged: bool = False

    def denials(self, findings: Iterable[tuple[str, Findings]]) -> dict[tuple[str, str], str]:
        """Given what holders have found, says why some files must not count, by holder and path.

        A barred file counts if it is a copy of one that does. So does any file with no live rows.
        """
        if not (len(self.erased) or self.bars):
            return {}
        findings = list(findings)
        files = [
            (holder, file, (mark, *(by.get(file.path, "") for by in others)))
            for holder, found in findings
            for g in found.groups
            for others in [(g.contents, g.unpacked, g.outlines)]
            for file, mark, rows in zip(
                g.files, g.fingerprints, g.summaries["rows"].to_pylist(), strict=True
            )
            if rows != 0
        ]
        own = [set(digests_of(file.path, *marks)) for _, file, marks in files]
        asked, in_folder = np.array(list(set().union(*own)), DIGEST), cache(self._in_folder)

        def among(digests: Digests) -> set[int]:
            return set(asked[np.isin(asked, digests)].tolist())

        wide = {d for _, file, marks in files for d in digests_of(file.path, marks[-1])}
        departed, is_doubted = among(self.departed) - wide, bool(self.bars or among(self.erased))
        present = among(digests_in(self.table)) - wide if self.table and is_doubted else set()
        counted = departed | present
        erased, suspects, known = among(self.erased) - departed, [], set(present)
        for (holder, file, (fingerprint, content, unpacked, _)), every in zip(
            files, own, strict=True
        ):
            whole = set(digests_of(file.path, content or fingerprint))
            if unpacked and not whole <= counted:
                whole = set(digests_of(file.path, unpacked))
            digests = whole if whole <= counted else every
            is_found = departed.issuperset(digests_of(file.path, fingerprint))
            purged = 0.0 if is_found else in_folder(holder, folder_of(file.path))
            is_barred = file.stamp < max(purged, self.bars.get(holder, 0.0)) * 1e9
            if is_barred or digests & erased:
                suspects.append((holder, file.path, digests, whole, is_barred))
            else:
                known |= whole
        erased -= known
        spared = {(h, f.path) for (h, f, _), d in zip(files, own, strict=True) if d & counted}
        return dict.fromkeys(self._rewritten(findings) - spared, ERASED) | {
            (holder, path): ERASED if digests & erased else BARRED
            for holder, path, digests, whole, is_barred in suspects
            if digests & erased or (is_barred and not whole <= known)
        }

    def _rewritten(self, findings: list[tuple[str, Findings]]) -> set[tuple[str, str]]:
        """The files that have just the rows of an erased one, unless those have counted since."""
        own = {
            (holder, path): _of_rows(path, rows)
            for holder, found in findings
            for group in found.groups
            for path, rows in group.rows_digests.items()
        }
        erased = np.intersect1d(np.array([*own.values()], DIGEST), self.erased)
        if len(erased := np.setdiff1d(erased, self.departed)) and self.table:
            erased = np.setdiff1d(erased, digests_in(self.table))
        linked = {int(d) for d in erased if np.isin(self.erased ^ d, self.erased).any()}
        copies = {copy for copy, rows in own.items() if rows in linked}
        return copies - self._merged(findings, copies)

    def _merged(
        self, findings: list[tuple[str, Findings]], copies: set[tuple[str, str]]
    ) -> set[tuple[str, str]]:
        """Those of the copies whose rows all count, in several files: the erased one was split."""
        if not (copies and self.table):
            return set()
        shapes, new = list(self.table.layout.shapes), []
        for holder, group in ((h, group) for h, found in findings for group in found.groups):
            for file, rows in zip(group.files, group.summaries["rows"].to_pylist(), strict=True):
                if (holder, file.path) in copies:
                    chunk = Chunk(-1, file.path, "", file.size, (holder,), shape=len(shapes))
                    chunk = replace(chunk, rows_digest=group.rows_digests[file.path])
                    new.append(merges.Sized(chunk, rows))
            shapes.append(group.shape)
        return {
            (merged.holders[0], merged.path)
            for merged, parts in merges.find(merges.sized(self.table), [], new, shapes)
            if sum(part.rows_digest for part in parts if part.id >= 0) % 2**64 == merged.rows_digest
        }

    def _in_folder(self, holder: str, folder: str) -> float:
        scopes = folder, *(f"{above}/" for above in with_parents([folder]))
        return max(self.bars.get(folder_bar(holder, scope), 0.0) for scope in scopes)
