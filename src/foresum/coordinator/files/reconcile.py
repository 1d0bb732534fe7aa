"""Asks the workers about a source's files, and makes a table of what they say.

The coordinator opens no file. Work on shared storage is cut into batches that idle workers take in
turn, so slow machines take fewer, and a late batch is given to a second worker too. Files on a
worker's own disk are inspected by that worker.

A survey gathers the facts (`evidence`), decides each path by them (`lifecycle`), has the admitted
copies inspected, and works out what to commit (`outcome`).
"""

import asyncio
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from foresum.coordinator.files import partial_deletions, remedies
from foresum.coordinator.files.evidence import Evidence, Terms
from foresum.coordinator.files.lifecycle import decide
from foresum.coordinator.files.listings import (
    Listings,
    Looker,
    Looks,
)
from foresum.coordinator.files.outcome import Outcome
from foresum.coordinator.files.purge_filter import screened
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.source_state import expected
from foresum.coordinator.files.tombstones import Witnesses
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers, cut_off
from foresum.coordinator.synopses.pack_holders import ask_all
from foresum.engine import Engine, quote
from foresum.model.catalog.entry import SourceState
from foresum.model.codec import encode
from foresum.model.errors import Error, TableError, Unavailable
from foresum.model.table import NO_TABLE, Chunk, ReaderOptions, Table
from foresum.tables import (
    ON_WORKERS,
    SHARED,
    Findings,
    Hashed,
    HashWhole,
    Inspect,
    Listed,
    ReadWhole,
    Survey,
    amending,
    merges,
    replicas,
)
from foresum.tables.erased import digest
from foresum.tables.inspection import MOST_COPIED
from foresum.tables.lakes.commit import Declared
from foresum.tables.parquet.proving import remembering
from foresum.tables.replicas import Reason
from foresum.tables.sources.watching import Seen
from foresum.tables.stores import s3, storage

BATCH_FILES, READS_AT_ONCE = 32, 4
BATCH_BYTES, OWN_PARQUET_BYTES = 32 << 20, 256 << 20
"""A batch ends at the first, so that workers can share the files evenly. Only its holder can read a
worker's own, and each reply costs the coordinator about the same, however many files it is of."""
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
    places: SourceState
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
    """The paths that an operator has given up for lost or set aside. Nobody deleted those files."""
    is_overtaken: bool = False
    witnesses: Witnesses = {}  # noqa: RUF012
    retired: Mapping[str, Reason] = {}
    """The replicas that no table named, and whose files have ended."""
    released: Collection[Chunk] = ()
    """The files that have ended, though the table did not count them."""

    @property
    def problem(self) -> str | None:
        return in_brief(self.left_out + self.unsure, "; ") or None


async def survey(
    looker: Looker,
    name: str,
    source: str,
    reader: ReaderOptions,
    terms: Terms,
    aside: SourceState = SourceState(),  # noqa: B008
) -> Surveyed:
    """A table's first version. Raises `Unavailable` if a needed worker is lost.

    On the workers' own disks it may have no files, as replicas may yet be taken back. `aside`
    has what stays set aside of an earlier table.
    """
    looks = await looker.look_thoroughly(source, aside)
    seen, workers = looks.seen, looker.workers
    for reply in seen.values():
        if reply.is_disputed:
            raise TableError(f"{reply.doubt}. Every worker must see all of {source}")
    table = replace(NO_TABLE, name=name, reader=reader)
    outcome = await _judge(Evidence(workers, table, aside, looks, terms))
    listings = await asyncio.to_thread(outcome.listings, table)
    left_out, is_overtaken = outcome.told_refused()[0], False
    if any(listings.values()) or _declared(seen):
        begin = partial(Survey, name, source=source, reader=reader, declared=_declared(seen))
        found, table, denied = await _inspect(workers, begin, listings, terms)
        left_out, is_overtaken = left_out + denied + found.left_out, found.is_overtaken
    elif not source.startswith(ON_WORKERS):
        raise no_files(source)
    places = await asyncio.to_thread(outcome.state, table, set(seen), set())
    places = replace(places, first_later_id=table.next_id)
    return Surveyed(table, places, left_out, _doubts(seen), is_overtaken=is_overtaken)


