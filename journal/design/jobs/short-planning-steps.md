# Short steps in a planner

## The problem

Every job on a planner waits for the step in hand. Placing a sweep weighed every chunk in one step. Planning a shuffle copied the list
of all runs for each task, which is quadratic. The partition count followed the pool, so a job of 1 MB had 4,096 partitions on 3,000
workers.

## What was done

- The runs that stand in for others are worked out once for each change, and a task's inputs then cost one item for each group.
- Placement, granting, affinity, the choice of gathers and the cutting of a stage are generators that yield between slices. Granting
  checks again that each chunk waits and each worker is there. Four simulated schedules in eleven use tiny slices, so that faults
  land between them.
- A task set sends a burst at a time, with fewer tasks if they have many inputs. A burst chooses among a rotating sample of a large pool.
- The farewells of an ended job are sent a slice at a time. They had taken 88 ms.
- Partitions follow the bytes that the job reads.

Giving each slice of chunks its own slice of the machines would have needed no generators. It was not built, as it cannot serve chunks
that only their holders can read.

## Measured

These are the longest steps in `python -m simulation scale --coordinators 1 --planners 1 --chunk-mb 64`, on 3,000 workers and 20,000
chunks. They are single runs on a busy machine.

| Load | Before | After | Steps over 10 ms, after |
| --- | --- | --- | --- |
| `--jobs 1 --only broad` | 108 ms | 5.3 ms | 0 of 615 |
| `--jobs 8 --rate 2 --copies 2` | 186 ms | 20 ms | 3 of 6,668 |
| `--jobs 1 --only wide --no-peers` | 13,700 ms | 17 ms | 2 of 12,932 |

The wide job's planning fell from 53 s to 6.5 s, and its simulated time from 67 s to 13 s. Other jobs' planning rose by 6 to 19%.

The aim of 10 ms is missed by a few steps. One is the first use of a table's version, which indexes its chunks by holder. The wide job
still sends 7,040 gathers that each list about 170 runs, and hears every worker. Both call for cells.

A wide job with simulated links between workers took 23 GB of memory at 1,000 workers and was stopped, hence `--no-peers`.

## With cells and shards

The same command with `--no-peers` ran again, at a load of 40 to 60. A timer sampled the stack during each long step of the first run. Each figure is one run.

| Load | Longest step, ms | Steps over 10 ms | After: longest | Over 10 ms | Heartbeats, of a core |
| --- | --- | --- | --- | --- | --- |
| `--jobs 8 --rate 2 --copies 2` | 21.8 | 7 of 6,759 | 16.2 | 4 of 6,629 | 1.7% |
| The same with `--shards 8192` | 19.4 | 2 of 2,134 | 15.7 | 3 of 2,167 | 1.3% |
| `--jobs 1 --only wide` | 25.4 | 7 of 12,558 | 17.7 | 9 of 12,523 | 2.2% |

Between the two, a `Machine` came to keep its name and speed itself, and affinity's first step was cut in three. The sampler slowed the first run, so the gain may be
no more than noise. **The aim of 10 ms is still missed,** by about one step in a thousand.

The 16 long steps had eight causes: placing a deep read of samples, looking for idle machines to steal for, affinity, a priority scan, planning gathers,
levelling reduces, encoding a burst of those, and a job's last lines of log. Each is one pass over the pool or over some hundreds of tasks. To cut them all would
put yields into code that now sees a still pool, and would save another job 10 ms at most, so it was not done.

## On a quiet machine

Each load ran three times at aefc2059, on cores of its own, while other cores ran three trials of slow coordinators.

| Load | Longest step, ms | Steps over 10 ms | Heartbeats, of a core |
| --- | --- | --- | --- |
| `--jobs 8 --rate 2 --copies 2` | **13.1, 13.0, 14.0** | 1 of about 7,300 in each | 1.8, 1.5, 1.5% |
| The same with `--shards 8192` | 8.2, 6.9, 6.2 | None | 1.6, 1.5, 1.3% |
| `--jobs 1 --only wide` | **14.1, 10.0, 12.6** | 2, 1 and 2 of 13,000 | **2.2**, 1.9, **2.1%** |

So most of the long steps had been the busy machine's. Sampled runs showed two that stand out.

One planned all of a wide job's gathers. It now makes one group's in a step. A first try paused only between its passes over the holders, which left a step of 11.7 ms. Old and new then ran side by side, three times each,
at a load of about 120. The longest step went from 16.3, 18.7 and 15.5 ms to 12.2, 11.7 and 11.8, and the job's simulated time from 13.6, 13.3 and 12.4 s to 13.3, 14.4 and 13.3. One more run of the new code, at a load of 60,
had no step over 8.4 ms. It has not run on the quiet machine.

The other places a deep read of samples, and is left. A read's placement decides how many rows each worker may send, so it would have to pause before any of it is sent, and then check the pool again.
