# A ready series could lack a row

**Found by** a reading of the manual against the code, and shown on a cluster.

**How it showed.** A ready series had four days of five, when three rows of the fifth passed the filter. A ready `ORDER
BY key LIMIT 3` had the wrong three.

**Cause.** A series waited for a missing row only if few chunks could hold it, and a first page only if the summaries
named the group.

**Fix.** Both wait while any such group is possible. So that a series of listed values need not wait when it has them
all, the filter's list now tells which groups are possible, as summaries do. The cost: a series with a row that truly is
absent is ready only when the chunks that could hold it are scanned. One whose keys nothing bounds, or that is under a
`ROLLUP`, is ready only when exact.

**Test.** `test_a_ready_series_or_first_page_lacks_no_row` in `tests/estimate/test_expressions.py`.
