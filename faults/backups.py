"""Takes backups among the faults, and in the end restores some of them, with more faults.

A restore begins a second history. It must hold all that was acknowledged before its backup was
begun, and may hold what was under way while that was taken. So the record is cut back to that time,
the restored cluster is read back as the first was, and the same checks run on the two together.
"""

import itertools
import random
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from faults import inject
from faults.cluster import Cluster
from faults.inject import Scene
from faults.record import (
    Backup,
    Call,
    Edition,
    Event,
    Fault,
    Finding,
    Look,
    Record,
    Restore,
    Statement,
    TableCall,
    Witnessed,
)
from faults.schedule import recover

NOT_EMPTY = "only into a cluster with no tables or jobs"


def take(cluster: Cluster, record: Record, file: Path, last: bool) -> bool:
    """`last` says that the faults are over."""
    backup = Backup(file.name, time.monotonic(), last=last)
    with record.timing(backup), cluster.operate("backup", file) as process:
        backup.message = process.communicate()[0][-500:]
        backup.error = "Failed" if process.returncode else ""
        backup.left = [path.name for path in file.parent.glob(f"*{file.name}*")]
    return not backup.error


class Backups:
    def __init__(self, cluster: Cluster, record: Record, kept: int, seed: int) -> None:
        self._cluster, self._record, self._kept = cluster, record, kept
        self._dice = random.Random(f"{seed} backups")
        self._files: list[Path] = []

    def keep_taking(self, over: threading.Event) -> None:
        """Each is as likely as any other to be kept."""
        taken = 0
        for number in itertools.count():
            last = over.wait(self._dice.uniform(2, 8))
            if last and self._files:
                return
            file = self._cluster.folder / f"backup-{number:04}.tar"
            if take(self._cluster, self._record, file, last):
                self._files.append(file)
                if (taken := taken + 1) > self._kept:
                    self._files.pop(min(self._dice.randrange(taken), self._kept)).unlink()
            elif last:
                return

    def restore_each(self, scene: Scene) -> Iterator[None]:
        """Yields once each is restored. All coordinators lose their disks, and no worker does."""
        cluster, record = self._cluster, self._record
        for file in self._files:
            with inject.empty_disk(scene, cluster.coordinators, self._dice):
                pass
            if not recover(cluster, record):
                return
            with record.timing(restore := Restore(file.name, time.monotonic())):
                self._restore(scene, file)
            file.unlink()
            if restore.error or not recover(cluster, record):
                return
            yield

    def _restore(self, scene: Scene, file: Path) -> None:
        """Coordinators are killed as its blobs arrive, and perhaps the command too."""
        cluster, dice = self._cluster, self._dice
        nodes = dice.sample(cluster.coordinators, dice.choice([1, len(cluster.coordinators)]))
        is_given_up = dice.random() < 0.5
        with cluster.operate("restore", file) as process:
            with inject.kill_writing(scene, nodes, dice, seconds=30) as detail:
                began = time.monotonic()
                if is_given_up:
                    process.kill()
            names, kind = [node.name for node in nodes], "kill in a restore"
            self._record.add(Fault(kind, names, began, time.monotonic(), detail))
            process.communicate()
        if process.returncode and recover(cluster, self._record):
            with cluster.operate("restore", file) as process:
                said = process.communicate()[0]
            if process.returncode and NOT_EMPTY not in said:  # as the first may have ended unheard
                raise subprocess.SubprocessError(said[-400:])


def histories(events: Sequence[Event]) -> Iterator[tuple[str, list[Event]]]:
    """The cluster's own, and that of each restore, with the name of its backup."""
    parts: list[list[Event]] = [[]]
    for event in events:
        parts += [[]] * (isinstance(event, Restore) and not event.error)
        parts[-1].append(event)
    backups = {event.file: event for event in parts[0] if isinstance(event, Backup)}
    yield "", parts[0]
    for restore, *rest in parts[1:]:
        assert isinstance(restore, Restore)
        yield restore.file, [*_as_of(parts[0], backups[restore.file]), *rest]


def _as_of(events: Sequence[Event], backup: Backup) -> Iterator[Event]:
    """A restore puts no file back, so a table follows what its folder has gained since."""
    abandoned = set()  # the tables whose writers have left the folders that the backup may name
    for event in events:
        if isinstance(event, Edition):
            yield event
        elif isinstance(event, Call | TableCall | Statement | Look | Witnessed):
            is_write = isinstance(event, Statement) or (
                isinstance(event, Call | TableCall)
                and event.op in ("submit", "cancel", "add", "refresh", "upload", "drop")
            )
            if event.received < backup.sent:
                yield event
            elif is_write and not isinstance(event, Witnessed) and event.sent < backup.received:
                unanswered = {"state": "", "version": None} if isinstance(event, Call) else {}
                yield replace(event, error="Silence", **unanswered)
            elif is_write and isinstance(event, TableCall):
                if event.op != "refresh":
                    abandoned.add(event.table)
                elif event.rows and event.table not in abandoned:
                    yield replace(event, error="Silence")


def judge(events: Sequence[Event]) -> Iterator[Finding]:
    for event in events:
        if isinstance(event, Restore) and event.error:
            yield "backups", f"{event.file} cannot be restored: {event.message}"
        if not isinstance(event, Backup):
            continue
        if event.error and (event.last or "Traceback" in event.message):
            yield "backups", f"{event.file} cannot be taken: {event.message}"
        if event.left != [event.file] * (not event.error):
            yield "backups", f"{event.file} {'failed' * bool(event.error)} and left {event.left}"
