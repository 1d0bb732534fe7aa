# An add never ended if an object was larger than a worker's free disk

**Found by:** an independent test of the hashing of whole files.

**How it showed:** With 16 MB free, the add of a 50 MB Parquet object was still being retried after a minute. 0.4.0 added
and queried it.

**Cause:** The object was downloaded whole to be hashed, and a full disk counts as a passing fault.

**Fix:** An object of over 8 MiB is hashed as its ranges arrive, with at most 48 MB in memory. So it is in purges and
upgrades.

**Test:** `tests/tables/test_contents.py`.
