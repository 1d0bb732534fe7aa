# A renamed source carried private rows past a grant

- **Found by:** an independent test of the changes to tables' identity.
- **Showed as:** an owner swapped a masked table and a raw one by renames. A report's usual INSERT then gave the raw rows to its grantee. Conversely, a mere rename of a source had the INSERT refused, and made CREATE OR REPLACE drop grants.
- **Cause:** a source was a name, an owner and a column, with no id.
- **Fix:** a source has its id, and is listed under each name that it has had. The same id is covered under any name. Another table is covered only if the old one has ended and all its names are known. To call every renamed table new would have refused each load that follows one of dbt's swaps.
- **Test:** `tests/access/test_tenures.py`, `test_a_table_that_is_renamed_to_a_sources_name_is_a_new_source` and the three after it.
