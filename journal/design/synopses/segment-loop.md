# One loop for any plan and schema

**Problem.** The prototype's loop had one branch for each measure of one workload. The kernel is general, but pays Python for each
batch and column, which is too much for 200 segments and 25,000 leaves a call.

| Option | Verdict |
| --- | --- |
| Compile each query with LLVM | Not tried. It would cost each worker tens of milliseconds, and nearly every text is new. |
| Decode the leaves that can match, for the kernel | Kept for the plans that the loop declines. |
| An interpreter whose registers hold a leaf | Chosen. |

A planner translates the plan with the kernel's own translator, and sends formulas. A worker turns those into tests and
instructions. It asks DuckDB only about a function that it has not met before, such as a bucket of time. Texts and such functions
become tables over a column's values, which the kernel's nodes fill. A formula that fails for any value has no table, so no error is
hidden or invented. Whole numbers are bounded beforehand, so the loop checks for no overflow.

## Figures

The rows and jobs are those of [the format's entry](segment-format.md). Times are CPU ms for one worker's call.

| Kind | Jobs | Release, busy machine | Loop, busy machine | Loop, quiet machine |
| --- | --- | --- | --- | --- |
| Distinct | 89 | 510 | 34 | 28 |
| Entity | 114 | 11.8 | 4.8 | 4.2 |
| Extreme | 27 | 72 | 27 | 22 |
| Many groups | 57 | 58 | 38 | 28 |
| Plain | 34 | 23 | 7.3 | 5.8 |
| A group for each user | 11 | 367 | 27 | 23 |
| All; p95 | 332 | 171; 909 | 21; 69 | 17; 64 |

The release's rows are 20 whole chunks, of which its summaries and rollups spare some. **The aims were 12 for all and 1 for an
entity.** The prototype's 12 was on a host where the release took 138. A call that meets no leaf takes 1.0 ms. Four jobs with over
a million groups were 30% of the first version's mean.

**Roofline.** The prototype measured 0.27 ns for an add to a group. On the busy machine, a row takes 2.5 ns for spend by publisher,
4.8 for reach by country, 6.3 for an exact float sum by campaign, and 14.6 for its variance. The prototype took 1.0, 1.7 and 3.8 for
the first three. The profile is flat: hashing 11%, unpacking 11%, bitmaps 9%, widening 8%, counting rows 6% and checksums 5%. So
there is headroom, in fusing the passes. It was left, as a throttled worker is billed three to four times as long for these jobs'
bytes as for their CPU.

| Tried | Result |
| --- | --- |
| numba's own optimiser, with every function inlined | 65 s to compile. A callee inherits `forceinline`, so the profile showed one function. |
| Its optimiser off, routines kept apart, and two passes of ours at the end | About 20 s. |
| Prefetching hash tables, and no merge of pieces by DuckDB | Many groups 49 → 38 ms, measured with the next row. |
| 32-bit products, loops padded to whole vectors, and unpacking few rows alone | No gain that the busy machine could show. |
| Merging sorted dictionaries to number a shard's keys | 6 ms against a hash table's 12, for two of 250,000 keys. A shard with one segment needs neither. |

## Distinct counts

A light key lies in one shard, so its pairs are counted there, into the additive column `own{i}`. Heavy keys stay as rows of values.
No merge, reduce or checkpoint needed a change. Pairs are listed until a bitmap for each group would be the smaller. If a job also
has files that no span has, a key could be in both, so all pairs are listed and shuffled as before. Sending those files' pairs to the
shards' holders was not built. The same fact lets a top N of keys drop its beaten groups in each shard.

## What the tests found

Of 4,000 random queries, five differed from DuckDB, all in the sign of a zero or a NaN that names a group. DuckDB shows whichever it
meets first, so the test now ignores that sign. Work on joins found a text column with no value, which broke a table. Reading the
code found that a double above 2^1012 made the totals widen for ever.

An independent test of a growing table crashed the loop once. It tested the bounds of every open segment, even those that the job
had not selected, whose dictionaries might not be open. No random query had met that, as each read all the spans. They now read
some, mask chunks, and have segments replaced under them. Of 6,000 more, one differed, in the sign of a NaN.

The run on 100 machines showed that a top N of keys was still shuffled. The planner promised a sole key only for distinct counts.

## Lone jobs against ClickHouse

One run, on a quiet machine of 32 cores, with 96 million rows. 160 drill-downs of a new seed ran in turn, and all were right.
ClickHouse had its own table, sorted by day, country and advertiser, and the quicker of two tries. These are geometric means of ms
to the exact answer.

| Kind | Jobs | Foresum | ClickHouse | DuckDB, on the files |
| --- | --- | --- | --- | --- |
| Distinct | 18 | 60 | 24 | 73 |
| Entity | 77 | 41 | 10 | 50 |
| Extreme | 16 | 59 | 19 | 70 |
| Many groups | 21 | 66 | 38 | 88 |
| Plain | 26 | 38 | 25 | 61 |
| A group for each user | 2 | 92 | 26 | 64 |
| All | 160 | **47** | **17** | 60 |

**The aim was half of ClickHouse's time, and it is missed by five times.** The loop is not the cause. A worker spends about 2 ms on
a shard, and jobs that only read a rollup took 27 to 43 ms. That is the cost of compiling, planning and committing a job.
