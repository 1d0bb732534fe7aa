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
- **Paths, and no globs, are announced.** A glob cannot tell what an absent worker has, so its acknowledgement would mean little.
- **Calls that only add do not fence each other.** A removal fences all, and all fence it. A fenced call keeps what it has read and copied.
- **Every worker is asked,** so that a writer need not name its own. The call goes on 0.5 s after each path is found.
- **A lost file makes no answer stale.** Rollups still count it rightly, and a scan fails with its name.

**Not built.** Shared storage cannot be announced. Calls are not batched into one commit. An add needs one file, for its columns.

## An add is read once

On 496 workers, an add of 10,000 files was read by each coordinator in turn, as its client took a busy front for a silent one. A survey
now outlasts its attempt, and renews a claim in the ledger, and other coordinators send the client back. To hand the result over through
the ledger was not built: it needs blobs that no entry names. If the coordinator dies, the claim costs 5 to 30 s.
