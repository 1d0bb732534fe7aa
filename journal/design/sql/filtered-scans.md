# Rows that can have no match stay where they are

## Problem

With `lookup_mb` at 1, a click rate by a left join and a semi join to clicks each took 5.0 times DuckDB's time, where the aim was 4. There
are 1.4 million clicks. A Bloom filter was built only with six bits for each key, which missed 1 MB by 1%. A left join could use none.

## The roofline

DuckDB scans the three columns in 30 ns a row, and answers the left join in 60 to 65. Handing the rows over as Arrow costs 56 to 62 ns with
the scan, since each text loses its dictionary. Moving and joining them brings that to about 300.

## Options

Figures are ns of CPU a row, to scan, test the key, and hand over the 8% that pass. They are from a busy machine.

| Where the filter is tested | ns | Remarks |
| --- | --- | --- |
| After DuckDB hands the rows over | 77 | This was the way. |
| In SQL, against a list from a subquery | 125 | DuckDB seems to copy the megabyte for each vector. |
| In SQL, by `get_bit` | 125 to 250 | |
| In SQL, against a list in a variable | 1,070 | |
| In SQL, by a Python function of Arrow arrays | 78 to 100 | A function that does nothing already costs 46 to 59. It is kept for files that our decoder declines. |
| While the file is decoded, outside DuckDB | 28 | This was pyarrow's reader. Ours is used, as it has the kernel's checks. |

For a left join, the rows that fail must still be counted. A task has one output, so a second scan takes them, and runs the join's
fragment against no rows. Grouping them in the first scan, with a count, would serve only columns of few values, so it was not built.

## What each change gained

CPU seconds of the workers, on 48 chunks, from single runs:

| | Left join | Semi join |
| --- | --- | --- |
| A filter down to three bits a key, and the second scan | 4.9 | 1.9 |
| Testing keys as they are decoded | 2.4 | 1.0 |
| DuckDB | 1.0 to 1.3 | 0.55 to 0.65 |

On 192 chunks and 16 workers, the first change alone left the left join at 5.1 times DuckDB's time, and the semi join at 4.1.
Both changes brought them to 3.3 and 3.4, in one run that also had other work on scans.
A wrong guess came between the two. Testing only shards' rows early gained nothing here, as these queries read the files.

A left join in which most rows match pays for a second scan in vain. So it gets a filter only if the other side is four times rarer than an inner
join needs.

## Sums of floats

Three of an exact sum's six parts are for doubles that are huge, tiny or not finite, and cost half its time though they are all null. A task
now first runs without them, and fails on such a double. It then runs again with them.

| ns a row, in 100 groups | DuckDB | Before | Now |
| --- | --- | --- | --- |
| `sum` | 10 | 46 | 27 |
| `stddev` | 13 | 150 | 81 |

A `FILTER` on those three parts made a sum slower, from 74 to 105 ns. One `BIGNUM` for both extremes, with shared steps, gave 60.
