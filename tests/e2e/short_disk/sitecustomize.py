"""On a node's PYTHONPATH, this leaves blobs 150 MB for as long as the file SHORT_DISK exists."""

import os
import shutil
from pathlib import Path

real_usage = shutil.disk_usage


def usage(path):
    is_short = Path(path).parent.name == "blobs" and Path(os.environ["SHORT_DISK"]).exists()
    return real_usage(path)._replace(free=150 << 20) if is_short else real_usage(path)


shutil.disk_usage = usage
