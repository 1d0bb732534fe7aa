"""Files become chunks.

A source is listed (`sources`), each file is inspected where it lies (`inspection`), and the
findings are put together as one version of a table (`assembly`). `relation` writes the SQL that
reads chunks back, and `stores` proves that they are still the files that were inspected. `parquet`,
`text` and `lakes` each know their formats.
"""

from foresum.tables.assembly import SHARED, Survey, survey_here
from foresum.tables.inspection import (
    Findings,
    Hashed,
    HashWhole,
    Inspect,
    ReadWhole,
    hash_whole,
    inspect,
)
from foresum.tables.sources.listing import ON_WORKERS, Listed, list_files, settle

__all__ = [
    "ON_WORKERS",
    "SHARED",
    "Findings",
    "HashWhole",
    "Hashed",
    "Inspect",
    "Listed",
    "ReadWhole",
    "Survey",
    "hash_whole",
    "inspect",
    "list_files",
    "settle",
    "survey_here",
]
