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
| Fresh answers lacked the files of a lost mount | [A bug](../../bugs/files/mount-lost-just-after-a-listing.md), now fixed |
| A fresh answer lacked one file. Four more runs found a fresh answer of no state, but did not record which, so each was this or the above. | The check. A file was moved and then emptied to be rewritten, so the files really lacked its rows for a moment. A moved file is now overwritten, and others are emptied first. It did not come again in 15 runs. |
| SeaweedFS lost an upload that was in parts | The store. SeaweedFS 4.18 deletes the folder `.uploads` when it finds it empty, with any upload that begins at that moment: its pull request 10273 describes the race. The check holds one upload open. The store's log showed 5 and 7 such deletions in two runs without it, and none in four with it. |
| A table that gained five objects a second was stale twice, with no fault on | [A bug](../../bugs/files/outrun-coordinator-went-stale.md), fixed in part. |

After those two failures the check was made weaker: it put objects whole, held the growing tables to be fresh only
while they ran alone, and gave all sources 10 s of calm and not 25. An independent check of the tests found that. The
earlier test was right, and all three are back, beside what had been added:

| Phase | Seconds in the test | Files a second | Growing tables must be fresh | Submits must be taken |
| --- | --- | --- | --- | --- |
| The growing tables alone | 10, and until over 20 files are seen | 5 | Yes | Yes |
| All eight sources | 25 | 1 | Yes | Yes |
| All eight sources | 10 | 5 | No | Yes |
| Faults | | 5 | No | No |

`faults.sources` fails on any breach. In the suite, a stale answer in the second phase has a test of its own, which was
expected to fail now and then until that bug was fixed.

No form of the test has held tables that gain five files a second to be fresh beside the six others. That passed 5 runs
of 5 with any core, and failed 2 of 2 on two shared cores, before the fix. It may fail there still: late in
a run, one inspection of 50 objects took 34 s, as the pool was full.
