# A disproved footer was believed again, and one with no samples for good

**Found by:** An independent test of lakes.

**How it showed:** After a commit added a column, a count was 0 for 1,300.

**Cause:** The finding lay only in the file's shape, which a new inspection replaced. With `samples=False`, nothing ever
read a large file to prove it.

**Fix:** A survey distrusts any file whose fingerprint the table distrusted before. A table with no samples proves each
local file as it inspects it.

**Cost:** Adding a table with `samples=False` decodes all its local files. Objects in S3, and the time before a table's
samples, stay open, for the reasons in false-footer.md.

**Test:** The two tests of footers in `tests/tables/test_rolling.py`.
