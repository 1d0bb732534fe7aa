# Refreshes with no gap starve a replace

**Found by:** An independent test of the fixes to the order of writes.

**How it showed:** Two clients refreshed a table back to back. `add_table(replace=True)` of the same source waited 24 s,
until they stopped. With 50 ms between refreshes it did not wait.

**Cause:** A replace must not show older files than a refresh that was acknowledged before it. So after each refresh it
looks at the files again, and the next refresh ends during that look.

**Fix:** Before it looks again, the replace writes a pause to the ledger, and clients' refreshes wait on every
coordinator until it has committed. The pause only helps it on: the rule that orders them is as it was. Taking over the
newest refresh's listing lost, as that was read with the old table's options. With four clients refreshing 200 files
through three coordinators, a replace took 1 to 2 s. Before, it ended only when they stopped, after 24 s.

**Cost:** One commit for each such look. If the replace fails or is given up, the next refresh waits for 2 s and twice
the time of a look, 50 s at most.

**Tests:** `test_refreshes_with_no_gap_starve_no_replace_of_the_same_source` and the test after it, in
`tests/tables/test_turns.py`.
