# Two retries had no budget

**Found by:** A reading of every retry and wait in the code.

**How it showed:** A job whose call on the coordinator kept meeting a refusal, such as a lack of descriptors, ran for
ever. So did one whose workers had no descriptor with which to open its files.

**Cause:** Both took any fault of a machine for an outage.

**Fix:** Both are sorted as `Hindered`, which has five minutes. A planner counts its rests and not the clock, so a pause
adds nothing. A full disk and an absent mount are still waited out.

**Test:** `test_but_not_a_refusal_that_keeps_coming` in `tests/planner/test_calls.py`, and
`test_a_refusal_that_keeps_coming_ends_the_job` in `tests/planner/test_hindrances.py`.
