# One file with 9999-12-31 kept good files out of a table

**Found by:** An independent test of the refusal of far dates beside nanoseconds.

**How it showed:** Once such a file came, every later file with the same columns was left out too, at each refresh.

**Cause:** A refresh left out whole shapes, but this refusal is about one file's values.

**Fix:** The refusal names its files, and the shape is tried again without them. It is left out whole only if that does
not help, as when the far date is already in the table and the new files have nanoseconds.

**Test:** `test_a_far_time_keeps_out_no_other_file_of_its_shape`, in `tests/tables/test_ambiguity.py`.
