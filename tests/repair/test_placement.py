"""Which copies are made first, and where."""

from collections import Counter

from foresum.coordinator.pool.placement import Need, plan
from foresum.model.synopses.placement import Site

POOL = {f"{host}{n}": Site(host) for host in "abc" for n in range(3)}


def test_the_fewest_copies_go_first_and_each_to_a_new_host():
    needs = [Need("two", 1, ["a0", "b0"], 3), Need("one", 1, ["a0", "dead"], 3)]
    copies = list(plan([*needs, Need("whole", 1, ["a0"], 1), Need("lost", 1, ["dead"], 2)], POOL))
    assert [copy.key for copy in copies] == ["one", "two", "one"]
    assert {copy.target[0] for copy in copies[::2]} == {"b", "c"} and copies[1].target[0] == "c"
    assert copies[0].sources == ("a0",)


def test_one_host_will_do_but_no_worker_has_two_copies():
    pool = {name: Site("a") for name in "xyz"}
    assert sorted(copy.target for copy in plan([Need("k", 1, "x", 5)], pool)) == ["y", "z"]


def test_a_leaving_worker_is_only_read_and_a_full_one_is_spared():
    pool = {"x": Site("a", is_leaving=True), "y": Site("b", weight=0), "z": Site("a")}
    assert [copy[1:3] for copy in plan([Need("k", 1, "x", 2)], pool)] == [("z", ("x",))]


def test_shares_follow_weights():
    pool = {"source": Site("s"), "small": Site("a"), "large": Site("b", weight=3)}
    needs = [Need(str(n), 1, ["source"], 2) for n in range(2000)]
    assert 420 < Counter(copy.target for copy in plan(needs, pool))["small"] < 580


def test_a_shunned_worker_gets_a_copy_only_if_no_other_can():
    pool = {name: Site(name) for name in "xyz"}
    for wanted, targets in (2, {"z"}), (3, {"y", "z"}):
        needs = [Need(str(n), 1, "x", wanted, shunned="y") for n in range(20)]
        assert {copy.target for copy in plan(needs, pool)} == targets
