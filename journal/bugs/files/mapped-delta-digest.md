# Each commit made a mapped Delta table stale

**Found by:** An independent test of lakes.

**How it showed:** With 1,500 files and a commit every 3 s, 56 of 59 queries failed as stale.

**Cause:** The schema's digest covered its fields' metadata, which deltalake gives in a new order at each reading. And a
table was stale while any changed file was being inspected, though an answer may lag by 30 s.

**Fix:** The digest has only the ids and physical names, in one order. A change that is being taken only holds back the
`checked` time. A pinned table with an old digest is compared by its columns and ids.

**Cost:** After the upgrade, a Delta table whose fields have metadata has its footers read once more. Its chunks and
samples stay.

**Test:** `tests/tables/test_lake_changes.py`.
