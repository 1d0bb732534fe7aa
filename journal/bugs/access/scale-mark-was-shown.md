# The mark that keeps two ENUMs apart was shown

**Found by:** An independent test of storage and purges.

**How it showed:** When two `ENUM`s of different categories list the same values, as after a purge, `typeof`, `SUMMARIZE`, an inner
`DESCRIBE` and the Arrow dictionary of `SELECT [p]` had one more category, `foresum.scale …`.

**Cause:** The mark was taken only out of an answer's plain columns, and left out only of a query that began with `DESCRIBE`.

**Fix:** `unmarked` looks into lists, structs and maps. In a job whose lookups have a mark, `sql/scales.py` cuts it out of each type's text.

**Test:** `test_what_keeps_two_scales_apart_is_not_shown`, in `tests/purge/test_categories.py`.
