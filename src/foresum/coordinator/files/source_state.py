"""Works out the state that a survey leaves, to be committed with its table. It does no I/O."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from hashlib import blake2b
from itertools import chain

from msgspec.structs import replace

from foresum.coordinator.files.listings import UNKNOWN_LISTING, differences
from foresum.coordinator.files.worker_calls import process_of, stint_of
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import SourceState
from foresum.model.codec import encode
from foresum.model.table import POOL, Table
from foresum.tables import ON_WORKERS, Listed, replicas
from foresum.tables.sources.watching import Seen


def expected(source: str, table: Table, places: SourceState) -> set[str]:
    """The workers whose own disks count. One that held no file may have been given some since."""
    return table.holders | places.digests.keys() if source.startswith(ON_WORKERS) else set()


def still_drained(workers: Workers, places: SourceState) -> dict[str, str]:
    """As `SourceState.drained`, without the workers that have been started again."""
    return {n: id for n, id in places.drained.items() if process_of(workers, n) in (None, id)}


def with_listings(
    places: SourceState,
    workers: Workers,
    table: Table,
    seen: Mapping[str, Seen],
    first_new: int = 0,
    ignored: Collection[tuple[str, str]] = (),
    refused: Collection[tuple[str, str]] = (),
    elsewhere: Collection[str] = (),
) -> SourceState:
    """With what these holders have listed, and how that differs from the table.

    An unseen holder's file is no longer awaited once a new one is taken at its path.
    """

    def is_awaited(path: str) -> bool:
        return path not in table.by_path or table.by_path[path].id < first_new

    pending = {h: list(filter(is_awaited, paths)) for h, paths in places.pending.items()}
    for holder, reply in seen.items():
        paths = chain(*differences(table, holder, reply))
        pending[holder] = sorted(path for path in paths if (holder, path) not in ignored)
    unlisted = defaultdict[str, set[str]](set)
    for holder, path in refused:  # one that was an original until now is in no change
        unlisted[holder].add(path)
    pending |= {holder: sorted(paths.union(pending[holder])) for holder, paths in unlisted.items()}
    lost = {h: {p: at[p] for p in pending.get(h, ()) if p in at} for h, at in places.lost.items()}
    digests = places.digests | {holder: reply.digest for holder, reply in seen.items()}
    examined = {name: stint for name, stint in places.examined.items() if name in digests}
    examined |= {h: id for h in seen if seen[h].is_whole and (id := stint_of(workers, h))}
    last = max(places.restarts.values(), default=0)
    restarts = {h: last + 1 for h, id in examined.items() if places.examined.get(h, id) != id}
    unseen = examined.keys() - seen.keys() - (set(elsewhere) - places.absent_since.keys())
    absent = (holder for holder in sorted(unseen) if stint_of(workers, holder) != examined[holder])
    with_folder = {*places.with_folder} - seen.keys() | {h for h in seen if seen[h].has_folder}
    return replace(
        places,
        with_folder=sorted(with_folder),
        unwatched=[holder for holder in places.unwatched if holder not in seen],
        digests=digests,
        pending={holder: paths for holder, paths in pending.items() if paths},
        lost={holder: tops for holder, tops in lost.items() if tops},
        examined=examined,
        restarts={h: n for h, n in places.restarts.items() if h in examined} | restarts,
        absent_since={holder: places.absent_since.get(holder, last) for holder in absent},
    )


def with_struck(
    places: SourceState, before: Table, after: Table, seen: Collection[str]
) -> SourceState:
    """Notes the originals that the table has ceased to name.

    A holder that was not `seen` may still have its own, so its next listing is sent whole.
    """
    loners, digests = set(places.loners), dict(places.digests)
    for old in before.chunks if before.is_local else ():
        if (new := after.by_path.get(old.path)) != old:
            for holder, _, _ in set(old.copies).difference(new.copies if new else ()):
                if holder not in seen and holder in digests:
                    digests[holder] = UNKNOWN_LISTING
                if holder != POOL and replicas.wanted(old) == 1 and len(old.stamps) == 1:
                    loners.add(holder)
    return replace(places, loners=sorted(loners), digests=digests)


def without_workers(places: SourceState, forgotten: set[str]) -> SourceState:
    """Nothing is awaited any longer. The holders that were seen are then noted afresh."""
    return replace(
        places,
        folders={},
        digests={},
        pending={},
        proving=[],
        lost={},
        drained={name: id for name, id in places.drained.items() if name not in forgotten},
        loners=sorted(set(places.loners) - forgotten),
        with_folder=[],
    )


def renumbered(places: SourceState, before: Table, after: Table) -> SourceState:
    """For another account of the same files, in which some may have become new chunks."""
    has_ids = places.doubted or places.given_up or places.partly_deleted
    if not has_ids or before.everything == after.everything:
        return places
    ids = {c.id: after.by_path[c.path].id for c in before.chunks if c.path in after.by_path}
    given_up = {
        name: replace(own, originals={ids[id]: at for id, at in own.originals.items() if id in ids})
        for name, own in places.given_up.items()
    }
    doubted = {ids[id]: holder for id, holder in places.doubted.items() if id in ids}
    partly = {ids[id]: own for id, own in places.partly_deleted.items() if id in ids}
    return replace(places, doubted=doubted, given_up=given_up, partly_deleted=partly)


def was_struck(places: SourceState, file: Listed) -> bool:
    """Whether 0.5.0, which kept no tombstones, struck off this very copy while it was away."""
    mark = places.struck and blake2b(encode((file.path, file.stamp)), digest_size=8).digest()
    return isinstance(mark, bytes) and int.from_bytes(mark) in places.struck
