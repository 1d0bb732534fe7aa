# A heavy add's false range of a nested value lost rows

**How it showed:** After eight large files had been sampled, `WHERE s.x > 5000` counted 8,364,993 rows for 9,559,992.

**Cause:** A sampled chunk counted as proved, but the build held only flat columns that it read as they were stored to their
statistics. It skipped structs, columns that the table had widened, and a lake's files with deleted rows. No proof tried lists or maps,
and half-precision floats, durations, JSON and string views could not be compared, which passed for agreement.

**Fix:** The proof of an add now tries every stored column, however deep it lies, and distrusts one that it cannot decode. A build
runs that same proof on whichever columns its own pass does not cover. Those four types are compared.

**Rejected:** Distrusting nested columns of heavy adds for good. DuckDB would then read a whole struct for one field, in every job.

**Cost:** A heavy add's first build decodes those columns twice. It was not timed.

**Test:** `test_an_add_and_a_build_hold_nested_values_to_their_ranges` and the two after it, in `tests/tables/test_proving.py`.
