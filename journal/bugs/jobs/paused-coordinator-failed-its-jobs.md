# A long pause of a lone coordinator failed its jobs

**Found by:** A reading of every retry and wait in the code. It was then shown on real processes.

**How it showed:** The main process was stopped for 450 s while its planner ran on. Three of four running jobs failed
with "its snapshot cannot be stored: the other node has been silent for 120 s". With all its processes stopped, none
failed.

**Cause:** A planner's call to its coordinator gave up after two minutes of silence, and a snapshot has three tries.
Apart from that, two refusals of a task with a long gap between them passed for five minutes of failure.

**Fix:** A planner ends with its coordinator, so it waits for as long as their link is open. A gap between two refusals
counts for half the budget at most.

**Test:** `test_a_planner_outwaits_a_pause_of_its_coordinator` in `tests/wire/test_calls.py`, and
`test_a_pause_between_two_refusals_is_not_taken_for_a_long_failure` in `tests/planner/test_hindrances.py`.
