"""Bugs planted on purpose, to show that the fault checker can fail.

A node has one if this folder is on its PYTHONPATH and FORESUM_PLANT names it.
"""

import os
import threading
import time


def double_count():
    """Every seventh run is folded twice."""
    from foresum.model.codec import ChunkSet
    from foresum.model.snapshot import Run
    from foresum.planner.accumulator import Accumulator

    take = Accumulator.take

    def take_twice(self, run):
        is_taken = take(self, run)
        if is_taken and isinstance(run, Run) and run.chunks.min() % 7 == 0:
            take(self, Run(ChunkSet(), run.state))
        return is_taken

    Accumulator.take = take_twice


def stale_read():
    """Asked for the newest snapshot, a coordinator gives the one before for two seconds."""
    from foresum.coordinator.jobs.service import Jobs

    snapshot, known = Jobs.snapshot, {}

    async def from_memory(self, id, version=None):
        if version is None and (newest := (await self.status(id)).progress.version) > 1:
            is_new = time.monotonic() < known.setdefault((id, newest), time.monotonic()) + 2
            version = newest - is_new
        return await snapshot(self, id, version)

    Jobs.snapshot = from_memory


def early_ack():
    """A blob is acknowledged from memory, and reaches the disk four seconds later."""
    from foresum.blobs.local import LocalBlobStore
    from foresum.coordinator.jobs import manifests

    manifests.BUDGET = 0  # so that every snapshot is a blob
    write, read, lacks, unwritten = (
        LocalBlobStore.write,
        LocalBlobStore.read,
        LocalBlobStore.lacks,
        {},
    )

    def write_later(self, id, data):
        unwritten[id] = bytes(data)
        timer = threading.Timer(4, write, (self, id, unwritten[id]))
        timer.daemon = True
        timer.start()

    LocalBlobStore.write = write_later
    LocalBlobStore.read = lambda self, id: unwritten.get(id) or read(self, id)
    LocalBlobStore.lacks = lambda self, ids: [id for id in lacks(self, ids) if id not in unwritten]


def late_write():
    """Every attempt at a table write is carried out, whenever it arrives."""
    from foresum.coordinator.catalog.attempts import Attempt
    from foresum.ledger import Change

    async def admit_any(self, receipt):
        return Change({}, {})

    Attempt._admit = admit_any


def departed_rows():
    """The rows of a file that a refresh has removed stay in a rollup's pack, and are read twice."""
    from foresum.synopses import lifecycle
    from foresum.synopses.rollups import reading

    lifecycle.compact = lambda executor, packs, *_: packs

    def with_departed(rows, chunks):
        gone = rows.filter(~reading.np.isin(rows["_chunk"].to_numpy(), chunks.to_array()))
        return reading.pa.concat_tables([rows, gone]).combine_chunks()

    reading._rows_of = with_departed


def blind():
    """A table's new files are taken only along with a loss, yet it says it was just checked."""
    from foresum.coordinator.files.follower import Follower

    is_news = Follower._is_news

    def only_losses(self, entry, places, looks):
        return self.is_suspect and is_news(self, entry, places, looks)

    Follower._is_news = only_losses
    Follower.checked = property(lambda self: time.monotonic(), lambda self, value: None)


def early_deletion():
    """A replica passes for spare once no live worker has its original."""
    from foresum.coordinator.replicas import strays

    on_record = strays._on_record

    async def with_orphans(entries, mirror, workers, stocks, owners):
        verdicts = await on_record(entries, mirror, workers, stocks, owners)
        for name, stock in stocks.items():
            orphans = (
                r for r in stock if r.label and workers.live.keys().isdisjoint(r.label.homes)
            )
            verdicts[name] |= {replica.id: "surplus" for replica in orphans}
        return verdicts

    strays._on_record = with_orphans


def dropped_rows():
    """An exchange loses the first tenth of each batch, so joins and windows miss those rows."""
    from foresum.exchange.writer import PartitionWriter

    add = PartitionWriter.add

    def add_most(self, rows, *beside):
        add(self, *(None if each is None else each[len(rows) // 10 :] for each in (rows, *beside)))

    PartitionWriter.add = add_most


def split_keys():
    """Every seventh row goes to the next shard, so a key that lies in both is counted twice."""
    from foresum.synopses.shards import dealing

    deal = dealing.deal

    def askew(sharding, keys, chunks, places):
        dealt = deal(sharding, keys, chunks, places)
        dealt.shards[(places % 7 == 0) & (dealt.shards < sharding.count)] ^= 1
        return dealt

    dealing.deal = askew


def undead_rows():
    """A lake's deletion vectors never delete the first row of a file."""
    from foresum.tables.lakes import deletes

    vector = deletes._vector
    deletes._vector = lambda each: vector(each) - deletes.BitMap([0])


def late_commit():
    """A cancel is granted at any step, though the commit or the COPY then goes on."""
    import asyncio

    from foresum.coordinator.jobs import rules
    from foresum.gateway.postgres.outcomes import Outcomes

    commit = Outcomes.commit

    async def stoppably(self, *arguments):
        async with self.stoppable():
            await asyncio.shield(commit(self, *arguments))

    Outcomes.commit, rules._is_decided = stoppably, lambda view, job: False


def blind_edit():
    """A statement's commit does not mind that its table has changed since it was read."""
    from foresum.coordinator.catalog.entries import Entries, key_of

    write = Entries.write_together

    async def blindly(self, entries, change):
        now = {key_of(name): (await self.read(name))[1] for name in entries}
        own = {key: at for key, at in change.expect.items() if not key.startswith("catalog/")}
        return await write(self, entries, change._replace(expect=own | now))

    Entries.write_together = blindly


def torn_read():
    """A slow submit pins one table as it is by then, and not as its other tables were."""
    import asyncio

    from foresum.coordinator.jobs.submitting import Submits

    checked = Submits._checked

    async def slowly(self, stored, *rest):
        end, entry = time.monotonic() + 30, self._catalog.access.entry
        if {"recent", "attic"} <= stored.keys() and entry("everything"):
            while entry("attic").source == stored["attic"].source and time.monotonic() < end:
                await asyncio.sleep(0.05)
            stored = stored | {"attic": entry("attic")}
        return await checked(self, stored, *rest)

    Submits._checked = slowly


def early_reply():
    """A job that ends at once is answered while its commit is still on its way."""
    import asyncio

    from foresum.ledger import Mirror, Record

    commit, sent = Mirror.commit, []

    async def hopefully(self, change):
        if not {"job", "snapshot"} <= {key.partition("/")[0] for key in change.put}:
            return await commit(self, change)
        sent.append(asyncio.ensure_future(commit(self, change)))
        self._apply(self.revision, {k: Record(v, self.revision) for k, v in change.put.items()})
        return True

    Mirror.commit = hopefully


if os.environ.get("FORESUM_WAYPOINTS"):
    import waypoints

    waypoints.install()
if name := os.environ.get("FORESUM_PLANT"):
    plants = double_count, stale_read, early_ack, late_write, departed_rows, blind, early_deletion
    plants += dropped_rows, split_keys, undead_rows, late_commit, early_reply, blind_edit
    plants += (torn_read,)
    {plant.__name__: plant for plant in plants}[name]()
