# The nested differential test let an unread call break ties

**Found by:** That test, at seeds 750075 and 750077.

**How it showed:** Of two tied `arg_max_null`s in a subquery, one was unread. The other took another of the tied rows than the test expected.

**Cause:** The test was wrong. By the manual, a call that nothing reads has no say, and the product gave just what the other call gives
alone: the greatest of the tied values. The test still sorted by both calls' values.

**Fix:** The test asks DuckDB's optimizer whether each call of a pair is read, and expects the one answer that follows. Its pairs now
also have `FILTER`s that differ, a case that it had stopped making.

The tracing also showed that the manual's rule was too wide. Over lookups, `arg_max` has always taken the row that DuckDB takes, and
the manual now says so. Letting the values decide there would have changed answers that agree with DuckDB's.

**Test:** "a tied pick whose partner nothing reads" and the two cases "whose filters differ", in `tests/sql/nested.sql`.
