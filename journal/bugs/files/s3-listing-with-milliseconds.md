# On MinIO every table was stale

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** Every object always seemed changed, so joins failed too.

**Cause:** Listings had milliseconds, and the stored stamp, from a header, had none.

**Fix:** Listed times are cut to seconds. Stored stamps stay as they are.

**Test:** `test_a_listing_with_milliseconds_agrees_with_an_objects_headers`, in `tests/tables/test_logs.py`.
