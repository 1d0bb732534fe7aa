# A lake's column inherited the rights of its name

**Found by:** an independent test of access and the audit log.

**How it showed:** A new column was readable at once if a granted one had once had its name. After a rename, remaking a
saved result gave its grantees a hidden column.

**Cause:** Grants kept the names of columns that were gone, and a made table knew its sources only by name.

**Fix:** A grant keeps a name only while the column with that field id is a granted one. A drop counts as a rename, and
a made table's sources carry their table's count of renames.

**Cost:** After a lake drops a column, its earlier jobs close to those who have only some columns. After a rename or a
drop, a remade table keeps only the grants of those who may read its sources.

**Test:** `tests/access/test_renames.py`.
