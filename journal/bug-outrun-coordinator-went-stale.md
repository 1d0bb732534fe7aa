# A coordinator that lost each race called a growing table stale

**Found by:** The fault test of changing sources, on two busy cores.

**How it showed:** With no fault on, answers from a table that gained an object each second said that its files had
"not been checked for 30 s", though it was refreshed every few seconds.

**Cause:** Every coordinator follows every table, and a refresh is void if another commits first. The loser looked
again, found still newer files, and began anew. Its round ended only when it won, and only the end of a round counts
as a check. One lost seven times in a row, over 41 s.

**Fix:** A round also ends once the others have taken all that one of its looks saw, and its newest look shows only
files that came later. The table then counts as checked at the time of that earlier look. In the runs that followed, no
round lost more than twice.

**Still open:** With the fix, 4 runs of 4 passed on two shared cores. But 2 of 3 failed when three ran at once, on 32
cores with a load of 200. Those were not traced. In the runs that passed, each listing, inspection and commit took 2 to
8 s, so a round took up to 20 s, and two such rounds are over the limit. An inspection also stops being urgent after half
a second, which one of a new object can take, as it waits for S3's clock to tick. A change to that was not tried.
The answers said that they were stale, and none was wrong.

**Test:** `tests/tables/test_outrun.py`, and `test_a_growing_table_is_not_stale_beside_the_other_sources` in
`tests/faults/test_changing_sources.py`, which is marked as expected to fail. Without the fix, its check failed 2 runs
of 2 on two shared cores.
