"""An upload's rows, without whatever else came in their buffers.

A frame that was filtered still holds what it lost: in a categorical's dictionary, behind a string
view, or under a null. So each column is built again from what its rows show.
Metadata goes too, as Polars lists all of an Enum's values there.
"""

from foresum.coordinator.catalog.uploads import categories
from foresum.coordinator.catalog.uploads.trimming import trimmed
from foresum.executors.errands import errand
from foresum.model.codec import table_from_bytes, table_to_bytes


@errand
def rewritten(data: memoryview) -> memoryview:
    rows = categories.narrowed(table_from_bytes(bytes(data)))  # which aligns it
    return table_to_bytes(trimmed(rows, range(rows.num_columns)).replace_schema_metadata())
