# Tighter bounds, and where no more can be had

## The problem

Some common shapes had bounds 5 to 40 times wider than their sample allowed. Rows needed go as the
square of that, so they read the deepest sample, or scanned, for nothing.

## Each change by itself

The width of the first row's last column at the shallowest depth, 100,000 rows, on the reference
table of 512 chunks with one sample seed. Each query is touched by just the change in its row. The
last column is the depth at which it was ready; each depth reads 3.7 times the one before.

| Change | Query | Before | After | Depth |
| --- | --- | --- | --- | --- |
| Slopes survive a guard in each group where it cannot trip | A rate through `nullif`, top 3 publishers | 7.8% | 0.24% | 3 → 2 |
| | Spend over `nullif` of wins, the same | 9.3% | 5.3% | 4 → 3 |
| A window's total is its own row's and an independent rest | Share of spend by `OVER ()` | 2.9% | 0.34% | 1 → 0 |
| A value from another row is independent | Day over day | 20% | 15% | 4 → 4 |
| A frame of so many rows is a total, if none is missing | Seven-day count | 6.9% | 2.5% | 2 → 2 |
| Fanout is counted after the comparison's cast | 800 advertisers, keyed by text | 109% | 2.6% | scans → 1 |
| Fanout of a range is its greatest overlap | 50 latency bands | 17% | 2.2% | 4 → 1 |
| Known totals | Count of 92% of the rows | 1.28% | 0.32% | 0 → 0 |
| | Spend of the same | 1.48% | 0.44% | 0 → 0 |
| | Spend by day without fraud | 11% | 3.9% | 3 → 3 |
| τ of a square is over uncertain rows only | Deviation of conversion values | 1.32% | 1.15% | 0 → 0 |
| A row moves a mean or variance by its distance from the mean | Deviation of latency | 1.13% | 1.08% | 0 → 0 |

The two joins are now as wide as the same sum with no join. The calibration's "deviation of a steady
level" shows the last change best: 365% before and 15% after, at 2,000 sampled rows.

**Wrong guess.** A standard deviation had been reported at 93%, and I took the cause to be τ of a
square, where the weight cancels only one factor. On the reference table no column was that wide, and
curing it gained an eighth. The wide case is a mean far from zero: τ of the squares, the sum and the
count were added, though in any real row they cancel. Curing only the variance left it at 99%,
because the square of the mean's own error, which had the same fault, is part of it.

## Known totals

The part and the rest are estimated from different rows, so they are independent. Mixing them by
inverse variance is the regression estimator, and is a signed total, which the gamma limits already
handle. On paper it beats switching to the complement by 4% at a 92% share and by 29% at a half.

The weight comes from the same sample as the estimate. `experiments/estimates/known_total_coverage.py` tries
5 to 100,000 sampled rows and shares from 0.1 to 0.999, a million times each: 95.0 to 99.2% covered.

It costs a second pass over the sample with no filter: 6.8 ms became 13.6 at the shallowest depth. So
it is tried only there, and kept for deeper reads if some row gives it a fifth of the weight. It is
not tried where the least headline row must be a small part of the whole, as in a top 10. Terms that
meet in an expression are left alone: they would need the rests' covariances, and calibrating one
side of a ratio undoes the cancelling that makes it narrow.

## What limits queries with an unforeseen constant

`experiments/estimates/bound_headroom.py` compares the bounds with plain normal limits, which do not hold but
cannot be beaten. This is the same comparison on the reference table, for the 82 of 500 drill-downs
that have a threshold, a cap or a quantile, and no distinct count or extreme.

| At the deepest depth, 2% of the bytes | Queries | Normal limits would be |
| --- | --- | --- |
| Ready | 18 | |
| Under 3 times too wide | 16 | 0 to 11% narrower, but for one quantile at 31% |
| Wider | 48 | Still over 3 times too wide, in every one |

So what limits them is the number of sampled rows, not the method. `latency_ms > 116` keeps 1% of the
rows, and a second condition leaves a few thousand in the sample. Of 30 others played to the end, 10
were over 4 times too wide, and 9 of those scanned 96% or more of their chunks, as such rows lie
evenly in all. Their time to ready is the time of a scan.

Not built: adding the ranking sample to the estimate when no scan has been steered by it. That is 11%
narrower, and would have saved the scans of 5 of the 82.
