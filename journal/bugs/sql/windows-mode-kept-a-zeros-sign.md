# The mode of a window kept the sign of whichever zero came first

**Found by:** The differential test, with `--writer forms --seed 21000054`.

**How it showed:** Two runs of `mode(x) OVER (PARTITION BY a)` over a join gave 0.0 and -0.0.

**Cause:** The two zeros are one value to `mode`, and they tie in the sort that settles its ties. An aggregation's mode and a running
one already dropped the sign, but a window's other frames did not.

**Fix:** Every window's `mode` takes its zeros without their sign.

**Test:** `test_nor_has_a_mode_of_zeros`, in `tests/sql/test_routes.py`.
