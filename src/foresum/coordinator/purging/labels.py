"""The labels of deleted jobs, which `system.usage` keeps. One may name a person.

A charge loses its label if any of its jobs may have read the purged table, unless a job that
remains has that label too. Its cost stays.
"""

import asyncio
from functools import partial

from foresum.coordinator.access import job_tables
from foresum.coordinator.access.identity import Identity
from foresum.coordinator.jobs import rules, usage
from foresum.coordinator.jobs.purged_jobs import QUOTING
from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import keys_under
from foresum.model.catalog.groups import USAGE, Charge, table_digests


async def forget(store: JobStore, table: str) -> None:
    """A tombstone's charge may move to its hour meanwhile, so the hours come last."""
    view, names = store.mirror.records, (table, job_tables.UNKNOWN[0], *QUOTING)
    own = table_digests(mark for name in names for mark in Identity(view, name).marks)
    kept = {rules.charge_of(*status).label for status in store.jobs.values()}

    def is_erased(charge: Charge) -> bool:
        may_have_read = charge.tables is None or bool(charge.tables & own)
        return may_have_read and charge.jobs > 0 and charge.label not in kept  # a build is no job

    rule = partial(usage.without_labels, is_erased=is_erased)
    for prefix, at_once in (rules.DELETED, rules.AT_ONCE), (USAGE, 1):
        keys = keys_under(view, prefix)
        for start in range(0, len(keys), at_once):
            await asyncio.sleep(0)
            some = keys[start : start + at_once]
            await store.settle(partial(rules.for_each, rule=rule, names=some))
