# One reader for each shape of file

## The problem

Given several files, DuckDB casts the later ones to the first one's types. Scans need the table's
types and a chunk id on each row, and clean files must cost what a plain `read_parquet` does.

## Options

`experiments/files/tables_batch_relation.py`: the least CPU time of 25 runs, in ms. "Ours" includes the
fingerprint checks.

| Files | Query | Plain | A reader for each file | Ours: one for each shape |
| --- | --- | --- | --- | --- |
| 4 of 64 MB | Filtered sum | 36.8 | 39.2 | 37.9 |
| | `count(*)` | 3.8 | 66.6 | 4.5 |
| | Sum by chunk | 47.4 | 69.8 | 70.7 |
| 32 of 4 MB | Filtered sum | 29.7 | 47.5 | 31.2 |
| | `count(*)` | 9.0 | 57.8 | 10.2 |
| | Sum by chunk | 35.2 | 67.2 | 49.7 |

A reader for each file is the simplest, and we expected it to be nearly free. It is not, above all
for `count(*)`. So files are grouped by their own columns and dialect, and the chunk id is looked
up from DuckDB's file number. That leaves 0.7 to 1.6 ms a batch over a plain scan. The lookup costs
about 4 ns a row, and only in queries that use it, which exact scans do not.

The same holds within a file. `experiments/files/tables_blocks.py` reads some of 354 row groups:

| Row groups | A reader for each | One reader, with ranges of row numbers |
| --- | --- | --- |
| 2 | 40 ms | 22 ms |
| 8 | 148 ms | 28 ms |
| 32 | 615 ms | 60 ms |

## Traps in DuckDB 2.0.1, each now a test

- `x > 5` skips a row group whose footer says 1 to 2 but which holds a NaN, unless `can_have_nan` is set.
- With `can_have_nan` set, an ungrouped `max(x)` over one file is answered from the footer, as NaN. The
  scan therefore asks for `max(x * 1)`.
- A path in a list is still a glob: `g[1].parquet` read `g1.parquet`.
- A stored column named `file_index` hides the virtual one.
- `DECIMAL(38,0)` and `DECIMAL(38,3)` unite without an error, though no type holds both.

## S3

The wheel has no S3 reader. An Arrow stream from pyarrow would have been a second read path, with
its own types, that a query can read only once; we did not build it. Instead the wanted column
chunks are copied into a sparse local file, and all else is as for a local one.

## Assembling a large table

With made-up findings from 1,000 workers for 20,000 chunks of two copies each, the coordinator
spends 0.7 s of CPU to decode them, assemble the table and encode it (11.6 MB).
