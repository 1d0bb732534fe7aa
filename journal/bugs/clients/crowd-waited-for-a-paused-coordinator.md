# A crowd waited nine seconds for a paused coordinator

**Found by:** An independent test of the limits. It explains the submits of 10.6 s on 496 machines.

**Cause:** In a crowd a late call holds no trial, so it sat out 8.75 s. Then all turned to the next coordinator, which admitted only a third of a burst.

**Fix:** After 2 s a submit checks its coordinator's health. If that is silent for 1 s too, and another's health says that it has given one up,
the submit leaves, for one chosen at random. A burst is shared among the coordinators that are left. A prototype matched the lost coordinator's
address, which fails when a client spells it otherwise. A count needs no match. Calls other than submits still wait.

**Test:** `test_a_crowd_leaves_a_coordinator_that_is_given_up_for_any_other` and `test_a_crowd_keeps_a_late_coordinator_though_a_third_is_lost`.
