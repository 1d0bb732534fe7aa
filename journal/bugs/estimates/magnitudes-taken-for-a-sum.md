# A sum was 8% off after its column widened

**Found by** an independent test of shortcuts and error bounds.

**How it showed.** In files with no statistics, one new file with BIGINT for INTEGER gave a ready sum with bounds of
0.5%, and 8% too high.

**Cause.** A widened column keeps its sum of magnitudes and loses its range. An unknown minimum was read as 0, so the
magnitudes passed for the known total.

**Fix.** A column is a control only if every chunk that holds anything has a known minimum that is not negative. An
unknown maximum is unlimited. Such a table's filtered sums are then as wide as plain sampling makes them.

**Test.** `tests/estimate/test_widening.py`.
