# The fault harness under the rules on doubt and duplicates

**The problem.** With those rules in, two seeded runs of the harness failed. Their records showed two causes, and no fresh answer that was wrong.

| It showed as | Cause |
| --- | --- |
| Refreshes of the written tables were refused | Two files in a row had one row of the same value, so the same bytes. That is now taken for a move by copy and deletion. |
| `followed_own` stayed stale, and its stale answers counted no edition | The harness deleted a file while its worker was restarting. Its data is on another file system than its folder, so nobody witnessed that. The file stayed in doubt, beside later ones. |

Both are what the rules ask for: the second cannot be told from a disk that went back to a snapshot, which used to lose rows.

| Option | Verdict |
| --- | --- |
| Let the checker accept stale mixtures, and have an operator settle doubts | No. It is looser, and `faults.replicas` already has that operator. |
| Put the data on the worker's own file system | No. It changes what the faults on disks do. |
| Take the documented upgrade steps: the table declares a `retention`, and that its files repeat. The written files get distinct bytes. | Chosen. The checker, the faults, their timing and the seeds are unchanged, so every deletion must still count within 30 s with no operator. |

`faults.sources` failed in the same way for `on_a_worker`, whose table now declares that `retention` too.

**What it no longer tries:** a followed table on a worker's disk with no `retention`, under these faults. `faults.replicas` does that.

**`faults.disks` failed in about one run in three.** It wrote the same file, at the same path, on its second and its third new disk. If a survey had put the first in doubt
before `forget_absent` gave it up, it got a tombstone. The second was then a file that had returned, and the refresh named `--accept`. That is the rule, and no answer was wrong.
Each disk now has a file of its own. Why a replaced disk gave a doubt, and not a loss, was not traced then.
It was [a fault](../../bugs/files/returned-file-vouched-for-another-disk.md), and the harness is as it was again.
