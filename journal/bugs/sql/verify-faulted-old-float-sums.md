# `verify` faulted an earlier release's sums of floats

**Found by:** An independent test of the operator's tools, after an upgrade.

**How it showed:** `foresum verify` said that the values of an old job's float sums and variances differed, though nothing had changed.

**Cause:** Exact answers were held to the last bit. An earlier release's last bits depended on how its reads were split.

**Fix:** The floats of an earlier edition's job must agree to seven digits, as estimates must. This edition's must still be equal.

**Test:** `tests/e2e/test_verify.py::test_only_an_earlier_releases_float_sum_may_differ_by_its_rounding`.
