# An estimate was shown as a plain value

**Found by** an independent test of early answers.

**How it showed.** A subquery read a stage's aggregate by a name with a double quote in it. The ready answer had no bounds for
it.

**Cause.** The name was sought in the subquery's text, where its quote is doubled.

**Fix.** It is sought as it is written. Such a query is answered at the end, as with any other name.

**Test.** `test_there_are_none_where_an_estimate_decides_the_rows` in `tests/stages/test_bounds.py`.
