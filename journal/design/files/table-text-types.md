# Text files are read once, in full, to be typed

## The problem

CSV declares neither its dialect nor its types, and a table has thousands of files that may
disagree. The plan was to use DuckDB's sniffer on the start of each file. A few small files showed
that it gives wrong sums without a word.

## Options

`experiments/files/tables_csv_sniffer.py`, DuckDB 2.0.1:

| File | True sum | Sniffer | Ours |
| --- | --- | --- | --- |
| 30,000 ones, then `1.5` | 30001.5 | 30002 | 30001.5 |
| A key that begins with `#` | 12 | 10 | 12 |
| Ragged lines | None | 13, from the last lines alone | An error at line 3 |
| Mixed line ends | 3 | An error | 3 |

| 13 MB of CSV, 17 columns | CPU seconds |
| --- | --- |
| Sniffing the start | 0.06 |
| Our inspection | 0.34 |
| A sum over one column: sniffing each time, and with the stored shape | 0.14 and 0.03 |

Sniffing the whole file (0.20 s) would cure only the first case. It also reads `01/02/2024` as the
first of February.

## The choice

The header fixes the dialect. The first 2,048 rows propose a type for each column, and one pass
checks it against every value while it computes row counts and ranges. Those are needed anyway:
without a row count, no bound on an unread file is finite. Scans read fields as text and cast them
to the table's type, so a column that is text in one file keeps its spelling in all.

Adding text thus costs about twelve one-column scans, or 22 s for a 1.9 GB file. We took that over
a quick start that can be wrong.

## What went wrong

- `TRY_CAST(column AS DOUBLE)` over `read_csv` failed on `n/a`: DuckDB pushes the cast into the
  reader as a strict one. Fields are now wrapped in `nullif`, which also shields users' own casts.
- DuckDB read half of a zstd CSV, and a gzip file with a wrong checksum, without an error. pyarrow
  now reads each archive to its end first.
- A two-character separator for `, ` failed on files that omit the space before a quote.
- A semicolon file gave 1.2 for `1.200` beside a column of decimal commas. That column now stays text.

## Left as it is

We wrote a sample file again in about 80 ways that people save them. Rows of bare separators count as
rows, since dropping them would be a guess. Accents are not normalised. Dates and numbers in local
spellings stay text, with a warning, until their type is stated: see [file-doubts.md](file-doubts.md).
