# A purge said nothing of the files of a COPY

**Found by:** a review of the known limits of purges.

**How it showed:** The report was clean, and named no output that held the old rows.

**Cause:** Nothing looked.

**Fix:** The report's `written_results` has the last 100 destinations of the table's `COPY`s, from its jobs and from the
audit log, which outlives them. So a coordinator's first purge reads the whole log. They are their users' files, so a
purge deletes none and `is_clean` ignores them. No fix can make grants reach them, as other programs read them.

**Test:** `tests/purge/test_marked.py`, and `tests/purge/test_traces.py`.
