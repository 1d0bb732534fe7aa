"""On a node's PYTHONPATH, this adds a byte to a file whenever it hears of a job's kept runs."""

import os
from pathlib import Path

from cachetools import LRUCache

from foresum.coordinator.jobs import kept_partials


class Telling(LRUCache):
    def __setitem__(self, hint, value):
        super().__setitem__(hint, value)
        if isinstance(value, str):  # the name of their keeper
            with Path(os.environ["KEPT_FILE"]).open("ab") as file:
                file.write(b".")


kept_partials.LRUCache = Telling
