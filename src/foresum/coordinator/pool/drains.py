"""What the ledger holds of each drain that has files to wait for.

So every coordinator can show its progress, and none gives that worker more copies.
"""

from contextlib import suppress

from foresum.coordinator.pool.workers import Workers
from foresum.ledger import Change, Mirror, View
from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.model.machine import Hello

DRAINS = "cluster/drains/"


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


def _process(hello: Hello) -> str:
    return hello.tenancy.process if hello.tenancy else ""
