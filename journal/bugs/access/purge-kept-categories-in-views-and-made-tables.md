# A purge kept an erased category in a view's columns, and in a filtered table's type

**Found by:** A search for other places that keep a type's text, after an independent test found one.

**How it showed:** After a purge the ledger still had the value as a column's name in `CREATE VIEW v AS PIVOT a ON lv`. After
`CREATE OR REPLACE TABLE a AS FROM a WHERE …` it stayed in the table's `ENUM`.

**Cause:** A view stores its columns, to list if it cannot be compiled. A purge narrowed only dictionaries, and a made table has text.

**Fix:** A view that rests on a `PIVOT` stores no columns. A made table inherits its categories' note, by which a purge narrows it.
`DESCRIBE`, `SUMMARIZE`, `system.tables` and errors that quote the type were tried, and leave nothing.

**Test:** `test_a_job_that_tells_the_type_is_purged` and `test_an_upload_that_a_statement_has_filtered_is_purged`, in `tests/purge/test_categories.py`.
