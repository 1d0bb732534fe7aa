"""Short seeded runs of the whole harness, on the real product."""

from pathlib import Path

from tests.faults.harness import run


def test_no_promise_breaks_under_seeded_faults(chunks: Path, tmp_path: Path) -> None:
    verdict = run(chunks, tmp_path, "--faults", "16", "--jobs", "22", "--seed", "0")
    assert verdict["broken"] == {}
    assert verdict["counts"]["faults"] >= 16
    assert verdict["counts"]["audit records"] > verdict["counts"]["witnessed"] > 0
    assert verdict["counts"]["snapshots"] > verdict["counts"]["jobs"] >= 22
    assert verdict["counts"]["table reads"] > verdict["counts"]["table writes"] > 0
    assert {"exact by rollup", "exact by scan", "had an early answer"} <= verdict["met"].keys()
    assert verdict["met"]["never refreshed, and fresh"] >= 6


def test_no_promise_breaks_as_shards_are_lost_and_damaged(chunks: Path, tmp_path: Path) -> None:
    kinds = ["--only", "lose packs", "--only", "damage packs everywhere", "--only", "kill"]
    verdict = run(chunks, tmp_path, "--shards", "--faults", "3", "--jobs", "16", *kinds)
    assert verdict["broken"] == {}
    assert any("layout" in way for way in verdict["met"])


def test_no_promise_breaks_as_gateways_relays_and_cells_fail(chunks: Path, tmp_path: Path) -> None:
    verdict = run(chunks, tmp_path, "--jobs", "22", command="peak")
    assert verdict["broken"] == {}
    assert {"kill a gateway", "pause a relay", "kill a cell"} <= verdict["faults"].keys()


def test_an_overload_ends_when_its_cause_does(chunks: Path, tmp_path: Path) -> None:
    verdict = run(chunks, tmp_path, command="overload")
    assert verdict["broken"] == {}
    assert verdict["counts"]["snapshots"] > 0
