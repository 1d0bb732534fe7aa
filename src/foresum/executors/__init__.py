"""Child processes that run users' expressions and read users' files, so that a node never does.

An executor is capped in memory, can be paused or killed at any instruction, and holds nothing but
caches. So the most that a query or file can cost a node is one call, which fails with its cause.

    node ── orders ──▶ fork server ── fork, signal, reap ──▶ executors
      └───────────────────── calls and replies ─────────────────┘
"""

from foresum.executors.pool import Call, Executors
from foresum.executors.shared import Shared

__all__ = ["Call", "Executors", "Shared"]
