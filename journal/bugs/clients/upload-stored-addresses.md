# An upload stored the addresses of Polars objects

**Found by:** An independent test of the clients and readers.

**How it showed:** A column of type `Object` came back as eight bytes a row.

**Cause:** Polars hands such a column to Arrow as pointers.

**Fix:** Its values are converted as those of a pandas `object` column are. What Arrow has no type for is refused.

**Test:** `test_polars_objects_are_uploaded_as_their_values`, in `tests/client/test_uploads.py`.
