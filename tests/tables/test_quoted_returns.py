"""Text that was typed into a form has carriage returns, whatever ends its file's lines."""

from tests.tables.rig import contents, table_of


def test_they_do_not_make_a_row_of_nulls_a_spreadsheets(engine, tmp_path):
    table = table_of(engine, tmp_path, 'k,x\n1,"a\r\nb"\n,\n2,c\n')
    assert contents(engine, table) == [(1, "a\r\nb"), (2, "c"), (None, None)]
