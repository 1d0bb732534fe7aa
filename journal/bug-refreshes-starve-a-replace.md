# Refreshes with no gap starve a replace (open)

**Found by:** An independent test of the fixes to the order of writes.

**How it showed:** Two clients refreshed a table back to back. `add_table(replace=True)` of the same source waited 24 s,
until they stopped. With 50 ms between refreshes it did not wait.

**Cause:** A replace must not show older files than a refresh that was acknowledged before it. So after each refresh it
looks at the files again, and the next refresh ends during that look.

**Fix:** None was tried. The replace could hold refreshes back while it catches up, or take over the newest one's listing.

**Test:** `test_refreshes_with_no_gap_starve_no_replace_of_the_same_source` in `tests/tables/test_turns.py`, expected to fail.
