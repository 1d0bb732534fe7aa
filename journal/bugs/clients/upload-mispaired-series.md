# An upload paired Series by place

**Found by:** An independent test of the clients and readers.

**How it showed:** A dict of two Series whose labels were in different orders gave rows that pandas would not.

**Cause:** Arrow ignores a Series' index.

**Fix:** Series with different indexes are refused, with the two ways to pair them. Aligning them would be a guess,
since Arrow and Polars pair by place, and it turns integers with gaps into floats. Labels are compared as values:
an independent test of this fix found that `Index.equals` alone refused the same labels as `int64` and `Int64`, or in
two zones.

**Test:** `test_series_are_paired_only_if_their_indexes_agree` and `test_the_same_labels_in_another_type_pair_series`,
in `tests/client/test_uploads.py`.
