# A damaged synopsis on a lone coordinator blocked its table for good

**Found by:** A reading of the catalog's code, in an independent test of the core. It was then shown on a real cluster.

**How it showed:** With one byte cut from the blob that lists a table's samples and rollups, its refreshes and jobs failed
with `there is no blob`. Nothing built it again, and no table's packs were swept.

**Cause:** A synopsis is derived, but each reader took its loss for an error.

**Fix:** `Entries.synopsis_of` takes one that no coordinator has from the table's entry, so that it is built again.
It does so only while the table's own version can be read. A job that has pinned a lost one scans the files.
Earlier jobs still name the blob: see `lost-synopsis-failed-backups.md`.

**Test:** `tests/durability/test_lost_synopsis.py`.
