"""Every short sequence of events at one path, with `decide` held to what the user really did.

Two workers may have the file, and a third may keep a replica. The world knows the truth. The ledger
knows only what a survey's facts show, and takes the verdict as a survey would.
"""

from copy import deepcopy
from dataclasses import dataclass, field
from functools import partial

import pytest

from foresum.coordinator.files.lifecycle import Facts, Record, Verdict, decide

HOMES, DEPTH = ("a", "b"), 6


@dataclass
class Worker:
    file: tuple[str, int] | None
    """Its bytes, and its stamp."""
    disk: int = 0
    process: int = 0
    is_up: bool = True
    listed: set = field(default_factory=set)
    is_ahead: bool = False
    """Whether its disk has a user's change that no survey has seen."""
    has_missed_a_start: bool = False
    """Whether the other worker has been started again since it was last seen."""


@dataclass
class World:
    has_replica: bool
    workers: dict
    truth: str | None = "v1"
    clock: int = 1
    counted: str | None = "v1"
    originals: dict = field(default_factory=dict)
    """By holder: the stamp, and the disk."""
    awaited: dict = field(default_factory=dict)
    doubted_on: str = ""
    ended: dict = field(default_factory=dict)
    pending: tuple = ()
    """The holders whose listings differ from the table, as they were last seen."""
    is_stale: bool = False

    def facts(self, **word):
        fates, found = {}, {}
        for name, worker in self.workers.items():
            stamp, disk = self.originals.get(name, (None, None))
            is_intact = worker.file and worker.file[1] == stamp and worker.disk == disk
            if worker.is_up and worker.file and not is_intact:
                found[name] = worker.file[0]
            if stamp is None:
                continue
            if is_intact or not worker.is_up:
                fates[name] = "intact" if worker.is_up else "unseen"
            elif name in self.awaited or worker.disk != disk:
                fates[name] = self.awaited.get(name, "lost")
            elif stamp in worker.listed:
                fates[name] = "overwritten" if worker.file else "deleted"
            else:
                fates[name] = "vanished"
        late = [name for name, worker in self.workers.items() if worker.has_missed_a_start]
        return Facts(fates, found, away=set(HOMES).difference(late) if late else set(), **word)

    def survey(self, decide, **word):
        facts, workers = self.facts(**word), self.workers
        seers = {v: {n for n, p in own if workers[n].process == p} for v, own in self.ended.items()}
        keepers = {"keeper"} if self.has_replica and self.counted else set()
        verdict = decide(Record(self.counted, keepers, self.doubted_on, seers), facts)
        self.is_stale = bool(verdict.refused or verdict.awaited) or verdict.state == "in doubt"
        is_taken = self.take(verdict, facts)
        left_out = {n for n, v in facts.found.items() if v != self.counted or not is_taken}
        self.pending = tuple(
            n for n in HOMES if n in (left_out if workers[n].is_up else self.pending)
        )
        self.is_stale |= bool(self.pending)
        for worker in (worker for worker in workers.values() if worker.is_up):
            worker.listed |= {worker.file[1]} if worker.file else set()
            worker.is_ahead = worker.has_missed_a_start = False

    def take(self, verdict, facts):
        offered = {name: facts.found[name] for name in verdict.admitted}
        new = self.counted
        if "intact" not in facts.originals.values():
            if len(set(offered.values())) > 1:
                return False
            if offered or verdict.state in ("ended", "given up"):
                new = min(offered.values(), default=None)
        if self.counted not in (None, new) and verdict.state != "given up":
            is_away = not verdict.witnesses >= self.originals.keys()
            seers = () if is_away else verdict.witnesses
            self.ended[self.counted] = {(name, self.workers[name].process) for name in seers}
        self.ended.pop(new, None)
        stays = {n for n, fate in facts.originals.items() if fate in ("intact", "unseen")}
        stays = stays - verdict.struck | verdict.awaited
        if offered and new == self.counted and "intact" not in facts.originals.values():
            stays |= facts.those("unseen")
        self.originals = {n: own for n, own in self.originals.items() if n in stays} | {
            name: (self.workers[name].file[1], self.workers[name].disk)
            for name, version in offered.items()
            if version == new
        }
        known = {n: fate for n, fate in self.awaited.items() if facts.originals[n] == "unseen"}
        self.awaited = {n: known[n] for n in known.keys() & self.originals.keys()} | {
            n: "lost" if facts.originals[n] == "lost" else "vanished" for n in verdict.awaited
        }
        gone = self.doubted_on or min(facts.those("vanished", "deleted"), default="")
        self.counted, self.doubted_on = new, gone if verdict.state == "in doubt" else ""
        self.is_stale |= bool(self.awaited)
        return True


