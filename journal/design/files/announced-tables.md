# Tables whose files are announced

**The problem.** One absent worker made 1,064 of 1,120 jobs stale, as its disk might have had a new file. A large pool always has one.
And a deletion on a disk that is then lost [cannot always be known](../../bugs/files/deleted-file-counted-before-checked.md).

**The rule.** The ledger says which files count. A disk says only where their copies are.

| Option | Outcome |
| --- | --- |
| Filter the watched listings by the announced paths | Not built. Each unannounced file would still cost a commit, and each of the doubts would need an exception. |
| Use pinned tables | They are stale at any new file, and a refresh takes whatever it finds. |
| **A follower of its own, which only takes inventory** | It keeps no watch, digest, folder or witness. It lists each worker every 30 s. |

**Choices within that.**

- **Copies come before the commit.** At first the call committed, and then waited for the repair. But a compaction then retired its parts
  while the merged file had one copy, and a job could need a file whose only worker had died. So the call makes the replicas itself.
  The sweep leaves such unnamed replicas for an hour.
- **Other bytes replace a file only if the call also removes it.** Otherwise a repeated call would bring back an old copy from a returning worker.
  That was not enough: a tester repeated a replacement, and the old original, on another worker, was then the other bytes. So bytes with a tombstone need `accept_removed`.
- **Paths, and no globs, are announced.** A glob cannot tell what an absent worker has, so its acknowledgement would mean little.
- **Calls that only add do not fence each other.** A removal fences all, and all fence it. A fenced call keeps what it has read and copied.
- **Every worker is asked,** so that a writer need not name its own. The call goes on 0.5 s after each path is found.
- **A lost file makes no answer stale.** Rollups still count it rightly, and a scan fails with its name.

**Not built.** Shared storage cannot be announced. Calls are not batched into one commit. An add needs one file, for its columns.

## An add is read once

On 496 workers, an add of 10,000 files was read by each coordinator in turn, as its client took a busy front for a silent one. A survey
now outlasts its attempt, and renews a claim in the ledger, and other coordinators send the client back. To hand the result over through
the ledger was not built: it needs blobs that no entry names. If the coordinator dies, the claim costs 5 to 30 s.

## At 20,000 files on 1,000 workers

A real catalog and repair ran against workers that only answer, with three copies in 25 zones, on a busy machine. So these are a front's own costs.

| Step | At first: CPU, and longest stall of the loop | After |
| --- | --- | --- |
| Add | 19 s, 2.0 s | Not changed |
| 40,000 first replicas | 98 s, **31 s** | 51 s, 1.4 s |
| Announce one file | 7 s, 0.5 s | 2.7 s, 0.3 s |
| Announce 1,000 | 127 s, **61 s** | 6.3 s, 0.6 s |
| Repair a lost zone | It had not ended after 100 s | 8 s, 0.6 s |

- The stalls were in `plan`. A file's lack of copies, hosts and zones was summed and asked for, so each file was offered to every worker for copies that it did not need.
- The reckoning now passes over a file that has just its copies. It and the sweep still go through the whole table at each commit, which is most of an announcement's cost.
- An add read every large file with two originals twice: once to inspect it, and once to compare the copies. It now compares the first hashes.

## First replicas wait for first samples

On 130 machines, with one original of each of 2,600 files and `copies=3`, the first samples took 193 s, against 45 s with two originals. A fast worker
moved 9.6 GB of replicas meanwhile, which its main process and the kernel did outside its queue, so its executor had 10 to 30% of the core.

| Option | Why not |
| --- | --- |
| Rank copies below builds in the worker's queue | Most of their cost is not in that queue. |
| Wait for the whole build | It takes many minutes, in which one lost disk loses files. |
| **Wait for the first samples, at most 120 s from the add** | Chosen. Until then the files are as safe as they were before the add. |

A file that has lost a copy, has a replica, or is on a draining worker does not wait. The gain has not been measured.
