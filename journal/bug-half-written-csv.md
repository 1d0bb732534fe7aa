# A half-written CSV file was counted, with its last value cut

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** A sum was 124, where the file came to give 123,457.

**Cause:** A prefix of a CSV file is a CSV file.

**Fix:** A file whose last line has no end is refused while it is open for writing, which a read lease tells.
If it was only noticed, it must also lie still for 1 s, or 4 s where no lease can be had. Refusing all such
files would break the many that are finished. What is left cannot be closed: a writer that died in a line, or
that pauses longer on another machine, leaves the bytes of a finished file.

**Test:** `test_a_last_line_that_is_being_written_is_not_counted`, `test_a_last_line_that_is_written_by_turns_must_lie_still`,
in `tests/tables/test_unseen.py`.

Still failing: `test_a_last_line_whose_writer_has_died_is_not_counted`, in the same file.
