# Changing sources, under node faults

`python -m faults.sources`, with 3 coordinators and 3 workers, on a machine of 32 cores that had two to seven times
as much work. Each run is calm for a while, and then has faults. No run here broke a promise.

| Options | Faults | Exact answers | Of those, stale |
| --- | --- | --- | --- |
| `--calm 120 --faults 60 --seed 2` | 62 | 2,481 | 70 |
| `--calm 60 --faults 60 --seed 3` | 63 | 2,590 | 58 |
| `--calm 60 --faults 40 --seed 4` | 40 | 1,567 | 52 |

While it was calm, the tables that gain a file each second were never stale. With seed 3 they gave 360 answers, in a
median of 0.10 s from a disk and 0.13 s from S3. Under faults 19 of their 282 answers were stale. The longest wait for
an answer was 251 s, with seed 2: faults followed each other, and the machine was at its busiest.

Shorter runs failed in four ways:

| What failed | Cause |
| --- | --- |
| Fresh answers lacked the files of a lost mount | [A bug](bug-mount-lost-just-after-a-listing.md), now fixed |
| A fresh answer lacked one file. Four more runs found a fresh answer of no state, but did not record which, so each was this or the above. | The check. A file was moved and then emptied to be rewritten, so the files really lacked its rows for a moment. A moved file is now overwritten, and others are emptied first. It did not come again in 15 runs. |
| SeaweedFS lost an upload that was in parts | Objects are now put whole. |
| A table that gained five objects a second was stale twice, with no fault on | Six other sources filled a starved pool, so checking it took over 30 s, as it said. The growing tables now start alone, and only then must never be stale. In the runs above, all eight started together. |