def change(is_deletion, stopped, world):
    """A user deletes or rewrites the file wherever it can be reached.

    The table has its bytes, and one of those copies is an original.
    With none, it takes an operator to end the file.
    """
    having = [w for w in world.workers.values() if w.file and w.file[0] == world.truth]
    reached = [
        worker
        for worker in having
        if worker.is_up or any(worker is world.workers[n] for n in stopped)
    ]
    originals = [
        world.workers[n] for n, at in world.originals.items() if at[1] == world.workers[n].disk
    ]
    is_known = world.truth == world.counted
    world.clock += 1
    world.truth = None if is_deletion else f"v{world.clock}"
    for worker in reached:
        worker.file, worker.is_ahead = world.truth and (world.truth, world.clock), True
    return is_known and any(worker is original for worker in reached for original in originals)


def stop(name, world):
    was_up, world.workers[name].is_up = world.workers[name].is_up, False
    return was_up


def start(name, world):
    worker = world.workers[name]
    was_up, worker.is_up, worker.listed = worker.is_up, True, set()
    note_start(worker, world)
    return not was_up


def note_start(worker, world):
    worker.process += 1
    for other in world.workers.values():
        other.has_missed_a_start |= other is not worker and not other.is_up


def reconnect(name, world):
    """It was only cut off, so it has watched its disk meanwhile.

    Nothing shows that it was, if it is back before any survey has seen a change that it missed.
    """
    worker, others = world.workers[name], (w for n, w in world.workers.items() if n != name)
    was_up, worker.is_up = worker.is_up, True
    has_missed = worker.file and worker.file[0] != world.truth
    return not was_up and not (has_missed and any(other.is_ahead for other in others))


def swap_disk(file, is_new, name, world):
    """No record can tell of a change that goes with its disk before anyone has seen it."""
    worker = world.workers[name]
    is_put_back = file and file == world.counted != world.truth  # which a user may mean
    is_possible = not (worker.is_up or worker.is_ahead or is_put_back)
    world.clock += 1
    worker.file = file and (file, 1 if file == "v1" and not is_new else world.clock)
    worker.disk, worker.listed = worker.disk + is_new, set()
    note_start(worker, world)
    return is_possible and (is_new or file != "v1" or worker.disk == 0)


EVENTS = {
    "delete": partial(change, True, ()),
    "delete everywhere": partial(change, True, HOMES),
    "rewrite": partial(change, False, ()),
    "rewrite everywhere": partial(change, False, HOMES),
} | {
    f"{what} {name}": partial(event, name)
    for name in HOMES
    for what, event in {
        "delete, if it is stopped also on": partial(change, True),
        "stop": stop,
        "reboot": start,
        "reconnect": reconnect,
        "wipe": partial(swap_disk, None, True),
        "put a backup on a new disk of": partial(swap_disk, "v1", True),
        "put a backup that the table never had on a new disk of": partial(swap_disk, "v0", True),
        "roll back, to before the file,": partial(swap_disk, None, False),
        "roll back, to the first version,": partial(swap_disk, "v1", False),
        "roll back and write to": partial(swap_disk, "v0", False),
    }.items()
}


def has_new_file(world):
    """Once a file is deleted, bytes that the table never had are a new one. And whoever puts back
    a file that is in doubt has settled that."""
    files = [worker.file for worker in world.workers.values() if worker.file and not world.truth]
    return any(v == "v0" or (v == world.counted and world.doubted_on) for v, _ in files)


def check(world, decide):
    if any(worker.is_ahead for worker in world.workers.values()):
        return  # a table is stale for as long as it misses that worker
    assert world.is_stale or world.counted == world.truth, "a fresh answer is wrong"
    assert not (world.truth and world.truth in world.ended), "a file has ended that nobody ended"
    if not all(worker.is_up for worker in world.workers.values()):
        return
    world = deepcopy(world)
    for worker in world.workers.values():  # an operator who knows the truth clears what is not it
        worker.file = worker.file if worker.file and worker.file[0] == world.truth else None
    is_right = world.counted == world.truth or any(w.file for w in world.workers.values())
    world.survey(decide, accepts=bool(world.truth and is_right), removes=not is_right)
    if world.truth is None or (is_right and (world.has_replica or not world.awaited)):
        assert world.counted == world.truth, "one command has not put it right"
        assert not world.is_stale, "one command has not settled it"


