"""Holds a table of changing files in two copies to a model of those files, through random steps.

    python -m faults.replicas --seed 1 --steps 200

After each step, some disk must have every file's bytes, and no fresh answer may differ from the
model. Before the next, each file must be on two hosts again. The disks are searched for that, and
the cluster's own count is not believed.

With `--release PYTHON`, an earlier release makes the table and its first replicas.
With `--unwatched`, files also go and return behind the pool's back. Each seed then has other steps.
With `--calls`, they are announced, removed, set aside and damaged instead. With `--coordinators 3`,
one of those is cut from a worker too.
"""

import argparse
import json
import subprocess
import warnings
from contextlib import nullcontext
from pathlib import Path
from tempfile import TemporaryDirectory

import foresum
from faults.replicas.calls import CallsModel
from faults.replicas.model import Beginning, Broken, Model
from faults.replicas.unwatched import UnwatchedModel


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--unwatched", action="store_true", help="Files also change unwatched.")
    parser.add_argument("--calls", action="store_true", help="Calls change the files.")
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--only", nargs="+", default=(), metavar="STEP", help="No other kinds.")
    parser.add_argument("--folder", type=Path, help="The nodes' disks and logs are left there.")
    parser.add_argument("--release", metavar="PYTHON", help="It has an earlier Foresum.")
    parser.add_argument("--begin", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    if options.begin:
        with foresum.LocalCluster(options.begin, workers=4, planners=1) as local:
            (model := Beginning(local, options.seed)).wipe()
            model.settle()
        return print(json.dumps(model.files))
    with nullcontext(options.folder) if options.folder else TemporaryDirectory() as folder:
        begin = (
            options.release,
            "-m",
            "faults.replicas",
            f"--seed={options.seed}",
            f"--begin={folder}",
        )
        files = json.loads(subprocess.check_output(begin)) if options.release else None
        stored = set(Path(folder).glob("*/file-copies/all/[!.]*"))
        with foresum.LocalCluster(folder, options.coordinators, 4, planners=1) as local:
            kind = CallsModel if options.calls else UnwatchedModel if options.unwatched else Model
            model = kind(local, options.seed, files)
            if gone := [replica for replica in stored if not replica.exists()]:
                raise Broken(f"the upgrade has removed {gone}")
            return model.run(options.steps, options.only)


if __name__ == "__main__":
    main()
