# A COPY added rows to a table through its linked folder

**Found by** an independent test of access.

**How it showed.** An analyst changed a private table's sum.

**Cause.** The destination was compared only with the table's source.

**Fix.** At submit, the worker follows each source's links to folders too.

**Cost.** A `COPY` to a file system lists the folders of the tables that are not in S3, once.

**Tests.** `test_no_output_goes_where_a_tables_link_leads` in `tests/unload/test_copy.py`.
