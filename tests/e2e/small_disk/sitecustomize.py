"""On a node's PYTHONPATH, this makes the disk for held state seem to be of DISK_BYTES."""

import os
from types import SimpleNamespace

from foresum.pieces import room

total = int(os.environ["DISK_BYTES"])


def usage(root):
    used = sum(room._size(folder) for folder in root.iterdir() if folder.is_dir())
    return SimpleNamespace(total=total, free=max(0, total - used))


room.shutil = SimpleNamespace(disk_usage=usage, rmtree=room.shutil.rmtree)
room.REFUSED_SECONDS = 0.5
