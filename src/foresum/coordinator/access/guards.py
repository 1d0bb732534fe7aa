"""What becomes of a table's guard when the table is written. `access` says what a guard allows."""

from msgspec.structs import replace

from foresum.coordinator.access.identity import id_of, new_id
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import Entry, closed_key
from foresum.model.codec import encode


def guard_after(old: Entry | None, new: Entry, user: str, private: bool, id: str = "") -> Guard:
    """The guard of a table that is added or uploaded in place of `old`, or that is `old`, altered.

    It stays the same table, with its owner and grants, unless it replaces someone else's upload.
    But new private rows do not close the jobs that read shared ones, and sharing new rows does not
    open the jobs that read closed ones. If it is another table, it gets that `id` or a new one.
    """
    if old is None or (new is not old and old.uploader not in (None, user)):
        return Guard(id or new_id(), user, private, never_shared=private, is_traced=True)
    was = old.guard
    is_other = old.source != new.source or (old.is_lookup and old.lookup != new.lookup)
    owner = was.owner if was.private else new.uploader or user
    if is_other and (was.private or (private and old.is_written)):
        was = replace(was, era=was.era + 1, never_shared=True, is_traced=True)
    return replace(was, owner=owner, private=private, never_shared=was.never_shared and private)


def left_behind(old: Entry | None, *new: Entry | None) -> dict[str, bytes]:
    """To be committed with the write: a private guard that has closed jobs, if it is going.

    An earlier release's is kept even if it is shared, as its jobs would otherwise count as closed.
    """
    if old is None or old.guard.never_shared or (old.guard.is_traced and not old.guard.private):
        return {}
    if (key := _closed_key(old)) in map(_closed_key, filter(None, new)):
        return {}
    return {key: encode(old.guard)}


def _closed_key(entry: Entry) -> str:
    return closed_key(id_of(entry.name, entry.guard), entry.guard.era)
