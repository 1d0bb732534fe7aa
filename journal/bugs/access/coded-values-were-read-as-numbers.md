# A dictionary inside runs, or some other containers, was answered as its indices

**Found by:** An independent check of recent fixes.

**How it showed:** `[0, 3]` for `red, blue`. A sweep of 3,000 nestings also found that runs of nested values failed every query, some with an internal error.

**Cause:** Dictionaries were decoded by a cast, which knows no unions, list views or runs.

**Fix:** One rule replaces two. A dictionary stays only if its values are plain and it lies in nothing but structs, lists and
maps. Runs stay only if their values are plain. All others are decoded, with no cast.

**Test:** `test_duckdb_reads_the_values` in `tests/purge/test_nested_types.py`.
