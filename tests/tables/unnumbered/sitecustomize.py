"""On a node's PYTHONPATH, this has every folder taken for FUSE, and read through every second."""

import re

from foresum.coordinator.files import scrubbing
from foresum.tables.stores import storage

storage.MADE_UP_INODES = re.compile(".*")
scrubbing.ROUND_SECONDS, scrubbing.BYTES_S = 0.2, 1e9
scrubbing.FIRST_PASS_SECONDS = scrubbing.PASS_SECONDS = 1.0
