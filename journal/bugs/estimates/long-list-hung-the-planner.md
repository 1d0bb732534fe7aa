# A long list of ids hung the planner

A test of views with `IN (subquery)` found a job that never ended. The guess before the first wave matched `x IN (…)` by a regular expression in which the comma was optional.
A list that it could not match, with over 64 ids or a NULL at its end, was then tried with every way of cutting its digits. No release had this.

The comma is now required and the repeat gives nothing back. To parse the filter would be safer, but it needs DuckDB, and so a call to an executor for every job.
`tests/estimate/test_shards.py` tries lists of 2,000 ids, and guesses for each of the differential test's random queries.
