# After an upgrade, some of what 0.2.0 had stored was still used as it was

**Found by** a search for the mistake of [untyped rows](upgrade-kept-untyped-rows.md) elsewhere. It compared what
0.2.0 stored with the same thing stored afresh, in its folder and through its backup, and read the upgrade's code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An uploaded 49 hours had `day(d)` 0, for 2 | Only the client made intervals of durations | The conversion of an old upload does too |
| A running job read an array of categories as 3, for `blue` | It kept the blob that it had pinned | Its own copy is converted as it starts again |
| An old upload with one decimal that is now refused failed every job | The whole upload was converted at once | Each column is, and that one stays |
| Repeating an old upload was refused as different | It was compared before its conversion | It is converted first |
| A job that read its table's entry just before the upgrade ended got the old rollups (by reading) | The table was by then known as current | An entry that names a replaced blob is read again |
| A lake's samples could have [an earlier table's partition values](../synopses/replaced-lake-meets-old-packs.md) (by reading) | Row samples were always kept | A partitioned lake's are drawn again, which costs one build |

**What cannot be mended.** A table that a query made has no record of that query, and its sources may have changed. Its
`UUID` column is stored exactly as one of text would be. So it stays as it is, and the changelog says to make it again.
The same holds for what a client lost before an upload arrived, such as the time of day after a date.

**Tests.** `tests/tables/test_old_rows.py`, `test_it_reads_an_upload_as_a_new_job_would`, and the last of
`tests/samples/test_pack_ids.py`.
`test_a_made_tables_rows_that_lack_their_types` shows what cannot be mended, and is expected to fail.
