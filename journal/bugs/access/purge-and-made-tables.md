# A purge was clean while a made table's rows remained

**Found by:** an independent test of the operator's tools.

**How it showed:** A made table was purged, then read, then dropped, and its job kept the value. A table that 0.3.0 made
was missed once its job had expired, and so was one made from `system.jobs`.

**Cause:** Any later purge of a made table counted. Unknown origins were taken for none.

**Fix:** Each purge notes in earlier ones which tables still have their old rows, and only a later, finished purge of
those counts. The audit log tells 0.3.0's made tables from uploads, and all of them are named.

**Cost:** A coordinator's first purge reads the audit log back to its oldest upload. A table of 0.3.0 whose records have
expired too still passes for an upload.

**Test:** `tests/purge/test_unseen.py` and `test_after_restores.py`.
