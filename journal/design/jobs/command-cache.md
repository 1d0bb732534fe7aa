# A cache for queries on files

## The problem

`foresum query` on files kept nothing, so it was never early, and read a text file twice on every run.

## When to build

A build costs some 50 scans. On 40 chunks (2.5 GB) with four workers, at a load average of 54 on 32 cores, one
run: the scan took 0.5 s and the build 28 s. It peaked at 525 MB on disk, and left 140.

| Option | Judgement |
| --- | --- |
| Build before answering, or before exiting | The first command takes 28 s more, even if no second one comes. |
| Build only while a command runs | A first build is not resumed, so short commands would never finish one. |
| A builder that takes over the folder afterwards | Each query may call for a rollup, so the next command would often find the folder locked, and scan. |
| **One process that owns the cluster, shared by commands, and that ends with its build** | Chosen. Commands at once need nothing more. |
| That, kept alive for some minutes | It would save the start-up too, but holds a worker a core in memory for nothing. |

Only the chosen one was built. In the same run, the first command took 8.2 s against 7.6 with no cache, nearly all
of it start-up. After the build, a query that no rollup serves was ready at ±5% in 0.31 s with no chunk scanned,
and one that a rollup serves was exact in 0.06 s. A command that found the cluster still up took 1.8 s in all.

So on a few GB, start-up outweighs what the cache saves. It pays on larger tables, text and S3.

## Start-up

A timeline of one cached query showed four interpreters that loaded their libraries one after another: the command
(1.1 s), the keeper (0.2), the nursery (1.5) and the planner (2.0). The workers and the command then each loaded
pandas, which Arrow does at its first array. With bytecode writing turned off, a checkout adds some seconds more.

| Change | Judgement |
| --- | --- |
| The command starts the keeper first, and loads its own libraries while it waits | Chosen. |
| The nursery loads pandas once, before it forks | Chosen. |
| The first planner is forked from the coordinator | Chosen, for these clusters only. Such a planner has its parent's command line, by which operators and the fault harness tell the two apart. |
| The keeper stays for a minute | Not built, for the reason above. |

On 8 cached chunks with four workers, alternately, at a load average of 93 to 108 on 32 cores: 6.7, 8.0, 7.4, 7.7 and
6.0 s before, and 4.4, 4.7, 4.9, 3.1 and 3.6 after. Every answer was right. The changes were not timed one by one.
Most of what is left is the nursery's imports.

A first build of 24 chunks (1.5 GB) with four workers ran on for 19 s, took 49 s of CPU with its query, and
peaked at 1.6 GB. On a machine with no compiled loops yet, their compilers outlived every local cluster. They now end with it,
and the keeper waits for them.

## What else was decided

- **An entry is a whole cluster's folder,** for a working folder and its `--table` options, since those decide what
  a name means. Freshness is then the ordinary refresh, and eviction is removing a folder.
- **No layout.** It would take up to half of the table's bytes.
- **The limit counts a build's peak.** The first version counted what is left, and a build would have passed the
  limit nearly four times over.
