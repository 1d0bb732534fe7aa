# The stored form of a shard

**Problem.** The prototype of shards knew one schema. It had fixed dictionaries, only positive floats, times to the minute and
no checksums. Under the throttle a job costs the longer of its CPU and its bytes, and a megabyte is worth 5 or 6 ms of CPU in
every class. So bytes decide the cost.

**Method.** One worker's 30 million rows of the reference ad log, as 10 shards of 20 spans. The jobs are the 332 of 1,000 that the
release's rollups miss, and segments were sorted for 233 such jobs of another seed. The second schema is the parcels, with 400 of
its own drill-downs. **The tree's constants were chosen on those same 332 and 400 jobs.** On other rows the ad log's jobs read
11.6 MB, and 300 new jobs of the parcels read 15.1. The release's blocks read 15.5 MB, on 20 whole chunks with as many rows.

| Step | Ads: bits a row | MB a job | Parcels: bits | MB |
| --- | --- | --- | --- | --- |
| First form: sorted dictionaries, and one width for each page | 173 | 21.0 | 123 | 21.3 |
| The four changes below | 157 | 13.2 | 103 | 16.5 |
| Tails down to 2% and not 0.5%, and leaves down to 256 rows and not 512 | 158 | 11.7 | 103 | 16.5 |

Those four landed together. Each acts mostly on its own columns, so its gain can be read from them. The bytes read also have the
tree's gain in them.

| Change | Bits a row | MB a job |
| --- | --- | --- |
| A leaf's rows are sorted by key, and the page has the steps | `user_id` 16.4 → 7.9 | 4.4 → 1.7 |
| A few large codes are patched, and do not widen their page | `price_micros` 6.1 → 4.4, `unit_price` 18.9 → 15.1 | 1.9 → 1.0, 6.6 → 5.0 |
| Labels are coded by their parent column, then by rarity | `campaign_id` 12.4 → 7.8, `merchant` 9.3 → 6.2 | 2.1 → 0.9, 2.1 → 1.3 |
| A filter on a measure is taken to keep a tail, and not a random half | | `bid_cpm`'s first plane 3.6 → 1.4 |

The last was found by listing the dearest jobs. `bid_cpm > 44` matched 3% of the rows and read 104 MB. To part off such a tail
costs a fifth of a bit of depth.

## Planes, in place of coarse columns

The layout kept times to the minute and rounded floats, and the planner proved for each chunk that this would do. That proof was
22% of its executors' time. It also needs a clamp for each chunk, which a segment of many chunks cannot give cheaply.

So a wide column is cut into planes, and all are kept. The first is the coarse column. The catalog and the planner know nothing of
it, and any window or `min(ts)` is served. The jobs read 0.07 MB of the fine part of `ts`.

**It costs size.** Segments are 46% of the Parquet bytes, where the aim was 36%. The microseconds are 26 of the 158 bits, and the
float is 57. Two copies only just fit the default budget. A code for (minute, chunk), as the prototype had, should save 5 bits, and
trimming each page's last line 3. Neither was built.

## Each segment grows its own tree

Readers prune by leaves' bounds, so no tree is kept or agreed on. The catalog has only the share of jobs that filter by each
column. Those shares must not be weighted by the chunks that a job has left after pruning. They were at first, and a day's window
on 90 days of parcels then read 30 MB of 32 million rows.

| Tried, on two segments of 1.5 million rows | Ads, MB | Parcels |
| --- | --- | --- |
| As chosen, but for windows of 2 days | 11.2 | 14.4 |
| Windows of half a day; of 5 days | 11.2; 11.3 | 14.3; 14.5 |
| The square root of each share | 12.1 | 14.6 |
| Tails down to 5% | 12.9 | 14.4 |
| Leaves of up to 1,024 rows, for 4 more bits a row | 10.7 | 13.9 |

On small segments, leaves of 512 rows read 12% less than those of 2,048, and took 14 more bits. In the first form, not parting rows
by their half-null column first read 9% more.

**A wrong guess:** that segments ten times as large would prune far better. They read 11.2 MB against 11.7, probably as the
further depth goes to cutting time, which small spans have done already.

**Not built:** reading only the lines of a page that hold chosen rows. Each line would need a checksum, for 3% more size. By
arithmetic, a filter that keeps 2% of the rows still touches over half of the lines of a 12-bit column.

## Writing

The first form took 320 to 335 ns a row, and the smaller one 350 to 410. Coding from Arrow's own buffers, and counting and cutting
in compiled loops, brought that to 288 for the ads and 254 for the parcels, on a quiet machine and with the peaks. **The aim was
230.** No part is over a quarter of it. One more short cut, for narrow integers, gained nothing that could be measured.
