"""Summaries and stored samples: building them, and reading them back."""

from foresum.samples.executor import Sizes
from foresum.samples.store import PackStore

__all__ = ["PackStore", "Sizes"]
