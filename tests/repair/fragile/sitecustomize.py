"""On a node's PYTHONPATH, this shortens a repair's waits, and lets a worker die in each phase.

The first worker to reach a phase for which there is a file in $PHASES takes that file, and dies.
While there is a file `cut-NAME`, that worker can neither give nor get a replica. With a
file `hosts`, each two workers have a loopback address of their own. While there is a file `hold`,
a draining worker stays after its first proof, as if a job needed it, and makes the file `held`.
With a file `rewound`, workers find their folders as old as that, as after a return to a snapshot.
While there is a file `read-only-NAME`, that worker's disk refuses to remove replicas.
While there is a file `behind`, labels are dated by a clock that is an hour behind.
While there is a file `ahead`, that clock is an hour ahead.
While there is a file `slow-add`, an add waits after its survey, and makes the file `surveyed`.
While there is a file `slow-build`, a build waits before it begins.
While there is a file `unnamed`, no repair tells a table of its replicas.
While there is a file `young`, each file that cannot be read has only just been written.
While there is a file `hasty`, a drain hardly waits for new files.
While there is a file `missing`, no original is found for a copy. The first proof takes that file.
While there is a file `forgetful`, a source keeps only four tombstones of each kind.
"""

import asyncio
import errno
import os
import signal
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from foresum.coordinator.files import (
    first_copies,
    forgetting,
    partial_deletions,
    reconcile,
    refresher,
    retired_replicas,
)
from foresum.coordinator.replicas import draining, repair
from foresum.coordinator.synopses import sampling
from foresum.model.errors import Unavailable
from foresum.pieces.store import Draft
from foresum.tables import replicas as labels
from foresum.worker.node import Worker
from foresum.worker.sources import replicas, scrubbing, watches, witness
from foresum.worker.sources.shelf import Shelf
from foresum.worker.storage import inventory
from foresum.worker.storage.pieces import WorkerPieces

repair.GRACE_SECONDS, repair.SETTLED_SECONDS, repair.REST_SECONDS = 0.5, 1.0, 1.0
repair.ROUND_SECONDS, repair.LEAST_GAP, repair.STOCK_SECONDS = 0.1, 0.05, 2.0
repair.RESTART_SECONDS, NEW_FILES_SECONDS = 3.0, repair.NEW_FILES_SECONDS
first_copies.RESTART_SECONDS = first_copies.REST_SECONDS = 1.0
partial_deletions.PATIENCE, draining.QUIET_SECONDS = 2.0, 3.0
reconcile.WORKER_WAIT_SECONDS = 0.5
scrubbing.FIRST_PASS_SECONDS = scrubbing.PASS_SECONDS = 1.0


def die_after(owner, name, phase):
    real = getattr(owner, name)

    def fragile(*args):
        result = real(*args)
        with suppress(FileNotFoundError):
            Path(os.environ["PHASES"], phase).unlink()
            os.kill(os.getpid(), signal.SIGKILL)
        return result

    setattr(owner, name, fragile)


async def replicate(self, call, *args, real=WorkerPieces.replicate, **options):
    names = self.store.folder.name, *call.holders
    if any(Path(os.environ["PHASES"], f"cut-{name}").exists() for name in names):
        raise Unavailable("cut off")
    return await real(self, call, *args, **options)


def run(self, address, *args, real=Worker.run):
    if Path(os.environ["PHASES"], "hosts").exists():
        address = f"127.0.0.{int(self.name[-1]) // 2 + 1}:{address.rpartition(':')[2]}"
    return real(self, address, *args)


async def leave(self, real=Worker._leave):
    if (hold := Path(os.environ["PHASES"], "hold")).exists():
        await self._departure.prove(60)
        hold.with_name("held").touch()
    while hold.exists():
        await asyncio.sleep(0.05)
    await real(self)


def is_older(path, stamp, real=witness._is_older):
    return real(mark if (mark := Path(os.environ["PHASES"], "rewound")).exists() else path, stamp)


def prove(path, chunk, real=replicas._prove):
    is_missing = Path(os.environ["PHASES"], "missing").exists()
    return real(path.with_name(".missing") if is_missing else path, chunk)


def read_through(path, chunk, real=replicas._read_through):
    with suppress(FileNotFoundError):
        Path(os.environ["PHASES"], "missing").unlink()
        path = path.with_name(".missing")
    return real(path, chunk)


def require_writable(folder):
    if Path(os.environ["PHASES"], f"read-only-{folder.name}").exists():
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))


def remove(self, reasons, real=Shelf.remove):
    require_writable(self.pieces.root.parent)
    real(self, reasons)


def temporary_file(dir, real=inventory.TemporaryFile):
    require_writable(dir)
    return real(dir=dir)


def now():
    is_ahead, is_behind = (Path(os.environ["PHASES"], n).exists() for n in ("ahead", "behind"))
    return time.time() + 3600 * (is_ahead - is_behind)


def is_settling(places, seen, real=reconcile._is_settling):
    return Path(os.environ["PHASES"], "young").exists() or real(places, seen)


async def record(self, *args, real=repair.FileRepair._record):
    return not Path(os.environ["PHASES"], "unnamed").exists() and await real(self, *args)


def hand_over(self, call, real=repair.FileRepair.hand_over):
    is_hasty = Path(os.environ["PHASES"], "hasty").exists()
    repair.NEW_FILES_SECONDS = 2.0 if is_hasty else NEW_FILES_SECONDS
    return real(self, call)


async def first_version(self, *args, real=refresher.Refresher.first_version):
    entry = await real(self, *args)
    while (hold := Path(os.environ["PHASES"], "slow-add")).exists():
        hold.with_name("surveyed").touch()
        await asyncio.sleep(0.05)
    return entry


async def build(self, *args, real=sampling._Pool.build):
    while Path(os.environ["PHASES"], "slow-build").exists():
        await asyncio.sleep(0.05)
    return await real(self, *args)


async def adding(self, *args, real=retired_replicas.Retirements.adding):
    is_small = Path(os.environ["PHASES"], "forgetful").exists()
    forgetting.MOST_KEPT, retired_replicas.RECENT_BYTES = (4, 0) if is_small else LIMITS
    return await real(self, *args)


LIMITS = forgetting.MOST_KEPT, retired_replicas.RECENT_BYTES
retired_replicas.Retirements.adding = adding
refresher.Refresher.first_version, sampling._Pool.build = first_version, build
repair.FileRepair._record, repair.FileRepair.hand_over = record, hand_over
reconcile._is_settling = is_settling
labels.time = SimpleNamespace(time=now)
Shelf.remove, inventory.TemporaryFile = remove, temporary_file
witness._is_older = is_older
replicas._prove, replicas._read_through = prove, read_through
Worker.run, Worker._leave, WorkerPieces.replicate = run, leave, replicate
die_after(replicas, "_prove", "offered")
die_after(replicas, "_read", "read")
die_after(Draft, "extend", "written")
die_after(replicas, "_is_sound", "checked")
die_after(Draft, "commit", "committed")
die_after(watches._Source, "_tell_departed", "told")
