# A sum from a sharded rollup lost minus infinity

**Found by** an independent test of answers on the paths that were new in 0.6.0.

**How it showed.** A float column had `-inf`, as from `ln(0)`, and no NaN or `+inf` in the spans that were read. Its sum was finite.

**Cause.** The read rightly left out `up{i}`, which was all zero. `fold/values.py` looked for infinities only if `up{i}` was there,
as a scan always gives both columns or neither.

**Fix.** Either column is enough. Every other reader of a state was checked, and reads each column by itself.

**Test.** `tests/fold/test_absent_columns.py` spells out every implied column of a state, and leaves out each in turn, on files that
are all null, zero, infinite or NaN.
