"""What the check takes for a restored table's rows."""

import pytest

from faults.backups import histories
from faults.record import Backup, Restore, TableCall
from faults.writers import undone


@pytest.mark.parametrize("rows", range(7))
def test_a_table_may_have_gained_only_the_later_files_of_its_own_folder(rows):
    ops = enumerate(["add", "refresh", "refresh", "add", "refresh", "upload"], 1)
    writes = [TableCall(op, "t", n, received=n + 0.1, rows=n) for n, op in ops]
    read = TableCall("read", "t", 9, received=9.1, rows=rows)
    _, (_, restored) = histories([*writes, Backup("b", 2.5, received=2.6), Restore("b", 8), read])
    assert bool(list(undone(restored))) == (rows not in (2, 3))
