"""What each way of checking a file costs, and whether it notices one changed bit.

Usage: python -m experiments.files.tables_fingerprints FILE
(Parquet, over 8 MiB; a copy is changed)
"""

import os
import shutil
import sys
import tempfile
import time
import timeit
from functools import partial
from pathlib import Path

from foresum.tables.stores.storage import fingerprint

WAYS = {
    "size and mtime": lambda path: ((status := path.stat()).st_size, status.st_mtime_ns),
    "hash of both ends": fingerprint,
    "change time": lambda path: path.stat().st_ctime_ns,
    "hash of every byte": partial(fingerprint, whole=True),
}

with tempfile.TemporaryDirectory() as folder:
    copy = Path(shutil.copyfile(sys.argv[1], Path(folder) / "copy"))
    before, status = {name: way(copy) for name, way in WAYS.items()}, copy.stat()
    time.sleep(0.02)
    data = bytearray(copy.read_bytes())
    data[len(data) // 2] ^= 1
    copy.write_bytes(data)
    os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))
    for name, way in WAYS.items():
        seconds = min(timeit.repeat(partial(way, copy), number=1, repeat=20))
        print(f"{name:20} {seconds * 1e6:9.1f} µs   notices: {way(copy) != before[name]}")
