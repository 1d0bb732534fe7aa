# Three rewrites of a plan were not checked

**Found by:** Reading every place that rewrites a tree.

**How it showed:** With a mistake planted in one, its query got a wrong value or one of DuckDB's errors. No such mistake is known.

**Cause:** The writing of results as constants, the form that estimates use, and the merging of a fragment's filters did not go
through `checking.through`. The last also repeated values without the bound that other rules have.

**Fix:** They do, and it has.

**Test:** `tests/compiler/test_checking.py`.