def no_files(source: str) -> TableError:
    return TableError(f"there are no files at {source}")


async def resurvey(
    workers: Workers,
    source: str,
    previous: Table,
    places: SourceState,
    looks: Looks,
    listed: Collection[str],
    terms: Terms,
    is_hasty: bool = False,
    busy: Collection[str] = (),
) -> Surveyed:
    """The table as its source now stands, as far as that can be known.

    Nothing is believed of the holders that were not seen. They are absent unless they are `listed`.
    """
    seen, listed = looks.seen, {*looks.seen, *listed}
    forgotten = expected(source, previous, places) - listed if terms.waiver.forget_absent else None
    elsewhere = workers.elsewhere() if source.startswith(ON_WORKERS) else frozenset()
    workers.require_reach(forgotten or ())
    evidence = Evidence(workers, previous, places, looks, terms, forgotten, elsewhere)
    if (outcome := await _judge(evidence)).deferred:
        raise cut_off(elsewhere)

    struck = await asyncio.to_thread(outcome.without_struck)
    facts = evidence.fates, outcome.listings, terms, is_hasty, _declared(seen), busy
    try:
        table, basis, after, found, denied = await changed(workers, source, struck, *facts)
    except TableError as error:
        if left_out := outcome.told_refused()[0]:
            raise TableError("; ".join([str(error), in_brief(left_out, "; ")])) from error
        raise
    table = await asyncio.to_thread(outcome.with_untaken, table)
    table = await asyncio.to_thread(remembering, previous, table)
    await ask_all(workers, await asyncio.to_thread(outcome.outlived, table), type(None))

    places = await asyncio.to_thread(outcome.state, table, listed, found.put_off)
    deleted = await asyncio.to_thread(outcome.partly_deleted, table)
    places = await asyncio.to_thread(
        partial_deletions.noted, places, previous, table, deleted, is_hasty
    )
    left_out, unsure = outcome.told_refused(table.by_path)
    left_out += outcome.told_lost(places) + denied
    unsure += _doubts(seen) + remedies.for_doubted(table, places)
    unsure += _told_untaken(places, seen, workers.live)
    doubled = await asyncio.to_thread(merges.doubled, table.chunks) if table.is_local else []
    unsure += [why for why in doubled if why not in found.unsure]
    is_settling = not (left_out or unsure or doubled) and _is_settling(places, seen)
    gone, gained = basis.everything - after.everything, after.everything - basis.everything
    released = outcome.released(table).values()
    surveyed = Surveyed(
        table,
        places,
        left_out + found.left_out,
        unsure + found.unsure,
        is_settling=is_settling and found.uncounted.isdisjoint(busy),
        is_partial=bool((found.uncounted and gone) or (found.outlived and gained)),
        given_up={*outcome.given_up, *outcome.set_aside},
        is_overtaken=found.is_overtaken,
        witnesses=outcome.witnesses,
        retired={chunk.piece: "deleted" for chunk, has_ended in released if has_ended},
        released=[chunk for chunk, _ in released] + outcome.recalled(table),
    )
    is_confined = surveyed.problem and not (_doubts(seen) or _declared(seen) or places.lost)
    confined = digest(surveyed.problem or "") if is_confined and not doubled else 0
    return surveyed._replace(places=replace(places, confined=confined))


class Change(NamedTuple):
    table: Table
    basis: Table
    after: Table
    """These two are the part of it that was surveyed, as it was and as it is."""
    survey: Survey
    denied: list[str]


async def changed(
    workers: Workers,
    source: str,
    previous: Table,
    paths: Collection[str],
    listings: Callable[[Table], Listings],
    terms: Terms,
    is_hasty: bool = False,
    declared: Declared | None = None,
    busy: Collection[str] = (),
) -> Change:
    """At these paths. `listings` gives the copies that are to count in place of a table's."""
    for basis in await asyncio.to_thread(amending.extract, previous, paths), previous:
        begin = partial(
            Survey, basis.name, previous=basis, source=source, declared=declared, busy=busy
        )
        now = await asyncio.to_thread(listings, basis)
        found, after, denied = await _inspect(workers, begin, now, terms, is_hasty)
        after = await asyncio.to_thread(replicas.carried_over, basis, after)
        if table := await asyncio.to_thread(amending.splice, previous, basis, after):
            break
    assert table is not None
    return Change(table, basis, after, found, denied)


