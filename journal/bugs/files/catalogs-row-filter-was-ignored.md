# A REST catalog's row filter was ignored

**Found by:** Comparing the REST specification with what pyiceberg keeps of a reply.

**How it showed:** A sum was 100 for the 30 that the principal might see.

**Cause:** Only the metadata file's location was taken from the reply, and pyiceberg 0.12 drops `read-restrictions`.

**Fix:** A hook on the catalog's session reads the reply itself. Any restriction, known or not, and `scan-planning-mode = server`
refuse the table. They count as deletes that cannot be applied, so a table that gains one refuses jobs, where a stale answer would
still show the hidden rows.

The call now ends once the location is known, for every kind of catalog. So pyiceberg parses only what `lakes/metadata.py` has
trimmed, and a `variant` in an old schema, or a sort order over two columns, no longer refuses a table.

**Rejected:** To apply the filter. It is one principal's, and synopses are shared by all users.

**Test:** `tests/tables/test_iceberg_catalogs.py`.
