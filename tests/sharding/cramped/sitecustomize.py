"""On a node's PYTHONPATH, this makes its disk seem full while the file at $FULL exists."""

import os
from pathlib import Path

from foresum.coordinator.synopses import upkeep
from foresum.synopses.shards.building import writer

upkeep.GRACE_SECONDS, require_spare = 0.5, writer.require_spare
writer.require_spare = lambda folder, size: require_spare(
    folder, 2**60 if Path(os.environ["FULL"]).exists() else size
)
