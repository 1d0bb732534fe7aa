# A job did not list every table that it read, named or made

**Found by** independent tests of access, and of the operator's tools.

**How it showed.** The rows of a private table made from `VALUES` were open to all through its job, even after a drop
and a purge. So was a job whose unused CTE named a private table, and any job of the first release. A job with an alias
that was also an upload's name was audited and purged as reading it.

**Cause.** Access, the audit log and purges each took a job's tables from its guards, which had only what the submit had
pinned, or guessed.

**Fix.** All three use `reach.tables_of`. It adds the table that a job makes, and finds an old job's table by its
version; until it has, the job is closed. A submit adds the tables that are only named, and guesses only at a table of
files, which the planner checks.

**Cost.** A query that has the word `with` takes one more call to a planner, and one of a lone upload is parsed once
more.

**Test.** `test_a_job_that_makes_or_only_names_a_table_is_closed_and_purged` in `tests/access/test_guards.py`. Those on
an alias and on a job that lists no tables are beside it.
