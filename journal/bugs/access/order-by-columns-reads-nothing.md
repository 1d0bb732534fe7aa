# `ORDER BY COLUMNS(*)` counted as reading no column

**Found by** an independent test of access and purges.

**How it showed.** A job that was sorted by hidden columns was open to a reader who lacked them.

**Cause.** It is parsed to the same node as `ORDER BY ALL`.

**Fix.** They are told apart by whether the node has a place in the text.

**Test.** `test_to_order_by_columns_is_to_read_them` in `tests/access/test_hidden_in_views.py`.
