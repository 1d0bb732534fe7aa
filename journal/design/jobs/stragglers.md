# Stragglers and double counting

## The problem

A job is as late as the slowest task that it needs. The usual cure is to run that task twice:
Zaharia et al. ([LATE](https://www.usenix.org/legacy/events/osdi08/tech/full_papers/zaharia/zaharia_html/),
abstract) halved Hadoop's response times by choosing such tasks with unequal machines in mind. But
a running total that adds whatever arrives then adds the same chunk twice, and nothing looks wrong.

## Three designs

| | Wait | Duplicate and add | Ours |
| --- | --- | --- | --- |
| A late task | is waited for | is run again elsewhere | has its unstarted chunks moved, and the rest run again |
| A result | is added | is added | is labelled with its chunks, and taken only if none is counted |
| A duplicate reports | | | each chunk alone, so an overlapping original can be refused whole |

`python -m experiments.jobs.stragglers` plays the real planner and worker cores in made-up time. One job
on 512 chunks needs its top 40 to be ready, on 40 workers of the standard classes. There are 40
seeds. Times are seconds, median / 95th percentile.

| Trouble | | Wait | Duplicate and add | Ours |
| --- | --- | --- | --- | --- |
| None | ready | 0.21 / 0.22 | 0.21 / 0.22 | 0.21 / 0.22 |
| | exact | 1.96 / 1.96 | 1.96 / 1.96 | 1.96 / 1.96 |
| | cost | 0.0408 | 0.0413 | 0.0413 |
| Four workers 20 times slower for 8 s | ready | 1.78 / 2.04 | | 0.52 / 0.64 |
| | exact | 5.46 / 8.03 | | 3.08 / 3.46 |
| | wrong answers | 0 | **40** | 0 |
| One worker stalls for 1 s | ready | 0.22 / 1.08 | | 0.22 / 0.52 |
| | exact | 2.66 / 2.89 | | 1.96 / 2.09 |
| | wrong answers | 0 | **36** | 0 |

With no trouble, watching for it costs 1%. [fault-checks.md](../durability/fault-checks.md) times the same on real
processes.

## What the experiment found

I expected to be recording a success. With four slow workers, ours was at first exact in 5.22 s, and
waiting in 5.29. The planner was excusing the stragglers with their own slowness:

- A slow report raised the job's expected time a chunk, and so every deadline. One report may now
  count for at most twice the expected time.
- A begun batch was allowed 1.5 times what that machine, as measured, would take. It is now allowed
  1.5 times what its class should take.
- After a recall, a machine was left alone for a quarter of its backlog, which for a straggler was
  seconds. That is now 0.2 s at most.
- A machine on its last chunk reports almost no backlog, so it was never asked. Its grant now falls
  due soon after that backlog should have ended.

Together they gave 3.08 s. I did not measure them apart. The second that remains over the fault-free
time was not taken apart.

## Late is not always slow

On a busy pool, most late tasks are only queued. So a sample read is not duplicated onto a machine
that has over 0.4 s of early work, and nothing is duplicated that a user's allowance holds back.
