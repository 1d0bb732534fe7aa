"""The steps on the ledger's records. They run at start-up and at the end of a restore, before
clients are let in. Each does nothing once it has been done, so none needs a stamp."""

from functools import partial

from foresum.coordinator.access.identity import id_of
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.writes.drafting import old_intent
from foresum.ledger import Change, View, keys_under
from foresum.model.catalog.entry import FORMER_NAMES, RENAMED, TABLES, Entry
from foresum.model.codec import decode, encode

ABANDONED = "cluster/restoring"
"""An earlier release served with this key for ever, if a restore was given up."""


async def upgrade_records(store: JobStore) -> None:
    for step in clear_abandoned, record_old_intents, record_renamed:
        await step(store)


async def clear_abandoned(store: JobStore) -> None:
    """Remove the parts of jobs that such a restore never finished loading."""

    def rule(view: View) -> Change | None:
        if ABANDONED not in view:
            return None
        ids = (key.removeprefix(rules.JOB) for key in view if key.startswith(rules.JOB))
        if id := next((id for id in ids if rules.PROGRESS + id not in view), None):
            return Change({rules.PROGRESS + id: 0}, {}, (rules.JOB + id, f"{rules.SNAPSHOT}{id}/"))
        return rules.forget(view, ABANDONED, view[ABANDONED].revision)

    while ABANDONED in store.mirror.records:
        await store.settle(rule)


async def record_old_intents(store: JobStore) -> None:
    """For running jobs that make tables, as a mark does not tell a write from an idle DROP."""
    for job, _ in list(store.running.values()):
        await store.settle(partial(old_intent, job=job))


async def record_renamed(store: JobStore) -> None:
    """Where the tables are that 0.6.0 may have renamed, so that their earlier jobs find them."""

    def rule(view: View, key: str) -> Change | None:
        if key not in view:
            return None
        entry = decode(view[key].value, Entry)
        if (own := RENAMED + id_of(entry.name, entry.guard)) in view:
            return None
        return Change({key: view[key].revision, own: 0}, {own: encode([entry.name.lower()])})

    former = keys_under(store.mirror.records, FORMER_NAMES)
    keys = [TABLES + key.removeprefix(FORMER_NAMES) for key in former]
    for at in range(0, len(keys), rules.AT_ONCE):
        await store.settle(partial(rules.for_each, rule=rule, names=keys[at : at + rules.AT_ONCE]))
