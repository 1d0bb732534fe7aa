# A view kept the name of an erased JSON key

**Found by:** An independent test of the operator's tools.

**How it showed:** A JSON object was keyed by people, and a view was `SELECT *` of its table. An erased key stayed in the ledger and in
backups after the purge, and was listed again once the view could not be compiled.

**Cause:** A view stores the columns and types that it was made with, and a purge rewrote no view.

**Fix:** A purge blanks them, unless the view reads only other tables. A view beneath it may have been
replaced since, so that is not followed. They are shown only while the view cannot be compiled.
This comes before the purge is marked as cleared, since etcd is compacted only up to that mark.

**Test:** `tests/purge/test_leftovers.py::test_no_view_keeps_an_erased_field_name`.
