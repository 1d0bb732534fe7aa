"""What each cut to a job's fixed cost gains by itself: the benchmark, with that one undone.

    python -m experiments.jobs.fixed_cost_parts ROUNDS FOLDER [the benchmark's options]

Each is undone by editing a copy of the source, so an edit that no longer fits fails loudly.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).parents[2]
EDITS = {
    "paths": ("client/snapshot.py", "self.transport.url,", "self.transport,"),
    "sockets": ("client/transport.py", "Pool(host, port)", "Pool(host, port, maxsize=256)"),
    "trials": ("client/race.py", "(os.getpid(), coordinator)", "object()"),
    "inline": ("coordinator/jobs/manifests.py", "BUDGET = 64 << 20", "BUDGET = 0"),
    "ahead": ("coordinator/jobs/submitting.py", "if id in self._store.jobs or", "if True or"),
    "groups": ("ledger/batcher.py", "FEW = 3", "FEW = 10**9"),
    "recall": ("engine.py", "self._remembered_bytes > REMEMBERED_BYTES", "True"),
}
VARIANTS = {"nothing": [], **{name: [name] for name in EDITS}, "all": list(EDITS)}


def run(names, arguments):
    with tempfile.TemporaryDirectory() as scratch:
        package = shutil.copytree(ROOT / "src/foresum", Path(scratch, "foresum"))
        for file, new, old in map(EDITS.get, names):
            source = (package / file).read_text()
            assert new in source, f"{file} no longer says {new}"
            (package / file).write_text(source.replace(new, old))
        command = [sys.executable, ROOT / "benchmarks/latency/fixed_cost.py", *arguments]
        environment = os.environ | {"PYTHONPATH": scratch}
        return subprocess.check_output(command, env=environment, text=True).splitlines()


if __name__ == "__main__":
    for _ in range(int(sys.argv[1])):
        for variant, names in VARIANTS.items():
            for line in run(names, sys.argv[2:]):
                print(f"{variant:8}", line, flush=True)
