"""Every state of a path, with every word of an operator, is held to what `decide` may never do."""

from itertools import product
from typing import get_args

from foresum.coordinator.files.lifecycle import Facts, Fate, Record, decide

FATES, WITNESSED = (None, *get_args(Fate)), {"deleted", "overwritten"}
WORDS = [{}, {"removes": True}, {"accepts": True}, {"forgotten": set()}, {"forgotten": {"b"}}]


def each_state():
    """Two workers' fates and other copies, the keepers of replicas, and an operator's word."""
    own = [
        (fate, bytes)
        for fate, bytes in product(FATES, (None, "v1", "v2"))
        if bytes is None or fate not in ("intact", "unseen", "deleted")
        if bytes or fate != "overwritten"
    ]
    for pair, keepers, word in product(product(own, own), (set(), {"keeper"}), WORDS):
        fates = {name: fate for name, (fate, _) in zip("ab", pair, strict=True) if fate}
        found = {name: bytes for name, (_, bytes) in zip("ab", pair, strict=True) if bytes}
        if "b" not in word.get("forgotten", ()) or fates.get("b") == "unseen":
            yield fates, found, keepers, word


def test_to_set_a_file_aside_ends_nothing_and_takes_nothing():
    for fates, found, keepers, word in each_state():
        verdict = decide(Record("v1", keepers), Facts(fates, found, sets_aside=True, **word))
        assert verdict.state == "set aside" and not (verdict.admitted or verdict.witnesses)
        assert verdict.struck.isdisjoint(keepers) and verdict.hidden >= found.keys()


def test_a_file_that_is_set_aside_counts_only_if_accepted_and_ends_only_if_named():
    for fates, found, keepers, word in each_state():
        facts = Facts(found=found, hidden=fates, **word)
        verdict, case = decide(Record(None, keepers, aside="v1"), facts), (facts, keepers)
        is_named = facts.removes or not WITNESSED.isdisjoint(fates.values())
        assert facts.accepts or all(found[name] != "v1" for name in verdict.admitted), case
        assert verdict.admitted >= {name for name in found if found[name] == "v2"}, case
        assert is_named or not (verdict.state == "ended" or verdict.witnesses), case
        assert verdict.state != "given up" or not keepers, case
        assert verdict.hidden >= {name for name in fates if fates[name] == "intact"}, case
        assert verdict.state == "set aside" or verdict.admitted or not verdict.hidden, case
        if not (is_named or word):
            assert verdict.hidden >= fates.keys() - found.keys(), case


def test_a_copy_that_is_set_aside_has_no_say_in_the_file_that_counts_at_its_path():
    for (fates, found, keepers, word), fate in product(each_state(), FATES[1:]):
        record, facts = Record("v1", keepers), Facts(fates, found, **word)
        beside = decide(record, facts._replace(hidden={"c": fate}))
        assert beside._replace(hidden=set()) == decide(record, facts)


def test_nothing_is_taken_from_a_worker_that_another_coordinator_reaches():
    for fates, found, keepers, word in each_state():
        if fates.get("b", "unseen") == "unseen" and "b" not in found:
            verdict = decide(Record("v1", keepers), Facts(fates, found, elsewhere={"b"}, **word))
            if not verdict.is_deferred:
                assert verdict.state not in ("ended", "given up"), (fates, found, word)
                assert "b" not in verdict.struck, (fates, found, word)
    assert not decide(Record(), Facts(found={"a": "v1"}, elsewhere={"b"})).is_deferred
