# A purge missed a table that was made before an upgrade

- **Found by:** an independent test of the changes to tables' identity.
- **Showed as:** 0.6.0 made a report from a table. After the upgrade that was renamed, and the report got an INSERT from a new table of its name. A purge of the old one was clean beside the report.
- **Cause:** a bare former name was excused beside the id of its new holder. But an INSERT merges origins, so the name stood for both.
- **Fix:** only a stamp of a later tenure excuses an origin, and a merge drops the stamp if either side lacks it.
- **Test:** `tests/access/test_tenures.py`, `test_an_earlier_releases_origin_still_counts_beside_the_names_new_table`.
