"""The hint for a table that is missing, among very many."""

from contextlib import suppress

import pytest

from foresum.coordinator.access import rules
from foresum.ledger import Record
from foresum.ledger.indexed import Records
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import encode
from foresum.model.errors import NotFound, kind_of

ANN = Caller("ann", False, False)


def stored(name, rows=0):
    return {key_of(name): Record(encode(Entry(name=name, rows=rows)), 1 + rows)}


@pytest.fixture
def view():
    view = Records()
    for number in range(2000):
        view.apply(stored(f"spend_2026_{number:04}"))
    return view


def test_it_is_worked_out_only_if_shown_and_from_few_names(view, monkeypatch):
    def closest(name, names, count):
        compared.append(len(names))
        return real(name, names, count)

    compared, real, access = [], rules.get_close_matches, rules.Access(view)
    monkeypatch.setattr(rules, "get_close_matches", closest)
    with suppress(NotFound):
        access.table(ANN, "spend_2025_0001")
    assert not compared
    with pytest.raises(NotFound, match=r"_1789\. Did you mean spend_2026_1789\?$") as raised:
        access.table(ANN, "spent_2026_1789")
    assert compared == [rules.COMPARED] and kind_of(raised.value) is NotFound


def test_an_entry_is_decoded_once_for_each_change(view):
    access = rules.Access(view)
    before = access.tables(ANN)
    view.apply(stored(before[0].name, rows=5))
    first, *rest = access.tables(ANN)
    assert first.rows == 5 and all(new is old for new, old in zip(rest, before[1:], strict=True))
