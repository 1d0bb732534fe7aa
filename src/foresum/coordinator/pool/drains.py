"""What the ledger holds of each drain that has files to wait for.

So every coordinator can show its progress, and none gives that worker more copies. A drain that an
operator asks for has a second record, which says how it ended. A worker that has left proves
nothing, as it may have given up or crashed.
"""

import time
from contextlib import suppress

from msgspec import Struct

from foresum.coordinator.pool.workers import Workers
from foresum.ledger import Change, Mirror, View, keys_under, revision_of
from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.model.machine import Hello
from foresum.model.messages.api import DrainInfo
from foresum.tables.replicas import DrainEnded

DRAINS, ENDS = "cluster/drains/", "cluster/drain-ends/"
ENDED_SECONDS, ASKED_SECONDS = 600.0, 7 * 86_400.0
"""The second record is kept for so long. That of a drain which has ended may name files."""


class End(Struct, frozen=True):
    process: str
    kept_until: float
    left: str | None = None
    """None until the worker has told of its end."""


def files_left(view: View, workers: Workers) -> dict[str, int]:
    """By connected worker. A record ends with the process that was draining."""
    records = ((name, view.get(DRAINS + name)) for name in workers.live)
    noted = ((name, *decode(each.value, tuple[str, int])) for name, each in records if each)
    return {name: left for name, id, left in noted if id == _process(workers.live[name].hello)}


async def note(mirror: Mirror, hello: Hello, left: int) -> None:
    key, value = DRAINS + hello.name, encode((_process(hello), left))
    old = mirror.records.get(key)
    if old.value != value if old else left:
        with suppress(Unavailable):  # its next call notes it
            await mirror.commit(Change({}, {key: value}))


async def note_asked(mirror: Mirror, hello: Hello) -> None:
    """It takes the place of any record of an earlier process."""
    key, new = ENDS + hello.name, End(_process(hello), time.time() + ASKED_SECONDS)
    while True:
        await mirror.sync()
        if (old := mirror.records.get(key)) and decode(old.value, End).process == new.process:
            return
        await mirror.commit(Change({key: revision_of(mirror.records, key)}, {key: encode(new)}))


async def note_end(mirror: Mirror, workers: Workers, news: DrainEnded) -> None:
    if (worker := workers.live.get(news.name)) is None:
        raise Unavailable(f"{news.name} is not connected")
    end = End(_process(worker.hello), time.time() + ENDED_SECONDS, news.left)
    await mirror.commit(Change({}, {ENDS + news.name: encode(end)}))


def asked(view: View, workers: Workers) -> dict[str, DrainInfo]:
    """By worker. One is running for as long as its process is connected."""
    found, elsewhere = {}, workers.elsewhere()
    for key, end in _ends(view).items():
        worker = workers.live.get(name := key.removeprefix(ENDS))
        if _process(worker.hello) == end.process if worker else name in elsewhere:
            found[name] = DrainInfo("running")
        elif end.left is None:
            found[name] = DrainInfo("unknown")
        else:
            found[name] = DrainInfo("failed" if end.left else "proved", end.left)
    return found


def dates(view: View) -> dict[str, float]:
    """As `expiry` takes them."""
    return {key: end.kept_until for key, end in _ends(view).items()}


def _ends(view: View) -> dict[str, End]:
    return {key: decode(view[key].value, End) for key in keys_under(view, ENDS)}


def _process(hello: Hello) -> str:
    return hello.tenancy.process if hello.tenancy else ""
