# A file that was set aside counted again after an unmount

Found by an independent test of files' last copies.

**How it showed.** A mount dropped for seconds. Fresh answers were then 1011 for 11.

**Cause.** The record of a copy went as soon as one listing lacked it. A `chmod` did the same.

**Fix.** Hidden copies get the fates that originals get, and a file that had counted is known by its bytes too.

**Test.** `tests/repair/test_set_aside.py`.
