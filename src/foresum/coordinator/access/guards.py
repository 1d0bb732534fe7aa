"""What becomes of a table's guard when the table is written. `access` says what a guard allows."""

import secrets

from msgspec.structs import replace

from foresum.ledger import View
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import Entry, closed_key, former_key
from foresum.model.codec import decode, encode


def guard_after(old: Entry | None, new: Entry, user: str, private: bool) -> Guard:
    """The guard of a table that is added or uploaded in place of `old`, or that is `old`, altered.

    It stays the same table, with its owner and grants, unless it replaces someone else's upload.
    But new private rows do not close the jobs that read shared ones, and sharing new rows does not
    open the jobs that read closed ones.
    """
    if old is None or (new is not old and old.uploader not in (None, user)):
        return Guard(secrets.token_hex(8), user, private, never_shared=private, is_traced=True)
    was = old.guard
    is_other = old.source != new.source or (old.is_lookup and old.lookup != new.lookup)
    owner = was.owner if was.private else new.uploader or user
    if is_other and (was.private or (private and old.is_written)):
        was = replace(was, era=was.era + 1, never_shared=True, is_traced=True)
    return replace(was, owner=owner, private=private, never_shared=was.never_shared and private)


def left_behind(old: Entry | None, new: Entry | None) -> dict[str, bytes]:
    """To be committed with the write: a private guard that has closed jobs, if it is going.

    An earlier release's is kept even if it is shared, as its jobs would otherwise count as closed.
    """
    if old is None or old.guard.never_shared or (old.guard.is_traced and not old.guard.private):
        return {}
    if new and (new.guard.id, new.guard.era) == (old.guard.id, old.guard.era):
        return {}
    return {closed_key(old.name, old.guard): encode(old.guard)}


def former_names(view: View, table: str) -> list[str]:
    """Those under which jobs may have read the rows that it has had."""
    record = view.get(former_key(table))
    return decode(record.value, list[str]) if record else []
