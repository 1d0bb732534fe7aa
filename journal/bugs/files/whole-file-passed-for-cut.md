# A whole CSV file with no last line end was refused

**Found by:** A review of the fix for killed writers. No release had it.

**Cause:** A last value shorter than all above it was taken for cut. So was a last null, or the 9 that ends a countdown.

**Fix:** That guess is gone. The file is read, and a warning names it if the table's other files end their lines.

**Why a killed writer stays open:** One that dies after the `12` of 123456 leaves the same bytes as one that finishes
with 12. The kernel closes its file, so the events and the lease are alike too. Any rule that refuses the first refuses
the second, and that is an ordinary file.

**Test:** `test_a_whole_file_may_end_in_a_short_value_and_no_line_end`, in `tests/tables/test_named_doubts.py`. Still
failing: `test_what_was_never_a_row_is_not_counted`.
