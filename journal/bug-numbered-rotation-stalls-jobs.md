# Numbered rotations of a busy log stall its jobs

**Found by:** An independent test of the latest fixes.

**How it showed:** At 200 lines a second, with `app.1` renamed to `app.2` every 2 to 9 s, jobs took 36 to 62 s, and one was
still running at 70 s. That was one run. Rotations by date were fine.

**Cause:** Not traced.

**Fix:** None has been tried.

**Test:** None yet.
