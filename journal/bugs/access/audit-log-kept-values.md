# The audit log kept short numbers and double-quoted values

**Found by** a reading of the known issues, and shown by an independent test of access.

**It showed** as `WHERE who = "Jane Doe"` in the record of a refused query, after a purge.

**Cause.** Plain words in double quotes were taken for names, and numbers of up to three digits for harmless.

**Fix.** A quoted word is kept only if it is a table or column that the record lists. A number is kept only after
`LIMIT`, `OFFSET` or `BY`.

Records that 0.2.0 wrote kept their values for up to 400 days, through any purge. Now a purge masks those records again before
it sweeps. A sealed segment is rewritten once and then marked. To do so at the upgrade would have missed a backup that is restored
later, and would have left the old values in the ledger's own files, which only a purge rewrites.

**Tests.** `test_no_value_is_kept`, `test_a_refused_query_names_its_tables_and_no_quoted_value`, and
`test_a_purge_removes_the_values_that_an_earlier_release_left_in_the_audit_log`.