async def _judge(evidence: Evidence) -> Outcome:
    await evidence.gather()
    paths = evidence.fates
    return await asyncio.to_thread(
        lambda: Outcome(evidence, {path: decide(*evidence.of(path)) for path in paths})
    )


def _told_untaken(places: SourceState, seen: Collection[str], live: Collection[str]) -> list[str]:
    """Of what holders that were not seen had reported."""
    return [
        f"{in_brief(untaken)} on {holder} could not be taken"
        + (" (if it is gone for good, refresh with forget_absent)" * (holder not in live))
        for holder, pending in places.pending.items()
        if holder not in seen
        and (untaken := set(pending).difference(places.proving, places.lost.get(holder, ())))
    ]


def _doubts(seen: Mapping[str, Seen]) -> list[str]:
    return sorted({reply.doubt for reply in seen.values()} - {""})


def _declared(seen: Mapping[str, Seen]) -> Declared | None:
    return seen[SHARED].declared if SHARED in seen else None


def _is_settling(places: SourceState, seen: Mapping[str, Seen]) -> bool:
    for holder, paths in places.pending.items():
        if (reply := seen.get(holder)) is None:
            return False
        young = {f.path for f in reply.files if abs(reply.clock - f.stamp / 1e9) < SETTLING_SECONDS}
        if not young.union(places.proving).issuperset(paths):
            return False
    return True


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
    terms: Terms,
    is_hasty: bool = False,
) -> tuple[Survey, Table, list[str]]:
    """Surveys the listings, as if they lacked the files that the screen denies. Says which."""
    found, screen = await asyncio.to_thread(begin, listings), terms.applied_screen
    orders, is_few = [], is_light([*chain(*found.wanted.values())])
    for holder, files in found.wanted.items():
        sharers = max(1, len(_only(holder) or workers.live))
        most = OWN_PARQUET_BYTES if holder != SHARED and found.format == "parquet" else BATCH_BYTES
        for batch in batches(files, math.ceil(len(files) / sharers), most):
            reading = sum(file.size for file in batch) / SLOWEST_BYTES_S
            if holder != SHARED and found.format != "parquet":
                reading += SLOWEST_TEXT_SECONDS * len(batch)
            order = replace(
                found.order(batch),
                is_only_proof=terms.proves or is_few,
                is_hashed=True,
                may_put_off=holder == SHARED and not (is_few or screen.is_purged),
                is_screened=screen.is_purged,
            )
            orders.append((order.timed(batch), _only(holder), CALL_SECONDS + reading))
    senders = [only[0] if only else SHARED for _, only, _ in orders]
    findings = list(zip(senders, await _findings(workers, orders, terms), strict=True))
    findings, denied = await screened(workers, screen, findings)
    if denied:
        listings = {h: [f for f in listings[h] if (h, f.path) not in denied] for h in listings}
        try:
            found = await asyncio.to_thread(begin, listings)
        except TableError as error:  # no file is left
            raise TableError(in_brief(remedies.for_denied(denied), "; ")) from error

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
    return found, await asyncio.to_thread(assemble, found), remedies.for_denied(denied)


async def _findings(
    workers: Workers, orders: list[tuple[Inspect, list[str], float]], terms: Terms
) -> list[Findings]:
    if (kept := terms.findings) is None:
        return await ask_each(workers, orders, Findings)
    keys = [encode(each[:2]) for each in orders]
    due = {key: each for key, each in zip(keys, orders, strict=True) if key not in kept}
    kept.update(zip(due, await ask_each(workers, list(due.values()), Findings), strict=True))
    return [kept[key] for key in keys]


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


def batches(
    files: list[Listed], fair_share: int, most_bytes: int = BATCH_BYTES
) -> Iterator[list[Listed]]:
    batch: list[Listed] = []
    for file in files:
        batch.append(file)
        is_heavy = sum(member.size for member in batch) >= most_bytes
        if is_heavy or len(batch) >= min(fair_share, BATCH_FILES):
            yield batch
            batch = []
    if batch:
        yield batch
