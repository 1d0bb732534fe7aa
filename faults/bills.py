"""A second large table, which shares `auction_id` with the ad log.

Both tables then get thin shards by that id, so a join of the two has early answers. The same chunk
gives the same bytes on every machine.
"""

from pathlib import Path

import pyarrow.parquet as pq

TABLE, KEY = "bills", "auction_id"


def write(data: Path, folder: Path) -> None:
    """Three auctions in four have a bill, so the table is too large to be a lookup."""
    folder.mkdir(parents=True, exist_ok=True)
    for chunk in sorted(data.glob("*.parquet")):
        rows = pq.read_table(chunk)
        rows = rows.filter(rows["latency_ms"].to_numpy() % 4 > 0)
        names = [name if name == KEY else f"bill_{name}" for name in rows.column_names]
        pq.write_table(rows.rename_columns(names), folder / f"bill-{chunk.name}")
