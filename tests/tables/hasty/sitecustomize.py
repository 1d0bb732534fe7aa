"""On a node's PYTHONPATH, this shortens the catalog's waits, for tests not to sit them out."""

from foresum.coordinator.synopses import upkeep
from foresum.worker.storage import packs

upkeep.SWEEP_SECONDS, upkeep.GRACE_SECONDS = 0.2, 1.0
packs.LOOK_SECONDS = 0.2
