# Two beliefs about holders that nobody had looked at

**A deleted file counted for ever.** It was deleted on one worker just as its other holder died. That holder still seemed connected,
so its copy was taken to be there, and the deletion was forgotten. When the holder came back with a new disk, the replicas kept the
file. A survey now looks at every live holder of a file that differs, and one that does not answer is unseen.

**A new file was missed.** An absent worker made a table stale only if it had once had a file alone. One whose folder was still empty
never had. Workers now say whether they have the folder, and an empty one counts. The first fix went by whether the table named any
original there. That also caught a worker whose paired files had been deleted while it was away, and two tests of purges showed it.
