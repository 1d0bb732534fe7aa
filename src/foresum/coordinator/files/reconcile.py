"""Asks the workers about a source's files, and makes a table of what they say.

The coordinator opens no file. Work on shared storage is cut into batches that idle workers take in
turn, so slow machines take fewer, and a late batch is given to a second worker too. Files on a
worker's own disk are inspected by that worker.
"""

import asyncio
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from fnmatch import fnmatchcase
from functools import partial
from itertools import chain
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from foresum.coordinator.files import losses, old_copies, unexplained
from foresum.coordinator.files.listings import (
    Looker,
    Looks,
    differences,
)
from foresum.coordinator.files.losses import Listings, Lost
from foresum.coordinator.files.purge_filter import screened
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.engine import Engine, quote
from foresum.model.catalog.entry import Places
from foresum.model.errors import Error, TableError, Unavailable
from foresum.model.messages.api import NO_WAIVER, Waiver
from foresum.model.table import NO_TABLE, POOL, Chunk, ReaderOptions, Table
from foresum.tables import (
    ON_WORKERS,
    SHARED,
    Findings,
    Hashed,
    HashWhole,
    Listed,
    ReadWhole,
    Survey,
    amending,
    replicas,
)
from foresum.tables.erased import Screen
from foresum.tables.inspection import MOST_COPIED
from foresum.tables.lakes.commit import Declared
from foresum.tables.parquet.proving import remembering
from foresum.tables.sources.listing import as_listed
from foresum.tables.sources.watching import Seen
from foresum.tables.stores import s3, storage

BATCH_FILES, READS_AT_ONCE = 32, 4
BATCH_TEXT_BYTES = 32 * 2**20
SLOWEST_BYTES_S = 1e5
SLOWEST_TEXT_SECONDS = 10.0
"""For a text file, however small, that only one worker can read. It takes many queries."""
LIGHT_BYTES, LIGHT_OBJECT_BYTES = 64 << 20, MOST_COPIED
"""If a survey's large Parquet files have more, they count before they have been read whole."""
WORKER_WAIT_SECONDS = 5.0
SETTLING_SECONDS, HASTY_SECONDS = 10.0, 0.5
_idle_engines: deque[Engine] = deque(maxlen=2)
"""Making one takes longer than all the rest of a small change."""


class Surveyed(NamedTuple):
    table: Table
    places: Places
    left_out: list[str]
    """The changes to its files that could not be taken, and why."""
    unsure: list[str]
    """The ways in which its files may have changed, for all that is known."""
    is_settling: bool = False
    """Whether all that it left out was written a moment ago, and so may be unfinished."""
    is_partial: bool = False
    """Whether it has lost rows that may now be in a file that it left out, or has gained rows
    that may be those of a chunk that it kept for such a file, as when a log is rotated."""
    given_up: Collection[str] = ()
    """The paths that an operator has given up for lost. Nobody deleted those files."""
    is_overtaken: bool = False

    @property
    def problem(self) -> str | None:
        return in_brief(self.left_out + self.unsure, "; ") or None


async def survey(
    looker: Looker,
    name: str,
    source: str,
    reader: ReaderOptions,
    screen: Screen,
    proves: bool = False,
) -> Surveyed:
    """A table's first version. Raises `Unavailable` if a needed worker is lost.

    On the workers' own disks it may have no files, as replicas may yet be taken back.
    """
    looks = await looker.look_thoroughly(source, Places())
    seen, workers = looks.seen, looker.workers
    listings = {holder: reply.files for holder, reply in seen.items()}
    for reply in seen.values():
        if reply.is_disputed:
            raise TableError(f"{reply.doubt}. Every worker must see all of {source}")
    if not (any(listings.values()) or _declared(seen)):
        if not source.startswith(ON_WORKERS):
            raise no_files(source)
        table = replace(NO_TABLE, name=name, reader=reader)
        return Surveyed(table, _placed(Places(sorted(seen)), table, seen), [], _doubts(seen))
    folders = (await losses.note_folders(workers, looks, {})).folders
    begin = partial(Survey, name, source=source, reader=reader, declared=_declared(seen))
    found, table, denied = await _inspect(workers, begin, listings, screen, proves=proves)
    places = await asyncio.to_thread(_placed, Places(sorted(seen), folders), table, seen)
    places, left_out = _examined(places, workers, seen), denied + found.left_out
    return Surveyed(table, places, left_out, _doubts(seen), is_overtaken=found.is_overtaken)


