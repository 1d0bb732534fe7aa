# A made table kept its grants when another's table had taken its source's name

**Found by:** An independent test of access rules.

**How it showed:** Ann's `report`, made from her `staff`, was granted to Bob. `staff` was dropped, and Eve uploaded a private
`staff`, granted to Ann alone. Ann's usual `CREATE OR REPLACE` then showed Bob Eve's rows.

**Cause:** `made_from` knew a source by its name alone.

**Fix:** It has the source's owner too. An owner who drops a table and uploads it again loses no report's grants by that, just
as if they had replaced it. No release has stored `made_from`.

**Test:** `test_anothers_table_that_takes_a_sources_name_is_a_new_source` in `tests/access/test_made_tables.py`.
