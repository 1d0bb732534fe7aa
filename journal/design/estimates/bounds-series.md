# Every row of a series, and what the summaries know about groups

## The problem

An hourly chart was READY with 326 of its 720 points over 2% off, as only 100 were headline rows. A
ready "latest day" left out today, whose 40 rows no sample held, with nothing in doubt.

Making every row a headline row is one line, and by itself it makes a series ready only when exact.
A window nearly always has a small bucket at one edge. Its chunk can be scanned, but its upper bound
still allowed for one unseen row, τ, from any other chunk. That is over 2% until none is left.

## What was built

The summaries already give each chunk's range of times and lists of values. `sql/pruning/domain.py` turns
them into each key's possible values by chunk, after the filter. From that:

- A group that no unscanned chunk can hold is closed, and exact.
- A value that can exist and has not been seen is missing. Missing groups are put in the query's
  order, which says just which rows of a `LIMIT` on keys could be pushed out.
- The ranker charges a group's τ only to chunks that can hold it, lets hundreds of rows steer in
  place of 8, and puts first the chunks that may hold a missing row. It works this out from its own
  sample, so the order still owes nothing to the one that estimates.

Chunks scanned until ±2% on the reference table of 512 chunks, one sample seed, 3% between looks,
with `bid_cpm > 1`. "Never" is not before the exact answer.

| Query | Chunks in range | Every row, and no domain | With it, random order | With it, ranked |
| --- | --- | --- | --- | --- |
| Count by day, from two minutes before a midnight | 120 | never | 108 | **11** |
| Spend by hour, 175 points | 124 | never | 122 | **57** |

Spend for three listed campaigns was never ready early in any of the three: each is small, and needs
all of its own chunks.

## Choices

- **Closed or open, not a τ for each group.** One rate serves the table, so τ is nearly the same in
  every chunk. A flag gets the gain with no groups × chunks matrix in each estimate.
- **A series waits for a missing row only if few chunks could hold it.** The first version did not
  wait, and was ready without its last hour. Always waiting would scan a whole unsorted table to
  prove that it has no Sundays.
- **Where the summaries cannot tell, rows are in doubt and the answer does not wait.** Waiting would
  mean the exact answer for every `ORDER BY name LIMIT`.
- **Only for series, cuts and windows.** It costs one DuckDB call a key, or none for a bare column
  with no condition on it. With known totals, a series' first estimate takes 22 to 26 ms of CPU,
  against 14 before, on a busy host.
