"""Holds a write up at one step of its commit, as a slow machine might, so a fault can be aimed.

The folder that FORESUM_WAYPOINTS names has a file for each such write, which names the step. The
write waits there until that file goes, and keeps touching another.

So that many can wait at one step, three of the product's rules are changed: an aimed write takes no
table's turn and shares no commit, and no write takes a quota's turn. None is changed if the folder
has the file "in turn". An aimed write can then also wait in its turn, for others to join it.
"""

import asyncio
import os
import re
import time
from contextlib import asynccontextmanager, suppress
from contextvars import ContextVar
from pathlib import Path

NAME = re.compile(r"aimed_\d+")


def is_held(text, step, sign=lambda: "reached"):
    with suppress(FileNotFoundError):
        if found := NAME.search(text):
            mark = Path(os.environ["FORESUM_WAYPOINTS"], found[0])
            if mark.read_text() == step:
                mark.with_suffix(f".{sign()}").touch()
                return True
    return False


def around(owner, method, step_of):
    """`step_of` gives a text with the write's name and the step, or else None."""

    async def wait(text, step):
        while is_held(text, step):
            await asyncio.sleep(0.05)

    async def late(text, step, sending):
        await wait(text, f"before {step}")
        result = await sending
        await wait(text, f"after {step}")
        return result

    async def held(*arguments, **options):
        if (found := step_of(*arguments)) is None:
            return await call(*arguments, **options)
        text, step = found
        try:  # A call that is given up on is still on its way, as in a slow network.
            return await asyncio.shield(late(text, step, call(*arguments, **options)))
        except asyncio.CancelledError:
            await wait(text, f"after {step}")
            raise

    call = getattr(owner, method)
    setattr(owner, method, held)


def before(owner, method, step, text_of):
    def held(*arguments):
        while is_held(text_of(*arguments), step):
            time.sleep(0.05)
        return call(*arguments)

    call = getattr(owner, method)
    setattr(owner, method, held)


def in_ledger(mirror, change):
    keys = {key.partition("/")[0]: key for key in change.put}
    if "job" in keys:
        return str(change.put[keys["job"]]), "record"
    if "staging" in keys:
        return str(change.put[keys["staging"]]), "decide" if "progress" in keys else "note"
    if "snapshot" in keys and (job := mirror.records.get(f"job/{keys['snapshot'].split('/')[1]}")):
        return str(job.value), "publish"
    return None


def install_for_edits(folder):
    """Many write one table, so a write is known by the text of the statement that is in hand."""
    from foresum.coordinator.catalog.entries import Entries
    from foresum.coordinator.catalog.quotas import STRIPES
    from foresum.coordinator.catalog.turns import Turns
    from foresum.coordinator.files.refresher import Refresher
    from foresum.coordinator.jobs.submitting import Submits
    from foresum.coordinator.writes.batches import Inserts
    from foresum.coordinator.writes.drafting import Drafting
    from foresum.model.unload import AddSnapshot, OpenStaging
    from foresum.wire import Link

    def job_of(self, step):
        job = find(self, step)
        if not (is_aimed() and is_in_turn()):  # or it would be known by one that it carries
            text.set(job.written.sql)
        return job

    async def settling(self, submission, *rest):
        text.set(submission.written.sql)
        return await settle(self, submission, *rest)

    async def committing(self, writes):
        for step in writes.steps:
            status = self._store.jobs.get(step.job)
            text.set(status.job.written.sql if status else text.get())
        writes.is_exempt = is_exempt()
        sharers.set(lambda: len(self._inserts.batch_of(writes)))
        return await commit(self, writes)

    def is_aimed():
        return NAME.search(text.get())

    def is_exempt():
        return is_aimed() and not is_in_turn()

    def awaited(names):
        return names if is_in_turn() else () if is_aimed() else set(names).difference(STRIPES)

    @asynccontextmanager
    async def taking(self, names, *rest, **more):
        async with take(self, awaited(names), *rest, **more) as insist:
            while names and is_held(text.get(), "in turn", lambda: f"shared by {sharers.get()()}"):
                await asyncio.sleep(0.05)
            yield insist

    # An aimed write goes as one whose turn has lapsed, so that many can wait at the same step.
    # Any may wait in the turn for a quota, so none takes that.
    settle, commit, take, reserve = Submits._settle, Drafting.commit, Turns.of, Turns.reserve
    may_share, is_in_turn, sharers = Inserts._may_share, (folder / "in turn").exists, ContextVar("")
    Submits._settle, Drafting.commit, Turns.of = settling, committing, taking
    Turns.reserve = lambda self, names, *rest: reserve(self, () if is_exempt() else names, *rest)
    Inserts._may_share = lambda self, writes: not writes.is_exempt and may_share(self, writes)
    text, orders = ContextVar("text", default=""), {OpenStaging: "open", AddSnapshot: "snapshot"}
    find, Drafting._job = Drafting._job, job_of
    around(Link, "call", lambda _, o, *__: (text.get(), s) if (s := orders.get(type(o))) else None)
    around(Refresher, "caught_up", lambda *_: (text.get(), "survey"))
    around(Entries, "write_together", lambda *_: (text.get(), "commit"))


def install():
    from foresum.coordinator.catalog.entries import Entries
    from foresum.coordinator.jobs.ownership import Ownership
    from foresum.ledger import Mirror
    from foresum.model.unload import OpenStaging, PlaceFiles, PrepareFiles
    from foresum.tables.stores import s3
    from foresum.unload.stores import Bucket, Folder
    from foresum.wire import Link

    def on_worker(link, order, *_):
        return (order.destination.path, orders[type(order)]) if type(order) in orders else None

    orders = {OpenStaging: "open", PrepareFiles: "prepare", PlaceFiles: "place"}
    around(Mirror, "commit", in_ledger)
    around(Ownership, "_await_answer", lambda _, owned, *__: (owned.job.request.sql, "hold"))
    around(Entries, "write", lambda _, entry, *__: (entry.name, "store"))
    around(Entries, "remove", lambda _, name, *__: (name, "store"))
    around(Entries, "write_together", lambda _, entries, __: (" ".join(entries), "store"))
    around(Link, "call", on_worker)
    for store in Bucket, Folder:
        before(store, "stage", "before stage", lambda store, *_: str(store._path))
    before(s3, "copy", "before _SUCCESS", lambda _, url: url * url.endswith("_SUCCESS"))
    install_for_edits(Path(os.environ["FORESUM_WAYPOINTS"]))
