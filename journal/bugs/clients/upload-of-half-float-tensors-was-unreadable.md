# An upload of `float16` tensors was accepted, and no query could read it

**Found by:** An independent test of the fix for unreadable types in uploads.

**How it showed:** Every query of a `FixedShapeTensorArray` of `float16` failed with "Unsupported Internal Arrow Type e".

**Cause:** The search for types that DuckDB lacks did not look at an extension type's storage.

**Fix:** It does, and such a column is stored as its storage, with numbers that DuckDB has.

**Test:** `test_a_tensor_of_half_floats_keeps_its_values`, in `tests/client/test_uploads.py`.
