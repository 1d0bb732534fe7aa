"""Planners, workers and the ledger in one process, on virtual time. See docs/testing.md."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
