# A worker that is down can hold up a purge

**Found by** an independent test of the latest fixes.

**How it showed.** A job on another table waited for that worker, and the purge waited for the job.

**Cause.** The job pins a synopsis with a rollup that must go, and that wait comes before the sweep.

**Fix.** None has been tried.

**Test.** None yet.
