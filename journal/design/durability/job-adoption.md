# Deciding that a job has lost its owner

**Problem.** Snapshots must resume within 5 s. Epochs make any verdict safe, so the only risks are
being slow, and moving jobs that were doing well.

| Option | Why not, or why |
| --- | --- |
| etcd leases | They lengthen when the leader changes, which is the case that matters. They say nothing of planners or workers. Not built. |
| Pings between coordinators | Two that cannot see each other, but can both see etcd, would take each other's jobs for ever. Not built. |
| Beats through the ledger, timed in the observer's own beats | Chosen. All see the same evidence, no clocks are compared, and a stalled ledger accuses nobody. Six commits a second for three. |

With the victim also leading etcd, all its jobs had a new snapshot 1.5 to 3.4 s after each of
eight kinds of fault (`experiments/durability/durability_failover.py`; the table is in `docs/internals/durability.md`).
Killing or pausing a follower took 1.7 to 2.0 s. In one of ten full-disk runs no job moved, and the
script did not then time jobs that stayed. Its etcd probably restarted in the space it had, but
six more runs did not repeat it.

## What I got wrong

**Staying silent to say "unfit".** At first a coordinator with no workers stopped beating if
another's last beat had some. When all lost their workers together, all stopped, and since time is
counted in beats nobody's last beat ever grew old. A test that paused the only worker hung. Now
every coordinator always beats, and the beat carries the facts.

**Taking a late ping for a lost planner.** With 1,500 submits at once on six planners, pings queued
behind compiles, and moving the jobs buried the next planner.

| | Adoptions | Submits refused | Slowest submit | All done | Machine's load |
| --- | --- | --- | --- | --- | --- |
| A ping late by 2 s moves the jobs | 4,500 | 194 | 16.8 s | 65 s | 53 |
| A thread ticks on a pipe; 8 starts in flight | 0 | 0 | 3.3 s | 34 s | 23 |

The machine was shared and its load differed, so the times flatter the second row. Both changes went
in together, and I did not measure them apart.

## Epochs take turns

A planner starts before the job's record commits, so two coordinators can both be running a retried
submit. With both at epoch 1, workers could not tell them apart. Each coordinator now uses only
its own residue of the epochs, and never one that it gave to a planner and then abandoned.

## An heir that saw no beats

A test of three faults in a row failed once, as an adoption from a paused owner took 7.6 s. In 24 more tries it took 1.0 to 2.8.
I first blamed a slow disk, and then the test, which can wait only about 8 s. But Raft's log showed both other coordinators
beating throughout, so the heir was not reading it.

Its etcd had just restarted, so its watch was beginning again. That starts with a read, which passes through the leader, and the
leader was then paused. Nobody answers such a read. `Mirror.sync` already sent its reads again, but the watch waited out the call's
whole timeout. It now tries as `sync` does. With the leader paused just before, a watch began after 5.5 to 6.0 s, and now begins
after 0.5 to 1.5, in five tries each. That this is what the test met is inferred from the times, which fit. The test is unchanged.
