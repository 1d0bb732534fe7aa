# Batches and shared steps

## How many chunks in one query

A long query is cheaper for each chunk, but cannot be recalled or give another user a turn.
`experiments/sql/batch_sizes.py`, on 16 chunks of 64 MB; milliseconds of one core a chunk:

| Chunks a query | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| one advertiser | 7.2 | 6.3 | 5.8 | 5.4 | 5.2 |
| total spend | 12.9 | 11.9 | 11.3 | 11.0 | 10.9 |
| top publishers | 28.0 | 22.7 | 21.3 | 20.8 | 20.3 |
| spend by user | 173 | 175 | 192 | 190 | 167 |
| spend by user, millions of rows to shuffle | 17.4 | 15.4 | 13.0 | 10.2 | 7.2 |

At 100 ms a batch, small state is within about 5% of the best. I expected large state to scan faster
in long batches, and it did not. What they save is the rows that are then sent and folded, 2.4 times.
So it gets batches of up to 3 s, and 0.8 s while others wait. A job's first batch is short, as it is
what tells the two cases apart.

## Scanning for many jobs at once

Zukowski et al. ([Cooperative Scans](https://ir.cwi.nl/pub/12225), abstract) schedule concurrent
scans dynamically so that they share reads. Here the job whose turn it is picks the chunk, and the
others that want it ride along. A late job thus joins wherever the sweep is.

`experiments/jobs/worker_sharing.py` queues the load generator's jobs on one worker with 16 chunks:

| Jobs | Most in a step | CPU a chunk | Read a chunk | Mean job done | Last job done |
| --- | --- | --- | --- | --- | --- |
| 200 | 1 | 1.53 s | 634 MB | 11.9 s | 24.4 s |
| 200 | 16 | 1.09 s | 154 MB | 9.4 s | 17.5 s |
| 200 | 64 | 0.56 s | 62 MB | 6.1 s | 8.9 s |
| 200 | 256 | 0.39 s | 38 MB | 5.6 s | 6.2 s |
| 600 | 256 | 0.78 s | 86 MB | 9.2 s | 12.5 s |
| 600 | 1,000 | 0.59 s | 50 MB | 8.5 s | 9.4 s |

My first limit was 64, for fear of delaying the leader. Even the mean job is done sooner with
everyone aboard, so the limit is 1,024. Two later runs of the last row gave 0.64 and 0.68 s, on a
busier host. By arithmetic alone, that is 34 s of sweeping for 600 jobs on 20,000 chunks and 400
cores; it leaves out the early lane and the planners.

At first a failed shared step sent all its jobs on alone, so one bad cast would have made the sweep
four times dearer for everyone. Now they try again in halves, at once, and rejoin when cleared.

## End to end

    taskset -c 20-23 foresum bench load --data 64-chunks --workers 4 --at-once --jobs 200 \
        --clients 2 --wide-share 0

With the coordinator and the clients on the same four cores, all 200 were exact and right in 21.5 s.
DuckDB took 43.3 s on those cores. That is one run, on a host shared with other work. In a traced
run of the same jobs, sample reads and early scans took 35 s of the workers' CPU, and the sweep 24 s.
