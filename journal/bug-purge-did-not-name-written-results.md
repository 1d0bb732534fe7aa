# A purge said nothing of the files of a COPY

**Found by:** a review of the known limits of purges.

**How it showed:** The report was clean, and named no output that held the old rows.

**Cause:** Nothing looked.

**Fix:** The report's `written_results` has the destinations of the jobs that it deletes. They are their users' files,
so it deletes none and `is_clean` ignores them. Still open: a job that has expired or been deleted is not named, and
grants do not reach such files.

**Test:** `tests/purge/test_marked.py`, and an expected failure in `tests/purge/test_traces.py`.
