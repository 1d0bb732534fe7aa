"""The rules by which a client's call to change a table takes effect once, and in order.

A client that hears nothing repeats its call elsewhere, so one call may have many attempts, and an
attempt that sat in a paused coordinator may arrive long after the client has moved on.

- Once. The commit that settles a call also writes its receipt, and expects there to be none. Any
  other attempt finds the receipt, and gives the same reply. A call that changes nothing, or that
  fails, is settled too: it might otherwise succeed later.
- In order. A call names a revision of the ledger that its client read before sending it, and each
  successful call rewrites its table's mark. An attempt is `Fenced` if the mark is newer than its
  revision. A client that still waits sends it again with a newer one. One that has given up does
  not, so its call cannot land on top of a later one. Refreshes have a mark of their own, which
  refreshes and purges pass over: they take the files as they then are, and so undo none.
  A call that names no revision may have been held up for any time, so it may write only a name
  that has neither a table nor a mark.

Old receipts and marks are removed, and the floor rises to the last one's revision. An attempt from
below the floor is `Refused`, so their removal lets nothing in.

A CREATE TABLE AS may run for longer than marks are kept. So it is recorded with an intent, which
every write to that name removes, and it stores its table only if the intent still stands.

An INSERT or a DELETE is an edit. It writes the mark of a refresh, so edits do not shut out each
other, though a DELETE heeds those that came before its query. Each removes the table's intents.

A statement that is accepted or refused has a receipt that outlasts its job. Only attempts from
before that are held to it, as the job's id may be used again. Those of accepted ones are so many
that they have a floor of their own.

    catalog/receipts/<call>                how the call ended
    catalog/marks/<table>                  the series of the last call on it, at its revision
    catalog/marks/<table>/refreshed
    catalog/marks/<table>/paused           see `pausing`
    catalog/intents/<table>/<user>/<job>   the series of a job that is to make it
    catalog/floor
    cluster/accepted/<statement>
    cluster/accepted-floor

There is no network, disk or clock here, as in `foresum.coordinator.jobs.rules`.
"""

from typing import NamedTuple
from urllib.parse import quote

from msgspec import Struct

from foresum.coordinator.catalog.entries import TABLES, key_of
from foresum.ledger import Change, View, keys_under, revision_of
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry
from foresum.model.codec import decode, encode
from foresum.model.errors import Fenced, QueryError, Refused, rebuild
from foresum.model.messages.api import SINCE_HEADER, Failure

RECEIPTS, MARKS, FLOOR = "catalog/receipts/", "catalog/marks/", "catalog/floor"
INTENTS = "catalog/intents/"
ACCEPTED, ACCEPTED_FLOOR, KEPT_ACCEPTED = "cluster/accepted/", "cluster/accepted-floor", 16_384
KEPT = 4096
"""Receipts and marks together. Only a client that names no revision depends on the number."""
REMOVED_AT_ONCE = 50
"""Well inside what etcd takes in one commit."""
WRITTEN_ELSEWHERE = (
    "{} may have been written elsewhere since this statement was sent. "
    "Send the transaction again if you still want it"
)


class Call(NamedTuple):
    id: str
    """The same in all its attempts."""
    table: str
    since: int | None = None
    """The revision that its client read before sending it."""
    is_ordering: bool = True
    """Whether it shuts out all older calls, and jobs that are to make its table: not a refresh."""
    is_undated: bool = False
    """Whether a client sent it with no revision. A coordinator's own calls need none."""
    beside: tuple[tuple[str, bytes], ...] = ()
    """Written with its receipt, unless it only fails."""
    series: str = ""
    """Calls that one connection sent ahead are carried out in turn, and do not fence each other."""
    caller: Caller | None = None
    heeds_refreshes: bool = True
    refusal: str = ""
    """Of a statement that may have other attempts: the key that says that one was refused."""
    edits_since: int = 0
    """Refreshes and edits up to this revision do not fence it, though they came after `since`."""


class Receipt(Struct, frozen=True, omit_defaults=True):
    entry: Entry | None = None
    """The table as the call left it."""
    failure: Failure | None = None


def receipt_of(view: View, call: Call) -> Receipt | None:
    record = view.get(RECEIPTS + call.id)
    return record and decode(record.value, Receipt)


def mark_key(table: str) -> str:
    return MARKS + key_of(table).removeprefix(TABLES)


def _refreshed_key(table: str) -> str:
    return f"{mark_key(table)}/refreshed"


def _heeds_refreshes(call: Call) -> bool:
    return call.is_ordering and call.heeds_refreshes and call.since is not None


def intent_key(table: str, user: str | None = None, job: str = "") -> str:
    """With no job it stands for all of the user's, and with no user for all of the table's."""
    rest = "" if user is None else f"{quote(user, safe='')}/{job}"
    return f"{INTENTS}{key_of(table).removeprefix(TABLES)}/{rest}"


