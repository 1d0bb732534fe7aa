# A file is believed only where nothing contradicts it

## The problem

Small files gave wrong exact answers in three ways. A footer or page index hid rows, from our
pruning and from DuckDB's. Text that could be read in two ways was read in one of them. And DuckDB
itself moved rows into the wrong hour or day. Times below are CPU time on a busy machine, with
DuckDB 2.0.1, on one reference file of 1.4 million rows unless said otherwise.

## Keeping DuckDB from a footer's statistics

`read_parquet` has no switch for them. On a file whose decimal minimum is too high:

| Option | Finds the row |
| --- | --- |
| `maximum_files_for_stats = 0` | No |
| A subquery with `OFFSET 0` or `LIMIT` | No: it stops the filter, but statistics flow up and fold it |
| `[x][1]`, `struct_pack(a := x).a` | No |
| `__internal_barrier(x)` | No, tried on a wrong null count |
| `if(random() < 2, x, NULL)` | Yes, but only while the optimiser merges no ranges through it |
| `unnest([x])` | Yes: it is an operator of its own |

We took `unnest`, for the distrusted columns only. A sum by country over two such columns takes
84 ms, against 41. We guessed that this would cover a false "all null" too. It does not: the reader
itself then skips the pages, so such a file is refused.

Which columns to distrust is decided from the footer alone, by writer, by field and by contradiction.
Checking statistics against the data would catch more, but turns one footer into a full scan. A footer
that is wrong, consistent and from a sound writer is thus believed. Inspection rose from between 1.8
and 2.7 ms a file to between 4.2 and 4.7.

## Page indexes are off

Some writers mark pages with values as null. pyarrow does not show the index, and a check would cost
a second read of each file and catch only that fault. For one minute of a file sorted by time:

| Row groups | Index on | Off |
| --- | --- | --- |
| 122,880 rows | 8.3 ms | 8.0 ms |
| One | 7.9 ms | 25 ms |

The loss is at most a row group at each edge of a window, and only in files that have an index.

## Text: refuse, and let the user say

Each further guess is right for some files and silently wrong for others, so a doubt is an error that
names an option. The one exception is where a wider type loses nothing: `DECIMAL` for long numbers,
and `TIMESTAMP_NS`. A lone CSV of words with no header cannot be told from one with a header.

JSON's types come from `json_structure`, merged in Python as the rows stream. `json_group_structure`
was our first choice, and ran out of 1 GB on a file of 69 MB. Long numbers are found by taking the
structure again with `true` written over them. With a 64-bit id in every row, inspecting that file
takes 3.0 s, against 1.0 for DuckDB's detection. 27 MB of CSV takes 0.9 s, against 0.7.

## Hours and days

Typed macros could not single out `TIMESTAMP_NS` or `TIMESTAMPTZ`, since DuckDB casts other times to
them. The macros test `typeof` instead. `date_trunc` is replaced only outside UTC, and nanoseconds are
cut only in queries of a table that has them, so other plans are as they were. For 2 million rows, an
hour in Paris takes 304 ms against DuckDB's 472, and an hour of nanoseconds 51 ms against 19.
