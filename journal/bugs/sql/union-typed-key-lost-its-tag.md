# A key of a UNION type lost its tag where its member was null

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** Two groups with different tags became one, whose key was null.

**Cause:** State crosses as Arrow, whose unions have no nulls of their own, so DuckDB reads a null member back
as a null union.

**Fix:** No file holds such a type. Where a query makes one, a null member that would cross fails the job by name, as
other values that Arrow cannot hold do.

**Test:** `test_a_union_whose_member_is_null_is_named`, in `tests/sql/test_nested.py`.
