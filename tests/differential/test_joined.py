"""A few rounds of the differential test of joins and windows. See `joined.py` for long runs."""

import pytest

from tests.differential import joined
from tests.differential.joining import OPERATORS


def test_composed_operators_give_duckdbs_answer_and_the_same_bits_twice():
    counts, faults = joined.run_round(seed=1, queries=80)
    assert not faults
    assert counts["right"] + counts["same twice"] == 80
    assert all(counts[operator] for operator in OPERATORS)


@pytest.mark.parametrize(
    ("site", "seed"),
    [(joined.in_one_process, 1), (joined.by_other_routes, 2), (joined.by_other_routes, 3)],
)
def test_no_route_loses_a_key_an_argument_or_an_order(site, seed):
    counts, faults = joined.run_round(seed, 50, joined.forms, site)
    assert not faults
    assert counts["right"] + counts["same twice"] >= 45


@pytest.mark.parametrize("writer", [joined.nests, joined.drills])
def test_fragments_answer_what_stages_do(writer):
    counts, faults = joined.run_round(seed=1, queries=30, writer=writer)
    assert not faults
    assert counts["right"] >= 28
