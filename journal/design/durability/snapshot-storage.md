# Where a snapshot lives, and when it may be removed

## A blob and then a commit, or all in etcd

An acknowledgement is on the path to "ready". From `experiments/durability/durability_latency.py`, with three
members on one disk, medians until another member's mirror has the commit:

| Manifest | Blob on a majority, then commit | Inside the commit |
| --- | --- | --- |
| 5 kB | 5.0 ms | 2.6 ms |
| 100 kB | 6.2 ms | 9.4 ms |

Inline wins 2.4 ms on small manifests and loses on larger ones. I kept one path. Every coordinator
mirrors the ledger in memory, and 10,050 jobs of four snapshots make 11 MB of it; at 5 kB a
snapshot they would add 200 MB. Writing small ones inline and moving them out later would gain the
2.4 ms at the price of a second protocol. It is the next thing to try if that time comes to matter.

What is overlapped: the planner works while the job's record commits, the three disks sync together,
and waiters wake from the watch. A read costs one etcd round trip, which overlapping reads share:
100 at once took 2.1 ms, against 12.8 ms with a read each.

## Removing blobs

Removing unnamed blobs of a certain age is the usual rule, but a paused coordinator can commit at
any age. So a sweep needs a proof.

- An id starts with its owner. Pure content addresses would let one job's deletion race another's
  upload of the same bytes, and would not say which running job an unnamed page belongs to.
- A job that has ended takes no commit, so its unnamed blobs can go.
- A table has no such end. The sweep writes a fence key first, and any commit that newly names a
  table's blob expects the fence. The price is that a table's blobs are written twice, and that a
  submit which straddles a fence starts again.

Retention counts jobs and bytes, in ledger order, and not days: one coordinator with its clock a
year ahead would otherwise delete everything.

With 10,050 jobs and 40,200 files, a coordinator loads the ledger from memory in 0.38 s. A sweep
takes 70 ms, holding the event loop for 16 ms at most. Choosing jobs to expire holds it for 76 ms,
once in 30 s and only at the limit. Under 70 writes of 2 kB a second, etcd's file stopped growing
at 39 MB after three minutes.

## Reuse by copying

An alias to the earlier job would cost nothing, but cancelling or deleting either job would need
rules of its own. A job that republishes the other's manifests needs none: when the other goes, it
is an orphan with a last snapshot, and is adopted. A repeat of a 3.4-million-row query was exact in
33 ms, against 1.24 s, and stored no page again.
