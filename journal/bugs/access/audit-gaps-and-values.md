# The audit log missed some reads and tables, and kept some values

**Found by:** independent tests of access and of purges.

**How it showed:** Describing a `PIVOT` gave values with no record. A refused `COPY t`, `DESC t` or `FROM 't'` named no
table. Reading a table that a `PIVOT` had made recorded its values, as columns' names, beyond any purge.

**Cause:** Only refused descriptions were recorded. The words that precede a table were listed in part. Columns' names
were taken never to be values.

**Fix:** A compile that finds values and makes no job is recorded as `describe_query`. A made table's columns are
recorded as `table.*`, and are masked in the SQL.

**Cost:** The log no longer says which columns of a made table were read.

**Test:** `tests/access/test_what_a_job_names.py`.
