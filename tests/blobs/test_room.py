"""A disk with little room keeps no coordinator from starting."""

import pytest

from foresum.blobs import local
from tests.blobs.test_blobs import LARGE, store, three

__all__ = ["three"]


@pytest.mark.parametrize("holders", [1, 2])
async def test_it_copies_only_what_has_no_majority_without_it(three, monkeypatch, holders):
    cramped, *others = three
    copies = store([LARGE], *others[:holders])
    monkeypatch.setattr(local, "RESERVE", 1 << 60)
    await cramped.catch_up()
    assert cramped.local.ids() == (copies.keys() if holders == 1 else set())
