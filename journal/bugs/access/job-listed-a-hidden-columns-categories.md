# An owner's job listed a hidden column's categories

**Found by:** An independent test of access rules.

**How it showed:** An upload has two columns of the same ordered categories, and lists only those in use. Bob has one of them,
`a`. He could read the owner's `SELECT a FROM t`, whose `ENUM` had the values that only the hidden column holds.

**Cause:** A job gives one `ENUM` to all such columns that its user may read, so that they compare by their order. That is done
before it is compiled, and only the columns that the query names counted as read.

**Fix:** The job records each such `Loan`. If it reads a column that took categories, it counts as reading those that may have
given them. Bob's own query gets an `ENUM` of his columns alone, as before. To widen by only the columns that are read would take
a second compilation.

**Test:** `tests/access/test_hidden_categories.py`.