def explore(homes, has_replica, decide=decide):
    """Gives how many worlds there were."""
    workers = {name: Worker(("v1", 1) if name in homes else None) for name in HOMES}
    first = World(has_replica, workers, originals=dict.fromkeys(homes, (1, 0)))
    first.survey(decide)
    known, worlds = set(), [(first, ())]
    for _ in range(DEPTH):
        earlier, worlds = worlds, []
        for before, history in earlier:
            for name, event in EVENTS.items():
                if "first version" in name and name[-1] not in homes:
                    continue
                if not event(world := deepcopy(before)) or has_new_file(world):
                    continue
                world.survey(decide)
                if (key := repr(world)) not in known:
                    known.add(key)
                    worlds.append((world, (*history, name)))
                    try:
                        check(world, decide)
                    except AssertionError as error:
                        raise AssertionError(f"{worlds[-1][1]}: {error}") from None
    return len(known)


@pytest.mark.parametrize("has_replica", [False, True])
@pytest.mark.parametrize("homes", [("a",), HOMES])
def test_no_fresh_answer_is_wrong_and_one_command_settles_any_other(homes, has_replica):
    assert explore(homes, has_replica) > 1000


def forgets_the_ended(record, facts):
    return decide(record._replace(ended={}), facts)


def takes_any_bytes(record, facts):
    return decide(record, facts._replace(accepts=facts.accepts or bool(facts.found)))


def guesses_a_deletion(record, facts):
    fates = {h: "deleted" if fate == "vanished" else fate for h, fate in facts.originals.items()}
    return decide(record, facts._replace(originals=fates))


def believes_the_unseen(record, facts):
    fates = {h: "intact" if fate == "unseen" else fate for h, fate in facts.originals.items()}
    return decide(record, facts._replace(originals=fates))


@pytest.mark.parametrize(
    "guess", [forgets_the_ended, takes_any_bytes, guesses_a_deletion, believes_the_unseen]
)
def test_each_guess_is_caught(guess):
    with pytest.raises(AssertionError, match=r"fresh answer is wrong|nobody ended"):
        explore(HOMES, True, guess)


def test_retention_ends_only_an_old_file_that_vanishes_from_its_own_disk():
    record = Record("v1", {"keeper"})
    assert decide(record, Facts({"a": "vanished"}, expired={"a"})).state == "ended"
    assert decide(record, Facts({"a": "vanished"})).state == "in doubt"
    assert decide(record, Facts({"a": "lost"}, expired={"a"})).state == "out of sight"
    assert decide(record, Facts({"a": "intact"}, expired={"a"})).state == "present"


def test_an_ended_file_that_is_past_retention_is_left_out_without_a_word():
    record, facts = Record(ended={"v1": set()}), Facts(found={"a": "v1"})
    assert decide(record, facts).refused == {"a": "returned"}
    assert decide(record, facts._replace(expired={"a"})) == Verdict("none")


def test_a_word_on_doubts_settles_only_those_that_are_on_record():
    new, known = Record("v1", {"keeper"}), Record("v1", {"keeper"}, "a")
    for word, state in ("remove", "ended"), ("keep", "out of sight"):
        assert decide(new, Facts({"a": "vanished"}, on_doubt=word)).state == "in doubt"
        assert decide(known, Facts(on_doubt=word)).state == state


def test_an_intact_original_ends_a_doubt_only_where_that_arose():
    record = Record("v1", doubted_on="a")
    assert decide(record, Facts({"a": "intact"})).state == "present"
    assert decide(record, Facts({"b": "intact"})).state == "in doubt"


def test_an_operator_gives_up_only_what_has_no_copy_left():
    facts = Facts({"a": "unseen"}, forgotten={"a"})
    assert decide(Record("v1"), facts).state == "given up"
    assert decide(Record("v1", {"a"}), facts).state == "given up"
    assert decide(Record("v1", {"keeper"}, "b"), facts) == Verdict("in doubt", {"a"})
    assert decide(Record("v1"), Facts({"a": "intact"}, removes=True)).state == "present"
