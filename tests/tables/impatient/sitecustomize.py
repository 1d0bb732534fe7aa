"""On a node's PYTHONPATH, this gives an inspection three seconds, whatever its size."""

from math import inf

from foresum.coordinator.files import reconcile

reconcile.CALL_SECONDS, reconcile.SLOWEST_BYTES_S = 3.0, inf
