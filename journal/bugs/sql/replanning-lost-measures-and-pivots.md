# A second plan changed a job's columns of bounds, or was not tried

**Found by:** A reading of the [replanning](../jobs/wrong-guess-of-size-failed-a-job.md).

**How it showed:** A job that outgrew its stages, and was then planned again, lost its measures. A query with a
`PIVOT` was refused without its second plan.

**Cause:** Each new plan found its own measures. And two plans were taken to be the same if they listed the `PIVOT`'s
values alike.

**Fix:** Every graph that answers a job takes the measures of its first. A graph that lists values is not compared.

**Cost:** A hopeless `PIVOT` runs twice before it is refused.

**Test:** `tests/e2e/test_replanning.py`.