def no_files(source: str) -> TableError:
    return TableError(f"there are no files at {source}")


async def resurvey(
    workers: Workers,
    source: str,
    previous: Table,
    places: Places,
    looks: Looks,
    listed: Collection[str],
    screen: Screen,
    waiver: Waiver = NO_WAIVER,
    is_hasty: bool = False,
    busy: Collection[str] = (),
    proves: bool = False,
    departed: old_copies.Departed | None = None,
    compacted: Collection[str] = (),
) -> Surveyed:
    """The table as its source now stands, as far as that can be known.

    Holders that were not `seen` are taken to hold what they did, and are absent unless they are
    `listed`. Their files, and those that went with a disk, stay unless the `waiver` forgets them.
    """
    back = await unexplained.returned(workers, previous, places, looks)
    previous, places, looks, doubted = await asyncio.to_thread(
        unexplained.with_returned, previous, places, looks, back
    )
    seen, forgets = looks.seen, waiver.forget_absent
    dropped = expected(source, previous, places) - {*seen, *listed} if forgets else set()
    changes = await asyncio.to_thread(lambda: {h: differences(previous, h, seen[h]) for h in seen})
    paths = {path for found in changes.values() for path in chain(*found)}
    first, outdated = previous, await old_copies.outdated(workers, previous, places, looks)
    rewound = await losses.rewound(workers, previous, places, looks)
    restarted = losses.restarted(workers, previous, places, looks)
    old = await old_copies.restored(workers, previous, places, looks, restarted, departed)
    outdated |= old
    rewound = losses.joined(rewound, old_copies.in_place(previous, old))
    for holder, file in ((h, f) for h in rewound for f in seen[h].files if f.path in rewound[h]):
        if len(previous.by_path[file.path].holders) > 1:  # an old copy is where one was lost
            changes[holder].changed.remove(file.path)
            changes[holder].gone.append(file.path)
            changes[holder].new.append(file.path)
            outdated[holder, file.path] = file
    newest = await unexplained.newest_missing(workers, previous, looks, changes, restarted)
    doubted, notes = losses.joined(doubted, newest), places
    vanished = {(holder, path) for holder, found in changes.items() for path in found.gone}
    removed = {
        chunk.path
        for chunk in (previous.chunks if dropped or waiver.remove or compacted else ())
        if chunk.replicas
        if all(h not in workers.live or (h, chunk.path) in vanished for h, _, _ in chunk.copies)
        if dropped.issuperset(chunk.holders)
        or fnmatchcase(chunk.path, waiver.remove)
        or chunk.path in compacted
    }
    forgotten: Lost = defaultdict(dict)
    for chunk in previous.chunks if dropped else ():
        for holder in dropped.intersection(chunk.holders):
            forgotten[holder][chunk.path] = ""
    paths.update(removed, *forgotten.values())

    def listings_of(table: Table) -> tuple[Listings, Listings]:
        """What the holders listed when it was made, and what they list now."""
        held = as_listings(table)
        now = {holder: held[holder] for holder in held.keys() & {*workers.live, SHARED, POOL}}
        for holder, reply in seen.items():
            touched = set(chain(*changes[holder]))
            now[holder] = [file for file in held.get(holder, ()) if file.path not in touched]
            now[holder] += [file for file in reply.files if file.path in touched]
        return held, now | {holder: [] for holder in dropped}

    def begin(basis: Table, listings: Listings) -> Survey:
        """A file that a user puts at its path takes the place of one that had only replicas."""
        if POOL in listings:
            own = ((h, file.path) for h in listings.keys() - {POOL} for file in listings[h])
            ended = removed.union(path for h, path in own if (h, path) not in outdated)
            listings = listings | {POOL: [f for f in listings[POOL] if f.path not in ended]}
        return Survey(previous.name, listings, basis, source, declared=_declared(seen), busy=busy)

    if forgets or any(changes[holder].lost or reply.is_whole for holder, reply in seen.items()):
        held, now = await asyncio.to_thread(listings_of, previous)
        checked = await losses.check_folders(workers, looks, held, now, places)
    else:
        checked = await losses.note_folders(workers, looks, places.folders)
    lost = losses.joined(rewound, checked.lost, places.lost)
    missing = losses.joined(doubted, checked.missed, lost, forgotten)
    doubted = {h: {p: "." for p in doubted[h] if p not in lost.get(h, ())} for h in doubted}
    news = {
        holder: found._replace(new=[path for path in found.new if (holder, path) not in outdated])
        for holder, found in changes.items()
    }
    previous, kept = await asyncio.to_thread(
        losses.sort_out, previous, news, missing, removed, workers.live.keys() & seen.keys()
    )
    given_up = set[str]()
    if forgets:
        deleted = {p for h in news for p in chain(*news[h]) if p not in missing.get(h, ())}
        given_up = set(chain(*forgotten.values(), *kept.values())) - deleted
        given_up = {path for path in given_up if not fnmatchcase(path, waiver.remove)}
        kept, places = {}, replace(places, folders={}, digests={}, pending={}, proving=[])
    for basis in await asyncio.to_thread(amending.extract, previous, paths), previous:
        held, listings = await asyncio.to_thread(listings_of, basis)
        for holder in kept.keys() & seen.keys():
            listings[holder] += [file for file in held[holder] if file.path in kept[holder]]
        facts = partial(begin, basis), listings, screen, is_hasty, proves
        found, after, denied = await _inspect(workers, *facts)
        after = await asyncio.to_thread(replicas.carried_over, basis, after)
        if table := await asyncio.to_thread(amending.splice, previous, basis, after):
            break
    assert table is not None
    present = {*seen, *workers.live, *dropped}
    table = await asyncio.to_thread(losses.with_absent, first, table, paths, present)
    table = await asyncio.to_thread(remembering, first, table)
    places = replace(places, folders=places.folders | checked.folders, lost={} if forgets else lost)
    unseen = (paths for holder, paths in places.pending.items() if holder not in seen)
    proving = sorted(found.put_off | set(places.proving).intersection(chain(*unseen)))
    places = replace(places, listed=sorted({*seen, *listed}), proving=proving)
    places = await asyncio.to_thread(_placed, places, table, seen, previous.next_id)
    places = old_copies.with_refused(places, outdated)
    places = await asyncio.to_thread(old_copies.with_struck, places, first, table, seen, missing)
    drained = {n: id for n, id in still_drained(workers, places).items() if n not in dropped}
    places = replace(places, drained=drained, loners=sorted(set(places.loners) - dropped))
    places = replace(places, with_folder=sorted(set(places.with_folder) - dropped))
    places = _examined(places, workers, seen)
    diskless = unexplained.with_their_disks(checked, rewound)
    noted = await asyncio.to_thread(unexplained.given_up, first, table, notes, dropped, diskless)
    doubted = losses.joined(doubted, checked.remade, unexplained.passed_by(first, notes, looks))
    places = unexplained.with_doubts(places, first, table, doubted, workers.live)
    places = replace(places, given_up=noted, doubted={} if forgets else places.doubted)
    left_out, unsure = told_lost(kept) + denied, _doubts(seen) + told_doubted(places, table)
    unsure += [
        f"{in_brief(untaken)} on {holder} could not be taken"
        + (" (if it is gone for good, refresh with forget_absent)" * (holder not in workers.live))
        for holder, pending in places.pending.items()
        if holder not in seen
        and (untaken := set(pending).difference(places.proving, kept.get(holder, ())))
    ]
    unsure += _told_outdated(table, places, outdated, workers.live) if found.unsure else []
    is_settling = not (left_out or unsure) and _is_settling(places, seen)
    is_settling = is_settling and found.uncounted.isdisjoint(busy)
    unread = {p for h, paths in notes.pending.items() if h not in seen for p in paths}
    unread &= set(notes.unread)
    unread |= found.uncounted if found.is_overtaken or _is_settling(places, seen) else set()
    places = replace(places, unread=sorted(unread))
    gone, gained = basis.everything - after.everything, after.everything - basis.everything
    is_partial = bool((found.uncounted and gone) or (found.outlived and gained))
    problems = left_out + found.left_out, unsure + found.unsure
    return Surveyed(table, places, *problems, is_settling, is_partial, given_up, found.is_overtaken)


