"""On a node's PYTHONPATH, this has every folder taken for NFS, and answers go stale after 6 s."""

from foresum.coordinator.files import follower, freshness
from foresum.tables.stores import storage

storage.is_remote = lambda path: True
freshness.FRESH_SECONDS = 6.0
follower.LEAST_GAP, follower.LONGEST_GAP = 1.0, 2.0
