# What a job costs apart from its own work

## The problem

Rollups answer most jobs with a few milliseconds of a worker's time, so the rest decides how soon
they are ready, and how many a coordinator can carry. A job whose chunks were all pruned took 39 to
44 ms on a quiet machine. Traced on a busy one, it took 69 ms, nearly all in a row:

| Step | ms | Now |
| --- | --- | --- |
| Open a connection, and send the submit | 4.5 | No queues of 256 blanks to fill |
| Parse in the front, to find the table | 2.4 | Only for a text that mentions several |
| Catch up with the ledger | 5 | Beside the compile |
| Compile and prune | 19 | 2 to 6 statements for 8, as an engine recalls types and proofs |
| Commit the record, beside the work and the finish | 8 | The same |
| Sync the manifest on a majority | 6 to 10 | None, if it is small |
| Commit the snapshot, and reply | 8 | The same |
| Fetch the chunks' paths, after catching up | 9 | Once in a process |

## The floor

Promise 3 needs a commit before the submit returns, and one before a snapshot is seen. Promise 2 and
table writes need a commit that began after each call. Only the snapshot's commit has to follow the
work; the others can overlap it. So the floor is one request, the compile, the work, one commit and
one reply, and that is the path now. A job still makes four commits, of which two only catch up.
The exception is a job that is over in less than two commits' time, as a pruned one is: its client
then waits for the catching up of its second request.

What remains is mostly the compile and the finish, in DuckDB statements of 0.3 to 3 ms each.

## What each change gains

```sh
python -m experiments.jobs.fixed_cost_parts 2 FOLDER --data DATA --pruned --workers 2 --jobs 70
```

512 chunks, all pruned, on a quiet machine with 32 cores. Each figure is one run.

| Undone | Alone: ready, p50, ms | 600 at once: ready, p95, s | Its CPU a job, ms: fronts | etcd | planners |
| --- | --- | --- | --- | --- | --- |
| Nothing | 26.5, 26.4 | 1.07, 0.96 | 3.9, 3.6 | 3.7, 3.6 | 17.9, 17.1 |
| Paths once a process | 31.0, 29.8 | 1.02, 0.97 | 4.0, 3.9 | 3.7, 3.4 | 18.0, 16.7 |
| Cheap connections | 24.1, 26.9 | 1.14, 1.08 | 3.5, 3.7 | 3.7, 3.6 | 17.3, 16.4 |
| Shared health checks | 26.3, 24.5 | 1.18, 1.15 | 4.4, 4.4 | 3.6, 3.5 | 18.2, 16.3 |
| Inline manifests | 29.2, 24.2 | 2.29, 1.98 | 11.9, 9.2 | 3.5, 3.0 | 17.0, 15.7 |
| Compiling ahead, unparsed | 28.7, 28.0 | 1.33, 1.25 | 4.9, 4.3 | 4.2, 3.9 | 17.5, 16.6 |
| Group commit | 24.5, 24.8 | 1.00, 1.11 | 4.1, 4.2 | 6.7, 7.1 | 16.9, 16.3 |
| Recall | 29.9, 28.6 | 1.07, 1.16 | 3.5, 3.7 | 3.8, 4.0 | 20.3, 20.2 |
| All of these | 37.4, 37.1 | 3.13, 3.15 | 15.5, 12.7 | 7.7, 7.3 | 20.7, 20.8 |

Alone, runs of the same path differ by 2 ms, so only the paths, compiling ahead and recall show there.
We expected most of group commit, but it only halves etcd's CPU. The crowd had been waiting for blobs.
With a load of 40 to 55 on the machine, a lone job took 46 ms, and 82 with all of these undone.

## Options that were not taken

| Option | Why not |
| --- | --- |
| No catching up at submit: the record's commit expects the table's revision | It saves a commit, but one that is already off the path and shared in a crowd. The job limits and reuse would go by an old mirror, and each rollup that is stored would fail the submits that are compiling. |
| Serve an exact snapshot without catching up, or in the submit's reply | It gains only for jobs that need no worker, and a job could be read after its deletion. |
| Move inline manifests out to blobs later | It keeps the ledger small, at the price of a second protocol and of all the CPU that was saved. A budget needs neither. With 64 MB of them, a mirror loads in 1.5 to 2.2 s on a busy machine, against 1.2 s for 30,000 bare records. |
| etcd's nested transactions for groups | One stale change would not fail the rest. But conflicts are rare, and merging works for SQLite too. |
| DuckDB's private `submit`, which parses and binds once where `sql` does twice | 0.65 ms for 0.95 on a small query, and an eighth of a planner's CPU. Any patch release may remove it. |
| Two threads for etcd, in place of one a core | A tenth less CPU for a commit alone, and nothing that the benchmark could see. Two threads that wait for pages of its file would stop its heartbeats. |
| A cache of whole plans | Of 600 drill-downs, 568 had a text of their own. Their parts repeat, so those are recalled. |
| Three or four executors a planner | In the crowd below, p95 to ready was 3.1 and 4.4 s, against 3.3 and 6.2 s with two. The machine's cores are the limit. |

Binding the text under a `WITH` saved making a view. But DuckDB silently drops a query's own `WITH`
if it is in brackets under another, so a text with that word still gets the view.

## 600 jobs at once

These jobs do real work: `python -m benchmarks.latency.fixed_cost FOLDER --runs crowd`, with rollups, on 32
cores, before health checks were shared. In the quieter of two runs, p95 was 2.9 s to submit and 3.3
s to ready, where 0.5 and 2 s were wanted. A job cost 53 ms of CPU on the coordinators, where 40
were wanted: 7 in etcd, 8 in the fronts and 38 in planners and their executors. The other run took
5.2 and 6.2 s, and 72 ms. Workers took 96 ms more, so the crowd is 2.8 s of all 32 cores. A submit
waits for its compile, and 600 compiles alone are about 0.5 s of twelve executors. The next gains
are in statements a job, and not in the ledger.

One crowd of pruned jobs met a load of 110 from other work, and took 32 s. Its coordinators lost their
quorum for a time, and 201 jobs were adopted. Calls that were merely starved counted as slow, so
planners started further executors, whose caches were cold: a job cost them 90 ms.
