# A purge was clean beside a table that was added from old files

**Found by:** An independent review of the design. Another tester found the same of a table that was added from a `COPY`.

**Cause:** The sweep spared such files and told nobody. Only written tables could be named as made.

**Fix:** A sweep says which tables kept rows. Those, and the tables whose sources overlap a suspect output, are named until they are dropped and
purged.

**Test:** Two tests in `tests/purge/test_folders.py`.
