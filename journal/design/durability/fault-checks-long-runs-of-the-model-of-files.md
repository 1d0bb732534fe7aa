# Failures in long runs of the model of files

All were in `faults/replicas.py`, on a busy machine. None lost a file or gave a wrong answer.

**A job was gone.** Two runs ended with "there is no job", within five steps of a restored purge. A purge that awaits a
file repeats itself if that file changes, and deletes the table's jobs, as the manual says. That is the likely cause, but
the logs were not kept. The model now asks again only if a purge has begun since it submitted, and fails otherwise.
A second reading found that this would excuse a clean purge that repeated itself, and any purge that did so without end. So the
earlier purge must have been unclean, and two jobs at most may go.

**A drain exited with 3.** With seed 42, at step 21, it named a replica that had no label and that no table knew. Another
run of that seed passed the step. The likely cause is the model's stand-in for an upgrade, after step 16. It strips every
label, even of a replica that is set aside, which 0.4.0 would not have left. A drain rightly refuses to vouch for such a
one. This was not confirmed, and nothing was changed for it. A third run of that seed ended at the same step, in the same way.

**A job failed after a restore.** A later run of seed 42 passed step 21, and ended at step 45 with "cannot read
logs/part0/88.parquet: it is missing". A disk still had the file. That step restores a backup that is older than a drain,
and the step before had spoilt one worker's indexes. Those two steps, 31 times over on three seeds, did not repeat it.
Draining both of a file's holders did: see `job-failed-before-its-replica-was-named.md`.
