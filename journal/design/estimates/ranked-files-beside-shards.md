# Ranked files beside shards

## The problem

In 0.5.0 a job whose columns were in the shards was never ranked, so more synopses could make it later. The catalog prices a read of shards by its rows,
and cannot know what a regex or a JSON path costs. It put one such read at 0.3 s, and that took 8.

## What was built

- A job on *long texts* reads the samples first. Those are texts that seldom repeat and take 4 bytes a row or more.
- The last read of samples gives the CPU of a row. That is added to the price of files and, for long texts or a plan that the loop leaves to DuckDB, to that of shards.
  It is not added for other plans, as DuckDB takes 50 times what the loop does.
- If the shards cost over an eighth of a scan, the job is ranked. It leaves them if the files that it needs cost less. If those cost over 40% of the shards, a wave comes first.
- Once it is ready, or has spent the shards' price in vain, it goes back to them if they cost clearly less than the files that are left. It then counts those few chunks again.
- A segment's dictionary is read whole. So a job on long texts that prunes over half of its chunks reads the files.

Shares of the cost to exact at ±14%, on 33 million rows and four throttled workers of a busy machine. Each ran once.

| Query | Samples alone | With shards, before | Now |
| --- | --- | --- | --- |
| The deviation of Firefox's latency | 9% | 100% | 9% |
| Errors by type | 67% | 100% | 67% |
| Bots by day | 77% | 48% | 50% |
| A short campaign by slot, seconds to exact | 0.9 | 3.3 | 0.3 |

## What lost

- **Take the scanned chunks out of the shards' read.** It would save counting them twice. But held runs are named by the read as it began, so the next owner
  could adopt runs that lack those chunks.
- **Measure the shards by a trial.** It is exact, but costs 3% of a small table's job where the samples cost 0.4%, and it comes too late to say whether to rank.
