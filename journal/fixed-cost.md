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
python experiments/fixed_cost_parts.py 2 FOLDER --data DATA --pruned --workers 2 --jobs 70 --crowd 300 --clients 4
```

512 chunks, on 32 cores with a load of 40 to 55, so times differ by a third between runs. Each figure
is one run, and the time ran out before the last two had their second.

| Undone | Alone: ready, p50, ms | Crowd: ready, p95, s | Crowd: CPU a job in fronts, ms | In etcd |
| --- | --- | --- | --- | --- |
| Nothing | 46, 45 | 1.2, 2.1 | 7.0, 7.1 | 6.2, 7.1 |
| Paths once a process | 60, 49 | 1.7, 1.8 | 9.0, 7.6 | 8.1, 7.3 |
| Cheap connections | 48, 49 | 1.4, 1.7 | 7.2, 7.6 | 7.2, 7.8 |
| Shared health checks | 55, 54 | 2.5, 1.5 | 10.3, 7.8 | 8.7, 7.4 |
| Inline manifests | 56, 47 | 2.2, 1.8 | 18.2, 16.6 | 6.9, 6.5 |
| Compiling ahead, unparsed | 58, 53 | 1.4, 1.8 | 8.6, 10.4 | 6.3, 9.0 |
| Group commit | 46, 47 | 2.1, 1.9 | 9.3, 8.5 | 11.5, 10.1 |
| Recall | 52 | 2.2 | 7.7 | 7.9 |
| All of these | 82 | 4.1 | 20.8 | 15.0 |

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

`python benchmarks/fixed_cost.py FOLDER --runs crowd`, with rollups, on 32 cores, in the quieter of
two runs: p95 was 2.9 s to submit and 3.3 s to ready, where 0.5 and 2 s were wanted. A job cost 53 ms
of CPU on the coordinators, where 40 were wanted: 7 in etcd, 8 in the fronts and 38 in planners and
their executors. The other run took 5.2 and 6.2 s, and 72 ms. Workers took 96 ms more, so the crowd
is 2.8 s of all 32 cores. A submit waits for its compile, and 600 compiles alone are about 0.5 s of
twelve executors. The next gains are in statements a job, and not in the ledger.
