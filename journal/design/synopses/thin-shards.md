# Thin shards: early answers for joins on any id

## The problem

Slices needed shards by the query's id, and a table has one key. So click rates, win rates and deduplication by `auction_id` had no early answer. With 192 chunks of
four linked logs, the bids had no room for whole shards at all, and those of the impressions lacked the price and the campaign.

## Options

| Option | Why it lost |
| --- | --- |
| A slice cut from the files | It reads every row. See [early-joins.md](../estimates/early-joins.md). |
| The stored row sample of one side, joined to all of the other | By calculation it gives ±3.6% at best for a click rate by country, and it cannot deduplicate. It was not built. |
| Whole shards for each id | The first key's already fill the budget. |
| Row counts in 2²⁰ ranges of the hash, for the most that a key has | At 3 billion rows a range has 3,000, where the truth is 3. The bounds of a join multiply two of these. |

*Thin shards* are the first few shards of a much finer dealing. So they are dealt, merged, repaired and purged by the code that does that for whole ones. Their own facts say nothing of the keys that
they lack, so a *census* deals the key in full and keeps only the maxima.

## What went wrong, in order

Each line is one run at ±10%, on eight workers of a busy machine.

| Design | What it showed | The change |
| --- | --- | --- |
| An eighth of the keys | Thin shards took 21% of the table's bytes from the whole ones. No query needed over a sixteenth. | A sixteenth, which takes 13%. |
| Only large tables get them | The clicks were too few, so nothing bounded an auction's matches. | A small table gets them if its partner is large. |
| The census gives one number | The click rate's bounds were 23 times too wide. One auction had been delivered very many times, yet too few for a sample to see. | The census names outsize keys. The rate was then ready in 0.39 s, and exact in 3.4. |
| Null and heavy rows lie among the sample | A join needs a heavy key's rows in the other table too, where it is light and most likely not stored. | They have a generation of their own, and tables share their lists. To leave such a key unread would have cost about 5% of width, by calculation. |
| The census counts only rows | Spend without repeats was 2.3 times too wide, as a key was allowed three rows of the highest price. | It also adds up three measures. That query was ready in 0.42 s, and exact in 3.2. |
| A series' key was traced to its stored column | `max(t) - min(t)` became `t - t`, which has one value. Reading the rule found this. | A key is traced only while it has one column. |

## A slice runs as one fragment

The usual cut gave a funnel's totals ten fragments, six deep, though all go by one key. `cut_by_key` gives the scans, one fragment and a sum. Together with skipping the pass for spread
rows, that took a funnel from 82 tasks to 46, and retention from 66 tasks and 2.6 s of CPU to 18 and 1.5. It cannot split a key, so the usual cut stays where many heavy rows must be read.

## The 30 queries

At first, seven were ready in a third of their exact time, where the aim was 12. All 30 exact answers were right, and 386 of 388 ready bounds held.

| Queries | Route | Ready and exact, s; or what blocks it |
| --- | --- | --- |
| Funnel; overlap; rolling reach | Counts of users | 0.55, 4.8; 0.35, 3.0; 0.23, 1.1 |
| Spend without repeats, in two forms; bid density | By the auction | 0.53, 4.6; 0.42, 3.2; 0.71, 28 |
| Click rate by device | A join by the auction | 0.40, 3.4 |
| Retention for listed ages; sessions, duplicates, orphans and reconciliation by day | Series | Late rows make two tiny first days, and every row of a series is a headline row. With `age <= 7`, retention is no series: 0.71, 7.7. |
| Clicked spend; win rate with surplus | A join by the auction | The dearest auction is too large a part of the smallest headline group. The win rate without the surplus is ready in 0.41 s. |
| Gap between the top bids | By the auction | One headline value is null, which no sample can show. |
| Device switches; frequency histogram; cap violations | By the user, with heavy keys first | By calculation, the largest light user outweighs the smallest headline group's sample. |
| Five of attribution and organic sales; one campaign's day | None would do | Values have a Pareto tail, groups have a few thousand rows, or an inner grouping is by a second id. |
| Two joins of totals | Rollups | They are exact in under 0.2 s. |
| Daily delivery; opt-outs; reach and frequency; spend without bots | One table's samples | 0.59, 1.2; 0.72, 0.72; 5.9, 5.9; 2.4, 4.1 |

## Small ends of a series, and aggregates that are empty

Late rows gave every daily series two first days of 1,700 and 10,600 rows, beside 5 million. Every row of a series must be within the target, and no slice can do that for those.

| Option | Outcome |
| --- | --- |
| Leave tiny rows out of the headline. | Not built. It changes what ready promises. |
| Count in full every key that has a row in those days. | Not built. It reads every row's key. And the users who have a late row are the busiest, so they have a large part of all the rows. |
| Run the query's totals again for just those days, where a filter on the day reaches a scan. | Chosen. The summaries then leave 29 of the 192 chunks. |

After a slice, the *core* is the span from the first to the last period that has half the usual rows. The job tries its estimate as if there were no others. If that is ready, or a further wave
should make it so, the other periods are counted beside that wave. The sample chooses the core, yet that brings no luck: every row is shown either way, and a row that is counted in full cannot miss.
The estimator needed no new idea, as a group that no unread row can join was already closed. The first try was always too dear, since pruning cannot tell that `ts::DATE IS NULL` needs a null `ts`.

