"""On a node's PYTHONPATH, this makes the disk for held state seem to be of DISK_BYTES."""

import os
from types import SimpleNamespace

from foresum.fold import spill

total = int(os.environ["DISK_BYTES"])


def usage(root):
    used = sum(spill._size(folder) for folder in root.iterdir() if folder.is_dir())
    return SimpleNamespace(total=total, free=max(0, total - used))


spill.shutil = SimpleNamespace(disk_usage=usage, rmtree=spill.shutil.rmtree)
spill.REFUSED_SECONDS = 0.5
