# A sum of floats over lookups ran out of memory

**Found by:** An independent test of the fixes of SQL, and CI's test of an endless outer query.

**How it showed:** A mean over 72 million joined rows of an upload failed for memory. Smaller ones took 20 to 30
times as long as before.

**Cause:** To be rounded once, the sum listed its values and handed them to Python.

**Fix:** Each double is cut into whole numbers, which DuckDB adds exactly: three BIGINTs, or a BIGNUM if it is huge
or tiny. Python rounds once for each group. `sum(DISTINCT)` lists its values, which DuckDB holds in any case.

**Cost:** In one process, a mean of 5 million doubles takes 0.25 s of CPU where DuckDB's own takes 0.02, and each
group takes about 6 microseconds more.

**Test:** `test_a_sum_of_floats_takes_no_space_for_each_row` and `test_a_sum_of_floats_is_exact_at_every_size`, in
`tests/sql/test_small_rows.py`.
