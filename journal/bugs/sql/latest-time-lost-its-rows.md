# The search for a latest time broke its SELECT's other items

**Found by:** An independent test of the core.

**How it showed:** Beside another stage, `SELECT max(d), (SELECT min(d)) FROM t` failed with a binder error that named `_time`, and
`max(COLUMNS(...))` with an error of Python's. Alone, each is refused by name.

**Cause:** `sql/latest.py` put one row in the place of the table, though a correlated subquery or a star still read the table's.

**Fix:** It leaves such a `SELECT` alone, which is then refused by name.

**Test:** Two cases of `test_what_is_not_handled_is_refused_so_that_a_small_table_runs_whole`, in `tests/sql/test_nested.py`.
