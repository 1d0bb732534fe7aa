# Downloads fill a small disk

**Found by:** An independent test of rolling tables in S3, on real processes.

**How it showed:** With 100 MB free and objects of 3 MB, an executor's scratch folder took the whole disk. No job had
ended after 25 s.

**Likely cause:** Each executor fetches up to 512 MB ahead, whatever is free, and keeps it for 30 s after its job moves.

**Left open:** No fix was tried. `_FetchedAhead.start` should keep to a share of the free disk, as held copies do.

**Test:** `test_nothing_is_fetched_ahead_onto_a_full_disk`, in `tests/tables/test_holding.py`, still fails.
