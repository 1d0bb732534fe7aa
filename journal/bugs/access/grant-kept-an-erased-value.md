# A grant kept an erased value

**Found by** an independent test of the operator's tools.

**How it showed.** A table made by `PIVOT ... ON email` was granted without one column. After two clean purges, an
erased address was still in the audit log, the table's grants and a new backup.

**Cause.** A grant lists the columns that it gives, and so does each view of its holder. Both were taken to hold no
values.

**Fix.** The audit record of a grant on a made table lists no columns, and a purge takes them from earlier records. A
purge of an upload or a made table also takes the columns that it no longer has from its grants and their holders'
views. A grant with none left goes.

**Cost.** A column that comes back after a purge must be granted again. The first purge reads the whole audit log once
more.

**Tests.** `tests/purge/test_named_by_values.py` and `test_marked.py`.
