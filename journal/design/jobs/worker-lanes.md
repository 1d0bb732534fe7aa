# Lanes and the throttle

This is the design of release 0.1.0, and its experiments ran on that. [queueing-rule.md](queueing-rule.md) has
what replaced it.

## The problem

A broad query needs a few milliseconds of sample reading on a worker that is usually in the middle
of a scan. A DuckDB query cannot be paused, a 2 GB chunk takes about a second, and a throttled
worker then owes several times that.

## How many threads

`experiments/jobs/worker_orders.py` drives the real core in made-up time: a standard machine, 80% busy,
where each job is a 4 ms read, one early chunk and three swept ones. These are the read's waits.

| Slots | 64 MB chunks, p50 / p95 | 2 GB chunks, p50 / p95 |
| --- | --- | --- |
| One queue for everything | 215 / 989 ms | 1,575 / 13,249 ms |
| One for each lane | 57 / 65 ms | 1,576 / 3,153 ms |
| And a third for short reads | 10 / 10 ms | 10 / 10 ms |

The plan was a thread for each lane, with long scans yielding between row groups. But the early
lane has scans of its own, and a read waits behind those. (The experiment is harsh on two slots:
each read arrives together with a scan, which starts first while the read's packs are looked up.)
Yielding would need a query for each row group, and runs over parts of chunks. It was not built.
A third thread costs 4 MB, once it is used.

## The throttle

A step runs at full speed and its result is held until the machine's time has been paid, with the
time split between the slots in use. Nothing sleeps, so a debt of the sweep's never blocks a read,
and the same code runs in simulation.

At first an unthrottled worker had no throttle at all. With 200 jobs at once on 4 workers and 64
chunks, its sweep ran beside the early lane and passed over each chunk 5.3 times, for whichever jobs
had arrived. Holding the sweep to its floor there too let jobs gather. Single runs, on a busy host:

| Unthrottled sweep | Passes a chunk | Sweep CPU | All workers' CPU | Broad ready, p50 | Last exact |
| --- | --- | --- | --- | --- | --- |
| Runs freely | 5.3 | 44 s | 94 s | 6.7 s | 13.3 s |
| Held to its floor | 2.7 | 24 s | 64 s | 4.5 s | 12.8 s |

## What did not help

- **A lower priority for the sweep's thread.** I expected it to shorten time to ready when every core
  is busy. With the cluster on 4 cores at 4.5 jobs a second, broad p50 was 265 and 243 ms at nice 0,
  and 252 and 278 ms at nice 10; exact p50 went from about 0.52 s to 0.71 s. Other programs shared
  the host, and a niced thread loses to them too.
- **Trimming the worker's own overhead.** Under load, py-spy put 3% of a worker's samples on the event
  loop, and 96% of the lanes' samples inside DuckDB calls. The core takes 53 µs a step with one job
  queued and 347 µs with 600. `execute` in place of `sql` saves 0.2 to 0.5 ms a query, but copies
  the result.
