"""Says why a file makes its table stale, and names the command that settles that."""

import glob
import shlex
from collections import defaultdict
from collections.abc import Collection, Mapping

from foresum.coordinator.files.lifecycle import Refusal
from foresum.model.catalog.entry import UNWITNESSED, SourceState
from foresum.model.table import Table

Lost = dict[str, dict[str, str]]
"""As `SourceState.lost`."""
REFRESH = "foresum tables refresh"
REFUSALS: dict[Refusal, str] = {
    "returned": "had left the table, and is back",
    "untraced": "may have left the table during that worker's long absence",
    "rival": "has other bytes than the file that the table counts",
}


def in_brief(items: Collection[str], separator: str = ", ", most: int = 3) -> str:
    rest = [f"and {len(items) - most} more"] if len(items) > most else []
    return separator.join(sorted(items)[:most] + rest)


def for_lost(table: str, lost: Lost, places: SourceState, call: str = "refresh") -> list[str]:
    """Of files that are counted, and have no copy."""
    told = []
    for holder, tops in lost.items():
        if vanished := {path for path, top in tops.items() if top == UNWITNESSED}:
            told.append(
                f"{in_brief(vanished)} may have been deleted on {holder}, and has no other copy "
                "(put it back or, if it was deleted or replaced, run "
                f"{_refresh(table, '--remove-doubted')}{_scope(len(places.doubted))})"
            )
        if paths := tops.keys() - vanished:
            disks = in_brief({tops[path] for path in paths} - {"."})
            told.append(
                f"{in_brief(paths)} is lost with the disk of "
                f"{' on '.join(filter(None, [disks, holder]))}, which is empty, replaced or not "
                "mounted (put the files back or, if they are gone for good, "
                f"{call} with forget_absent)"
            )
    return told


def for_unwitnessed(paths: Mapping[str, Collection[str]]) -> list[str]:
    """Of an earlier table's files that an add would lack, by a worker that had each, if live."""
    return [
        f"{in_brief(own)} counted in an earlier table, and has gone or changed on {holder} with no "
        "witness, as when a disk is lost or rolled back (put it back or, to take what is there "
        f"now, add the table with --accept {shlex.quote(glob.escape(min(own)))}"
        f"{', or a glob that covers them all' * (len(own) > 1)})"
        if holder
        else f"{in_brief(own)} counted in an earlier table, and no live worker has a copy (put it "
        "back or, if it is gone for good, add the table with forget_absent)"
        for holder, own in paths.items()
    ]


def for_doubted(table: Table, places: SourceState) -> list[str]:
    """Of those that have other copies. They are told of together, as they are settled so."""
    every = {table.by_id[id].path: at for id, at in places.doubted.items() if id in table.by_id}
    if not (own := {p: at for p, at in every.items() if p not in places.lost.get(at, ())}):
        return []
    return [
        f"{in_brief(own)} may have been deleted on {in_brief(set(own.values()))}, and counts from "
        "its other copies (if it was deleted or replaced, run "
        f"{_refresh(table.name, '--remove-doubted')}, or "
        f"else {_refresh(table.name, '--keep-doubted')}{_scope(len(every))})"
    ]


def _scope(doubted: int) -> str:
    return f". That settles all {doubted} files in doubt: --remove GLOB ends some" * (doubted > 1)


def for_refused(table: str, copies: Mapping[tuple[str, str], Refusal]) -> list[str]:
    """The copies are by holder and path."""
    alike = defaultdict[tuple[str, Refusal], list[str]](list)
    for (holder, path), why in copies.items():
        alike[holder, why].append(path)
    return [
        f"{in_brief(paths)} on {holder} {REFUSALS[why]} (delete that copy only if it is a "
        "leftover, as there may be no other. To count it, as after a move, run "
        f"{_for_first(table, '--accept', paths)})"
        for (holder, why), paths in alike.items()
    ]


def for_unclaimed(table: str, lacking: Collection[str], contested: Collection[str]) -> set[str]:
    """Of paths with replicas that are set aside: the table has no file there, or another."""
    told = set()
    if lacking:
        told.add(
            f"only replicas that are set aside are left of {in_brief(lacking)}, which it lacks (to "
            f"give it up, run {_for_first(table, '--remove', lacking)})"
        )
    if contested:
        told.add(
            f"{in_brief(contested)} has other bytes than a replica that is set aside (if the "
            f"table's file is right, run {_for_first(table, '--accept', contested)}, or else "
            f"delete any original and run {_for_first(table, '--remove', contested)})"
        )
    return told


def for_add(problem: str) -> str:
    """As an add that it fails must tell a table's problem, as there is then none to refresh."""
    causes = problem.split("; ")
    own = [each.partition(" (")[0] if REFRESH in each else each for each in causes]
    advice = (
        " (delete those copies or, to count them, pass --accept GLOB to this add. Or add the table "
        "as a watched one, settle this, and then alter it)"
    )
    return "; ".join(own) + advice * (own != causes)


def for_denied(denials: Mapping[tuple[str, str], str]) -> list[str]:
    paths = defaultdict(list)
    for (holder, path), why in denials.items():
        paths[f" on {holder} {why}" if holder else f" {why}"].append(path)
    advice = "delete it, or have it counted with accept_erased"
    return [f"{in_brief(some)}{why}, and is left out: {advice}" for why, some in paths.items()]


def _refresh(table: str, *options: str) -> str:
    return f"`{REFRESH} {shlex.join([table, *options])}`"


def _for_first(table: str, option: str, paths: Collection[str]) -> str:
    """A glob that covered them all might take in a file that must be settled the other way."""
    return _refresh(table, option, glob.escape(min(paths))) + " and so on" * (len(paths) > 1)
