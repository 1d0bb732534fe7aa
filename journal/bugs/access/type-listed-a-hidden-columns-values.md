# A granted column's type listed a hidden column's values

**Found by:** An independent test of uploads.

**How it showed:** Two columns shared ordered categories. After a purge, or with over 1,000 unused, `DESCRIBE` of the granted one
named the values of the hidden one.

**Cause:** An upload and a purge pooled the values of a table's columns, so that these would have one `ENUM`.

**Fix:** Each column lists its own. A job pools them after the hidden columns have been taken away, even if it reads one table.

**Cost:** Every job of an upload reads its blob once per coordinator, and stores a copy if its columns' `ENUM`s differ.

**Test:** `test_a_type_lists_no_value_of_a_hidden_column`, in `tests/purge/test_categories.py`.
