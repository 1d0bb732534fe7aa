# A purge was clean beside the files of a COPY

**Found by:** a review of the known limits of purges.

**How it showed:** The report was clean, and named no output that held the old rows. Once it named them, it was still
clean, and went on naming those that had been deleted.

**Cause:** Nothing looked.

**Fix:** The audit log, which outlives jobs, gives the destinations of the table's `COPY`s, and a worker looks at each.
Those that still hold anything are in `written_results`, and the purge is not clean. They are their users' files, so it
deletes none. Each status looks again, and one that has been deleted, moved or written again no longer counts. A `COPY` is
accepted only into an empty folder, so a later record of a path proves that the earlier output has gone.

**Rejected:** To name an output at one purge only. The next purge erases other people, who are in the same files.

**Cost:** A coordinator's first purge reads the whole log. The command exits with 1 while an output is in place. No fix
can make grants reach such files, as other programs read them.

**Test:** `tests/purge/test_traces.py`, and `tests/purge/test_marked.py`.
