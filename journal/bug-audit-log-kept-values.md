# The audit log kept short numbers and double-quoted values

**Found by** a reading of the known issues, and shown by an independent test of access.

**It showed** as `WHERE who = "Jane Doe"` in the record of a refused query, after a purge.

**Cause.** Plain words in double quotes were taken for names, and numbers of up to three digits for harmless.

**Fix.** A quoted word is kept only if it is a table or column that the record lists. A number is kept only after
`LIMIT`, `OFFSET` or `BY`. Records that earlier releases wrote stay as they are until they expire.

**Tests.** `test_no_value_is_kept`, and `test_a_refused_query_names_its_tables_and_no_quoted_value`.
