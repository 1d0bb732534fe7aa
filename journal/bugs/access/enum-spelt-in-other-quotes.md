# A purged ENUM compared as text with one spelt in other quotes

**Found by:** An independent test of storage and purges.

**How it showed:** After a purge took unused categories from an upload's column, `lv > 'low'::ENUM($$low$$, E'mid', 'high')` compared as
text. Before the purge, or with plain quotes, it went by the categories' order.

**Cause:** A job widens such a column to an `ENUM` that its query spells out. Only plain strings were decoded, so the lists did not match.

**Fix:** Any list that is not just plain strings is read by DuckDB's parser. That covers escapes, brackets and continued strings too.

**Test:** `test_it_does_so_however_the_names_are_quoted`, in `tests/purge/test_categories.py`.
