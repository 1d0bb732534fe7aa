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

**Test:** `tests/tables/test_outrun.py`, and `tests/faults/test_changing_sources.py`, which failed 2 runs of 2 on two
shared cores without the fix.
