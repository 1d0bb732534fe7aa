"""From what workers list and find, one version of a table.

A `Survey` does no input or output. It is told the listings, says which copies must be inspected,
is told the findings, and gives the table. Given the previous version, it asks only about files
whose size or stamp is new, and unchanged chunks keep their ids.

Copies are known by their holder's name, which is `SHARED` on shared storage. A worker that gave no
listing is taken to hold what it held before: its absence never shrinks the table.

A fingerprint leaves out the middle of a large file. So the copies of a new large chunk are hashed
whole and compared, and a new or touched copy of an old one joins it only if all its bytes hash the
same as the chunk's did. A chunk that has no such hash takes that of a copy that is untouched.

A first version has every finished file or fails. In a later one, a path that cannot be taken is
left as it was, absent or with its old chunk, so that one bad file does not hold up the others. It
loses that chunk if a new file may have its rows, or if it has been waited for too long, unless
replicas still have it. A table that has a log is never taken in part: each of its versions is one
commit. Only such a table can have no files, since an empty folder may be a mistake, but an empty
commit is a fact.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import FarTimes, TableError
from foresum.model.table import (
    NO_TABLE,
    POOL,
    READER_EDITION,
    Chunk,
    Column,
    FileFormat,
    Layout,
    Logged,
    ReaderOptions,
    Shape,
    Table,
)
from foresum.tables import ambiguity, duplicates, merges, partitions, summaries
from foresum.tables.flaws import Flaw
from foresum.tables.inspection import Findings, Hashed, Inspect, inspect
from foresum.tables.lakes.commit import Declared
from foresum.tables.lakes.damage import require_same_partition
from foresum.tables.lakes.evolution import declared_columns, field_ids, uncovered, zoneless
from foresum.tables.lakes.finding import Source
from foresum.tables.schema import stated_types, unify
from foresum.tables.sources.listing import Listed, kind_of, list_files, settle
from foresum.tables.stores.storage import is_conclusive
from foresum.tables.strangers import refuse_strangers

SHARED = ""


class _Copy(NamedTuple):
    size: int
    stamp: int
    fingerprint: str
    shape: int
    row: int | None
    """Its place among the new summaries of its shape, or None if it is as it was."""
    logged: Logged | None
    inode: int
    content: str = ""
    outline: str = ""
    unpacked: str = ""
    is_unproved: bool = False
    sums: str = ""
    rows_digest: int = 0

    def at(self, path: str) -> Listed:
        return Listed(path, self.size, self.stamp, self.logged, self.inode)


class Survey:
    def __init__(
        self,
        name: str,
        listings: Mapping[str, list[Listed]],
        previous: Table | None = None,
        source: str = "",
        reader: ReaderOptions = ReaderOptions(),
        declared: Declared | None = None,
        busy: Collection[str] = (),
        typed_as: Table = NO_TABLE,
    ) -> None:
        """`declared` is the schema that came with the listing, if that was of a log. The `busy`
        paths have been waited for too long. With no `previous`, columns keep the types that they
        have in `typed_as`, as far as a refresh would keep them."""
        if previous and all(chunk.logged for chunk in previous.chunks[:1]) and not declared:
            raise TableError(f"{source} has lost its log, which tells which of its files count")
        self._name, self._previous, self._source, self._declared = name, previous, source, declared
        self._reader = previous.reader if previous else reader
        self._old = {chunk.path: chunk for chunk in previous.chunks} if previous else {}
        self._shapes = {s: i for i, s in enumerate(previous.layout.shapes if previous else ())}
        layout = (previous or typed_as).layout
        unstated = (column for column in layout.columns if column.name not in layout.stated)
        self._settled = {column.name.lower(): column.type for column in unstated}
        """The types that were found before, which must not turn into text."""
        self._summaries: dict[int, list[pa.Table]] = defaultdict(list)
        self._counts: dict[int, int] = defaultdict(int)
        self._copies: dict[str, dict[str, _Copy]] = defaultdict(dict)
        self._problems: dict[str, str] = {}
        self._flaws: dict[str, Flaw | None] = {}
        self.is_overtaken = False
        """Whether a file was left out because it changed as it was read."""
        self._digests: dict[tuple[str, str, int], str] = {}
        self._listed = set(listings) - {POOL}
        self.wanted: dict[str, list[Listed]] = defaultdict(list)
        """The copies to inspect, by holder."""
        self.left_out: list[str] = []
        """Once the table is made: why some paths are left as they were."""
        self.uncounted: set[str] = set()
        """And those paths, but for new ones that cannot have the rows of a chunk that has gone."""
        self._rowless: set[str] = set()
        self._copied: set[str] = set()
        self._written: dict[str, int] = {}
        """The inode of each file that is new or changed."""
        self._busy = set(busy)
        self.put_off: set[str] = set()
        """Paths whose hashes will come too late. Their new copies are left out for now."""
        self.unsure: list[str] = []
        """And which chunks have another file at their path on some worker."""

        known = {
            (holder, c.path): _Copy(
                c.size, stamp, c.fingerprint, c.shape, None, c.logged, inode, c.content, c.outline
            )._replace(unpacked=c.unpacked, is_unproved=c.is_unproved, sums=c.sums)
            for c in self._old.values()
            for holder, stamp, inode in c.copies
        }
        for (holder, path), copy in known.items():
            if holder not in listings:
                self._copies[path][holder] = copy
        strays = self._strays({file.path for files in listings.values() for file in files})
        self._problems |= strays
        for holder, files in listings.items():
            for file in files:
                old = known.get((holder, file.path))
                if old and old.at(file.path).is_like(file):
                    self._copies[file.path][holder] = old
                    continue
                if old and old.logged and file.logged and old.size == file.size:
                    require_same_partition(file.path, old.logged, file.logged)
                self._written[file.path] = file.inode
                if file.path not in strays:
                    self.wanted[holder].append(file)
        paths = {*self._copies, *(file.path for files in self.wanted.values() for file in files)}
        self._may_repeat = self._reader.accept_duplicates or bool(declared)
        sizes = {f.path: f.size for f in chain(*self.wanted.values()) if not self._may_repeat}
        self._suspects = duplicates.of_known_sizes(self._old.values(), sizes)
        self._merged = merges.suspects(self._old.values(), sizes, previous is None)
        self._outlines: dict[str, str] = {}
        """Of the new files, even those that have been read whole."""
        self.format: FileFormat = (
            _one_format(paths, self._reader.format) if paths or not declared else "parquet"
        )

    def order(self, files: list[Listed]) -> Inspect:
        """What to ask a worker about some of the `wanted` copies."""
        paths, logged = [f.path for f in files], {f.path: f.logged for f in files if f.logged}
        listed = {file.path: file for file in files if file.path in self._written}
        before = (self._old.get(file.path) for file in files if not file.size)
        emptied = [chunk for chunk in before if chunk and chunk.replicas and chunk.stamps]
        facts = self._source, self._reader, self._declared, logged, listed
        hashed = {path: old for path in logged if (old := self._old.get(path))}
        suspects = sorted(self._suspects.intersection(paths))
        order = Inspect(paths, *facts, emptied=emptied, hashed=hashed, suspects=suspects)
        known = (self._old[path] for path in paths if path in self._old)
        counted = {c.path: c.fingerprint for c in known if is_conclusive(c.path, c.size)}
        return replace(order, digested=sorted(self._merged.intersection(paths)), counted=counted)

    @property
    def outlived(self) -> set[str]:
        """Once the table is made: the paths left out whose old rows may now lie elsewhere."""
        return self.uncounted & self._old.keys()

    def receive(self, holder: str, findings: Findings) -> None:
        self._copied.update(findings.copied)
        self._rowless.update(path for path in findings.rowless if path not in self._old)
        for path, problem in findings.problems.items():
            inodes = (inode for chunk in self._old.values() for inode in chunk.inodes or [0])
            flaw = self._flaws[path] = findings.flaws.get(path)
            if flaw == "open" and path not in self._old and self._written[path] not in inodes:
                self._rowless.add(path)
            self._problems[path] = f"{problem} (on {holder})" if holder else problem
        for group in findings.groups:
            shape = self._shapes.setdefault(
                replace(group.shape, edition=READER_EDITION), len(self._shapes)
            )
            self._summaries[shape].append(group.summaries)
            self._outlines |= group.outlines
            for file, fingerprint in zip(group.files, group.fingerprints, strict=True):
                row = self._counts[shape]
                copy = _Copy(
                    file.size, file.stamp, fingerprint, shape, row, file.logged, file.inode
                )._replace(content=group.contents.get(file.path, ""))
                copy = copy._replace(unpacked=group.unpacked.get(file.path, ""))
                copy = copy._replace(is_unproved=file.path in group.unproved)
                copy = copy._replace(sums=group.sums.get(file.path, ""))
                copy = copy._replace(rows_digest=group.rows_digests.get(file.path, 0))
                if not copy.content:
                    copy = copy._replace(outline=group.outlines.get(file.path, ""))
                if (old := self._old.get(file.path)) and old.logged != copy.logged:
                    copy = self._logged_anew(old, copy, group.shape)
                self._copies[file.path][holder] = copy
                self._counts[shape] += 1

    def _logged_anew(self, old: Chunk, copy: _Copy, shape: Shape) -> _Copy:
        """It keeps its id and samples unless it has other rows, or shows more values."""
        assert self._previous and self._declared and copy.logged
        layout = self._previous.layout
        now = copy.logged
        is_alike = old.logged and replace(old.logged, schema=now.schema, reused=now.reused) == now
        is_alike = is_alike and layout.shapes[old.shape].columns == shape.columns
        is_alike = is_alike and (old.fingerprint, *old.stamps) == (copy.fingerprint, copy.stamp)
        if is_alike and not uncovered(self._declared, layout.columns, shape.columns):
            return copy._replace(row=None)
        del self._old[old.path]
        return copy

    def to_compare(self) -> list[tuple[str, Listed]]:
        """The copies to hash whole, each by its holder, once all findings are in."""
        found = []
        for path, copies in self._copies.items():
            if len(copies) > 1 and not all(is_conclusive(path, c.size) for c in copies.values()):
                old = self._old.get(path)
                touched, untouched = self._likenesses(old) if old else ([], [])
                witnesses = [holder for holder in untouched if holder in self._listed]
                holders = [*touched, witnesses[0]] if touched and witnesses else []
                if old and old.content:
                    holders = [holder for holder in touched if not copies[holder].content]
                if not untouched and len({copy.fingerprint for copy in copies.values()}) == 1:
                    holders = [] if _are_hashed(copies) else list(copies)
                found += [(h, Listed(path, copies[h].size, copies[h].stamp)) for h in holders]
        return found

    def can_put_off(self, path: str) -> bool:
        """Whether its copies are compared only so that another may join a chunk that stays."""
        old = self._old.get(path)
        return bool(old and self._likenesses(old)[1])

    def receive_hash(self, holder: str, hashed: Hashed) -> None:
        self._digests[holder, hashed.file.path, hashed.file.stamp] = hashed.digest

    def table(self, engine: Engine) -> Table:
        try:
            return self._assemble(engine, {})
        except TableError:
            if self._previous is None or self._declared:
                raise
        copies = (copy for copies in self._copies.values() for copy in copies.values())
        shapes = sorted({copy.shape for copy in copies if copy.row is not None})
        refused: dict[int | str, str] = dict.fromkeys(shapes, "")
        for shape in shapes:  # find the shapes whose columns do not fit with the others'
            refused = self._admitting(engine, shape, refused)
        return self._assemble(engine, refused)

    def _admitting(
        self, engine: Engine, shape: int, refused: dict[int | str, str]
    ) -> dict[int | str, str]:
        """What is refused once a shape has been tried, if need be without some of the files."""
        trial = {key: why for key, why in refused.items() if key != shape}
        while True:
            try:
                self._assemble(engine, trial)
                return trial
            except TableError as error:
                files = error.reasons if isinstance(error, FarTimes) else {}
                if files.keys() <= trial.keys():
                    return refused | {shape: str(error)}
                trial.update(files.items())

    def _assemble(self, engine: Engine, refused: Mapping[int | str, str]) -> Table:
        """`refused` says why new files of some shapes, or at some paths, are to be left out."""
        self.left_out, self.unsure, self.uncounted, self.is_overtaken = [], [], set(), False
        next_id = self._previous.next_id if self._previous else 0
        kept: list[Chunk] = []
        fresh: list[Chunk] = []
        rows: list[int] = []
        shapes = list(self._shapes)
        for path in sorted(self._copies.keys() | self._problems.keys()):
            try:
                chunk, row = self._reconcile(path, next_id)
                if row is not None and not self._declared:
                    ambiguity.refuse_cut_short(path, shapes[chunk.shape], self._reader)
                    partitions.refuse_words(chunk, shapes[chunk.shape], self._settled)
                why = refused.get(path, refused.get(chunk.shape))
                if row is not None and why is not None:
                    raise TableError(f"cannot take {path}: {why}")
            except TableError as error:
                flaw = None if self._copies.get(path) else self._flaws.get(path)
                may_wait = self._previous or flaw in ("open", "overtaken")
                if not may_wait or self._declared:
                    raise
                self.left_out.append(str(error))
                self.is_overtaken |= flaw == "overtaken"
                self.uncounted |= {path} - self._rowless
                kept += [self._old[path]] if path in self._old else []
                continue
            if row is None:
                kept.append(chunk)
            else:
                fresh.append(chunk)
                rows.append(row)
                next_id += 1
        moved = self._given_up(fresh)
        kept = sorted((chunk for chunk in kept if chunk.path not in moved), key=lambda c: c.id)
        if repeats := self._leave_out_duplicates(kept, fresh, rows):
            rows = [row for c, row in zip(fresh, rows, strict=True) if c.path not in repeats]
            taken, first_id = (c for c in fresh if c.path not in repeats), fresh[0].id
            fresh = [replace(chunk, id=id) for id, chunk in enumerate(taken, first_id)]
            next_id = first_id + len(fresh)
        if self.left_out and not (kept or fresh):
            raise TableError(self.left_out[0])
        return self._lay_out(engine, kept, fresh, rows, next_id)

    def _leave_out_duplicates(
        self, kept: list[Chunk], fresh: list[Chunk], rows: list[int]
    ) -> set[str]:
        """Gives their paths. An old chunk at one has been overwritten, and so is gone."""
        if self._may_repeat:
            return set()
        before = self._previous.by_path if self._previous else {}
        counts = {
            shape: [count for part in parts for count in part["rows"].to_pylist()]
            for shape, parts in self._summaries.items()
        }
        new = [
            replace(chunk, outline=self._outlines.get(chunk.path, ""))
            for chunk, row in zip(fresh, rows, strict=True)
            if counts[chunk.shape][row]
        ]
        new.sort(key=lambda chunk: chunk.path not in before)
        gone = [before[path] for path in before.keys() - {chunk.path for chunk in kept}]
        found = list(duplicates.find(kept, gone, new, list(self._shapes)))
        self.left_out += [duplicates.refusal(*pair) for pair in found]
        if found and not self._previous:
            raise TableError(self.left_out[-len(found)])
        paths = {duplicate.path for duplicate, _ in found}
        sized = (merges.Sized(c, counts[c.shape][row]) for c, row in zip(fresh, rows, strict=True))
        digested = [one for one in sized if one.chunk.rows_digest and one.chunk.path not in paths]
        paths |= self._leave_out_merged(kept, fresh, digested) if digested else set()
        self.uncounted |= paths & before.keys()
        return paths

    def _leave_out_merged(
        self, kept: list[Chunk], fresh: list[Chunk], new: list[merges.Sized]
    ) -> set[str]:
        """Gives their paths, and marks their parts in the two lists of chunks."""
        before, ids = merges.sized(self._previous) if self._previous else [], {c.id for c in kept}
        counted = [one for one in before if one.chunk.id in ids]
        gone = [one for one in before if one.chunk.id not in ids]
        found = list(merges.find(counted, gone, new, list(self._shapes)))
        if not self._previous:  # parts on another worker may be in a doubt that an add inherits
            found = [(m, own) for m, own in found if {*own[0].holders} <= {*m.holders}]
        waiting = [each for each in found if merges.can_wait(*each)]
        self.left_out += [merges.refusal(*each) for each in waiting]
        if found and not self._previous:
            raise TableError(self.left_out[-1])
        marks = {part.id: merged.rows_digest for merged, parts in found for part in parts}
        for chunks in (kept, fresh) if found else ():
            chunks[:] = [replace(c, merged_into=marks.get(c.id, c.merged_into)) for c in chunks]
        paths = {merged.path for merged, _ in waiting}
        self.unsure += merges.doubled([c for c in kept + fresh if c.path not in paths])
        return paths

    def _given_up(self, fresh: list[Chunk]) -> set[str]:
        """The paths left out that lose their old chunk, which can no longer be read anyway."""
        renamed, old = {(chunk.fingerprint, chunk.inodes) for chunk in fresh}, self._old
        moved = {p for p in self.outlived if (old[p].fingerprint, old[p].inodes) in renamed}
        if self.format == "parquet":
            return moved
        unread = {path for path in self.outlived if not old[path].replicas}
        return moved | (unread if fresh else unread & self._busy)  # text may be in any other file

    def _strays(self, paths: set[str]) -> dict[str, str]:
        """Why some new files are not of the table's format, unless none of its files still is."""
        if self._previous is None:
            return {}
        form, strays = self._previous.layout.format, {}
        for path in paths - self._old.keys():
            try:
                if kind_of(path, self._reader.format)[0] != form:
                    strays[path] = f"{path} is not {form}, as the table's other files are"
            except TableError as error:
                strays[path] = str(error)
        return strays if len(strays) < len(paths) else {}

    def _likenesses(self, old: Chunk) -> tuple[list[str], list[str]]:
        """The holders of copies with the chunk's fingerprint: those touched, and the others."""
        copies = self._copies.get(old.path, {})
        alike = [holder for holder, copy in copies.items() if copy.fingerprint == old.fingerprint]
        touched = [holder for holder in alike if copies[holder].row is not None]
        return touched, [holder for holder in alike if holder not in touched]

    def _still_holding(self, old: Chunk) -> list[str]:
        touched, untouched = self._likenesses(old)
        if not is_conclusive(old.path, old.size):
            copies = self._copies[old.path]
            digests = {h: self._digest(h, old.path, c) for h, c in copies.items()}
            proved = {digests[holder] for holder in untouched} - {None}
            if old.content and untouched:  # an untouched copy may have rotted since
                digests = {h: copies[h].content or digest for h, digest in digests.items()}
                proved = {old.content}
            touched = [holder for holder in touched if digests[holder] in proved]
        return touched + untouched

    def _is_rotated(self, old: Chunk) -> bool:
        """Whether another file has taken an emptied log's place, or now has its rows."""
        copies = self._copies[old.path]
        return old.path in self._copied or any(
            inode and copies[holder].inode not in (0, inode)
            for holder, _, inode in old.copies
            if holder in copies
        )

    def _digest(self, holder: str, path: str, copy: _Copy) -> str | None:
        return self._digests.get((holder, path, copy.stamp))

    def _reconcile(self, path: str, new_id: int) -> tuple[Chunk, int | None]:
        """The chunk that a path's copies make and, if it is a new one, its summaries' row."""
        copies, old = self._copies.get(path, {}), self._old.get(path)
        if not copies:
            raise TableError(self._problems[path])
        same = self._still_holding(old) if old else []
        is_emptied = not (same or any(copy.size for copy in copies.values()))
        if old and old.replicas and is_emptied and not self._is_rotated(old):
            raise TableError(f"{path} has been cut to no bytes: put it back, or delete it")
        contents = {(c.fingerprint, self._digest(h, path, c)) for h, c in copies.items()}
        is_unlike = _are_hashed(copies) and len({c.content for c in copies.values()}) > 1
        if not same and (len(contents) > 1 or is_unlike):
            raise TableError(f"the copies of {path} on {', '.join(sorted(copies))} differ")
        awaited = self._likenesses(old)[0] if old and path in self.put_off else []
        if same and (others := ", ".join(sorted(copies.keys() - {*same, *awaited}))):
            self.unsure.append(f"{path} on {others} is not proved the same as the table's copy")
        holders = sorted(same or copies)
        first = copies[holders[0]]
        inodes = tuple(copies[holder].inode for holder in holders)
        chunk = Chunk(
            old.id if old and same else new_id,
            path,
            first.fingerprint,
            first.size,
            tuple(holder for holder in holders if holder != SHARED),
            tuple(copies[holder].stamp for holder in holders),
            first.shape,
            logged=first.logged,
            inodes=inodes if any(inodes) else (),
            content=first.content,
            outline=first.outline,
            unpacked=first.unpacked,
            is_unproved=first.is_unproved,
            sums=first.sums,
            rows_digest=(old.rows_digest if old and same else 0) or first.rows_digest,
            merged_into=old.merged_into if old and same else 0,
        )
        if old and same and old.content:
            chunk = replace(chunk, content=old.content, outline="", sums=old.sums or chunk.sums)
        return chunk, None if same else first.row

    def _lay_out(
        self, engine: Engine, kept: list[Chunk], fresh: list[Chunk], rows: list[int], next_id: int
    ) -> Table:
        chunks, shapes = kept + fresh, list(self._shapes)
        examples: dict[int, str] = {}
        for chunk in chunks:
            examples.setdefault(chunk.shape, chunk.path)
        used: dict[Shape, str] = {shapes[number]: path for number, path in examples.items()}
        stated, is_text = stated_types(engine, self._reader.types), self.format != "parquet"
        judged = self._previous.layout.shapes if self._previous else ()
        if self.format == "csv":
            ambiguity.refuse_misread_csv(used, self._reader, judged)
        as_text = [key for key, kind in stated.items() if kind == "VARCHAR"]
        by_folder = partitions.folder_values(engine, chunks, shapes, as_text, self._settled)
        if self._declared:
            columns = declared_columns(engine, self._declared, used, stated)
            partitions.refuse_misfits(engine, by_folder, stated, zoneless(self._declared))
        else:
            partitions.refuse_half_stored(used, self._source)
            refuse_strangers(chunks, shapes, stated.keys(), judged)
            partitions.refuse_misfits(engine, by_folder, stated)
            settled = self._settled if kept or is_text else {}  # Parquet declares its new types
            columns = unify(engine, used, is_text, list(by_folder), stated, settled)
            ambiguity.refuse_doubtful_nulls(used, columns)
            new = {shapes[chunk.shape]: chunk.path for chunk in reversed(fresh)}
            ambiguity.refuse_nested_far_times(new, columns)
            if self._previous:
                ambiguity.refuse_nested_far_times(used, columns, self._previous.layout.columns)

        def converted(of: list[Chunk], taken: pa.Table, had: tuple[Column, ...]) -> pa.Table:
            if not self._declared:
                ambiguity.refuse_far_times(engine, of, taken, had, columns)
            return summaries.convert(engine, taken, had, columns, is_text)

        pieces, places = [], []
        if self._previous and kept:
            before = self._previous
            taken = before.summaries.take(np.searchsorted(before.ids, [c.id for c in kept]))
            pieces.append(converted(kept, taken, before.layout.columns))
            places.append(np.arange(len(kept)))
        fresh_shapes = np.array([chunk.shape for chunk in fresh])
        for shape in np.unique(fresh_shapes).tolist():
            members = np.flatnonzero(fresh_shapes == shape)
            found = pa.concat_tables(self._summaries[shape], promote_options="permissive")
            taken = found.combine_chunks().take(np.array(rows)[members])
            pieces.append(converted([fresh[n] for n in members], taken, shapes[shape].with_index))
            places.append(members + len(kept))
        if not chunks:
            pieces.append(summaries.convert(engine, summaries.of_nothing(), (), columns, is_text))
            places.append(np.arange(0))
        whole = pa.concat_tables(pieces).take(np.argsort(np.concatenate(places)))
        whole = summaries.with_folders(engine, whole, by_folder, columns)

        numbers = {old: new for new, old in enumerate(examples)}
        chunks = [replace(chunk, shape=numbers[chunk.shape]) for chunk in chunks]
        shares = summaries.shares(whole, len(columns)) if self.format == "parquet" else ()
        given = tuple(column.name for column in columns if column.name.lower() in stated)
        found_text = {c.name.lower() for c in columns if c.type == "VARCHAR"} - stated.keys()
        found_text -= {key.name.lower() for shape in used for key in shape.key_types}
        keys = {k: v for k, v in by_folder.items() if k.name.lower() in found_text}
        keys = {} if self._declared else keys
        figures = partitions.figures(keys)
        layout = Layout(self.format, columns, tuple(used), shares, given, figures=figures)
        ambiguity.refuse_rounding(engine, layout, chunks, whole)
        notes = partitions.typed_earlier(engine, keys)
        notes = notes | ambiguity.notes(layout, chunks, whole) | notes
        layout = replace(layout, notes=tuple(notes.items()))
        whole = whole.combine_chunks()
        table = Table(self._name, layout, chunks, whole, next_id=next_id, reader=self._reader)
        return replace(table, field_ids=field_ids(self._declared))


