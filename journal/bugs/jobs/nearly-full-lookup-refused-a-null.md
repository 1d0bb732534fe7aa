# A nearly full lookup refused a NULL

**Found by** an independent test of writes.

**How it showed.** Each INSERT of a NULL was refused as too large, and the table never became files.

**Cause.** `is_too_large` added two sizes, and missed the bitmap that a column's first NULL adds.

**Fix.** A lookup that is over half full is spliced to find out.

**Test.** `test_a_null_that_overfills_a_lookup_makes_it_files`.
