"""On a node's PYTHONPATH, this shortens the catalog's waits, for tests not to sit them out."""

from foresum.coordinator.catalog import service
from foresum.coordinator.catalog.builds import upkeep
from foresum.coordinator.catalog.sources import refreshing
from foresum.worker.storage import packs

service.WORKER_WAIT_SECONDS = 1.0
refreshing.WATCH_SECONDS = 2.0
upkeep.SWEEP_SECONDS, upkeep.GRACE_SECONDS = 0.2, 1.0
packs.LOOK_SECONDS = 0.2
