"""The life of the file at one path: from its record and the facts, its next state. It does no I/O.

Only a witnessed deletion or rewrite, or an operator, ends a file. Any other change
leaves the file as it is, and makes its table stale until someone says what was meant.

| State | The file |
| --- | --- |
| present | has an original in sight |
| out of sight | has only replicas, or originals on workers that were not looked at |
| in doubt | is still counted, but may have been deleted wherever its user could reach it |
| lost | is still counted, but every copy went with a disk |
| ended | was deleted, or removed by an operator. Its bytes get a tombstone. |
| given up | was lost or out of sight, and an operator does without it until it turns up |
| set aside | is not counted, at an operator's word. Its replicas stay until it ends. |
| none | was not counted, and is not now |
"""

from collections.abc import Mapping, Set
from typing import Literal, NamedTuple

State = Literal[
    "present", "out of sight", "in doubt", "lost", "ended", "given up", "set aside", "none"
]
Fate = Literal["intact", "unseen", "deleted", "overwritten", "vanished", "lost"]
"""What a look shows of an original.

| Fate | Its holder |
| --- | --- |
| intact | lists it as it was |
| unseen | was not looked at, whether or not it is connected |
| deleted | witnessed its deletion, or has all its bytes under another name |
| overwritten | has another file in its place, and witnessed that or still has all its bytes |
| vanished | lacks it, with no witness, on what may be the same disk or an earlier state of that |
| lost | has another disk there, or none |
"""
Refusal = Literal["returned", "untraced", "rival"]
"""A copy is left out as it has an ended file's bytes, or may have, or has other bytes than a file
that goes on."""
UNREAD = ""
"""The hash of a copy that needed no reading, or could not be read. It matches no other."""


class Record(NamedTuple):
    """What the ledger holds of a path."""

    hash: str | None = None
    """Of the file that is counted there, if one is."""
    keepers: Set[str] = frozenset()
    """The workers that have replicas of it, or else of the one that is set aside."""
    doubted_on: str = ""
    """The holder on which it may have been deleted, if it is in doubt."""
    ended: Mapping[str, Set[str]] = {}
    """By hash, the files that have ended there, each with the running workers that saw it go."""
    aside: str | None = None
    """The hash of the file that counted there until it was set aside, if one did."""

    @property
    def is_doubted(self) -> bool:
        return bool(self.doubted_on)


class Facts(NamedTuple):
    """What workers show of a path, and what an operator says of it."""

    originals: Mapping[str, Fate] = {}
    found: Mapping[str, str] = {}
    """By holder, the hash of each copy there that is not an intact original."""
    expired: Set[str] = frozenset()
    """The holders whose copies are older than the table's retention."""
    away: Set[str] = frozenset()
    """The holders that may have been down when another's original went."""
    removes: bool = False
    accepts: bool = False
    """Whether someone vouches for what is at the path: the copies found, or else the file."""
    on_doubt: Literal["remove", "keep"] | None = None
    """It settles only a doubt that is on record, as nobody has been told of any other."""
    forgotten: Set[str] | None = None
    """If an operator does without what is absent or lost: the absent workers."""
    sets_aside: bool = False
    hidden: Mapping[str, Fate] = {}
    """As `originals`, of the copies that are set aside."""
    elsewhere: Set[str] = frozenset()
    """The workers that only other coordinators reach. They are not absent."""

    def those(self, *fates: Fate) -> set[str]:
        return {holder for holder, fate in self.originals.items() if fate in fates}


class Verdict(NamedTuple):
    state: State
    """If copies are `admitted`, it holds once a survey has found them readable and alike."""
    struck: Set[str] = frozenset()
    """The holders whose originals or replicas the file is to do without. An unseen original stays
    after all, unless it is forgotten, if the admitted copies prove to have the counted bytes."""
    awaited: Set[str] = frozenset()
    """Those that lack their originals and stay named, as no other copy is left."""
    admitted: Set[str] = frozenset()
    refused: Mapping[str, Refusal] = {}
    """The found copies are in one of these two, unless they have ended and are past retention."""
    witnesses: Set[str] = frozenset()
    """The holders that saw the counted bytes go."""
    hidden: Set[str] = frozenset()
    """The holders whose copies are set aside from now on."""
    is_deferred: bool = False
    """Whether a worker that only other coordinators reach may show it wrong, so that it is void."""


def decide(record: Record, facts: Facts) -> Verdict:
    if record.is_doubted and facts.on_doubt == "remove":
        facts = facts._replace(removes=True)
    holders, hidden = {*facts.originals, *record.keepers}, _still_hidden(facts)
    forgotten = holders.intersection(facts.forgotten or ())
    if facts.sets_aside:
        return Verdict("set aside", set(facts.originals), hidden=hidden | facts.found.keys())
    if record.hash is None and (record.aside or facts.hidden):
        verdict = _aside(record, facts, hidden, record.keepers - forgotten)
    else:
        verdict = (_in_sight if facts.those("intact") else _out_of_sight)(record, facts, forgotten)
        verdict = verdict._replace(hidden=hidden)
    verdict = verdict._replace(struck=forgotten.union(verdict.struck))
    return verdict._replace(is_deferred=_may_be_refuted(facts, verdict))


def _may_be_refuted(facts: Facts, verdict: Verdict) -> bool:
    """A file that has gone may have been moved to any worker."""
    has_gone = verdict.state in ("ended", "given up", "in doubt", "lost")
    is_new = verdict.state in ("ended", "given up") or facts.those("deleted", "vanished")
    if has_gone and is_new and facts.elsewhere:
        return True
    is_changed = verdict.struck or verdict.witnesses or verdict.refused
    return bool(is_changed) and not facts.those("unseen").isdisjoint(facts.elsewhere)


