"""Sorting a pivot table by its labels moves the margin in among them."""

import pytest

from foresum.model.errors import TableError
from tests.tables.rig import contents, table_of

SORTED = "state,n\nAlabama,120\nAlaska,35\nAll,226\nTexas,71\n"


def test_it_is_still_refused(engine, tmp_path):
    with pytest.raises(TableError, match="row of totals"):
        table_of(engine, tmp_path, SORTED)


@pytest.mark.parametrize("change", [("226", "225"), ("Texas", "Alaska")])
def test_but_only_if_it_is_the_sum_and_no_label_repeats(engine, tmp_path, change):
    assert len(contents(engine, table_of(engine, tmp_path, SORTED.replace(*change)))) == 4
