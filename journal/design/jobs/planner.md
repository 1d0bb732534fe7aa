# One planner state machine, and what it leaves to workers

## The problem

A job must count each chunk once while work is moved, duplicated and lost, and a Python process
must drive it over 1,000 workers. These choices were made before anything ran, so most of the
alternatives below were reasoned about and not built. Where there are numbers, they are in the
entry named.

## Reading

I read only summaries of these, and took one idea from each.

| Source | Idea | Here |
| --- | --- | --- |
| Notes on LATE (pdp10.blogspot.com, November 2008) | Duplicate the task that will end last, only on a machine that would beat it, and cap duplicates. | A patrol takes the latest grants first, and duplicates only where others can start soon. |
| Notes on Sparrow (researchdoneright.blogspot.com, December 2019) | Schedulers that share no state; queue lengths mislead, so bind late. | Planners agree nothing. Binding late costs a round trip a task, so a grant is pushed and then corrected by recalls. |
| The abstract of "Why Let Resources Idle?" (ICSI) | Clone small jobs at once, as clusters are mostly idle. | Not taken: the figure that matters here is on a busy pool. Reads are covered only once late. |

## Choices

| Question | Chosen | Against | Why |
| --- | --- | --- | --- |
| Moving work | Recall, wait for the answer, then grant | Grant again at once | The first holder may already have combined those chunks with others, and its whole run would be refused. |
| Large state | Held on the worker; reducers pull at the end | Pushed to reducers as it is made | A worker that dies half way has delivered nothing, so there is nothing to take back, and pulling needs no flow control. It costs the progress snapshots of wide jobs, and the shuffle does not overlap the scan. |
| What a snapshot lists as scanned | Only chunks folded in the planner | Held runs too | That set cannot shrink when a worker dies. |
| Who writes the ledger | The front process | Each planner | One SQLite connection and one etcd watch a coordinator, and a planner with no disk. It costs a local hop. |
| Fair share | In the workers' queues | In the planners | No planner sees all jobs, and each worker sees all that compete for it. See [worker-fair-share](worker-fair-share.md). |
| Chunk details | Sent in each grant | A copy of the table on each worker | About 150 bytes a chunk for each job, against megabytes on each of 1,000 workers for each version. |

[central-ranking](central-ranking.md) measures the whole against a polled central ranker.

## Wrong guesses

- I expected the sweep could start the moment an answer was ready. On one machine it then took the
  cores that were carrying that answer to the client: 20 to 40 ms passed between the planner and
  the client, on a loaded host. A ready snapshot now has a head start.
- I gave a worker a fresh 0.7 s to answer with each new task, so a paused one was waited for twice.
  And I trusted its own forecast of its queue. [fault-checks](../durability/fault-checks.md) found both.
- My cure for the second, a lag remembered for each job, hung about one simulated schedule in 1,400:
  the only holder of a top chunk stayed past the early lane's horizon for ever. I had run 1,000
  schedules. A job with no grants now always deals its top chunk.
- Any failure of a worker that was not the query's was retried without limit, so a plain bug kept a
  job running for ever.
- I chose 8 key partitions for small pools. A reducer costs 20 ns a row up to 100,000 groups and
  70 ns at 2 million, so more partitions are faster even on few workers.
- I expected every concentrated query to need ranked scans. Weighting by rare flags and large values
  makes two of the four ready from the samples alone.
