# How packs are stored and read

**Problem.** The budget is in bytes, so the cost of a row sets the width of the bounds. And reading a
pack is on the path to every ready snapshot. All figures are from `experiments/synopses/pack_formats.py`, on a
pack of 182,021 rows from 16 chunks of the ad log, on one core of a shared AMD EPYC.

## Storing

| Encoding | Bytes a row | Writing, ms |
| --- | --- | --- |
| Parquet defaults | 44.9 | 77 |
| zstd | 39.1 | 84 |
| zstd level 15 | 38.5 | 444 |
| zstd, with a dictionary, deltas or split bytes by column (chosen) | 31.0 | 91 |
| the same, sorted by campaign | 30.2 | 88 |

Choosing by column gives 45% more rows than the defaults. Sorting gives under 3% more, and would need
a rule for picking the column. Little is left: in a like pack, three nearly random columns took 20
of 32 bytes.

## Reading

Median CPU ms for a filter and GROUP BY that computes a total and its variance:

| Query | Parquet file | Cached Arrow columns (chosen) | DuckDB table | Compressed DuckDB table |
| --- | --- | --- | --- | --- |
| total | 7.8 | 5.6 | 4.8 | 5.1 |
| by country | 8.3 | 5.9 | 7.3 | 5.5 |
| won, by format | 7.5 | 5.0 | 5.7 | 4.2 |
| one advertiser | 4.9 | 2.5 | 1.9 | 2.1 |
| by publisher | 10.4 | 7.2 | 6.9 | 6.8 |

I expected DuckDB's own tables to win clearly. Compressed ones beat Arrow by just 0.4 to 0.8 ms,
about what registering an Arrow table costs (0.4 ms). They belong to one database, and each of a
worker's threads has its own, so each thread would need a copy. Arrow columns, with text left in
dictionaries, are shared by all threads and can be evicted one column at a time.

Packs' own bytes and decoded columns are in separate caches. In a single one the bytes, which no read
touches once the columns are decoded, would be evicted first, and the pack's second copy with them.
