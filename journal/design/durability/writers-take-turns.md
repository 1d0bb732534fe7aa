# Writers take turns

## The problem

Every write was optimistic from end to end: read the entry, work out the next version, store its blobs, and swap. With 30
clients on one Iceberg table, 205 INSERTs took 215 s and 14 failed, where one client does about 4 a second. Three other races
had the same shape. An upload lost to any growing write, a compile to any sweep, and a DELETE to any DELETE. In each, the slow
part lay inside the window that a rival could spoil.

## What was chosen

**Turns that only save work.** Each commit still expects all that it read, so no answer rests on a turn, and one can lapse
after 4 s without a fence. Writers of one coordinator wait on a lock. Coordinators write tickets only after one has lost, so a
lone writer pays nothing.

**Group commit for INSERTs.** The one that has the turn takes up to 20 waiting ones with it, into one Iceberg snapshot or one
splice. A commit has about 120 keys, and an INSERT takes five. If a batch fails, each goes alone.

**Reservations for DELETEs.** Over Postgres the count is told before the commit, so the DELETE must wait before it reads.
Over HTTP a submit should not wait for another's long job, so there the DELETE runs at once, and again if it loses.

**Quotas by stripe.** A holder's writes share one of eight keys. Up to eight writes can then land on a cluster total that they
have not seen. So a write counts as far from a limit only below three quarters of it, and if it is under a 32nd of it.

**Drafts by reference.** The index of drafts is weak. An attempt holds what it makes or reads, and the old cache has spares.

## What was not

| Option | Why not |
| --- | --- |
| One coordinator owns each table's writes | A commit goes with its job's snapshot, which the job's owner publishes. It would need forwarding, and a failover of its own. |
| A line with no batches | It gives one writer's throughput at best. It was not built. |
| Merge two DELETEs at the commit, by `EXCEPT ALL` | Easy for a lookup, but for files it is a job anyway. It also takes -0.0 for 0.0, and a month for 30 days. |
| Have the gateway repeat a lost DELETE | Work grows with the square of the rivals, and it cannot help inside `BEGIN`. |
| Keep the one key of the quotas, with a cheap retry | Every growing write of the cluster would pass through one line. |
| Guard the cluster's total only near its limit, with a key for each holder | Unsound: any number of holders can each have one late commit in flight. Hence few stripes. |
| A lease in the ledger for a submit's versions | A commit more for every query. The local disk keeps them instead. |
| Statements' receipts among the other calls' | They share a floor, and ten INSERTs a second would make an add of seven minutes too old. |

## Wrong guesses

- The fault harness holds dozens of writes at one step of one table. With turns only one gets there, and an upload that was held
  in its quota's turn stopped the whole round. Aimed writes now go as if their turns had lapsed, which is the case that matters
  for safety.
- Reservations could deadlock. Two transactions delete from two tables in opposite orders, each one's first turn lapses and is
  taken by the other, and both count as busy in their commits. A commit that lacks any turn now gives up those that it has.
- The first planted torn read was not caught, as it waited only 4 s for a commit on a busy machine. It now waits for one.
- A call `WHILE_ALIVE` was thought to notice a paused worker soon. It takes 120 s, during which the table's writers would all
  wait. Metadata is now asked for like a survey, of a second worker if the first is slow.

## Numbers

One run of `python -m benchmarks.writers`, with three coordinators and two workers, on a machine that others kept busy. It had
300 INSERTs into an Iceberg table for each line, and came before an INSERT stopped reading a small table's rows.

| Clients | Rows a second | Slowest | Failed |
| --- | --- | --- | --- |
| 1 | 3.3 | 1.4 s | 0 |
| 100 | 26.5 | 6.9 s | 0 |

Turns, batches and merged manifests were not measured apart. Nor was a write's cost after 2,000 others, for which there is `--before`.