async def without_lost(
    workers: Workers, table: Table, places: Places, looks: Looks
) -> tuple[Table, Places]:
    """The same files, without the copies that went with a disk and that they can do without."""
    back = await unexplained.returned(workers, table, places, looks)
    disks = [name for name in back if places.given_up[name].is_disk]
    table, places, looks, doubted = await asyncio.to_thread(
        unexplained.with_returned, table, places, looks, disks
    )
    table = await asyncio.to_thread(old_copies.with_regained, table, places, looks)
    held = await asyncio.to_thread(as_listings, table)
    gone = {h: set(differences(table, h, seen).gone) for h, seen in looks.seen.items()}
    now = {
        holder: [file for file in held.get(holder, ()) if file.path not in gone[holder]]
        + seen.files
        for holder, seen in looks.seen.items()
    }
    checked = await losses.check_folders(workers, looks, held, now, places)
    rewound = await losses.rewound(workers, table, places, looks)
    lost = losses.joined(rewound, checked.lost, doubted)
    after, _ = await asyncio.to_thread(losses.sort_out, table, {}, lost, set(), set(workers.live))
    facts = table, after, places, checked, unexplained.with_their_disks(checked, rewound)
    places = await asyncio.to_thread(unexplained.with_disks_given_up, *facts)
    doubted = losses.joined(doubted, checked.remade)
    return after, unexplained.with_doubts(places, table, after, doubted, workers.live)


