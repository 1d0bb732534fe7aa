"""Mounts new disks where tables' files were, and checks that no fresh answer lacks the lost rows.

The disks are of tmpfs, which gives a new disk's folders the inode numbers that the old ones had.
Each table has one, above its folder, at it or beneath it. The new disk is left empty, or a writer
goes on writing there. Once a refresh has ended, jobs must fail or be stale. With the old disk back
they must be fresh and whole, and with its loss accepted they must count what is left.
"""

import itertools
import sys
import warnings
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import click
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults import sandbox
from faults.beside import PATIENCE, insist
from faults.cluster import Cluster, wait_until
from faults.inject import killed, paused

POINTS = {"above": ".", "at": "t", "beneath": "t/day"}
OLD, NEW = 100, 1


class Trial:
    def __init__(
        self, cluster: Cluster, db: foresum.Connection, is_own: bool, point: str, is_written: bool
    ) -> None:
        """Adds a table that has one file, on a disk of its own."""
        self.name = f"{'own' if is_own else 'shared'}_{point}_{'written' * is_written or 'empty'}"
        self._db, self._is_written = db, is_written
        root = cluster.folder / ("chunks/w0" if is_own else "shared") / self.name
        self._point, self._day = root / POINTS[point], root / "t/day"
        self._disks = cluster.folder / "spare" / self.name
        self._point.mkdir(parents=True)
        self._mount("old")
        self._write(OLD)
        db.add_table(self.name, f"workers:{self.name}/t" if is_own else str(root / "t")).wait()

    def swap(self, disk: str) -> None:
        sandbox.command("umount", "--lazy", self._point)
        self._mount(disk)
        if self._is_written and disk != "old":
            self._write(NEW)

    def must_notice(self) -> Iterator[str]:
        """Until a refresh has ended, an answer may still be the old one."""
        before = self._fresh_sum()
        self._refresh()
        after = [self._fresh_sum() for _ in range(3)]
        if before not in (None, OLD) or after != [None] * 3:
            yield f"{self.name} gave {before} and then {after} as fresh, with its disk lost"

    def must_be_whole(self) -> Iterator[str]:
        """A file that came with the new disk is lost in its turn, so that loss is accepted."""
        if self._is_written:
            self._refresh()
            why = insist(lambda: self._db.table(self.name).info.stale)
            if f"{NEW}.parquet is lost with the disk" not in (why or ""):
                yield f"{self.name} does not call the new disk's file lost: {why}"
        self._refresh(forget_absent=self._is_written)
        yield from self._must_give(OLD)

    def must_accept(self) -> Iterator[str]:
        self._write(NEW)
        self._refresh(forget_absent=True)
        yield from self._must_give(NEW)

    def _must_give(self, total: int) -> Iterator[str]:
        wait_until(lambda: self._fresh_sum() is not None, PATIENCE, 0.5)
        if (found := self._fresh_sum()) != total:
            yield f"{self.name} gave {found} as fresh, and its files have {total}"

    def _mount(self, name: str) -> None:
        if not (disk := self._disks / name).exists():
            disk.mkdir(parents=True)
            sandbox.add_disk(disk)
        sandbox.command("mount", "--bind", disk, self._point)

    def _write(self, x: int) -> None:
        if not (path := self._day / f"{x}.parquet").exists():
            self._day.mkdir(parents=True, exist_ok=True)
            pq.write_table(pa.table({"x": [x]}), path)

    def _refresh(self, forget_absent: bool = False) -> None:
        with suppress(foresum.TableError):
            insist(lambda: self._db.table(self.name).refresh(forget_absent=forget_absent))

    def _fresh_sum(self) -> int | None:
        sql = f"SELECT coalesce(sum(x), 0) FROM {self.name} WHERE sin(x) < 2"
        with suppress(foresum.JobStopped, foresum.TableError):
            answer = insist(partial(self._db.submit, sql, reuse=False)).wait_exact(PATIENCE)
            return None if answer.stale else int(answer.values[0][0].as_py())
        return None


def breaches(cluster: Cluster, db: foresum.Connection) -> Iterator[str]:
    """The workers are stopped at each swap, as a folder that they saw missing was deleted."""
    ways = list(itertools.product([False, True], POINTS, [False, True]))
    with ThreadPoolExecutor(len(ways)) as pool:
        trials = list(pool.map(lambda way: Trial(cluster, db, *way), ways))
        for disk, restarts, checks in [
            ("second", True, [Trial.must_notice]),
            ("old", True, [Trial.must_be_whole]),
            ("third", False, [Trial.must_notice, Trial.must_accept]),
        ]:
            pids = [pid for node in cluster.workers for pid in node.pids()]
            with killed(cluster.workers) if restarts else paused(pids):
                for trial in trials:
                    trial.swap(disk)
            wait_until(lambda: not cluster.unfit(), PATIENCE, 0.2)
            for check in checks:
                for found in pool.map(list, map(check, trials)):
                    yield from (f"on the {disk} disk, {breach}" for breach in found)


@click.command(help=__doc__)
@click.option("--out", type=click.Path(resolve_path=True, path_type=Path), required=True)
def main(out: Path) -> None:
    if not sandbox.enter():
        raise click.UsageError("It needs root, to mount disks.")
    warnings.simplefilter("ignore", UserWarning)
    cluster = Cluster(out, 1, 2 * ["fast"], sandboxed=True, settings="planners = 1")
    with cluster.running(), cluster.access.connect() as db:
        broken = list(breaches(cluster, db))
    click.echo("\n".join(broken) or "No promise was broken.")
    sys.exit(1 if broken else 0)


if __name__ == "__main__":
    main()
