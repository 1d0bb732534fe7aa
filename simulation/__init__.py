"""Planners, workers and the ledger on virtual time. See docs/internals/testing.md."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
