# A purge that was not clean exited with 0

**Found by** an independent test of the operator's tools.

**How it showed.** `foresum tables purge` printed "Not clean", and a script went on.

**Cause.** The status did not follow the report.

**Fix.** It is 1 if the operator has yet to act. An absent node cleans itself, so that case and `--status` still give 0.

**Tests.** `test_a_purge_that_is_not_clean_fails`.
