"""Deleted rows are left out, however far apart they lie."""

import re

import pytest
from pyroaring import BitMap

from foresum.tables.lakes.deletes import is_live

EDGE = 2**20


@pytest.mark.parametrize("gone", [[0], [EDGE], [EDGE - 1, EDGE], [1, 2 * EDGE + 5, 3 * EDGE - 1]])
def test_just_the_deleted_rows_are_not_live(engine, gone):
    sql = f"SELECT r FROM range({3 * EDGE + 9}) t(r) WHERE NOT ({is_live('r', BitMap(gone))})"
    assert engine.query(sql)[0].to_pylist() == gone


def test_no_constant_grows_with_the_file():
    """Each is copied for every batch of rows."""
    constants = re.findall("'(.*?)'", is_live("r", BitMap(range(0, 20 * EDGE, 1000))))
    assert max(map(len, constants)) < EDGE // 3
