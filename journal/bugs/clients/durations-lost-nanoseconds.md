# Uploaded durations lost their nanoseconds

**Found by:** A review of the known issues. Two durations that differed by a nanosecond counted as one.

**Cause:** An `INTERVAL` has microseconds.

**Fix:** The coordinator refuses an upload that would lose digits, and names the column and the remedy.

**Cost:** Durations that were computed from floats must now be rounded first. Stored uploads stay as they are.

**Test:** `test_durations_are_refused_if_they_would_lose_nanoseconds`, in `tests/client/test_uploads.py`.
