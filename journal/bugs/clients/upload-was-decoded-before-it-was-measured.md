# A small upload took gigabytes before it was refused

**Found by** an independent test of one user's effect on others.

**It showed** as 2.5 GB and a freeze of 8 s, for a dictionary of lists of 108 KB.

**Cause.** Columns that DuckDB cannot read were decoded on the event loop, and measured afterwards.

**Fix.** Their decoded size is worked out from offsets and codes, through any nesting of dictionaries, runs and views.
What fits is decoded on a thread, which is still in the main process.

**Cost.** A pass over the codes of such columns.

**Tests.** `tests/http/test_upload_sizes.py`.
