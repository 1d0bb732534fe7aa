# Three facts that were taken to show more than they did

Each was found by reading the new rule, and then shown on four workers. The random model has none of these steps.

**A rename that a snapshot had undone.** A file `b` vanished with no witness, and its inode and bytes were at `a`, so it counted as
renamed and its replicas were removed. But the disk had gone back past the rename of `a` to `b`. So `a` had a tombstone, and the table
advised deleting that copy, which was the last. A name at which those bytes have ended now shows no rename, and `b` is in doubt.

**A witness of a move.** After a backup, a file was moved to another worker, whose disk was then lost. The restored table knew only
the first worker, which had truly seen its copy deleted. The answer was fresh without the file, and the replicas went. A worker is now
told to forget a deletion that the file outlives. The replicas' labels also name the new home, but a restored table rewrites them, so
that evidence would have depended on a race. To doubt every deletion since a backup would make most restored tables stale.

**Old parts with new stamps.** A compaction was in doubt, and the other holder returned with the parts after a `chmod`, or from its
backup. They passed for files that someone had put back, and a fresh answer was 22 for 11. A copy on a holder that the table still
names now shows no more than an intact original, unless the doubt arose there.
