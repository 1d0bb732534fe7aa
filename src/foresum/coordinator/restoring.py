"""The record that closes a cluster until a restore has ended, and the one that names its ledger.

While a cluster is closed its clients are refused, and no blob is swept: blobs arrive ahead of their
records. A new ledger beside old blobs begins closed, as all of them would look like orphans.
"""

from hashlib import sha256
from typing import Literal

from msgspec import Struct

from foresum.ledger import Change, View
from foresum.model.codec import decode, encode
from foresum.model.errors import Refused, Unavailable

CLOSED, LEDGER_ID = "cluster/closed", "cluster/ledger"
RESTORED = "cluster/restored"
"""The attempt at a restore that ended last."""
FIRST_ERA, ERAS = 1 << 40, 1 << 52
"""With a revision added, they stay within the integers that JavaScript holds."""
MOST_LAG = 1 << 20
"""A mirror that serves is never so many revisions behind the ledger."""
USED = "catalog/", "job/", "deleted/", "audit/"
"""An earlier release's ledger has no id, but one of these if it has ever had a blob."""


class Closure(Struct, frozen=True):
    stage: Literal["lost", "checking", "loading"]
    """The ledger was lost, or a restore is checking that the cluster is empty, or is loading."""
    attempt: str = ""
    """One run of the command."""
    batches: int = 0
    """How many it has loaded."""


def closure_of(view: View) -> Closure | None:
    return decode(view[CLOSED].value, Closure) if CLOSED in view else None


def why_closed(view: View) -> str:
    if (closure := closure_of(view)) is None:
        return ""
    if closure.stage == "lost":
        return (
            "the coordinators' folders have blobs, but their ledger is missing. Stop them and put "
            "it back, or restore a backup, or start them on empty folders"
        )
    return "a restore has not ended. If it was interrupted, run it again, with any backup"


def require_open(view: View) -> None:
    if why := why_closed(view):
        raise Unavailable(why)


def require_attempt(view: View, attempt: str) -> Closure:
    if (closure := closure_of(view)) is None:
        raise Refused("no restore is under way")
    if closure.attempt != attempt:
        raise Refused("another restore has taken this one's place")
    return closure


def era(view: View) -> int:
    """Clients' revisions have it added, so that one from before a restore is known for that."""
    if RESTORED not in view:
        return 0
    return FIRST_ERA + int.from_bytes(sha256(view[RESTORED].value).digest()) % ERAS


def own_revision(view: View, given: int | None) -> int | None:
    """Of a client's. One of another era is older than any."""
    if given is None:
        return None
    own = given - era(view)
    is_reached = any(own <= record.revision + MOST_LAG for record in view.values())
    return own if own >= 0 and is_reached else -1


def christen(view: View, id: str, has_blobs: bool) -> Change | None:
    """Give the ledger its id, before anything else is done with it."""
    if LEDGER_ID in view:
        return None
    put = {LEDGER_ID: id.encode()}
    if has_blobs and not any(key.startswith(USED) for key in view):
        put[CLOSED] = encode(Closure("lost"))
    return Change({LEDGER_ID: 0}, put)
