# Jobs that waited for a round which could not help

**Problem.** Once both first holders of any file have gone, the table is stale until one returns or is forgotten. Yet each job's first snapshot waited for a round of looks, and so for the
latest worker. After each commit of the repair every submit did too. With one of 16 workers paused for 3 s in every 3.5, jobs that need no worker took up to 3.1 s, and submits 1.6.

**Chosen.** A follower also keeps the least time over the holders that are present. Nobody waits if that is within 30 s, no worker is new, and the newest entry still counts on a worker that is absent.
The verdict is unchanged, so such a job says that it is stale, as before. In the same run the slowest job after the worker began to be late took 0.46 s, and the slowest submit 0.35, on a busy machine.

| Rejected | Why |
| --- | --- |
| Go by the last round's list of absent workers | A refresh with `forget_absent` would then be followed by a stale answer, until the next round ended. |
| Check only that those workers are still named | A refresh can also end the absence by finding their files on live workers. |

So the list is worked out again for each new entry, once, in a thread. Whether this was [the slow submits on 500 machines](submits-during-repair.md) is still not proved.
