# Does ranking pay on a real cluster?

## The aim

On the four concentrated queries, with 512 chunks and four throttled workers: ready after at most
10% of the chunks as a geometric mean, and after 4 times fewer than in random order.
[ranking.md](ranking.md) has how the order is made, and its counts in one process.

## What was measured

`python -m benchmarks.latency.ranking DATA PICTURE 3`, as it was in 0.1.0. Each seed builds its own samples and has its own
random order. Chunks scanned at ready, for seeds 1, 2 and 3, and the median seconds:

| Query | Significance | Random | Times fewer | Seconds, significance / random |
| --- | --- | --- | --- | --- |
| one advertiser | 4, 4, 4 | 56, 58, 25 | 10.8 | 0.26 / 0.65 |
| advertiser on tv | 46, 58, 50 | 340, 441, 338 | 7.2 | 0.89 / 3.73 |
| fraud spend | 0, 0, 0 | 0, 0, 0 | none | 0.33 / 0.17 |
| premium auctions | 0, 0, 0 | 0, 0, 0 | none | 0.15 / 0.16 |

Two of the four are ready from the samples alone, so their order does not matter. A zero has no
geometric mean, so there are two ways to count:

| | Significance | Share of the table | Random | Times fewer |
| --- | --- | --- | --- | --- |
| All four, with none taken as one | 3.8 | 0.7% | 11.3 | **3.0** |
| The two that need scans | 14.3 | 2.8% | 127 | 8.8 |

The 10% is met either way. **The 4 times is missed over all four.** It would take 16 times on the
other two. An oracle that knew every chunk's variance needed 46 chunks for the tv query, which is 8
times fewer, and one chunk at a time the other needs 3, which is 14 times. So no order reaches it.
Weaker samples would, by making the other two queries slower.

## What it costs

- The cluster scans a little more than one process does (4 for 3, and 46 for 42), because chunks are
  in flight when the answer becomes ready. The sweep needs them anyway.
- Fraud spend is slower in significance order. Its shallow bounds are so wide that the ranking sample
  is read together with the deepest layer, which then turns out to be enough. I infer this from the
  rule and did not trace it.
- The gain in time, 2.5 and 4.2 times, is less than the gain in chunks. Both orders first spend about
  0.2 s on the samples.

## On drill-downs

Rollups answer queries like these four, so the benchmark now takes the drill-downs that they leave.
[earlier-benchmarks.md](../../measurements/earlier-benchmarks.md#ranking) has the figures: 1.25 times fewer chunks, far from
the 8.8 above. Those two queries were one total each, with its value in a few chunks. Most of the jobs
that are left have many small groups or a filter that is even over the chunks, and need every chunk in
any order. Ranking stays, as it was better than random order for 18 of 72 jobs and worse for one.
