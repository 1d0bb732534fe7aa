"""Settings that make a small pool with small tables go the ways of a large one."""

from pathlib import Path

from foresum.model.config import Limits

SHARDS = ["rollups.least_sharded_rows = 0", "rollups.total_budget = 10"]
WAVES = ["planner.quick_scan = 0", "rollups.key_budget = 0"]
CELLS = ["cells.size = 3", "cells.least_cells = 2", "rollups.most_direct = 1"]
EXCHANGE = ["exchange.task_bytes = 1000000", "exchange.most_sources = 8"]
HELD = ["planner.sent_rows = 20000", "planner.kept_rows = 2000", "planner.planner_rows = 1000"]
HELD += ["state.sent_pairs = 2000", "state.task_bytes = 500000", "state.thinned_rows = 1000"]


def tuned(settings: list[str]) -> str:
    return "\n".join(f"tuning.{setting}" for setting in settings)


def no_lookup(data: Path) -> str:
    """A limit that the table exceeds, since a join of a lookup runs whole and needs no exchange."""
    half_mb = sum(file.stat().st_size for file in data.glob("*.parquet")) >> 21
    return f"limits.lookup_mb = {min(max(1, half_mb), Limits().lookup_mb)}\n"
