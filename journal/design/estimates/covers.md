# What a rollup is worth to a job that it cannot answer

## The problem

Rollups answer about two thirds of the drill-downs. Most of the rest have a condition or a measure
that no rollup has, beside others that one does. The design expected three gains from reading that
part by chunk, as a *cover*: pruning; better ranks and limits; and a known total to calibrate against.

## What was measured

`python -m experiments.estimates.cover_gains`, on the 512-chunk ad log with one seed of samples, and 14 rollups
chosen for 600 other jobs. Each job is played in one process until it is ready at ±2%. No excerpts
were built, so a distinct count needs all its chunks, and jobs with a maximum are left out.

- **Traffic:** the first 440 jobs of another seed. Rollups leave 116, and 48 of those get a cover.
- **One id:** 68 of the traffic's jobs on one advertiser or campaign, with `bid_cpm > 5` added.
- **Totals:** 24 jobs with no keys, each on one advertiser's fortnight, with the same condition.

For the last two the summaries' lists of ids were removed, as they are where a chunk has over 512.
Each cell is the share of the chunks that were scanned at ready, of those that the summaries leave,
and then the geometric mean of their number, with none taken as one. Every row after the first prunes.

| Use | Traffic, 6,304 chunks | One id, 11,729 | Totals, 5,760 |
| --- | --- | --- | --- |
| No cover | 79.4%, 48.5 | 81.5%, 81.2 | 45.3%, 47.6 |
| Prune | 79.4%, 48.5 | 36.3%, 11.8 | 30.6%, 36.8 |
| Limit what unseen rows can add | 79.4%, 48.5 | 36.3%, 11.8 | not run |
| Rank | 78.2%, 48.3 | 36.2%, 11.8 | 28.7%, 34.5 |
| Calibrate | 78.3%, 45.7 | 35.8%, 11.1 | 30.6%, 36.8 |
| Prune, rank and calibrate | 77.0%, 45.5 | 35.7%, 11.1 | not run |

The widest bound before any scan, where it is finite, is 7% narrower with calibration in the first
two sets, as a geometric mean, and unchanged in the median job. No other use narrows it. A job's
covers take 7 to 18 ms of CPU in the median, and 260 ms at worst.

## What was decided

- **Pruning is kept.** It gains nothing on this table as it is, which was the wrong guess: a chunk has
  under 512 advertisers and campaigns, so the summaries prune by them already, and every publisher is
  in every chunk. Where ids are not listed it is the largest gain by far. It is also the only pruning
  by a lookup. So a cover is read to prune just in those two cases.
- **Calibration is kept.** It helps few jobs, but those by much: two of the traffic went from 48 chunks
  to 12. The rest of the filter must keep most of the total, as `bid_cpm > 5` does of spend. It goes
  through the controls that the summaries' totals use, so it serves no keys or a series, and no ratio.
- **Ranking is kept,** as the counts are in hand. It saves 14 to 37% of the chunks for seven of the
  totals and a little for two, and one needs 15 in place of 12. On the traffic it is two better and two worse. Those
  two gains are on columns that are even over the chunks, so they may owe more to the greater trust in
  the guess than to the cover. That was not tried apart.
- **Limits are left out.** A chunk's count times its largest value never came under the sample's own
  bound, in 116 jobs. τ is what one unseen row can add, and no count lowers that. The patch is in the
  experiment.

## Other options

| Option | Result |
| --- | --- |
| Calibrate every term in every group, where a rollup has the job's keys | The experiment's `ideal`, which allows nothing for unseen rows: 5.7% fewer chunks on 42 of the traffic's jobs, against 2.1% as built. Half of it is one job that filters on a column which is constant in each chunk, and that a rollup with that key answers exactly. It would need totals by group and chunk, and covariances of the rest. Not built. |
| Prune by two listed columns together, or from the rollup with the most conditions | 15 of 6,232 chunks, for reads of up to 215 ms. The smallest rollup is read instead. A cover that is read to calibrate still prunes so: six of the ranking benchmark's 72 jobs name ids that never meet, and need no scan. |
| Count an empty chunk as scanned, from an empty run | No change to the planner, but the chunk would be listed as scanned, and every sample read would go stale. |
| Hand a job's pruned chunks to its next owner | It reads the cover again instead, which needs no new state. |

A chunk that is being scanned when the cover comes is left to finish, or is pruned if it is given
back. A sweep waits for a cover as long as a direct job waits for its rollups.
