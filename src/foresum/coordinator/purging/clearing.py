"""The rules by which a purge empties the ledger, and strikes off nodes, as in `jobs.rules`."""

from collections.abc import Collection, Mapping, Set
from itertools import islice

from msgspec.structs import replace

from foresum.coordinator.catalog.receipts import RECEIPTS, Receipt
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.purged_jobs import purge_of
from foresum.coordinator.jobs.rules import AT_ONCE
from foresum.ledger import BARRIERS, Change, View
from foresum.model.catalog.entry import FENCE, TABLES, Entry, is_name, key_of
from foresum.model.catalog.purge import (
    MOST_NAMED,
    PURGE_BEGUN,
    PURGE_CLEARED,
    Leftover,
    Purge,
    purge_key,
)
from foresum.model.codec import ChunkSet, decode, encode

MOST_BYTES = 256 << 10
"""Of the records that one commit rewrites. A larger one goes alone."""
MOST_KEPT = 1000
PURGED = "the reason has been purged"


def delete_jobs(view: View, key: str, ids: Collection[str]) -> Change | None:
    """Some of them. What is expected is each job, not its progress, which may change too often."""
    purge, snapshots = purge_of(view, key), 0
    change = Change({}, {})
    for id in islice((id for id in ids if rules.JOB + id in view), AT_ONCE):
        one, progress = rules.delete(view, id), rules.progress_of(view, id)
        assert one is not None
        assert progress is not None
        snapshots += sum(rules.snapshot_key(id, v + 1) in view for v in range(progress.version))
        expect = change.expect | {rules.JOB + id: view[rules.JOB + id].revision}
        change = Change(expect, change.put | one.put, change.delete + one.delete)
    if not change.expect:
        return None
    jobs, snapshots = purge.removed.jobs + len(change.expect), purge.removed.snapshots + snapshots
    removed = replace(purge.removed, jobs=jobs, snapshots=snapshots)
    return _with(view, key, replace(purge, removed=removed), change)


def blank_receipts(view: View, key: str) -> Change | None:
    """Errors and warnings quote values. A failed call's receipt does not name its table."""
    purge, change = purge_of(view, key), Change({}, {})
    for name, record in view.items():
        if name.startswith(RECEIPTS) and record.revision < purge.revision:
            receipt = decode(record.value, Receipt)
            if (blank := _blank(receipt, purge.table)) != receipt:
                change.expect[name], change.put[name] = record.revision, encode(blank)
            if len(change.put) == AT_ONCE:
                break
    return change if change.put else None


def blank_views(view: View, key: str) -> Change | None:
    """Their stored types may name a JSON key. A view beneath may once have read any table."""
    purged, change = key_of(purge_of(view, key).table), Change({}, {})
    entries = {k: decode(r.value, Entry) for k, r in view.items() if k.startswith(TABLES)}
    apart = {name for name, entry in entries.items() if not entry.view} - {purged}
    for name, entry in entries.items():
        if not (entry.view and entry.view.columns):
            continue
        if not all(is_name(read) and key_of(read) in apart for read in entry.view.reads):
            blank = encode(replace(entry, view=replace(entry.view, columns={})))
            if change.put and sum(map(len, (blank, *change.put.values()))) > MOST_BYTES:
                break
            change.expect[name], change.put[name] = view[name].revision, blank
        if len(change.put) == AT_ONCE:
            break
    return change if change.put else None


def mark_cleared(view: View, key: str, revision: int) -> Change | None:
    """Unless a later purge has taken the place of the one that began at `revision`."""
    purge = purge_of(view, key)
    if purge.is_cleared or purge.revision != revision:
        return None
    return _with(view, key, replace(purge, is_cleared=True), Change({}, {PURGE_CLEARED: b""}))


def strike_off(
    view: View,
    key: str,
    revision: int,
    coordinators: Set[str],
    workers: Set[str],
    members: Set[str],
) -> Change | None:
    """`members` that have started, and not swept since, may have copied from the ones that go."""
    old = purge_of(view, key)
    new = replace(old, coordinators=old.coordinators - coordinators, workers=old.workers - workers)
    if old.coordinators & coordinators:
        started = {name for name in members if BARRIERS + name in view}
        new = replace(new, coordinators=new.coordinators | started)
    if not (new.coordinators or new.workers):
        new = replace(new, waits={})
    return _changed(view, key, revision, new)


def bar(view: View, key: str, revision: int, forgotten: Set[str]) -> Change | None:
    """Before they are struck off, as nothing else says that they never returned."""
    old = purge_of(view, key)
    return _changed(view, key, revision, replace(old, barred=old.bars(forgotten)))


def mark_listed(
    view: View, key: str, revision: int, holders: Set[str], unseen: ChunkSet
) -> Change | None:
    old = purge_of(view, key)
    unlisted = old.unlisted - holders
    new = replace(old, unlisted=unlisted, unseen=old.unseen if unlisted else old.unseen & unseen)
    return _changed(view, key, revision, new)


def note_kept(view: View, key: str, revision: int, kept: Mapping[str, Set[str]]) -> Change | None:
    """`kept` has the ids of some workers' replicas. Only so many are listed, to fit in a commit."""
    old = purge_of(view, key)
    noted = {name: ids for name, ids in old.kept.items() if name not in kept}
    room = MOST_KEPT - sum(len(ids or ()) for ids in noted.values())
    for name, ids in kept.items():
        if ids:
            room -= len(ids)
            noted[name] = frozenset(ids) if room >= 0 else None
    return _changed(view, key, revision, replace(old, kept=noted))


