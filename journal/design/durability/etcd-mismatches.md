# Where etcd does not do what we assumed

## Stale reads

etcd before 3.4.42 and 3.5.28 can answer a linearizable read with old data after a member was
paused ([its report](https://github.com/etcd-io/etcd/issues/20418)). Debian 12 has 3.4.23. A stale
revision lets a coordinator give an older snapshot as the newest. We did not reproduce the race; the
test stands in an etcd whose read index is always stale.

| Option | Cost | Verdict |
| --- | --- | --- |
| Require a fixed etcd | None | No stable distribution has one. |
| Distrust slow reads | None | Rests on a guess about which reads the race can reach. |
| Ask a majority for their term after each read | A second round of calls | Rests on the cause being a change of leader. |
| **Send each read through the log,** as the deletion of a key that does not exist | One commit | Relies only on what every write relies on. It takes no revision, and is allowed under a quota alarm. |

`python -m experiments.durability.durability_latency`, on a 32-core host with a load of 17, medians of two
alternating runs: catching up went from 2.8 and 5.2 ms to 8.2 and 7.2 ms, where a commit took 6 to
8 ms. Callers that overlap share one round, so a coordinator has at most one in flight.

## Lost watch events

Before 3.4.31, a watch that falls behind a compaction can
[skip revisions](https://github.com/etcd-io/etcd/issues/17529), and one that resumes exactly at it
[loses the deletions](https://github.com/etcd-io/etcd/issues/18089). Our watch covers every key, and
every revision has an event, so a gap shows. For the second fault, events that came from the history
count only if the revision before them can still be read. Either way the mirror reads everything
again. A watch that keeps up pays nothing.

## Refusals to start

0.1.0 took any exit of etcd for a bad log, and replaced it.

| Option | Verdict |
| --- | --- |
| Set the log aside, and put it back if joining fails | Joining removes the old member first, so the log is then useless. |
| Try the same program on an empty folder first | An older program passes that, and a port may be freed in between. |
| **Replace only a log that etcd blames** | Words that we do not know keep the log, and the member waits for an operator. |

The tests of the ledger, of recovery and of failover also passed on etcd 3.5.16 in 0.1.0.