def _examined(places: Places, workers: Workers, seen: Mapping[str, Seen]) -> Places:
    before = {name: process for name, process in places.examined.items() if name in places.digests}
    now = {h: process for h in seen if seen[h].is_whole and (process := process_of(workers, h))}
    return replace(places, examined=before | now)


def process_of(workers: Workers, name: str) -> str | None:
    """None if the worker is not connected."""
    worker = workers.live.get(name)
    return worker.hello.tenancy.process if worker and worker.hello.tenancy else None


def still_drained(workers: Workers, places: Places) -> dict[str, str]:
    """As `Places.drained`, without the workers that have been started again."""
    return {n: id for n, id in places.drained.items() if process_of(workers, n) in (None, id)}


def expected(source: str, table: Table, places: Places) -> set[str]:
    """The workers whose own disks count. One that held no file may have been given some since."""
    return table.holders | places.digests.keys() if source.startswith(ON_WORKERS) else set()


def told_lost(lost: Lost, call: str = "refresh") -> list[str]:
    return [
        f"{in_brief(paths)} is lost with the disk of "
        f"{' on '.join(filter(None, [in_brief(set(paths.values()) - {'.'}), holder]))}, which is "
        "empty, replaced or not mounted (put the files back or, if they are gone for good, "
        f"{call} with forget_absent)"
        for holder, paths in lost.items()
    ]


def told_doubted(places: Places, table: Table) -> list[str]:
    return [
        f"{in_brief(paths)} may have been deleted on {holder}, and counts from its replicas (put "
        "it back, or refresh with remove to delete it, or with forget_absent to keep it)"
        for holder, paths in unexplained.by_holder(places, table).items()
    ]


def _told_outdated(
    table: Table, places: Places, copies: old_copies.Copies, live: Collection[str]
) -> list[str]:
    """Of those that would take the place of replicas."""
    refused = {(h, path) for h, paths in places.pending.items() for path in paths} & copies.keys()
    chunks = (table.by_path.get(p) for p in {path for _, path in refused} - set(places.proving))
    paths = [c.path for c in chunks if c and not any(name in live for name, _, _ in c.copies)]
    advice = "delete the old copy, or touch it to have it count"
    return [f"{in_brief(paths)} has been rewritten, and an old copy is back: {advice}"] * any(paths)


