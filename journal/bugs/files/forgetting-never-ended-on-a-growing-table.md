# A refresh with `forget_absent` never ended on a growing table

**Found by:** An independent test of the operator's tools, on real processes.

**How it showed:** A worker was lost while its table gained a file each second. The refresh had not returned after 90 s, so
the table stayed stale.

**Cause:** It read the table, and then waited 5 s for the absent worker. A new file was always committed in that time,
which spoilt its survey, and each new try waited again.

**Fix:** It waits once, before it reads the table for its survey.

**Test:** `test_a_worker_can_be_forgotten_while_files_keep_coming`, in `tests/repair/test_busy_tables.py`.
