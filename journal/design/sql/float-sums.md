# Sums are kept as int64 limbs

## Problem

A float sum must have the same bits whatever the batching, order and placement of its chunks, and
integer and decimal sums must never wrap. Arrow's int64 sum wraps, and DuckDB's 128-bit sum needs a
DuckDB call, about 2 ms, for each merge in the planner.

## Across chunks

`experiments/sql/float_sums.py` adds 200 chunks of 20,000 groups in five orders. "Refunds" has two
chunks that are 10^20 times larger than the rest and cancel.

| Way | ns a value | Groups whose bits vary: prices | refunds |
| --- | --- | --- | --- |
| plain doubles | 0.5 | 99.9% | 100% |
| a double and its error | 2.2 | 0% | 96.5% |
| keep every value, then `math.fsum` | 86 | 0% | 0% |
| **limbs** | 13 | 0% | 0% |

Two doubles look sufficient on ordinary data, which is what makes them dangerous. Lists grow with
the chunks. Limbs are a fixed-point number cut into 32-bit places, with a column only for the
places that a run's values touch: 3 for prices and 5 for refunds. They round correctly once, at the
end.

Integers and decimals use the same columns, nearly always just one. So every merge is a plain int64
sum, checked beforehand not to overflow, and needs no DuckDB call: 0.3 ms for two small runs and 3
to 5 ms for 256. A sum that passes 38 digits between chunks and comes back is also right.

## Inside a chunk

At first DuckDB's compensated `fsum` added a chunk's rows, in a query for each chunk. Its bits depend
on the grouping, so no rollup, kernel or shared scan could have given the same. A sum is now exact from
the first row. The kernel adds each double's bits to three limbs. For DuckDB a double is cut into three
integers of 62 bits, and any value outside 2^-72 to 2^62 is listed and added afterwards.

| A sum by four labels, on a busy machine | ns a row |
| --- | --- |
| `fsum` | 15 |
| DuckDB, exact | 37 |
| kernel, exact | 12 |

So a float sum that the kernel does not take, as under a join, costs 22 ns a row more than it did.

## Variance

A state has the exact sum of the values and of their squares, and the textbook formula is evaluated in
whole numbers. At first each chunk gave a rounded mean and variance, so the bits depended on which rows
were added together, and neither the kernel nor the layout could serve one: see `finishing.md`. A wrong
guess of that time: taking the mean as sum ÷ count, which gave equal values a variance of 1.6e-27.

## Limits

A sum that passes 128 bits inside one scan query is an error, as it is in DuckDB.
