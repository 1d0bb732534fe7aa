# A Delta partition whose text is `__HIVE_DEFAULT_PARTITION__` came out as null (the writer's doing)

**Found by:** An independent test of the clients and readers.

**How it showed:** Of rows written with that text and with null as their key, all were counted as null.

**Cause:** The two share a folder. Given both in one write, `deltalake` sometimes puts them in one file, and logs its
value as null. The same script did so in one run and not in another. The text is then gone before any reader comes.

**Fix:** None is needed. Foresum takes a partition's value from the log alone, as Delta's protocol says, so the text is
text wherever it has been logged.

**Test:** `tests/tables/test_logged_text.py`.
