# Which columns weight the samples

**Problem.** Every column that gets a scale adds up to 1 to the mean weight, and so takes rows from
all other columns. Five of the ad log's twelve number and boolean columns are identifiers, which
nobody sums.

**Measured** with `experiments/estimates/sample_weights.py` on 16 chunks of 64 MB: the 95% error, in percent,
of a sample at the rate for 100,000 rows, from true variances.

| Weights | Mean weight | Spend | Conversion value | Clicks | Auctions on tv | Auctions |
| --- | --- | --- | --- | --- | --- | --- |
| uniform | 1.00 | 3.60 | 162.80 | 11.88 | 2.77 | 0.62 |
| every number and boolean column | 6.61 | 1.46 | 0.11 | 1.33 | 4.63 | 1.03 |
| skewed amounts only | 5.64 | 1.36 | 0.00 | 1.19 | 5.26 | 1.18 |
| and rare text values (chosen) | 5.73 | 1.37 | 0.01 | 1.21 | 3.91 | 1.16 |

**Choice.** Skewed amounts, and rare text. Leaving out identifiers needs about 13% fewer rows for
spend. Boosting rare text costs 2% of the mean weight, and needs 45% fewer rows for a count of a 5%
value.

**Wrong guess.** I took weight on identifiers to be pure waste. It is not: it is close to uniform
weight, so plain counts got worse without it (1.03 to 1.18). We keep the trade, because sums by
group are the queries that need deep layers.

Identifiers are told by name, since `publisher_id` is distributed just like a price. A wrong guess
costs width and never coverage, because bounds use the weights that were really applied.

**Means come from a full first pass.** Taking them from a few chunks would save one decode. But fraud
is 0.04% of a quiet chunk and 20% of an attacked one, so a pilot that missed the attacks would give
fraud rows most of the budget. That was reasoned from the generator, not built.

**Weights are rounded up to four significant bits** before the inclusion test, so that what is stored
is exactly what was used. They took 0.6 bytes a row in a pack of 120,399 rows.

## When weights go stale

A refresh drew new chunks at the old weights for good. After a window had slid past all its first
files, a measure that began later had no weight, and bounds many times wider than on a new table.

| Option | Why not |
| --- | --- |
| A recipe for each chunk | Every bound, pack and rate assumes one recipe. Old chunks would still serve a new rare value badly. |
| Sample afresh whenever fresh weights differ | One misspelt value in a new file would draw the whole table, at every refresh. |
| Afresh once some rows would get twice their chance, and a fifth of the chunks have changed (chosen) | |

Twice the chance is 1.4 times the width. The fifth caps the cost at five draws for each changed
chunk, and only while the table drifts. Both were set by this arithmetic, not by a sweep.
