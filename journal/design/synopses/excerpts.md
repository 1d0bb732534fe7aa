# Key samples and extremes

## The problem

Distinct counts are a tenth of the drill-down traffic and extremes a twentieth. None was ever ready
before it was exact, and their scans are the slowest, so they set the p95 time to ready.

Figures are for the reference table of 512 chunks and 600 jobs of the traffic's seed 2, at ±2%, with
no rollups and the excerpts that a new table gets. `experiments/synopses/excerpts.py` plays them in one
process. The machine was two to three times overloaded, which inflates CPU seconds too. One run each.

## Distinct counts

Of 62 jobs, 8 are pruned to nothing. "Scanned" is the share of all jobs' chunks that is scanned
before they are ready.

| Design | Ready early | Scanned | CPU to read, p95 | MB to the planner, p95 |
| --- | --- | --- | --- | --- |
| No key sample | 0 | 100% | | |
| **As built** | **30** | **34%** | 0.77 s | 1.7 |
| Without rounded floats | 26 | 44% | 0.83 s | 1.7 |
| Without reading files for thin groups | 28 | 40% | 0.36 s | 1.4 |
| One depth for all groups | 30 | 34% | 0.85 s | 5.6 |

On a real cluster of 6 workers, one job at a time, the 30 were ready in a median of 0.45 s (p95 1.3 s).
The other 24 took a median of 2.8 s (p95 7.5 s), nearly all after one round of reads. Five of the 30,
over 20 to 128 chunks, were also run to the end: ready in 0.35 to 0.75 s and exact in 1.1 to 3.5 s,
for 7 to 35 times the workers' time.

- **Depth by group.** A large group stops at about 10,000 ids, so what travels follows the number of
  headline rows and not the table. Spans of keys add, so the estimator keeps counts, not sets.
- **The key is stored, not the id.** It takes about 5 bytes whatever the id's type. A filter on the id
  itself then needs that column too, which the traffic can add. `IS NOT NULL` does not.
- **Columns.** With all 17 the budget bought 1.4% of the users. Without the three nearly unique ones
  it bought 3.6%, but 7 jobs that compare `bid_cpm` with a constant were left out. Rounded to 10 bits,
  that column costs an eighth of the rate, which is now 3.2%.
- **Bots** are found in each chunk as it is drawn. A list made when the sample is chosen would miss a
  crawler that starts later, and dropping them would bias the count.
- **Files in place of packs** is one mechanism for new chunks, lost packs and small edge buckets. It is
  kept to a quarter of the chunks, as it reads about as much as a scan does, and the exact scan follows.

Not built: HyperLogLog sketches in rollups, whose error is not exact and which serve no new filter;
exact counts of scanned chunks as a term in the estimate, whose state is too large to bring to the
planner; times cut to seconds, which should buy about a fifth more ids.

What is left is thin for real: a daily series under a rare filter, or a top 100 whose last row has
under 300,000 users. The slowest are selective filters over the whole table, which cost one scan.

## Extremes

16 jobs have a `MIN` or `MAX`, and 2 are pruned to nothing. Most also ask for an average, so the first
four rows leave that out.

| Design | Ready early | Scanned |
| --- | --- | --- |
| Extremes never count as narrow | 0 | 100% |
| Summaries, and contested chunks first | 5 | 71% |
| And the rows that the row sample is sure to keep | 4 | 71% |
| **And stored extremes** | **8** | **16%** |
| The same, with the averages | 3 | 89% |

So as the traffic is written, the gain is small. An average by hour or by advertiser needs more rows
than the row sample has, and such a job is still ready only when exact unless rollups answer it.

The sure rows spare three jobs 3 to 60 scans each, and are the only help for an expression such as
`max(price / 1000)`. They also lose one job, a top 100 by maximum. Without them it scans the 13 hottest
chunks and is ready. With them its values are settled unscanned, its tiny winners have no size yet,
and the ranking does not find the chunks that would give them one. That is not fixed.

## Cost

| | Bytes | CPU a chunk, beside the shared decode | To pack |
| --- | --- | --- | --- |
| Key sample | 374 MB, 1.12% | 118 ms | 22 ms |
| Four extremes | 58 MB, 0.17% | 98 ms | 9 ms |

Decoding their 15 columns took about 200 ms in the same run. The aim was 50 ms for both on a quiet
machine. That was not measured, and is probably missed by about two times. Taking the rows of all
extremes from a piece at once cut theirs from 143 ms. After the traffic of seed 1 the key sample
stayed as it was, and the extremes became `max(bid_cpm)`, `max(price_micros)` and `min(ts)`.

## Wrong guesses

- Columns were first dropped from the full set. Beside 35 bytes no column looks dear, so none went.
  They are now added to the key, the cheapest for its use first.
- A NaN that had been seen was taken for "no value yet", so a maximum got a finite upper bound. A
  random test of the bounds found it.
- `verify` first read every layer that a step overlapped, and could meet more bots than the job had.
  A step now lists its packs.
