# Covariances, and aggregates of a group's values

**Problem.** `corr`, `sum(DISTINCT)`, `mode`, `string_agg` and the `approx_*` functions were refused over a large
table. Each must be exact, with the same bits in every run.

## Covariance

| Option | Its relative error, by analysis, with ε = 2^-53 |
| --- | --- |
| `avg(x * y) - avg(x) * avg(y)` | ε × mean/deviation of each. Two epoch times within an hour lose twelve digits. |
| `(var(x + y) - var(x) - var(y)) / 2` | ε × the ratio of the two deviations. Micros against dollars lose six. |
| Merging DuckDB's own co-moments | Small, but it depends on the order of merging. |
| **Exact sums of x, y, the rounded product and what it lost** | Rounded once. |

The last needs no new state: it is four averages, whose limbs are combined at the end. Samples bound it as they
do a variance. Dekker's product, written out as SQL, made a correlation cost the kernel 390 to 510 ms a chunk of
1.5 million rows. As one compiled loop it costs 160 to 240.

## Sketches

`approx_count_distinct` and `approx_quantile` are the exact functions under other names. A sketch would bound
their memory, but its answer could not be called exact, and the exact ones are already ready early.

## A group's values

A second stage of grouping, by the keys and then the value, would have had to add up every other aggregate of
the query again, which a float sum or a quantile does not allow. The state already lists values with their counts
for quantiles. So each of these aggregates is a formula over that list, run by DuckDB in a total order. The price
is that a group's distinct values meet on one worker.

That first changed a released answer: `list(x)` over a sorted subquery of groups became one of these, and lost
the subquery's order. Such an outer query now runs whole in DuckDB, as it did.
