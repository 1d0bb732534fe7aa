"""Text that was typed into a form has carriage returns, whatever ends its file's lines."""

import pytest

from foresum.model.errors import TableError
from tests.tables.rig import contents, table_of


def test_they_do_not_make_a_row_of_nulls_a_spreadsheets(engine, tmp_path):
    table = table_of(engine, tmp_path, 'k,x\n1,"a\r\nb"\n,\n2,c\n')
    assert contents(engine, table) == [(1, "a\r\nb"), (2, "c"), (None, None)]


def test_nor_do_line_feeds_in_its_cells_hide_one(engine, tmp_path):
    with pytest.raises(TableError, match="rows of only separators"):
        table_of(engine, tmp_path, 'k,"x\ny"\r\n1,"a\nb"\r\n,\r\n2,c\r\n')
