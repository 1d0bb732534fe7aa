# Paying for the winner's curse only where rows are in doubt

## The problem

Rows that make a `LIMIT`, a `HAVING` or the headline are the ones whose estimates ran high. The
known cures were to choose rows by the ranking sample, which a broad query should never have to
read, or to widen all k rows of G to a miss rate of α·k/G.

## What research changed

The abstracts of [Locally Simultaneous Inference](https://arxiv.org/abs/2212.09009) and
[A Flexible Defense Against the Winner's Curse](https://arxiv.org/abs/2411.18569) make one point: a
correction need only count the candidates that could plausibly have won. We use a simple rule in
that spirit, not their procedures, and it has no proof of its own. Bounds at α/G find the rows in
doubt and their rivals. Only those rows are widened, to α × in doubt / (in doubt + rivals).

## What was tried

`python -m experiments.estimates.winners_curse`: a top 10 whose last row has 10,000 hits, 1,000 trials. Each
cell gives the coverage of all rows, that of the tenth row, and the widest bound.

| Groups | No correction | α·k/G | Rivals only |
| --- | --- | --- | --- |
| 1,000 equal | **0.0%**, 0.0%, 1.96% | 97.8%, 100%, 3.49% | 97.8%, 100%, 3.49% |
| 9 clear, then 1,000 equal | **85.3%**, 0.0%, 1.95% | 98.0%, **79.8%**, 3.47% | 95.0%, 97.1%, 4.05% |
| 20,000 by Zipf | 94.9%, 93.6%, 1.98% | 100%, 100%, 4.28% | 95.0%, 95.0%, 1.98% |

Rivals only wins twice. On the usual skewed table it is 2.2 times narrower, which is 4.7 times fewer
sample rows. And α·k/G holds only on average over the rows: the one contested row covered 80%.

## What follows from the same screening

- The rivals are the snapshot's `contenders`, and the widened rows its `in_doubt`.
- Once no unseen group can be a rival, deeper reads are kept to the rows shown and their rivals. For
  the top 10 publishers the estimate then takes 5 ms at the deepest depth, against 21 ms for all
  groups at the shallowest.
- Being seen at all is a selection too. A grouped total's lower bound sets one sampled unit aside.
- An unseen group is one more row of every array, with no hits, so it gets bounds for any expression.
  A test showed it being mistaken for a row of the `OFFSET`, which let `ORDER BY n LIMIT 1` be ready
  with the wrong group. An ascending `LIMIT` now waits until the summaries or the scan rule it out.

## Picks that the first rule missed

Checks from outside found four more ways of being picked, and their siblings followed.

| Pick | Covered before | Cure |
| --- | --- | --- |
| A window total whose frame holds little but the row that was found | 7% | Set one unit aside, as for the group's own total. |
| `greatest` of 24 like counts; `least`; a sum of comparisons near their lines | 70% | Share the miss rate among an expression's picks. The true greatest is one operand, so only its low end pays. |
| The first 100 rows of a long `LIMIT`, and the 10,000 rows of a cut answer | not measured | The same rule as for the headline, by the sort key. |
| An `OFFSET`, or a `LIMIT` on keys | wrong rows shown as sure | Bound each row's place from both sides, counting groups that may be unseen. |

Charging `greatest` only for the operands that could win, as rows are charged, was considered and not
built. It needs a third evaluation, and for two operands the plain rule costs 14% on one side.

## The ranker keeps its own shortlist

At first the ranking sample was read for the estimating sample's shortlist, and was kept apart by
group only if that sample had met few groups. Both let it steer which chunks were scanned, which the
bounds assume it never does. No miss was traced to it, but nothing ruled one out either.

Now a grouped query that needs a ranking first reads a shallow depth of the ranking sample, and
settles both questions from that. Chunks are always ranked as if at the deepest depth. A test pairs
one ranking sample with three estimating samples, and asks for the same reads and the same order;
its `LIMIT` cases fail on the old code. The estimating sample still decides *whether* to rank.

Chunks scanned until ±0.5% on the reference table, sample seed 1, 2% of the chunks between looks:

| Query | Borrowed list | Own, shallowest depth, all rivals or none | Own, next depth, as many as fit |
| --- | --- | --- | --- |
| top 10 publishers | 42 | 42 | 42 |
| top 5 advertisers in one country | 81 | 81 | 81 |
| top 3 publishers of one advertiser | 156 | 171 | 171 |
| top 30 advertisers | 148 | **344** | 148 |

The last column is what runs. It costs one more small read, and only where scans follow. At ±2% the
top publishers are ready from the same two reads as before, and never touch the ranking sample.