def _still_hidden(facts: Facts) -> set[str]:
    """A copy that is set aside goes as an original does: by a witness, or an operator's word."""
    fates, has_gone = facts.hidden, {"deleted", "overwritten"}
    if facts.removes or (
        "intact" not in fates.values() and not has_gone.isdisjoint(fates.values())
    ):
        return {holder for holder, fate in fates.items() if fate == "intact"}
    if facts.forgotten is not None:
        has_gone |= {"lost", "vanished"}
    kept = {holder for holder, fate in fates.items() if fate not in has_gone}
    return kept.difference(facts.forgotten or (), facts.found)


def _aside(record: Record, facts: Facts, hidden: Set[str], keepers: Set[str]) -> Verdict:
    """Its bytes stay set aside wherever they turn up at its path. Other bytes are a new file."""
    found = facts.found
    same = {holder for holder in found if found[holder] == record.aside and not facts.accepts}
    others = facts._replace(found={holder: found[holder] for holder in found.keys() - same})
    verdict = _out_of_sight(record, others, set())._replace(hidden=(hidden := {*hidden, *same}))
    witnesses = {h for h, fate in facts.hidden.items() if fate in ("deleted", "overwritten")} - same
    if verdict.admitted:
        return verdict._replace(witnesses=witnesses)
    if hidden or (keepers and not (witnesses or facts.removes)):
        return verdict._replace(state="set aside")
    return verdict._replace(state="ended" if witnesses or facts.removes else "given up")


def _in_sight(record: Record, facts: Facts, _forgotten: Set[str]) -> Verdict:
    """A survey holds any other copy to an intact original.

    One that was away does not show that the file goes on: its user may have failed to reach it.
    """
    intact, found = facts.those("intact"), facts.found
    same = {holder for holder in found if found[holder] == record.hash}
    is_back = bool(same - _restamped(record, facts)) or record.doubted_on in intact
    if record.is_doubted and facts.removes and record.doubted_on not in intact:
        refused = dict[str, Refusal]((holder, "returned") for holder in intact | same)
        offered = found.keys() - same - _returned(record, found)
        refused |= dict.fromkeys(found.keys() - offered, "returned")
        return Verdict("ended", intact | facts.those("unseen"), set(), offered, refused)
    missing = facts.those("deleted", "vanished", "lost") - found.keys()
    has_gone = bool(missing - facts.those("lost") - facts.expired) and intact <= facts.away
    is_doubted = _stays_doubted(record, facts, has_gone) and not is_back
    return Verdict("in doubt" if is_doubted else "present", missing, admitted=set(found))


def _out_of_sight(record: Record, facts: Facts, forgotten: Set[str]) -> Verdict:
    found, unseen = facts.found, facts.those("unseen")
    returned = set() if facts.accepts else _returned(record, found)
    offered = found.keys() - returned
    refused = dict[str, Refusal]((holder, "returned") for holder in returned - facts.expired)
    if record.hash is None:
        return Verdict("present" if offered else "none", admitted=offered, refused=refused)

    overwritten = facts.those("overwritten")
    vanished = facts.those("vanished") | overwritten & returned
    witnesses = facts.those("deleted") | overwritten - returned | vanished & facts.expired
    stayed = overwritten | _restamped(record, facts)  # the former may only have grown
    has_gone = bool(witnesses - overwritten or vanished - offered) and offered <= facts.away
    is_doubted = _stays_doubted(record, facts, has_gone) and not facts.removes
    if witnesses or facts.removes or (offered and facts.accepts):
        state: State = "present" if offered else "ended"
        state = "in doubt" if is_doubted and offered and offered <= stayed else state
        return Verdict(state, unseen, set(), offered, refused, witnesses)

    keepers = record.keepers - forgotten
    is_kept = bool(keepers or unseen - forgotten)
    if facts.forgotten is not None and not is_kept:
        return Verdict("given up", set(facts.originals), admitted=offered, refused=refused)
    same = {holder for holder in offered if found[holder] == record.hash}
    refused |= dict.fromkeys(offered - same, "rival")
    if same:
        state = "in doubt" if is_doubted and same <= stayed else "present"
        return Verdict(state, unseen if keepers else set(), admitted=same, refused=refused)
    missing = vanished | facts.those("lost")
    if not is_kept:
        state = "in doubt" if record.is_doubted or vanished else "lost"
        return Verdict(state, awaited=missing, refused=refused)
    state = "in doubt" if _stays_doubted(record, facts, bool(vanished)) else "out of sight"
    return Verdict(state, missing, refused=refused)


def _restamped(record: Record, facts: Facts) -> set[str]:
    """The holders that still have the file, as after a `chmod` or from a backup of their disks.

    Nobody has put it back, so they show no more than an intact original would.
    """
    same = {holder for holder in facts.originals if facts.found.get(holder) == record.hash}
    return same - {record.doubted_on}


def _stays_doubted(record: Record, facts: Facts, has_gone: bool) -> bool:
    is_kept = facts.accepts or (record.is_doubted and facts.on_doubt == "keep")
    return (record.is_doubted or has_gone) and not is_kept


def _returned(record: Record, found: Mapping[str, str]) -> set[str]:
    """The holders of an ended file's bytes, unless a worker that saw it go has it back."""
    back = {hash for holder, hash in found.items() if holder in record.ended.get(hash, ())}
    ended = record.ended.keys() - back - {record.hash}
    return {holder for holder, hash in found.items() if hash in ended}
