# Reading fewer bytes of a segment

**Problem.** Exact work from shards cost 0.6 of 0.3.0's machine time, where the aim was 0.25. On 100 machines, a filter on one
publisher cost nearly as much as reading its columns whole. Segments were also a little too large for their budget, so a column left
the oldest chunks, and many jobs scanned 47 files.

**Method.** The 254 jobs that had read shards on those machines were played on one worker's part of the same table: five shards of
four segments, with 29 million rows. Segments were sorted for that run's warming jobs. A job's *cost* is what the throttle would charge
the pool, from the longer of its CPU and its bytes. Job by job it matched the real costs, and came to 3.39 of their 4.51. The rest was
samples, scans and reduces. **The design was chosen on these jobs.** All but ten were bound by bytes, of which a megabyte is worth
5.7 ms of CPU.

| Step | Bits a row | MB a job | Cost | Filters by publisher | Jobs that read the key |
| --- | --- | --- | --- | --- | --- |
| Before | 156 | 14.8 | 3.39 | 0.86 | 0.71 |
| Pages read by blocks, and planes for the day and the hour | 157 | 12.7 | 2.94 | 0.64 | 0.64 |
| Each leaf sorted by publisher, and not by the key | 156 | 10.7 | 2.54 | 0.21 | 0.91 |
| `advertiser_id` derived from `campaign_id` | 149 | 10.8 | 2.61 | 0.21 | 0.92 |
| [Idle leaves left out](../jobs/idle-leaves.md) | 149 | 10.2 | 2.42 | 0.21 | 0.89 |
| Bounds on each leaf's time of day, and quicker steps where nothing is null | 149 | 9.6 | 2.27 | 0.21 | 0.88 |

## Why the tree could not do it

A segment has about 1,400 leaves, so its tree has ten levels for nine columns that jobs filter by. An id with 20,000 values gets one
or two. Its filter met nearly every leaf, and needed under 1% of their rows. But the order *within* a leaf is ten more levels, and
they had all gone to making the key's page small. They now go to the id that the tree serves worst, its *lead*. That costs the key 8
bits a row, and saves the lead 7.

The lead's rows are then one run in every page. To read only that run, a page needs checksums of its parts. The last entry judged
these useless, which was true of scattered rows. Blocks of 128 bytes, and at most 16 to a page, take about 3 bits a row. Storing a
page's last line as slices saved about as much. A checksum that is verified only once was ruled out by
[an earlier bug](../../bugs/files/checksums-verified-once.md).

| Tried | Cost, against 2.54 to 2.61 |
| --- | --- |
| Campaign as the lead | 2.58. Filters by publisher cost 0.39, and those by advertiser 0.21 against 0.28. |
| The lead's weight in the tree at 0, or at 0.6 | 2.58, 2.61 |
| Windows taken to be four days; leaves of at least 512 rows | 2.57, 2.59 |
| Leaves of at most 1,024 rows, for 3 more bits | 2.56 |

**Worked out, and not built.** Giving three levels to the lead and seven to the key should gain 3%, but only for jobs that are
ready early anyway. Sorting by the key within a publisher's run saves one bit. Entropy coding saves bits worth about the CPU that it
takes. Two copies in different orders should gain 15%, but a job could then no longer choose the quicker holder.

## Extremes

`min` and `max` now read a plane only for the rows that could still beat their group. That did little for `min(ts)` by day, as every
row ties on the day: 73 MB became 47, and its CPU doubled. Each leaf now also has its least and greatest time of day. The nine such
jobs went from 0.27 to 0.20, and then to 0.08.

## Size

A derived column has a dictionary with an entry for each of its child's codes, and no pages. The loop needed no change. But a buffer
had been sized by a column's count of *values*, so `IN` on a derived column overran it. Work on early answers found that within ten
minutes, as a crash. The random test had derived columns and passed, as a small overrun does no harm that shows.

A table of 48 million rows still takes 155 bits, as its key takes 24, and overruns its budget by about 4%. The column with the fewest
jobs for its bytes was a 7-bit one, which then left 31 of 32 chunks. Columns are now ordered by the files that jobs would scan, so a
wide one leaves the oldest few. To shed only a time's finest plane, of 26 bits, would lose far fewer jobs. It needs a proof in the
planner that a plan reads no finer than a minute, and was not built. The generator's floats have 44 random bits, so no encoding
such as ALP can shrink them. Floats that are decimals were already stored as integers.

## The roofline

By their entropy, the key needs about 14 bits a row and has 16. The publisher needs 3 and has 3.8, and the campaign needs 6 and has 9.
These are estimates from the generator. So packing has perhaps a fifth left to give. A filter on a large advertiser still meets 28% of the
rows and needs 2.5%.

## Many groups

| Change | By itself |
| --- | --- |
| A reducer joins its holders' small parts first, checks small blocks whole, and uses a faster CRC | With 100 holders, 150 → 34 ms for 36,000 rows, and 254 → 178 for 1.9 million |
| A slot for every pair of ids, in place of a hash table | 2.9 → 2.1 s for 29 million rows in 3 million groups. For 7 million rows a busy machine showed no gain. |
| Prefetching where a distinct count's pairs are sorted into groups | 12 to 14.5 ns a pair became 9 to 12.5 |
| Prefetching totals; a byte for each key in counting pairs | No gain that a busy machine could show. Both were dropped. |

Such jobs still take 60 to 70 ns a row, which is 1.5 to 3 times what their bytes cost. The profile is flat, and bound by memory.
A top N by a sum could bound its losers by one key's totals, before it makes their groups. That takes another round of calls, and
was not built.

## On jobs that the design was not chosen on

Three hundred jobs on the parcels read 10.7 MB each, and not 13.9, in the same CPU. Their segments grew from 103 bits a row to 106.
Writing took a tenth to a fifth longer on both schemas, on a busy machine.

`benchmarks/latency/misses.py` then gave these costs to be exact, as shares of 0.3.0's. They include the same period's work on planning and
estimates. Each is one run, with the two versions in turn, and all answers matched DuckDB's.

| Table | Share | The machine's load, for this code and for 0.3.0 |
| --- | --- | --- |
| Ads, the table on which shedding was fixed | 0.39 | Both about 20 |
| Ads, from the project's generator | 0.51 | Up to 57; 33 to 57 |
| Parcels | 0.38 | Both about 40 |

**The aim of 0.25 is missed.** The first row read 0.25 against a run of 0.3.0 under twice the load, so load alone moves these by a
half. Four jobs with about a million groups each are over two fifths of what is left for the ads. Two of them, medians, cost what they did.

## Cold executors

A first call in a new executor takes 65 ms, where the next takes 3. About 35 of those open segments. On 100 machines this showed
only in the first few jobs after a build, so it was left. No shape is ever compiled, so the slow first `min(ts)` jobs did not wait
for a compiler. They arrived beside a job of 16 s. The machines read ahead 8 MB at a page fault, so a reader now asks for just the
planes that it opens. Thirty jobs on a cold cache then read 373 MB from the disk, and not 547.
