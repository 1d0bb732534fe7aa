# A wide table was sampled in quadratic time

**Found by:** Adding one Parquet file of 2,000 rows and up to 5,000 columns.

**Cause:** pyarrow makes a new list at each use of `column_names` or `schema.names`, and three loops over the columns asked it each
time. The first fix showed the next one, which ran after `wait` had returned and so looked like a slow first query.

| At 5,000 columns, one run each on a busy machine | `wait` | The first query |
| --- | --- | --- |
| 0.5.0 | Over 300 s | |
| With one set of names in `choose_weights` | 24 s | 96 s |
| And in `proving.corrected` and `candidates`, with a tenth of the columns floats or text | 27 s | 1.2 s |

At 1,000 columns, `wait` then took 4.6 s. A profile next showed 5 s in typing each measure of a rollup over all 5,000 columns, so it is
now typed over those that it names. `Layout.is_plain` is still quadratic when it is asked column by column, and takes about 4 s.
