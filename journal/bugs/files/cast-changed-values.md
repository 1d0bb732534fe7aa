# A cast changed text, times and structs

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** `Zürich` stored as bytes read as `Z\xC3\xBCrich`. A day's last nanosecond fell in the next
day. A struct with none of its old fields failed every job.

**Cause:** Stored columns were brought to the table's type by DuckDB's plain cast.

**Fix:** `conversion.fitted` decodes, floors and rebuilds, at any depth. At the upgrade such chunks get new
ids, with no listing, so their samples and stored rows are made again.

**Test:** `test_text_and_bytes_turn_into_each_other_unescaped`, `test_a_lakes_nanoseconds_stay_in_their_day`,
`test_a_struct_may_lose_all_the_fields_of_an_old_file`,
`test_an_upgrade_drops_all_that_was_derived_from_a_misreading`, in `tests/tables/test_misreading.py`.
