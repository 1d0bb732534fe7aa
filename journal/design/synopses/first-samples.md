# The first samples of a new table

## The problem

Jobs that are not ready outrank the build that would make them ready. In 0.5.0 one analyst delayed the first early answer from 52 s to 194 s. A running job never
took up new samples, and until they came a query of one day read every large file.

## Who waits for whom

| Option | Why not |
| --- | --- |
| Give the first pass 80% of each worker | A new table's first job takes five times as long, and so do all other tables' jobs while 40 TB are sampled. |
| A floor of 50% for exact work | 124 s |
| **Hold only the scans that await these samples, once they have had their allowance** | |

The allowance is a fifth of the time that the worker expects to spend on the pass, and 4% of what it has spent. It comes at once, so a first job that is short
is not slowed. One that is longer is ready when the samples are, at about 1.25 times their time alone, which can be later than its own scan would have ended. A
cluster that `foresum query` starts has one user who wants this one answer, so its allowance is the whole pass. Jobs that no sample could make ready are not held.

## Moving a job

When a table's synopsis changes, its owner asks the planner of each job that is not ready what it has left. One with over a third left, which the new samples
cover, starts again from its last snapshot. It keeps its version of the table. If that has grown meanwhile, the samples and summaries are carried back to it.
Its earlier snapshots can still be verified if it had no synopsis at all.

## Times first

An add already reads a file on a disk whole, for its sums. It now also decodes the first two dates or timestamps, and holds them to their statistics. No new
state is kept: every such file of this edition has been through it. Objects are not read at an add, so a query of one day in S3 still reads them all until
they are sampled.

## What it came to

One run each on a busy machine, with four throttled workers and 1.85 GB. Runs of one commit differed by 10 s.

| From `add_table` to the first early answer | Seconds |
| --- | --- |
| Alone, before these changes | 57 |
| Alone | 60 to 70 |
| With an analyst, the allowance spent only while the build has work on that worker | 88 |
| With an analyst, the allowance running down on all workers together | 80 |

The analyst's delay falls on the pilot and the trial. A worker's first chore is slow, which probably makes its allowance too large.

The pass itself is no faster. A chunk takes twice as long as DuckDB takes to decode it, as before. Compiled ends of texts saved time, and the scan for JSON
numbers took about as much. Of 460 ms, decoding is 200, the summaries 120, the witness 60, and decoding nested columns again for their proof 50. Half the time
would need a faster decoder of nested columns. Sharing that proof, and the ends that both the summaries and the witness find, might save a fifth.

## The floor

| | Floor | Taken |
| --- | --- | --- |
| That table, on 2.05 cores | 22 s to decode, at 222 ms a file | 56 s. Half of 0.5.0's time would leave 4 s for all else. |
| 20 files a worker, on [130 machines](../../measurements/sharded-rollups-and-relays.md) | 18.7 s to read at the classes' rates | 49 s: the pilot 4.7, the reading 24.2, drawing 6.4, the ranking packs 6.4, the others 6.0 |

At scale the reading is within a third of its floor, and its profile is flat. The loss is in the steps around it. Two were changed:

- Candidates are weighed in pieces of 16 MB, and not a row group at a time. A file's draw went from 42 ms to 34 on a busy machine.
- A pack's writer asked 12 sources at once, whatever they held, and a shallow pack has every worker for a source. It now asks up to 32. That was not measured.

To write both samples' packs together should save about 4 s. It would set the estimating rate from the trial's small packs, at some cost in rows for as long as the samples last, and was not built. The aim of 30 s is out of reach of these.
