# Downloads filled a small disk

**Found by:** An independent test of rolling tables in S3, on real processes.

**How it showed:** With 100 MB free and objects of 3 MB, an executor's scratch folder took the whole disk. No job had
ended after 25 s.

**Cause:** Each executor fetched up to 512 MB ahead, whatever was free, and kept it for 30 s after its job moved.

**Fix:** An executor keeps at most a sixteenth of the free disk, and fetches nothing ahead that is larger than half that.

**Cost:** With under 8 GB free, scans of S3 fetch less far ahead.

**Test:** `test_nothing_is_fetched_ahead_onto_a_full_disk`, in `tests/tables/test_holding.py`.
