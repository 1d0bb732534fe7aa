# A pick that nothing reads can settle another's ties (open)

**Found by** the nested differential test, in two of 30,000 queries.

**How it showed.** Of two picks in a subquery, one was unread. The other took a row that ties, as SQL allows, but not the one
that the manual names. With another alias it was that row.

**Cause.** Unread columns are found by name. One that is named like a column which the subquery reads, or that lies beside a
repeated name under column aliases, is taken to be read.

**Fix.** None was tried. It needs names to be bound, and a wrong guess the other way would drop a column that is read.

**Test.** `test_a_pick_that_nothing_reads_has_no_say_whatever_it_is_called` in `tests/sql/test_copies.py`, which is expected to
fail.
