# One store of pieces, and one fetch

## The problem

Four calls moved data between workers: one for held runs, one for packs, one for lookups and one for a build's staged rows. Each
had its own retries, and only the first was bounded in bytes. A lookup of 256 MB was one reply. Held runs were deleted when
the planner's link closed, so a job whose owner stopped at 80% scanned everything again. An exchange and copies of tables' files
were about to be a fifth and a sixth.

## The choices

**How a piece is committed.** Two attempts may write one id at once, with other bytes, and an executor may be paused or killed
between any two calls.

| Option | Verdict |
| --- | --- |
| One file, with its index in a trailer | A copy of a Parquet file must be readable where it lies. |
| The data and an index beside it, renamed under a lock | A paused executor would keep the lock. |
| The same with no lock, by `link` | A writer that dies between the two leaves data that blocks every later attempt. |
| **A folder with both, renamed into place** | One atomic call, which fails if the piece exists. |

These were judged by reasoning. Only the last was built.

**Held runs keep their format.** A run is cut into up to 4,096 partitions, and a byte range for each would need an Arrow batch for
each. So the fetch takes a *selection*, and the holder has a reader for each of three: parts, a run's rows, and staged rows. Calls,
limits, yielding, retries and the choice of holder are shared. Runs and packs have checksums of their own, and get no second ones.
A run's id is still random. Its label has its lineage.

**Packs and lookups stay where they were,** in `packs/` and in shared memory, and are served through an opener. So a released
worker's folder opens unchanged.

**A job's lease is its id, with no epoch,** and runs for 30 s after its last link closes. An order from the next owner takes it over.

**Six classes of fetch,** each with 16 MB of room. With one, four replies awaited from a paused holder would stop every other fetch.

## What it costs

Four workers and ten chunks of 500,000 rows, once each, on a busy machine. CPU is that of the workers' own processes, in seconds,
and MB is what they received.

| | Before: CPU, MB | After: CPU, MB |
| --- | --- | --- |
| A build | 0.92, 41.6 | 1.07, 40.2 |
| Five jobs with large state | 1.32, 172.5 | 1.28, 172.7 |
| A lookup of 16 MB | 0.25, 64.0 | 0.27, 64.0 |

At first, serving runs cost a fifth more (`experiments/sql/shuffle_costs.py`: 187 ns a row against 146, and 291 against 237), as each
reducer's call read the run's index again. With the index kept for as long as the file is mapped, those are 164 and 215.

## Wrong guesses

- The simulation's planted leak, of a worker that does not delete a forgotten job's runs, was no longer found. The lease had made
  that line redundant. The line went, and the bug is planted in the lease.
- Simulated traces began to differ with the hash seed, and a set in the leases seemed the cause. The simulator had been losing a
  task's context whenever that was empty, and the traces differed by an address in the error.
