# Setting one file aside ended another

Found by an independent test of files' last copies.

**How it showed.** A file was corrected on one holder, which then lost its disk. Setting another file aside removed the
correction.

**Cause.** The call removed every path that still had a hidden copy.

**Fix.** Only the paths that this call's glob matches are judged as set aside.

**Test.** `tests/repair/test_model.py` (`set_aside_twice`) and `tests/repair/test_lifecycle_calls.py`.