def _are_hashed(copies: Mapping[str, _Copy]) -> bool:
    """Whether each has just been read whole, as it was inspected."""
    return all(copy.content and copy.row is not None for copy in copies.values())


def _one_format(paths: set[str], stated: FileFormat | None) -> FileFormat:
    examples = {kind_of(path, stated)[0]: path for path in sorted(paths, reverse=True)}
    if not examples:
        raise TableError("the source has no files")
    if len(examples) > 1:
        found = " and ".join(examples.values())
        raise TableError(f"{found} differ in format. To choose one, use a glob such as *.parquet")
    return next(iter(examples))


def survey_here(
    engine: Engine,
    name: str,
    source: str | Path,
    previous: Table | None = None,
    reader: ReaderOptions = ReaderOptions(),
) -> Table:
    """The table of a source on shared storage, with all the work done in this process."""
    source = settle(str(source))
    files, declared, _ = Source(source).list(lambda: list_files(source, Path()))
    survey = Survey(name, {SHARED: files}, previous, source, reader, declared)
    order = replace(survey.order(survey.wanted[SHARED]), is_patient=False)
    survey.receive(SHARED, inspect(engine, order, Path()))
    table = survey.table(engine)
    if survey.left_out and not previous:
        raise TableError(survey.left_out[0])
    return table
