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

**Two more causes** showed on a starved machine, in a trace of each step:

- An inspection stopped being urgent after half a second, which one of a new object can take, as it waits for S3's clock to
  tick. It was then exact work behind a full pool: one that needed 0.2 s of CPU was paused for 31 s. It is now urgent
  whenever it has had under 30% of the time since it was asked for. A file that hangs can thus take that share, for 120 s of it.
- Each refresh of a table of up to 64 KiB read all its objects again, for joins. That took 6 to 8 s. Past 8 objects, the first
  join now reads them.

With these, 3 runs of 3 passed on two cores that were shared, under a load of over 100 on 32 cores. On one such core for
the whole cluster, a listing alone took 10 to 16 s and a round up to 52 s, which is past what the manual promises.

**Test:** `tests/tables/test_outrun.py`, `test_a_slow_inspection_keeps_its_share_of_a_full_worker`, and
`test_a_growing_table_is_not_stale_beside_the_other_sources` in `tests/faults/test_changing_sources.py`. Without the first
fix, its check failed 2 runs of 2 on two shared cores.
