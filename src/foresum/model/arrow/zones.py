"""Time zones' offsets by DuckDB's rules, with which the answer was computed.

Arrow takes the host's, which may be older, and know of no summer time after 2037.
"""

from functools import cache
from typing import Any

import pyarrow as pa


def offsets(zone: str, seconds: pa.Array) -> pa.Array | None:
    """In seconds, at each of these Unix times. None if DuckDB does not know the zone."""
    import duckdb  # slow to load, and most answers are in UTC

    instant = "make_timestamptz(s * 1000000)"
    sql = f"SELECT epoch_us(timezone(?, {instant})) // 1000000 - s FROM times"
    with _database().cursor() as cursor:
        cursor.register("times", pa.table({"s": seconds}))
        try:
            return cursor.execute(sql, [zone]).to_arrow_table()[0].combine_chunks()
        except duckdb.NotImplementedException:
            return None


@cache
def _database() -> Any:
    import duckdb

    unasked = {f"auto{verb}_known_extensions": False for verb in ("install", "load")}
    return duckdb.connect(config={"threads": 1, "async_threads": 0, **unasked})
