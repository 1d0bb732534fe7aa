"""Every kind of record in the ledger, with what a backup and a purge do about it.

A test fails for a key that is under none of these.
"""

from foresum.coordinator.access.tokens import TOKENS
from foresum.coordinator.audit.archive import SEALED
from foresum.coordinator.audit.records import OPEN
from foresum.coordinator.catalog.quotas import UPLOADS
from foresum.coordinator.catalog.receipts import FLOOR, INTENTS, MARKS, RECEIPTS
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.copy_to import STAGINGS
from foresum.coordinator.pool.workers import NAMES
from foresum.coordinator.synopses.store import STORES
from foresum.coordinator.synopses.upkeep import BEATS, CLAIMS
from foresum.coordinator.tables.service import ROSTER
from foresum.model.catalog.entry import (
    FORMER_NAMES,
    GRANTS,
    RENAMED,
    RETIRED,
    TABLES,
    TENURES,
    TOMBSTONES,
)
from foresum.model.catalog.groups import GROUPS, USAGE
from foresum.model.catalog.purge import HISTORIES, PURGE_BEGUN, PURGE_CLEARED, PURGES
from foresum.model.catalog.schemas import SCHEMAS
from foresum.model.table_files import FOLDERS

KEPT = (
    *(TOMBSTONES, GRANTS, INTENTS, RETIRED, GROUPS, SCHEMAS),  # no values
    *(FORMER_NAMES, RENAMED, TENURES),  # no values
    *(USAGE, rules.DELETED),  # a purge blanks their labels
    TABLES,  # a purge rewrites its own, blanks views' columns, and names made tables
    *(rules.JOB, rules.SNAPSHOT, rules.PROGRESS),  # a purge deletes its table's
)
"""After a restore, these are the backup's alone."""
MERGED = (
    *(OPEN, SEALED),  # masked as they are written
    STAGINGS,  # a purge waits for their folders to go
    FOLDERS,  # a purge sweeps its table's
    *(TOKENS, PURGES, HISTORIES, ROSTER, NAMES, STORES),  # no values
)
"""A cluster keeps its own beside the backup's. `backup` joins two that can differ under one key."""
NEEDLESS = (
    RECEIPTS,  # a purge blanks them
    *(MARKS, FLOOR, UPLOADS, CLAIMS, BEATS, PURGE_BEGUN, PURGE_CLEARED, "cluster/"),  # no values
)
"""No backup has these, as they only order the writes of one ledger."""
