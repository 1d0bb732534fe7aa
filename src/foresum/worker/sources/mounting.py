"""Since when each disk has been mounted, as far as this worker's starts have shown.

An ext4 or XFS disk cannot go back to a snapshot while it is mounted. So a file that came to one in
that time, and is missing, was deleted. Linux gives each mounting of one a new folder in /sys/fs.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

import psutil

from foresum.model.codec import decode, encode
from foresum.model.sealing import read_sealed, seal
from foresum.system import drafted
from foresum.tables.sources.rewinding import FindApart, find_apart

FILE, KINDS = "mounted", ("ext4", "xfs")


class Mountings:
    """Making one blocks, as does `may_have_gone_back`."""

    def __init__(self, folder: Path, data: Path) -> None:
        self._folder, self._data, known = folder, data, dict[str, int]()
        with suppress(OSError):
            known = decode(read_sealed(folder / FILE), dict[str, int])
        ids, now = filter(None, _ids(data).values()), time.time_ns()
        self._since = {id: known.get(id, now) for id in ids}
        with suppress(OSError), drafted(folder / FILE) as draft:
            draft.write_bytes((record := encode(self._since)) + seal(record))

    def may_have_gone_back(self, order: FindApart) -> list[str]:
        ids, stamps = _ids(self._data), dict(zip(order.paths, order.stamps, strict=True))

        def has_stayed(path: str) -> bool:
            places = Path(os.path.realpath(self._data / path)).parents
            id = next((ids[place] for place in places if place in ids), "")
            return id in self._since and self._since[id] < stamps[path]

        return [p for p in find_apart(order, self._data, self._folder) if not has_stayed(p)]


def _ids(data: Path) -> dict[Path, str]:
    """By mount point. Blank where nothing tells one mounting from the next."""
    found = {}
    for mount in psutil.disk_partitions(all=True):
        found[place := Path(mount.mountpoint)] = ""
        if mount.fstype in KINDS:
            with suppress(OSError):
                boot, disk = (
                    Path("/proc/sys/kernel/random/boot_id").read_text(),
                    place.stat().st_dev,
                )
                device = Path(f"/sys/dev/block/{os.major(disk)}:{os.minor(disk)}").resolve()
                number = Path("/sys/fs", mount.fstype, device.name).stat().st_ino
                found[place] = f"{boot.strip()} {number} {place.as_uri()} {data.resolve().as_uri()}"
    return found
