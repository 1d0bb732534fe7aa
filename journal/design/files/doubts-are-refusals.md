# A doubt that is noticed is a refusal

## The problem

Inspection noticed several doubts, chose the likelier reading, and put a warning on the table. No query sees such a
warning. So fresh, exact answers were wrong: a least price of 12 for 123456 after a writer was killed, a code `"NA"`
turned to null, and twice the rows while a file was moved by a copy and a deletion. Two more doubts went unnoticed:
ClickHouse's `\'` stayed in its values, and BigQuery's `"900"` was greater than its `"1200"`.

inputs-with-two-meanings.md had tried refusals, and dropped them as ordinary files were refused too. That weighed the two
costs wrongly. A refusal costs one option, once, and a wrong answer is never found out. What had been missing was the options.

| Doubt | Now | Settled by |
| --- | --- | --- |
| A CSV file lacks the last line end that others have, also inside an archive | Refused | `accept_unterminated` |
| A JSON file has only `"NA"` under a key that has a type elsewhere | Refused | `nulls`, `types` |
| Numbers and a placeholder such as `-`, at any depth | Refused | `nulls`, `types` |
| JSON numbers in quotes, of uneven widths, at any depth | Refused | `quoted_numbers`, `types` |
| Backslashes between tabs that could all be escapes, or `\N` in text | Refused | `quoting`, `nulls` |
| `1.200` beside `900` between tabs | Refused | `decimal` |
| A row that may be a total, where the label's type is stated | Refused. Stating a whole schema had settled it by accident. | `all_rows` |
| A new file has a counted one's bytes and partition | Left out | `accept_duplicates` |
| Bare separators; a lone file of words | A warning. The first is a row of nulls, and the second cannot be told. | |
| `01/02/2024`, `1,234`, or a word among numbers | Text as written, with a warning. Its type says so, and a sum fails. | |

Each check is of the whole table's shapes, so one code serves an add and a refresh. At a refresh, the newcomer is left out
even if the doubt is about a file that counts. To drop that one would end its replicas.

## Quoted numbers

| Option | Why not |
| --- | --- |
| A warning for fields too | `max` is still `'900'`. |
| Read them as numbers | An id or a zip code changes type, and the first id with a letter stops ingestion. |
| Refuse every key of digits in quotes | Most logs have such ids. |
| Refuse only the queries that order by one | Best, but needs each value's lineage through `unnest` and subqueries. Not built. |

So a key is refused unless its name marks a label, or all its numbers are as wide, when text sorts as they do.

## Duplicates

Files are compared by any hash that they share, and whole hashes overrule the others. A compressed file has that of what it
unpacks to, so `gzip a.csv` is covered too. A large Parquet file may be known only by its ends, and in S3 a copy may have
another ETag. So a new one that is as long as a counted one is both outlined and read whole.

The first design refused any two files that were alike, also at an add. A search of the regression scripts showed a dozen
that add a folder of identical files, as anyone does who wants a table quickly. None is a move. The second design
let any three or more count, and two that are the whole table. But a file that is copied to two places, or downloaded three times,
then counted three times, at an add or at any later look. Now a look counts one of any that are alike. An add counts them all only
if none is named after another, and they are the whole table or three or more in one folder, or in numbered ones. That is still a guess, and the manual lists it.
It cannot go: `first/f.parquet` beside `second/f.parquet` is both a released use and a table's only file in the middle of a move.
A move makes two of a file and never three, so that lone pair is the one case in doubt, and its table warns while both count.
A refusal of it was built, and taken back. Nine of the project's tests, and by reading four regression scripts, make their table of such a pair, and DuckDB and 0.5.0 count both.
To count one would be wrong for them all. Nor can the files' times tell, as a file can be moved as soon as it is written.
Only the number of counted files with some bytes may not grow, so each of a set of twins can still be renamed.

A small change is surveyed against an extract of its table, which lacks the original. Rather than give every survey the whole
table, `splice` gives up if a new file may repeat another, and the whole table is then surveyed.

## Null markers and escapes

In CSV both are SQL around the field, so scans stay on DuckDB's reader, and the comparison with Python's rows proves the
unescaping. Rare escapes fail that proof, and go to the plain copy. DuckDB's JSON reader has no null markers, and rejects half a
surrogate pair. Such a file is read from a copy in which two patterns over its bytes have replaced them.
