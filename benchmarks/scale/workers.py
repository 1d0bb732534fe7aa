"""Run some of a large run's workers on this machine, and say when one dies.

    workers.py CONFIG HOST FOLDER DATA WORKERS CHUNKS FIRST COUNT

DATA has the chunks that layout.py lists, with their numbers in their names. The workers are forked
from one process, so they share its pages. The same FOLDER reopens the same workers. meter.py
records what each one does, in FOLDER/served.
"""

import gc
import os
import re
import sys
import time
from contextlib import suppress
from pathlib import Path

import layout

from foresum.model.config import ONE_THREAD


def link_chunks(folder, data, chunks):
    """`data` has the chunks of one table, or a folder for each of several."""
    if tables := [path for path in data.glob("*") if path.is_dir()]:
        for table in tables:
            link_chunks(folder / table.name, table, chunks)
        return
    files = {int(re.findall(r"\d+", path.stem)[-1]): path for path in data.glob("*.parquet")}
    folder.mkdir(parents=True, exist_ok=True)
    for chunk in chunks:
        with suppress(FileExistsError):
            (folder / files[chunk].name).symlink_to(files[chunk].absolute())


def main(config, host, folder, data, *numbers):
    os.environ.update(ONE_THREAD)
    import meter

    import foresum.engine
    import foresum.worker.node  # noqa: F401
    from foresum.cluster import launch, settings
    from foresum.model.machine import CLASSES

    workers, chunks, first, count = map(int, numbers)
    config, names = settings.load(Path(config)), {}
    gc.freeze()
    for worker, held in layout.held(workers, chunks, range(first, first + count)).items():
        name, machine = f"worker-{worker}", CLASSES[layout.class_of(worker)]
        link_chunks(Path(folder, name, "chunks"), Path(data), held)
        if not (pid := os.fork()):
            meter.install(Path(folder, "served", meter.FILE.format(name)))
            facts, zone = (
                (Path(folder, name), machine, f"{host}:0"),
                layout.zone_of(worker, workers),
            )
            return launch.run_worker(config, name, *facts, zone=zone)
        names[pid] = name
    while names:
        pid, status = os.wait()
        print(f"{time.time():.1f} {names.pop(pid)} died with status {status}", flush=True)
    return None


if __name__ == "__main__":
    main(*sys.argv[1:])