It does not serve sessions, cohorts or a deduplication by `row_number`, where a day's rows depend on other days'.

Three smaller rules came with it:

- `count(*) - count(DISTINCT id)` ran as one stage, which takes the two counts from unrelated samples. It was 567 times too wide. It now runs on slices, where the two errors cancel.
- An aggregate is known to be empty where the group's keys prove it: under a `FILTER` or `CASE` on them, or for the second of a list in the groups that have one row.
- A forecast takes the unluckiest of many variances to last. For the repeats by day, it asked for more ranges than are stored in two runs of five, though all that are stored do. A job now reads
  them all if it is forecast to need up to 1.75 times as many.

| On six workers of a busy machine, at ±10% | Ready, s | Exact, s |
| --- | --- | --- |
| Repeats by day | 1.1 | 8.2 |
| Gap between the top bids | 0.7 | 4.6 |
| Click rate and mean price by day, which is not among the 30 | 1.0 | 3.6 |
| Spend by day without repeats, likewise | 0.6 | 5.0 |

None of the four was early before. Their cases in the `auctions` suite were ready on all of 200 seeds, and held 96.3 to 99.7% of their bounds. Those of series count the exact rows too.
With 200 further seeds, every case of `auctions` and `journeys` held, the lowest at 95.3%. A daily sum with rare large spenders is rightly never ready.

Reach and frequency was late for another reason. Half its chunks came from shards and half from files, and it waited a second for the shards before it read any sample. A distinct count gains nothing
from that wait. It is now ready in 0.7 s of 4.6, and was in 1.7 of 5.9.

### Why the others are not ready in a third of their time

In one run on a quiet machine with 16 workers, 11 of the 30 were, so the aim of 12 is missed. All 30 were right, and 441 of 451 ready bounds held. The opt-outs were among the 11 there, but are
borderline. This table is from six workers of a busy machine.

| Queries | What blocks it |
| --- | --- |
| Retention for listed ages; sessions by day | The tiny first days depend on other days' rows, so a filter cannot single them out. Nor can a slice show which pairs of cohort and age are absent. |
| Orphans and reconciliation by day | A day has about 2,900 orphans, and the stored sixteenth has 180. By calculation that gives ±15%. |
| Clicked spend; win rate with surplus | The dearest auction, times its matches. At a thirty-second of the keys they were 7.6 and 95 times too wide. |
| Device switches; frequency histogram; cap violations | They need the heavy users' rows, with columns that only thin shards have, and those rows are too many to keep there. |
| Last touch; first touch | An inner step goes by the conversion, and the join by the user. |
| Last click, in two forms; organic sales | Values have a Pareto tail, and too few of the small tables' rows are in shards. |
| One campaign's day | An hour has too few clicks. |
| Two joins of totals | Rollups make them exact in 0.3 s. |
| Daily delivery | It is ready in 0.47 s of 1.03. Its tiny days need about 30 files, after two rounds of samples. |
| Opt-outs | The deepest samples leave it 1.17 times too wide, and it is exact in 0.5 s. |
| Spend without bots | It is ready in 2.1 s of 3.7, as a first stage counts every user. To apply its `HAVING` in each shard would give about 1.2 of 2.8, by calculation, and was not built. |

## How often the bounds hold

[The calibration page](../../../docs/reference/calibration.md) has the suites that are built to fool a sample. On the 192 chunks, 200 seeds of each query ran on a real cluster, and all were ready early.
Bounds held in 100% of the cells for the funnel and for overlap, 98.6% for spend without repeats, and 97.3% for the click rate. Those seeds are far from independent, as all draw
from the one stored part, and the first two queries read all of it.

## What it costs

- A slice that cannot make its job ready adds 0.3 to 0.6 s. Nothing tells beforehand how small the headline groups are.
- The exact run reads the slice again, which is usually 3% of its rows. To keep that work, a slice would need exact partial states in place of totals by batch, and every exact scan a filter by hash.
- Aggregates of aggregates run as fragments if only those can be early. Spend without repeats was exact in 2.0 s as one stage, and is in 3.2 now.
- Jobs share the stored keys, and prefer those of the fast holders, so they share much of their error. The calibration suite draws another part for each seed.

## On 100 machines

With 2,000 chunks of impressions, the funnel, retention and the click rate were ready at ±2% in 0.8 to 1.8 s. The funnel and the click rate were exact in 79 and 54 s. Retention's exact run
failed: the zero id had 7 GB of rows on the join's unfiltered side, though the other side excludes it. Such a filter now crosses the join, and
[a hot key is aggregated in shares](../sql/exchange-scheduling.md#a-hot-key-under-an-aggregation-by-that-key).

## A purge missed the shared lists

Sharing large keys put 32 bits of an id's hash into other tables' entries and synopses, which a purge did not touch. Listing the design's limits found it. A purge now takes every such key that no table
still has as its own, as it does with rollups that quote a purged job.
