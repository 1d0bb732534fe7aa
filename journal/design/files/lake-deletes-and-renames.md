# Reading lakes that have deleted rows and renamed columns

**Problem:** One deletion vector, position delete or rename stopped a table, and Databricks and Athena write those by default.

## Deletes

| Option | Why not, or why |
| --- | --- |
| Put each file's bitmap in its chunk | Workers would need no other file. But every task and stored version would carry the bitmaps, at up to 125 KB for a million rows. Not built. |
| **Name the delete files in the chunk** | Chosen. A changed list makes a new chunk id, and samples, rollups, layouts and reuse are all keyed by id, so none of them had to change. |
| Drop the rows by an anti-join | A join need not keep the rows' order, and samples are drawn by place. Not built. |
| **Test the row's number in a bit string** | Chosen. A grouped sum over 2 million rows took 0.07 s of CPU with no deletes, and 0.15 s with 0.1% or 30% deleted (medians of five, on a busy machine). |

A shape says whether its files have deletes, and the compiled decoder declines such shapes. Giving it a row mask is the next
gain. A footer's ranges stay true as bounds. Its null counts stay known only if they are none or all.

Iceberg lets a delete file apply to a whole partition. Taking that at its word would make new chunks of the whole partition at
each delete. So a delete file that does not name its one data file in the manifest is read once, to learn which files it names.
pyiceberg reads manifests as format 2, which lacks a vector's place, so its Avro reader is called with format 3's schema.

A first version read only the portable form of Delta's vectors. The inline example in Delta's protocol has the older form.

## Renames

A shape holds its columns under their present names, and the file's own names beside them. The reader renames by position,
so summaries and synopses need not know of it. A file whose present names change becomes a new chunk. Keeping its samples was
rejected: when two columns of one type swap names, the table's columns look unchanged, and every rollup would be wrong.

In `id` mode, a stored field with no id was at first an error. Spark writes `_change_type` so, and it is now passed over.

**A rename could open a hidden column.** Grants list names, so once `country` and a hidden `email` had swapped theirs, a grantee read the addresses. A test of lakes
together with grants found it. A version now keeps its columns' field ids, and the commit that takes such a rename also takes that name out of the grant.

| Option | Verdict |
| --- | --- |
| Compare each file's names before and after | It misses a rename whose files were all rewritten before the next refresh. |
| Let the grant follow its column to the new name, as in Postgres | Jobs record what they read by name, so the grantee could then open old jobs that read `email`. |
| Take out any name whose id changes | A lake that is replaced each night, with new ids, would lose its grants each night. |
| **Take out a name that a column outside the grant has taken** | Chosen. It never widens a grant. |

That left two leaks. An Iceberg table that is advanced by naming a newer metadata file changes its source, so a replace now compares ids whatever the source. And a new grant of the
name `email` opened the old jobs that had read the addresses. So a guard counts renames, and a grant of some columns opens only jobs with the present count.

## Checks

Of the test tables of delta-kernel-rs and duckdb-iceberg, 19 with deletes or renames gave the rows that deltalake or pyiceberg
gives. Those with equality deletes, default values or variants are refused by name.

Two clients queried three lakes of 2 million rows while rows were deleted and updated and two columns swapped names. All 4,026
exact answers were those of some commit, whether from scans, rollups, the layout or reuse. All 152 jobs that were verified
passed, and all 519 early bounds held the exact value.

**Test:** `tests/tables/test_deletes.py`.
