# A nested Parquet date beside nanoseconds was added, and then failed jobs

**Found by** an independent test of file readers, as a lead.

**How it showed.** One file had 9999-12-31 in a struct, a list or a map, and another had nanoseconds there. The table was added, and
each job that read the column failed.

**Cause.** The check rests on the summaries' ranges, and nested fields have none. Only JSON files noted such places.

**Fix.** A Parquet file's shape notes them too, from its footer. The table is refused with the remedy, or a new file is left out.
A table that has both already goes on taking other files. As at the top level, a footer with no trusted range leaves it to the job,
which fails and names the file.

**Test.** `test_a_nested_parquet_time_beyond_a_finer_type_is_refused` and the one after it, in `tests/tables/test_ambiguity.py`.
`test_a_far_time_with_no_range_is_refused_or_read` shows a footer with no range, and is expected to fail.
