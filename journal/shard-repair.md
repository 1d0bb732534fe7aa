# Placing shards, and keeping them while workers come and go

## The problem

A shard has a part of every chunk. So a job that finds one shard with no holder scans all its files, and to deal that shard again
reads the whole table. New workers also got none of a `workers:` table's files, and doubling a pool had given 1.42 to 1.74.

## Placement

| Rule | Verdict |
| --- | --- |
| Rendezvous hashing, as for files | It needs no history. But a worker has only two to five shards in a large pool, and the fullest got twice its share in [an earlier trial](groups.md#affinity). A read waits for the fullest. |
| **Quotas by speed, keeping what is there** | Every worker is within 1.5 copies of its quota. Replacing a worker moves at most one copy more than it held, and doubling the pool moves under 60% of them. |

## Repair

A round copies segments and then commits the new holders, so a job never looks for a shard where it has yet to be. To commit first
would have been simpler, but a draining worker's shards would then have had one copy for a while. Old copies stay while a running job's
synopsis names their holders. Nothing is evened out while any shard is short.

In a wave of 30%, both holders of about 9% of the shards drain at once. Planners gave a draining worker no work, so every job would have
scanned its files until the commit. A draining worker now reads what no other can.

## Files

Originals cannot move, so a new worker can only be given extra replicas. To give it as many files as an old worker has would add
a whole copy or two of the table. It gets only enough to do its part of a scan, which adds half of one. It keeps each replica while it
would be under that share without it, so no record is needed of why a replica was made.

A rotten replica is reported and not deleted, since it may be the last copy. It goes once enough sound copies exist, or is replaced
in its place if no other worker can take one.

## Measured

FIGURES

## What the simulation found

`python -m simulation run --repairs` broke 2 of its first 1,000 schedules, in the same way. A build published a span between a round's
copies and its commit. The draining workers were then no longer holders, and were let go with the only copies of that span. A commit
now waits for the new span, and a source is not let go. None of 1,500 schedules then broke.

## An error in the logs

The fault harness's logs had `FileNotFoundError` from `blocks_in`. Cancelling 180 jobs with large state gave 123 of them. A job's
pieces are deleted as it ends, while its cancelled reduce still has its moment of grace. No result was affected. It is no longer logged,
and 58 cancelled jobs gave none.
