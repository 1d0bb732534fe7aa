# A column called t failed a correlated subquery over a union

**Found by:** The differential test of nested queries.

**How it showed:** `Values list "t" does not have a column named "t"`.

**Cause:** An arm's query calls its table `t`, and is read a second time. The subquery then named both `t.t` and its own
`t`, and the two were taken for one struct.

**Fix:** The search for a subquery's free names skips a part that has been closed already.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "a column called t in a correlated subquery over a union".
