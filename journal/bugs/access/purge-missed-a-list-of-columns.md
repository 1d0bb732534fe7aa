# A purge kept jobs that listed an upload's categories

**Found by:** An independent test of the operator's tools.

**How it showed:** A job on `information_schema.columns` had `ENUM('ann@…', …)`. After the upload was replaced and purged, its user still read that.

**Cause:** Ordered categories became part of a column's type, and that table was not among those whose jobs a purge deletes.

**Fix:** It is now. A view over such an upload was tried too, and keeps no category.

**Test:** `tests/purge/test_leftovers.py::test_no_list_of_columns_and_no_view_keeps_an_erased_category`.