def require_turn(view: View, call: Call) -> None:
    if call.is_undated and (mark_key(call.table) in view or key_of(call.table) in view):
        raise QueryError(
            f"bad request: {call.table} has been written before, so this write needs the header "
            f"{SINCE_HEADER}. Give it the number from GET /v1/revision"
        )
    if call.since is None:
        return
    if (refused := view.get(call.refusal)) and call.since < refused.revision:
        failure = decode(refused.value, Receipt).failure
        assert failure is not None
        raise rebuild(failure.error, failure.message)
    written = f"{call.table} has been written since revision {call.since}"
    written = WRITTEN_ELSEWHERE.format(call.table) if call.series else written
    mark = view.get(mark_key(call.table))
    if call.since < floor_of(view):
        if not call.series:
            raise _too_old(call)
        if mark is None and key_of(call.table) in view:  # a connection outlives many marks
            raise Fenced(written)
    if mark and call.since < mark.revision and not call.series == mark.value.decode() != "":
        raise Fenced(written)
    last = view.get(_refreshed_key(call.table)) if _heeds_refreshes(call) else None
    since = max(call.since, call.edits_since)
    if last and since < last.revision and not call.series == last.value.decode() != "":
        raise Fenced(written)


def take_turn(view: View, call: Call, is_marked: bool = True) -> Change:
    """A mark shuts out older calls."""
    require_turn(view, call)
    mark, refreshed = mark_key(call.table), _refreshed_key(call.table)
    heeded = {refreshed: revision_of(view, refreshed)} if _heeds_refreshes(call) else {}
    heeded |= {call.refusal: revision_of(view, call.refusal)} if call.refusal else {}
    return Change(
        {mark: revision_of(view, mark), FLOOR: revision_of(view, FLOOR)} | heeded,
        {mark: call.series.encode()} if is_marked else {},
    )


def accepting(view: View, call: Call) -> Change:
    """For the commit that records a statement's job. An earlier attempt's may have expired."""
    if not call.refusal:
        return Change({}, {})
    key, floor = ACCEPTED + call.refusal.rpartition("-")[2], floor_of(view, ACCEPTED_FLOOR)
    if (call.since or 0) < (at := revision_of(view, key)):
        raise Refused(
            f"job {call.id} ran this statement, and has been deleted. To run it a second time, "
            f"give it another id, or a new revision in {SINCE_HEADER}"
        )
    if call.since is not None and call.since < floor:
        raise _too_old(call)
    return Change({key: at, ACCEPTED_FLOOR: revision_of(view, ACCEPTED_FLOOR)}, {key: b""})


def _too_old(call: Call) -> Refused:
    return Refused(f"the call is too old to tell whether it has changed {call.table} already")


def take_turn_to_edit(view: View, call: Call) -> Change:
    mark = {_refreshed_key(call.table): call.series.encode()}
    return together(take_turn(view, call, False), Change({}, mark, (intent_key(call.table),)))


def end_intents(view: View, call: Call, is_drop: bool) -> Change:
    """To drop what is not there writes nothing, and so fails only the caller's own jobs."""
    is_idle = is_drop and key_of(call.table) not in view
    if is_idle and call.caller and not call.caller.manages_all_jobs:
        return Change({}, {}, (intent_key(call.table, call.caller.user),))
    return Change({}, {}, (intent_key(call.table),))


def settle(view: View, call: Call, receipt: Receipt) -> Change | None:
    """What to commit together with the call's own change. None if it is settled already."""
    if (key := RECEIPTS + call.id) in view:
        return None
    turn = take_turn(view, call, is_write := call.is_ordering and receipt.failure is None)
    if is_write:
        turn = together(turn, end_intents(view, call, is_drop=receipt.entry is None))
    put = {key: encode(receipt)}
    if receipt.failure is None or receipt.entry:
        put.update(call.beside)
        if not call.is_ordering:
            put[_refreshed_key(call.table)] = b""
    return together(turn, Change({key: 0}, put))


def together(*changes: Change) -> Change:
    """All must have been made from one view."""
    whole = Change({}, {})
    for expect, put, delete in changes:
        whole = Change(whole.expect | expect, whole.put | put, whole.delete + delete)
    return whole


def expire(view: View, kept: int = KEPT, accepted: int = KEPT_ACCEPTED) -> Change | None:
    """Remove some of the oldest receipts and marks, if there are too many."""
    return _expire(view, keys_under(view, RECEIPTS, MARKS), kept, FLOOR) or _expire(
        view, keys_under(view, ACCEPTED), accepted, ACCEPTED_FLOOR
    )


def _expire(view: View, keys: list[str], kept: int, floor: str) -> Change | None:
    if len(keys) <= kept:
        return None
    written = sorted((view[key].revision, key) for key in keys)
    oldest = {key: at for at, key in written[: min(REMOVED_AT_ONCE, len(written) // 2)]}
    put = {floor: encode(max(floor_of(view, floor), *oldest.values()))}
    return Change(oldest | {floor: revision_of(view, floor)}, put, tuple(oldest))


def floor_of(view: View, key: str = FLOOR) -> int:
    return decode(view[key].value, int) if key in view else 0
