# A nested `{}` in a JSON file failed every job that read its column

**Found by:** An independent test of this round's fixes of readers.

**How it showed:** `{"x":{"a":{}}}` beside a file with `{"x":{"a":[1]}}` was added, and could not be scanned.

**Cause:** An empty object has no type at any depth, but only a whole column of them was read leniently.

**Fix:** Such places are read as JSON and then cast, so `{}` is null there, as it is at the top.

**Test:** `test_a_nested_empty_object_is_null_beside_other_values`, in `tests/tables/test_ordinary_files.py`.
