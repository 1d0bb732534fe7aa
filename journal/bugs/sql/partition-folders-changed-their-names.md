# An instant's folder was named in the job's zone

**Found by** an independent test of the fixes to `PARTITION_BY`.

**How it showed.** The last release named an instant's folder in UTC, and now the name followed the job's zone. An array of fixed size and an untyped null, which that release wrote, were refused.

**Cause.** Folders were named by a plain cast to text, and the list of types lacked those two.

**Fix.** An instant is spelled in UTC, but for those in a list. An array reads back as a list, and a null as a `BIGINT`.

**Test.** `test_a_folder_has_the_name_that_0_4_0_gave_it` in `tests/unload/test_copy.py`.
