# Executors

## The problem

Workers died by a null pointer in msgspec: the memory cap covered the whole process, so the
allocation that failed could be the network's. A Parquet file with an encrypted column aborted the
process that read its footer. And DuckDB notices an interrupt only between blocks of 2,048 rows, so
one slow expression held its lane, cancelled or not, for minutes.

## Options

| Choice | Taken | Not taken |
| --- | --- | --- |
| Starting one | Fork from a parent that already holds a DuckDB connection, which with one thread has no threads to lose. A first query ends about 25 ms later on a busy host. | Connecting after the fork adds 31 ms. A new interpreter takes about a second. |
| A call | One datagram each way: 0.23 ms, or 0.6 ms with a small table in both. Above 96 kB it is a file in memory, written once and mapped. | A stream socket: a paused reader would block the node, and a killed writer leave half a message. |
| Decoded samples | Files in memory, owned by the worker and passed as descriptors. | A cache in each executor is four copies, lost at each kill. Arrow files on disk take several times the packs' space, and would need checksums of their own. |
| A slice that runs long | SIGSTOP and SIGCONT. | A query for each row group would not help inside one expression, and needs runs over parts of chunks. |

The last column was reasoned, and only the connection was timed.

## The lock on DuckDB

`allowed_directories` cannot change once external access is off, and tables may lie anywhere. I hoped
to allow only `/proc/self/fd` and open each file in Python, but DuckDB resolves links first. So the
lock waits for the first query, a new folder costs a reconnection, and past eight folders neighbours
give way to their parent. A new executor starts with the folders that its predecessors had. A name
with a wildcard is found by listing, so it needs the folder above the wildcard too.

## What it costs

`benchmarks/latency/overhead.py` on 16 workers and 96 chunks, on a quiet 32-core machine, alternately with
release 0.1.0. Medians and ranges of three runs. Both trials include every other change of the time,
the coordinators' executors among them, and the second has the compiled scans.

| Trial | Ready ms: 0.1.0 | With executors | Scan CPU s: 0.1.0 | With executors |
| --- | --- | --- | --- | --- |
| First | 43.8 (38.9 to 49.0) | 53.9 (51.2 to 60.4) | 3.66 (3.59 to 4.17) | 3.79 (3.66 to 3.93) |
| Second | 51.7 (51.3 to 53.2) | 53.0 (51.7 to 58.0) | 4.20 (3.93 to 4.28) | 3.42 (3.16 to 3.89) |

The aims were 5 ms and 5%. Scans meet theirs. Time to ready misses it in one trial and meets it in the
other, where 0.1.0 was slower, so it is not shown. One worker alone, driven directly on a busy host,
took 27.0 ms for a read against 23.2, and at best 19.2 against 16.4. About 3 ms of that is in the
worker's own process, spread thinly over pickling and the queue.

A cancel of one endless expression ended every executor of the job in 0.23 and 0.24 s from the
client's call, and a deadline in 0.32 and 0.54 s, on a host at twice its cores' load.

## Memory

100 workers, on 200 chunks of 50,000 rows, in MB of PSS for each worker:

| When | Worker | Fork server | Two executors | All |
| --- | --- | --- | --- | --- |
| Idle | 8 | 11 | 23 | 43 |
| Samples and rollups built | 22 | 12 | 57 | 91 |
| After 30 drill-downs | 21 | 12 | 54 | 87 |

Page tables add 2.5 MB. So 1,000 should take about 93 GB, where a worker without executors took 68 MB.
A real run of 1,000 (`many_workers.py`, 2,000 tiny chunks, no synopses, 10 jobs) took 60 GB of PSS, and
the whole machine peaked at 66 GB. Its answers were right.

## A query that fitted or not by its worker's neighbours

A `COPY` of 140 MB of long rows had always passed, and then ran out of memory on a busy machine, at "320.0 MiB".
I first suspected the planner's executor, or a regression. But no setting gives 320: it is half of a task's part of a worker's
share, when about 78 workers divide 125 GB. With that count fixed, or with the limit set by hand on an earlier commit too, it
failed every time, with the same bytes. The machine had memory to spare. There were two causes, and to mend either passes that case.

| Change | By itself |
| --- | --- |
| A written row group ends at 32 MB, and not only at 122,880 rows. DuckDB holds one whole, more than twice over. | 160 MB of rows of 1.6 kB are written in 256 MB, and were not. The `COPY` fits in 320 MB, but not in 256: 2,048 of its rows take 36 MB. A chunk of the ad log has the same 13 row groups and size. |
| A task's third try, which only repeated its first, has all that `worker_memory_mb` allows. It is still ended if the machine is short. | The `COPY` passes among 78 workers, and a scan that needs over 256 MB passes with the least share. |

To lend on the second try too would take the frugal try within the share from machines that really are small. So a task
that needs both to be frugal and to have more than its share still fails.
