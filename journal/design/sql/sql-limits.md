# Proving what one unseen row could add

**Problem.** An early bound must allow for τ, the most that one sampled row of an unscanned chunk
could add. A τ that is too small gives bounds that miss, and one that is too large blocks readiness.

## Range alone, or range over weight

Interval arithmetic on a chunk's minima and maxima bounds the argument x. But a row is sampled in
proportion to its weight w, so what matters is x / w, and large rows are the heavy ones. Each span
therefore carries a bound on x / w beside the bound on x, and each condition raises the least w of
the rows that pass it. In a product the weight cancels one factor, whichever gains more.

The bound for the median chunk, on 64 chunks of 100,000 reference rows. The first column is the same
code given no weights.

| Aggregate | From the range alone | Over the weight |
| --- | --- | --- |
| `sum(price_micros)` | 253,100 | 1,373 |
| `sum(conversion_value)` | 270.3 | 0.0151 |
| `sum(price_micros * bid_cpm)` | 137,500,000 | 706,400 |
| `sum(CASE WHEN clicked THEN 1 ELSE 0 END)` | 1 | 0.0030 |
| `count(*)` where `bid_cpm > 1500` | 1 | 0.0041 |

## NumPy for numbers, DuckDB for comparisons

Spans are NumPy arrays by chunk. Comparing strings, times in a zone, or integers past 2^53 in NumPy
would mean copying DuckDB's casts, so each condition on one column goes to DuckDB instead, all in one
query, and is tried on the column's listed values or its two ends. I did not build the two pure
alternatives. That query is the main cost: over the 16 reference queries,

| Chunks | With no such condition | With one to three |
| --- | --- | --- |
| 512 | 0.8 to 1.3 ms | 2.5 to 4.2 ms |
| 20,000 | 1.4 to 3.3 ms | 4.4 to 25 ms |

on one core of a busy AMD EPYC, with the 64 summaries repeated. Two queries miss the aim of 3 ms at
512 chunks. Passing the summaries to DuckDB costs 1.1 ms before it does anything. It pays: listed
values prune 36 of the 64 chunks for `advertiser_id = 140`, where footers prune none.

## NaN

NaN sorts above every number, so a column that may hold one simply has no upper end, and no separate
flag is carried. Footers never rule NaN out. A sum of floats on a table with no samples yet is
therefore open above, and `bid_cpm > 1500` prunes no chunk from footers but 62 of 64 from summaries.
Assuming no NaN would give useful bounds there, and a ready estimate that ends as NaN. I kept the
open bound; `isfinite(x)` in the query closes it.

## Evidence that it is sound

`tests/sql/test_random.py` checks every row of a messy table against its chunk's limits, for random
arguments and filters, with full summaries, with statistics removed at random, and with footers.
200 tables of 150 queries each found no row outside its limits. One of those tables, with five of its
eight chunks empty, fell short of the test's floor on how many limits must be finite.

Of nine faults planted in the code, the default four tables caught eight. The ninth removed the
allowance for local times that the clocks skip, which the data never met; it now has its own test.
