# After a restore, a file with only replicas could not be announced

Found by an independent test of files' last copies, and an independent test of the operator's tools.

**How it showed.** "No connected worker has" it, though two had replicas. Nothing warned, and a purge deleted them.

**Cause.** `announce` looked only for originals.

**Fix.** It takes such a file from its replicas, and the table's warnings name them. A failed call's replicas are not taken while
their source is away, as it may have newer bytes.

**Test.** `tests/repair/test_model.py` (`restore_announced`).