def _told_denied(denials: Mapping[tuple[str, str], str]) -> list[str]:
    paths = defaultdict(list)
    for (holder, path), why in denials.items():
        paths[f" on {holder} {why}" if holder else f" {why}"].append(path)
    advice = "delete it, or have it counted with accept_erased"
    return [f"{in_brief(some)}{why}, and is left out: {advice}" for why, some in paths.items()]


def _doubts(seen: Mapping[str, Seen]) -> list[str]:
    return sorted({reply.doubt for reply in seen.values()} - {""})


def _declared(seen: Mapping[str, Seen]) -> Declared | None:
    return seen[SHARED].declared if SHARED in seen else None


def _placed(places: Places, table: Table, seen: Mapping[str, Seen], first_new: int = 0) -> Places:
    """An unseen holder's file is no longer awaited once a new one is taken at its path."""

    def is_awaited(path: str) -> bool:
        return path not in table.by_path or table.by_path[path].id < first_new

    pending = {h: list(filter(is_awaited, paths)) for h, paths in places.pending.items()}
    pending |= {h: sorted(chain(*differences(table, h, reply))) for h, reply in seen.items()}
    lost = {h: {p: at[p] for p in pending.get(h, ()) if p in at} for h, at in places.lost.items()}
    return replace(
        places,
        with_folder=sorted(
            {*places.with_folder} - seen.keys() | {h for h in seen if seen[h].has_folder}
        ),
        heard=places.heard | unexplained.heard(seen),
        digests=places.digests | {holder: reply.digest for holder, reply in seen.items()},
        pending={holder: paths for holder, paths in pending.items() if paths},
        lost=losses.joined(lost),
    )


def _is_settling(places: Places, seen: Mapping[str, Seen]) -> bool:
    for holder, paths in places.pending.items():
        if (reply := seen.get(holder)) is None:
            return False
        young = {f.path for f in reply.files if abs(reply.clock - f.stamp / 1e9) < SETTLING_SECONDS}
        if not young.union(places.proving).issuperset(paths):
            return False
    return True


def in_brief(items: Collection[str], separator: str = ", ", most: int = 3) -> str:
    rest = [f"and {len(items) - most} more"] if len(items) > most else []
    return separator.join(sorted(items)[:most] + rest)


def as_listings(table: Table) -> dict[str, list[Listed]]:
    """What its holders would list if nothing had changed."""
    listings = defaultdict(list)
    for chunk in table.chunks:
        for holder, file in as_listed(chunk).items():
            listings[holder].append(file)
    return dict(listings)


def _only(holder: str) -> list[str]:
    return [] if holder == SHARED else [holder]


def is_light(files: list[Listed]) -> bool:
    """Whether they are to be read whole before they count."""
    large = [f for f in files if f.size > storage.HASHED_WHOLE]
    most = LIGHT_OBJECT_BYTES if large and s3.is_url(large[0].path) else LIGHT_BYTES
    return sum(file.size for file in large) <= most


async def _inspect(
    workers: Workers,
    begin: Callable[[Listings], Survey],
    listings: Listings,
    screen: Screen,
    is_hasty: bool = False,
    proves: bool = False,
) -> tuple[Survey, Table, list[str]]:
    """Surveys the listings, as if they lacked the files that the screen denies. Says which."""
    found = await asyncio.to_thread(begin, listings)
    orders, is_few = [], is_light([*chain(*found.wanted.values())])
    for holder, files in found.wanted.items():
        sharers = max(1, len(_only(holder) or workers.live))
        for batch in batches(files, math.ceil(len(files) / sharers)):
            reading = sum(file.size for file in batch) / SLOWEST_BYTES_S
            if holder != SHARED and found.format != "parquet":
                reading += SLOWEST_TEXT_SECONDS * len(batch)
            order = replace(
                found.order(batch),
                is_only_proof=proves or is_few,
                is_hashed=True,
                may_put_off=holder == SHARED and not (is_few or screen.is_purged),
                is_screened=screen.is_purged,
            )
            orders.append((order.timed(batch), _only(holder), CALL_SECONDS + reading))
    senders = [only[0] if only else SHARED for _, only, _ in orders]
    findings = list(zip(senders, await ask_each(workers, orders, Findings), strict=True))
    findings, denied = await screened(workers, screen, findings)
    if denied:
        listings = {h: [f for f in listings[h] if (h, f.path) not in denied] for h in listings}
        try:
            found = await asyncio.to_thread(begin, listings)
        except TableError as error:  # no file is left
            raise TableError(in_brief(_told_denied(denied), "; ")) from error

    def receive() -> list[tuple[str, Listed]]:
        for holder, reply in findings:
            found.receive(holder, reply)
        return found.to_compare()

    doubted = await asyncio.to_thread(receive)
    optional = [(h, file) for h, file in doubted if is_hasty and found.can_put_off(file.path)]
    await _try_to_hash(workers, found, optional)
    doubted = [(h, file) for h, file in doubted if not (is_hasty and found.can_put_off(file.path))]
    hashing = [
        (HashWhole(f.path), [h], CALL_SECONDS + f.size / SLOWEST_BYTES_S) for h, f in doubted
    ]
    for (holder, _), hashed in zip(doubted, await ask_each(workers, hashing, Hashed), strict=True):
        found.receive_hash(holder, hashed)
    return found, await asyncio.to_thread(assemble, found), _told_denied(denied)


