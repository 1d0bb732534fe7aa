# A conversion to announced hid the files that were set aside

Found by an independent test of files' last copies.

**How it showed.** Answers lacked the file, and no longer warned.

**Cause.** The conversion dropped the record.

**Fix.** It is refused, as for any other doubt.

**Test.** `tests/repair/test_set_aside.py`.
