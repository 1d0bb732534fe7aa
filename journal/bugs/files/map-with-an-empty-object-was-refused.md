# A JSON map that had `{}` beside numbers could not be added

**Found by:** An independent test of the clients and readers.

**How it showed:** An object of over 1,000 keys failed with "Failed to cast value to numerical: {}".

**Cause:** An empty object has no type, so the map's values were taken to be numbers.

**Fix:** If the values' type cannot hold an object where the file has an empty one, they are text, as they are for any
other object beside numbers.

**Test:** `test_one_files_map_holds_an_empty_object_beside_other_values`, in `tests/tables/test_ordinary_files.py`.
