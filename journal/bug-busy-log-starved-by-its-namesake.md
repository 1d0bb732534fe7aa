# A busy log is starved by its namesake

**Found by** an independent test of the latest fixes.

**How it showed.** With `app.csv` and `app-error.csv` busy, in a folder that gains ten files a second, a rotated `app.csv` was not taken in 80 s. Answers said that they were stale.

**Cause.** `rotation.came_after` takes any newer file that begins with the stem for a rotated copy. Without it, a rotation lost rows from fresh answers.

**Fix.** None has been tried.

**Test.** None yet.
