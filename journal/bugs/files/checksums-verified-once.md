# A bit that flipped after a file's first read passed its checksum

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** The exact sum changed.

**Cause:** Checksums were verified once for each change time.

**Fix:** They are verified at every read. Only the absence of checksums is remembered. A grouped sum over 12
million rows with checksums, as Spark writes them, took 0.19 s for 0.12 s (2 workers, an idle AMD EPYC,
medians of 3). Files without them cost the same.

**Test:** `test_checksums_are_verified_at_every_read`, in `tests/tables/test_proving.py`.
