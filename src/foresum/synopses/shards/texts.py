"""Long texts that seldom repeat, such as URLs or JSON, for which shards are no quicker than files.

Each segment's dictionary of one is about as large as the column, and is read whole.
"""

from foresum.model.plan import Plan
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.sql.pruning.summary import Summaries

LEAST_ROW_BYTES = 4.0
"""A column that takes less of a file is mostly codes."""


def long_texts(plan: Plan, table: Table, synopsis: Synopsis) -> list[str]:
    """Names those that the plan reads. The shards' own key is quick however long it is."""
    known, shards = Summaries(table.layout, synopsis.summaries), synopsis.shards
    if not (shards and table.layout.shares):
        return []
    key, rows = shards.sharding.key, sum(span.rows for span in shards.spans)
    row_bytes = table.sizes.mean() * len(shards.chunks) / max(rows, 1)

    def is_long(name: str) -> bool:
        listed = known.name("values", name)
        is_varied = listed is not None and 2 * known.table[listed].null_count > len(known.table)
        return is_varied and row_bytes * table.layout.share([name]) >= LEAST_ROW_BYTES

    texts = (n for n in plan.columns if known.types[n] == "VARCHAR" and not (key and key.name == n))
    return list(filter(is_long, texts))
