# A nested JSON date beside nanoseconds was added, and then failed jobs

**Found by** an independent test of file readers, as a lead.

**How it showed.** One file had `{"s": {"t": "9999-12-31"}}`, and another had nanoseconds there. The table was added, and each job
that read `s` failed with a conversion error. At the top level the table was refused, with the remedy.

**Cause.** The check rests on each file's range of values, and nested fields have none.

**Fix.** A JSON file's shape notes the nested places that have such times, which takes one more pass over a file that has nested
times. The table is refused with the remedy, or a new file is left out. For Parquet, see [its own entry](nested-far-parquet-time.md).

**Test.** `test_a_nested_json_time_beyond_a_finer_type_is_refused` in `tests/tables/test_ambiguity.py`.