async def _try_to_hash(workers: Workers, found: Survey, copies: list[tuple[str, Listed]]) -> None:
    """A restored disk takes minutes to hash. Its workers go on, and a later survey collects."""

    async def ask(holder: str, path: str) -> None:
        with suppress(Error):
            if worker := workers.live.get(holder):
                hashed = await worker.link.call(HashWhole(path), Hashed, HASTY_SECONDS)
                return found.receive_hash(holder, hashed)
        return found.put_off.add(path)

    await asyncio.gather(*(ask(holder, file.path) for holder, file in copies))


def assemble(found: Survey) -> Table:
    try:
        engine = _idle_engines.pop()
    except IndexError:
        engine = Engine()
    table = found.table(engine)
    _idle_engines.append(engine)
    return table


async def read_whole(workers: Workers, table: Table, most_bytes: int) -> pa.Table | None:
    """All the rows of a small table. None as soon as they prove to take more than that."""
    if not table.chunks:
        nulls = (f"NULL::{c.type} AS {quote(c.name)}" for c in table.layout.columns)
        return await asyncio.to_thread(lambda: Engine().query(f"SELECT {', '.join(nulls)} LIMIT 0"))
    groups, parts = _by_holders(table.chunks), list[pa.Table]()
    for start in range(0, len(groups), READS_AT_ONCE):
        room, some = most_bytes - sum(p.nbytes for p in parts), groups[start:][:READS_AT_ONCE]
        orders = [(ReadWhole(table.layout, own, room), only, CALL_SECONDS) for own, only in some]
        parts += await ask_each(workers, orders, pa.Table)
        if not all(part.num_columns for part in parts):
            return None
    return pa.concat_tables(parts)


def _by_holders(chunks: list[Chunk]) -> list[tuple[list[Chunk], tuple[str, ...]]]:
    """In batches."""
    alike: dict[tuple[str, ...], list[Chunk]] = defaultdict(list)
    for chunk in chunks:
        alike[chunk.holders].append(chunk)
    return [
        (some[start : start + BATCH_FILES], holders)
        for holders, some in alike.items()
        for start in range(0, len(some), BATCH_FILES)
    ]


async def await_workers(
    workers: Workers, names: Collection[str], most: float = math.inf
) -> set[str]:
    """Wait a while for these workers, and for at least one. Gives those still absent."""
    deadline = time.monotonic() + min(most, WORKER_WAIT_SECONDS)
    while (absent := set(names) - workers.live.keys()) or not workers.live:
        if time.monotonic() > deadline:
            break
        await asyncio.sleep(0.05)
    if not workers.live:
        raise Unavailable("no worker is connected")
    return absent


def batches(files: list[Listed], fair_share: int) -> Iterator[list[Listed]]:
    batch: list[Listed] = []
    for file in files:
        batch.append(file)
        is_heavy = sum(member.size for member in batch) >= BATCH_TEXT_BYTES
        if is_heavy or len(batch) >= min(fair_share, BATCH_FILES):
            yield batch
            batch = []
    if batch:
        yield batch
