# Ranking chunks, and choosing the depth

## The problem

A concentrated query is ready once the chunks that hold most of its variance are scanned. The order
may not use the sample that estimates, and the ranking sample is a quarter of the rows. For one
advertiser's spend on tv, the first version needed 167 of 512 chunks. An oracle that knew each
chunk's true variance needed 46. Most chunks had no matching row in the ranking sample, so past the
first few dozen the order was blind. It also predicted that 17 would do, since the chunks left were
those where the ranking sample had happened to see nothing.

## What was tried

In one process, on the reference table with sample seed 1, chunks scanned until ±2%. In brackets,
the number predicted before the first scan.

| Filter | Rows seen alone | With neighbours | With each condition | Random order |
| --- | --- | --- | --- | --- |
| advertiser 140 | 3 (2) | 3 (2) | 3 (2) | 48 |
| advertiser 12, tv, ctv | 167 (17) | 167 (129) | **42 (38)** | 392 |
| advertiser 5, tv, ctv | 10 (8) | 10 (19) | 10 (9) | 258 |
| count of advertiser 33 in DE | 33 (23) | 33 (25) | 32 (24) | 44 |

- **Neighbours:** a chunk's variance is shrunk towards that of the four files on either side. The
  guess was that campaigns run in stretches of time, so this would find them. It changed no count.
  It stays, for filters of one condition and for grouped queries, because it mends the prediction,
  and the planner chooses the lane by that.
- **Each condition:** the ranking sample is also read with the filter's conditions taken one at a
  time. Their product is a first guess for every chunk, which the rows that pass them all then
  correct. This matches the oracle. Counting the guess as 1, 3 or 10 rows gave 43, 42 and 42.

Variance is removed greedily by gain over bytes. τ is a maximum, so a few levels of it are tried,
each with all chunks above it first, and the cheapest predicted plan wins.

## The four concentrated queries

In one process, one chunk at a time. Random order is three job seeds.

| Query | Sample seed 1 | Random | Sample seed 2 | Random |
| --- | --- | --- | --- | --- |
| one advertiser | 3 | 48, 32, 43 | 3 | 48, 27, 43 |
| advertiser on tv | 42 | 392, 501, 362 | 52 | 392, 501, 342 |
| fraud spend | 0 | 0 | 0 | 0 |
| premium auctions | 0 | 0 | 0 | 0 |

Two of the four are ready from the samples alone, in any order, so their ratio to random order is
not defined. On the two that need scans, ranking takes 7.5 to 14 times fewer chunks than the median
random order. Counting the other two as a ratio of 1 gives a geometric mean of 3.2 to 3.4.

## Depth

The first read is the shallowest. Its width predicts the depth that will do, and the job jumps
there. Seven of the eight broad queries are ready after two reads and the eighth after one; none
reads the ranking sample. The prediction leaves out the widening for rows in doubt, which mostly
lifts with depth: with it, the top publishers went to the deepest depth and came out 3 times
narrower than asked.

Keeping moments by chunk lets the planner estimate again after each scan with no new read, but costs
the worker 30 to 60% more (1.2 million rows: 37 ms against 29 ungrouped, 57 against 36 by country).
So it is asked for only when scans are expected. Leaving out the negative side of sums that the
summaries prove unsigned, with one division a row, took the same read from 51 ms to 29.

With 20,480 chunks (the reference table's summaries and moments, tiled 40 times) an estimate took
6 ms, and a ranking 21 ms the first time and 9 ms after. With 512 they take 3 to 6 ms and 1 ms. The
aim for an estimate was 2 to 4 ms. About half of it is the one DuckDB call that evaluates the outputs.
