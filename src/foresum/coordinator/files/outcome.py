"""Carries out the verdicts on a source's paths: what a `Survey` is shown, and what is then stored.

It does no I/O. A survey may fail to take a copy that was admitted. That path then stays just as it
was, and is judged again by the next.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from itertools import chain

from msgspec.structs import replace

from foresum.coordinator.files import former_homes, remedies, set_aside, source_state
from foresum.coordinator.files.evidence import Copy, Evidence
from foresum.coordinator.files.lifecycle import Refusal, Verdict
from foresum.coordinator.files.listings import Listings, as_listings
from foresum.coordinator.files.remedies import Lost
from foresum.coordinator.files.tombstones import Witnesses, has_same_bytes
from foresum.coordinator.files.worker_calls import process_of
from foresum.model.catalog.entry import SourceState
from foresum.model.table import POOL, Chunk, Table
from foresum.tables import SHARED, replicas
from foresum.tables.erased import ERASED
from foresum.tables.replicas import ForgetWitnessed
from foresum.tables.sources.listing import as_listed


class Outcome:
    def __init__(self, evidence: Evidence, verdicts: Mapping[str, Verdict]) -> None:
        self._evidence, self._verdicts, self._before = evidence, verdicts, evidence.table
        self._forgotten = evidence.forgotten or set()
        self._counted = {p: c for p in verdicts if (c := self._before.by_path.get(p))}
        self._untaken: set[str] = set()
        self.given_up = {path for path, each in verdicts.items() if each.state == "given up"}
        self.set_aside = {
            p: c for p, c in self._counted.items() if verdicts[p].state == "set aside"
        }
        self.deferred = {path for path, each in verdicts.items() if each.is_deferred}
        self._refused: dict[Copy, Refusal] = {
            (holder, path): why for path, v in verdicts.items() for holder, why in v.refused.items()
        }
        self._refused |= dict.fromkeys(self._refused.keys() & evidence.untraced, "untraced")

    @property
    def witnesses(self) -> Witnesses:
        workers, ends = self._evidence.workers, self._verdicts.items()
        return {
            path: {h: id for h in verdict.witnesses if (id := process_of(workers, h))}
            for path, verdict in ends
            if verdict.witnesses
        }

    def without_struck(self) -> Table:
        """The version to survey from."""
        changed = {}
        for path, chunk in self._counted.items():
            own = {*chunk.holders[: len(chunk.stamps)], *self._forgotten}
            if struck := own.intersection(self._verdicts[path].struck):
                chunk = replicas.with_piece(self._before.name, chunk)
                changed[chunk.id] = replicas.with_holders(chunk, struck)
        return replicas.with_chunks(self._before, changed)

    def listings(self, basis: Table) -> Listings:
        """What the holders would list if they had just the copies that are to count."""
        evidence, verdicts, held = self._evidence, self._verdicts, as_listings(basis)
        now = {holder: held[holder] for holder in held.keys() & {*evidence.workers.live, SHARED}}
        for holder, own in evidence.changes.items():
            seen = (path for path in own.lost if evidence.fates[path][holder] != "unseen")
            gone = {path for path in seen if holder not in verdicts[path].awaited}
            now[holder] = [file for file in held.get(holder, ()) if file.path not in gone]
            taken = (path for path in own.new + own.changed if holder in verdicts[path].admitted)
            now[holder] += [evidence.found[path][holder] for path in taken]
        left = "ended", "given up", "set aside"
        ended = {p for p, v in verdicts.items() if v.admitted or v.state in left}
        pooled = {POOL: [f for f in held[POOL] if f.path not in ended]} if POOL in held else {}
        return now | pooled

    def with_untaken(self, after: Table) -> Table:
        """With the holders that were struck off for other bytes, if the survey took none."""
        changed = {}
        for path, old in self._counted.items():
            new, verdict = after.by_path.get(path), self._verdicts[path]
            fates, was = self._evidence.fates[path], as_listed(old)
            if not (verdict.admitted and new and old.holders) or "intact" in fates.values():
                continue
            now = as_listed(new)
            is_taken = any(now.get(h) not in (None, was.get(h)) for h in verdict.admitted)
            if new.id == old.id and not is_taken:
                self._untaken.add(path)
                old = replace(old, shape=new.shape)
                if self._forgotten.intersection(old.holders) and verdict.state != "given up":
                    old = replicas.with_piece(after.name, old)
                    old = replicas.with_holders(old, self._forgotten)
                changed[old.id] = old
            elif has_same_bytes(old, new):
                unseen = {h for h, fate in fates.items() if fate == "unseen"} - self._forgotten
                for holder in unseen.difference(now):
                    changed[new.id] = new = replicas.with_original(new, holder, was[holder])
        return replicas.with_chunks(after, changed)

    def outlived(self, after: Table) -> dict[str, ForgetWitnessed]:
        """By holder, the deleted originals of files that go on, as when they have been moved.

        A restored or pinned table may know of no other original, and would take that for an end.
        """
        stamps = defaultdict[str, dict[str, int]](dict)
        for path, old in self._counted.items():
            new, fates = after.by_path.get(path), self._evidence.fates[path]
            if new and path not in self._untaken and has_same_bytes(old, new):
                for holder, file in as_listed(old).items():
                    if fates.get(holder) == "deleted":
                        stamps[holder][path] = file.stamp
        return {
            holder: ForgetWitnessed(own, {path: self._counted[path].size for path in own})
            for holder, own in stamps.items()
        }

    def partly_deleted(self, after: Table) -> dict[int, str]:
        """The chunks that go on, though a user may have deleted the original on that holder."""
        found = {}
        for path, old in self._counted.items():
            _, facts = self._evidence.of(path)
            gone = facts.those("deleted", "vanished") - facts.expired - facts.found.keys()
            new = after.by_path.get(path)
            is_kept = facts.accepts or path in self._untaken
            if gone and new and not is_kept and has_same_bytes(old, new):
                found[new.id] = min(gone)
        return found

    def state(self, after: Table, listed: set[str], put_off: set[str]) -> SourceState:
        evidence, verdicts, old = self._evidence, self._verdicts, self._evidence.places
        seen, new = evidence.looks.seen, old
        if evidence.forgotten is not None:
            new = source_state.without_workers(old, evidence.forgotten)
        unseen = (paths for holder, paths in new.pending.items() if holder not in seen)
        new = replace(
            new,
            listed=sorted(listed),
            folders=new.folders | evidence.checked.folders,
            proving=sorted(put_off | set(new.proving).intersection(chain(*unseen))),
            lost={h: at for h, at in new.lost.items() if h not in seen} | self._missing(),
            doubted=self._doubted(after),
            given_up=former_homes.noted(old, self._before, after, *self._homes(), seen),
            drained=source_state.still_drained(evidence.workers, new),
        )
        remade = {h: [p for p in at if evidence.is_remade(h, p)] for h, at in new.lost.items()}
        new = replace(new, remade={holder: sorted(own) for holder, own in remade.items() if own})
        new = self._with_aside(new, after)
        ignored = {
            (holder, path)
            for path, copies in evidence.found.items()
            for holder in copies.keys() - verdicts[path].admitted - verdicts[path].refused.keys()
            if holder not in verdicts[path].awaited
        }
        first_new = self._before.next_id
        new = source_state.with_listings(
            new,
            evidence.workers,
            after,
            seen,
            first_new,
            ignored,
            self._refused,
            evidence.elsewhere,
        )
        new = source_state.with_struck(new, self._before, after, seen)
        return replace(new, loners=sorted(set(new.loners) - self._forgotten))

    def released(self, after: Table) -> dict[str, tuple[Chunk, bool]]:
        """By path, the files that are set aside no longer, and are not counted again.

        Each comes with whether a witness or an operator has ended it, so that its replicas may go.
        """
        found = {}
        for path, old in self._evidence.places.aside_files.items():
            verdict, new = self._verdicts[path], after.by_path.get(path)
            if not has_same_bytes(old, new) if new else verdict.state in ("ended", "given up"):
                found[path] = old, verdict.state == "ended" or bool(verdict.witnesses)
        return found

    def recalled(self, after: Table) -> list[Chunk]:
        return [file for file in self._evidence.recalled if file.path not in after.by_path]

    def _with_aside(self, places: SourceState, after: Table) -> SourceState:
        evidence, stamps = self._evidence, defaultdict[str, dict[str, int]](dict)
        missed = defaultdict[str, list[str]](list)
        for path, verdict in self._verdicts.items():
            for holder in verdict.hidden:
                file = evidence.found.get(path, {}).get(holder)
                stamps[holder][path] = file.stamp if file else evidence.places.aside[holder][path]
                fate = "intact" if file else evidence.hidden[path][holder]
                was_missed = path in evidence.places.aside_missed.get(holder, ())
                if fate in ("lost", "vanished") or (fate == "unseen" and was_missed):
                    missed[holder].append(path)
        gone, files = self.released(after).keys(), dict[str, Chunk]()
        for path, chunk in (evidence.places.aside_files | self.set_aside).items():
            if path not in gone:
                files[path] = chunk = replicas.with_piece(after.name, chunk)
                if self._forgotten.intersection(chunk.holders):
                    files[path] = replicas.with_holders(chunk, self._forgotten)
        missing = {holder: sorted(paths) for holder, paths in missed.items()}
        places = replace(places, aside=dict(stamps), aside_missed=missing, aside_files=files)
        return set_aside.without_counted(places, after)

    def told_refused(self, counted: Collection[str] = ()) -> tuple[list[str], list[str]]:
        """Of the copies that are left out, and of those beside which a file is `counted`.

        One that a purge has erased is told of as that, since it needs another remedy.
        """
        denied = dict.fromkeys(self._refused.keys() & self._evidence.erased, ERASED)
        alone, beside = dict[Copy, Refusal](), dict[Copy, Refusal]()
        for copy in self._refused.keys() - denied.keys():
            (beside if copy[1] in counted else alone)[copy] = self._refused[copy]
        name = self._before.name
        left_out = remedies.for_denied(denied) + remedies.for_refused(name, alone)
        return left_out, remedies.for_refused(name, beside)

    def told_lost(self, places: SourceState) -> list[str]:
        seen = self._evidence.looks.seen
        lost = defaultdict(dict, {h: dict(at) for h, at in places.lost.items() if h not in seen})
        for path, verdict in self._verdicts.items():
            for holder in verdict.awaited:
                lost[holder][path] = self._evidence.why_missing(holder, path) or "."
        return remedies.for_lost(self._before.name, lost, places)

    def _missing(self) -> Lost:
        """The originals that stay named, though their holders lack them."""
        lost = defaultdict[str, dict[str, str]](dict)
        for path, chunk in self._counted.items():
            holders = set(self._verdicts[path].awaited)
            for holder, fate in self._evidence.fates[path].items() if path in self._untaken else ():
                holders.update([holder] if fate in ("vanished", "lost") else [])
            for holder in holders.intersection(as_listed(chunk)):
                if top := self._evidence.why_missing(holder, path):
                    lost[holder][path] = top
        return dict(lost)

    def _doubted(self, after: Table) -> dict[int, str]:
        known, doubted = self._evidence.places.doubted, {}
        for path, chunk in self._counted.items():
            fates, new = self._evidence.fates[path], after.by_path.get(path)
            is_so = self._verdicts[path].state == "in doubt"
            if new and (is_so or (path in self._untaken and chunk.id in known)):
                lacking = fates.keys() - self._verdicts[path].admitted
                gone = (holder for holder in lacking if fates[holder] in ("vanished", "deleted"))
                doubted[new.id] = known.get(chunk.id) or min(gone, default="") or min(fates)
        return doubted

    def _homes(self) -> tuple[dict[str, set[str]], dict[str, set[str]]]:
        """By holder, the paths of the originals that may yet return, and of those that have."""
        evidence = self._evidence
        counted = self._before.by_path
        struck = {h: {p for p in own if p in counted} for h, own in evidence.checked.lost.items()}
        for path, chunk in self._counted.items():
            for holder in self._forgotten.intersection(chunk.holders):
                struck.setdefault(holder, set()).add(path)
        kept = {path for path, chunk in self._counted.items() if self._is_settled(chunk)}
        settled = {
            holder: evidence.former.get(holder, {}).keys() - self._untaken | kept
            for holder in evidence.places.given_up
        }
        return struck, settled

    def _is_settled(self, chunk: Chunk) -> bool:
        evidence = self._evidence
        return (
            chunk.id in evidence.places.doubted and self._verdicts[chunk.path].state != "in doubt"
        )
