# A partition of the bytes `NULL` read back as null

**Found by** an independent test of the fixes to `PARTITION_BY`.

**How it showed.** `BLOB 'NULL'` came back as null. Beside a real null, the output could not be added as a table.

**Cause.** Only a text's folder had the word escaped.

**Fix.** That of bytes has too.

**Test.** `test_a_partition_keeps_its_type` in `tests/unload/test_copy.py`.
