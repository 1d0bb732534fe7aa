# One call and one commit for a job that ends at once

**Problem.** A job that rollups answer took two calls and three passes through etcd's log: to catch up, to record the job, and to publish. Postgres took two more, to translate
before the job and to check that after it. One request and one commit take 3 ms, and the job took 35. In a crowd, each coordinator's one front process worked for 1.1 s.

## What was chosen

The record of a *brief* job is held until its exact answer comes, and one commit has the job, the snapshot and both audit records. The submit's reply is then read from the mirror by the
usual read, through the usual door. So there is no second way to show rows, and a reply cannot come before the ledger has them.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which jobs are held? | Those that the planner says have nothing to scan, those with no table of files, and copies of an exact answer | All jobs whose client waits. Ctrl-C during the hold has no handle to cancel, so it would leave a long job running, and other coordinators could not share its work for a second. |
| Does `db.submit` bring the answer? | Only with `prefetch=True`. `query`, Postgres, the command, the page and the benchmarks ask for it. | Always. Then a submit, a revoke and `result()` would give rows, and the log would show a read that nobody asked for. |
| Is a plain submit held, to save a commit? | No | Its read would then need a commit of its own, which today it shares with the snapshot's. By the count of steps it would be slower. It was not timed. |
| How is the mirror proved current? | The commit expects the revisions of the tables, the grants, the token, the fence and the id | [An earlier try](lone-job-path.md#one-call-to-the-ledger-fewer) also needed a key for all other jobs, because of limits and reuse. A job that has ended needs neither. |
| A table that keeps changing | Catch up as before, if it changed in the last 5 s, or in a crowd, or after 0.1 s | Expecting its revision restarts each job during which it changes. |
| An answer that needs a blob or pages | The hold ends | A blob of a job that is not recorded may be swept. |
| The same question during a hold | It waits for the held job's commit, and copies that | Ending the hold costs a commit and gains no time. |
| Postgres's translation | The first does not catch up. The check after the job need not, once the mirror has the job's snapshot. | Sending the digest with the submit would save the check too, but a job may still move to a version with other types. |
| Paths of chunks | On demand above 2,000 chunks, and otherwise at `close()` or `delete()` | Purely on demand broke the released promise that a snapshot outlives its connection. |

## What a lasting cluster added

A profile of a cluster with 10,000 kept jobs showed four more costs. These figures are from four cores of a busy machine.

| Cost | Before | After |
| --- | --- | --- |
| The patrol of records asked for a page "from here to the end", 18 times a second. etcd 3.4 walks the whole span, whatever the limit. | 18 walks | 3 |
| The repair loops and the expiry of receipts went through the whole mirror | 7% of a front's samples in a crowd | An index |
| Python's full collections, which found a few hundred objects each | 12 or 13 in each front in two minutes, of up to 190 to 240 ms | Survivors are frozen. A full one comes only once the process has doubled, and takes about 0.3 s. |
| Each submit went through all workers five times (`Following.for_job`) | 0.51 ms with 1,000 workers, and 1.47 with 3,000 | 0.12 and 0.33 |

My first freezing left the full collection at each growth of a quarter, so every front still stopped once for 0.3 s in the first crowd.

CPU of the three fronts and of etcd, in ms a job, with the idle cluster's. Other changes to the planners landed between the rows, so their processes are left out.

| | Alone, Python | Alone, Postgres | 600 at once |
| --- | --- | --- | --- |
| Before | 22 + 41 | 33 + 76 | 8.1 to 9.4 + 9.1 to 10.6 |
| One commit, the patrol and the index | 14 + 16 | 17 + 21 | 7.2 to 7.6 + 5.3 to 6.6 |
| And the collector, the workers and reuse's index | 12 + 15 | 15 + 18 | 6.0 to 6.9 + 4.6 to 5.8 |

A crowd lasts 7 s on those cores, so the idle cluster is a good part of these. In the last run, with 22,000 jobs kept, no collection in any process took over 81 ms.
The longest reply of an idle front in 35 s was 44 ms, where it had been 206. Nothing was run on 200,000 chunks.

## How it is checked

`python -m faults answers` holds 24 queries from three clients at four steps, and strikes them with each of seven faults. All 168 clients' answers were kept, or they were told of none, and no id had two jobs.
Its planted early reply is caught for each client. The simulation's `--held` schedules record about two jobs in five schedules with their answers, and catch three plants.

The harness's first run reported lost jobs, and both causes were its own. Postgres evaluates a `SELECT` with no table without any job, so those queries were never held. Waiting for them
used up the round's patience, so one answer came after the jobs had been listed.
