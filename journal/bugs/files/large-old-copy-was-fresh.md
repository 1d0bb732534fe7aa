# A large old copy was fresh beside its correction

Found by an independent test on real processes.

**How it showed.** After a drop and an add, a file of over 8 MiB whose correction had kept its size and its ends gave
the old rows.

**Cause.** Equal fingerprints were taken for equal bytes, though they leave out a large file's middle.

**Fix.** For a large file, the stamps decide.

**Test.** `tests/repair/test_old_disks.py`.