def note_aside(view: View, key: str, revision: int, paths: Set[str]) -> Change | None:
    old = purge_of(view, key)
    aside = tuple(sorted({*old.aside, *paths})[:MOST_NAMED])
    return _changed(view, key, revision, replace(old, aside=aside))


def list_leftovers(
    view: View, key: str, revision: int, found: dict[str, Leftover]
) -> Change | None:
    if (old := purge_of(view, key)).is_listed:
        return None
    new = replace(old, leftovers=found | (old.leftovers or {}), is_listed=True, strays=())
    return _changed(view, key, revision, new)


def note_leftovers(
    view: View, key: str, seen: Purge, outcomes: Mapping[str, Leftover | None], members: Set[str]
) -> Change | None:
    """Only for those that are still as they were `seen`, or are new.

    A table that has files there must be purged once it has lost them. An output's name may be a
    value, so the coordinators clean their disks again when that goes.
    """
    old, was = purge_of(view, key), seen.leftovers or {}
    own = dict(old.leftovers or {})
    outcomes = {path: new for path, new in outcomes.items() if own.get(path) == was.get(path)}
    outputs = {p for p, new in outcomes.items() if not new and p in own and own[p].kind == "output"}
    own = {path: each for path, each in (own | outcomes).items() if each}
    if old.coordinators:  # one that is at it now would strike itself off early
        own |= {path: was[path] for path in outputs}
    looked = filter(None, outcomes.values())
    tables = {name for each in looked for name in each.tables if purge_key(name) != key}
    keys = (purge_key(name) for name in tables if purge_key(name) in view)
    noted = old.noted | {each: max(purge_of(view, each).rank, old.rank) for each in keys}
    new = replace(old, leftovers=own, made=tuple(sorted({*old.made, *tables})), noted=noted)
    if outputs and not old.coordinators:
        new = replace(new, coordinators=frozenset(members), audit_step="mask")
    return _changed(view, key, seen.revision, new) if old.is_listed else None


def note_originals(
    view: View, key: str, revision: int, seen: Mapping[str, tuple[str, ...]], source: str
) -> Change | None:
    """Only so many are listed, to fit in a commit, but one of each holder."""
    old, room, originals = purge_of(view, key), MOST_KEPT, dict[str, tuple[str, ...]]()
    for holder, paths in sorted({**old.originals, **seen}.items()):
        if paths:
            originals[holder] = tuple(dict.fromkeys(paths))[: max(room, 1)]
            room -= len(paths)
    new = replace(old, originals=originals, originals_at=source if originals else "")
    return _changed(view, key, revision, new)


def add_outputs(view: View, key: str, revision: int, paths: Set[str]) -> Change | None:
    """Their COPYs are not among its suspects, so no `_SUCCESS` clears them."""
    old = purge_of(view, key)
    outputs = old.outputs | dict.fromkeys(paths, 1.0)
    return _changed(view, key, revision, replace(old, outputs=outputs))


def note_outputs(
    view: View,
    key: str,
    old: Purge,
    outputs: dict[str, float],
    coordinators: frozenset[str],
    made: tuple[str, ...] = (),
) -> Change | None:
    """It has them clean their disks again. One that is at it now would strike itself off early."""
    if purge_of(view, key) != old or old.coordinators:
        return None
    new = replace(old, outputs=outputs, coordinators=coordinators, audit_step="mask")
    new = replace(new, made=made or old.made)
    return _with(view, key, new, Change({}, {}))


def end_audit_step(view: View, key: str, old: Purge) -> Change | None:
    """The fence keeps a job that read the log before it was masked from being recorded later."""
    purge = purge_of(view, key)
    if any(getattr(purge, n) != getattr(old, n) for n in ("revision", "audit_step", "outputs")):
        return None
    if purge.audit_step == "mask":
        fence = Change({}, {PURGE_BEGUN: b"", FENCE: b""})
        return _with(view, key, replace(purge, audit_step="drop jobs"), fence)
    mark = Change({}, {PURGE_CLEARED: b""} if purge.is_cleared else {})
    return _with(view, key, replace(purge, audit_step=""), mark)


def tell_waits(
    view: View, key: str, revision: int, coordinator: str, waits: tuple[str, ...]
) -> Change | None:
    old = purge_of(view, key)
    told = {name: why for name, why in (old.waits | {coordinator: waits}).items() if why}
    return _changed(view, key, revision, replace(old, waits=told))


def _changed(view: View, key: str, revision: int, new: Purge) -> Change | None:
    is_news = new != purge_of(view, key) and new.revision == revision
    return _with(view, key, new, Change({}, {})) if is_news else None


def _blank(receipt: Receipt, table: str) -> Receipt:
    entry, failure = receipt.entry, receipt.failure
    if entry and key_of(entry.name) == key_of(table):
        entry = replace(entry, warnings=(), drift=(0, ""), view=None, made_from=())
        entry = replace(entry, problem=None, delay=None, refresh_problem=None)
        entry = replace(entry, large_keys={}, others_keys={}, aside=(0, ""))
    elif entry and entry.view:
        entry = replace(entry, view=replace(entry.view, columns={}))
    elif entry:
        entry = replace(entry, others_keys={})
    return replace(receipt, entry=entry, failure=failure and replace(failure, message=PURGED))


def _with(view: View, key: str, purge: Purge, change: Change) -> Change:
    expect = change.expect | {key: view[key].revision}
    return Change(expect, change.put | {key: encode(purge)}, change.delete)
