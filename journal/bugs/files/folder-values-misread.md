# A folder's text was misread under a stated type

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** A time with no offset was scanned in the job's zone and pruned in UTC. `1.5` was 2, and
`01-03-26` the year 1.

**Cause:** It was cast with no check.

**Fix:** It is refused, as the manual says of other text. So is a stored table that has one.

**Test:** `test_a_folder_must_hold_a_value_of_its_stated_type`, in `tests/tables/test_misreading.py`.
