# The journal

Each entry records one decision or bug: the problem, how it was known, the options that were tried with their numbers,
and why one was chosen. Entries are not rewritten when the code changes, so they may use old names of modules.
The [manual](../docs/README.md) describes the product as it is now.

| Folder | What it has |
| --- | --- |
| `design/AREA/` | One entry for each key decision |
| [`measurements/`](measurements/) | Whole runs of the main job, and what releases cost |
| `bugs/AREA/` | One entry for each bug, named by its symptom |

| Area | About | Entries |
| --- | --- | --- |
| `jobs` | Submitting, scheduling and running a job | [Design](design/jobs/), [bugs](bugs/jobs/) |
| `sql` | Compiling queries, scans and the exchange | [Design](design/sql/), [bugs](bugs/sql/) |
| `estimates` | Bounds and ranking | [Design](design/estimates/), [bugs](bugs/estimates/) |
| `synopses` | Samples, rollups and shards | [Design](design/synopses/), [bugs](bugs/synopses/) |
| `files` | Reading, following and replicating a table's files | [Design](design/files/), [bugs](bugs/files/) |
| `durability` | The ledger, failover, upgrades and fault tests | [Design](design/durability/), [bugs](bugs/durability/) |
| `access` | Grants, the audit log and purges | [Design](design/access/), [bugs](bugs/access/) |
| `clients` | Python, Postgres, HTTP, the command and the page | [Design](design/clients/), [bugs](bugs/clients/) |

## Read these first

1. [The baseline](measurements/baseline.md)
2. [Ranking chunks, and choosing the depth](design/estimates/ranking.md)
3. [Paying for the winner's curse only where rows are in doubt](design/estimates/bounds-selection.md)
4. [Gamma intervals, not a confidence sequence](design/estimates/bounds-gamma.md)
5. [Which columns weight the samples](design/estimates/sample-weights.md)
6. [Central ranking, and planners that push](design/jobs/central-ranking.md)
7. [Stragglers and double counting](design/jobs/stragglers.md)
8. [Large state is cut first, grouped in cache, and folded once](design/sql/large-state.md)
9. [Rollups](design/synopses/rollups.md)
10. [Counting a job's chunks from shards](design/synopses/shard-reads.md)
11. [Bounds from waves of shards](design/estimates/shard-bounds.md)
12. [Joins and windows are planned from DuckDB's bound plan](design/sql/bound-plan.md)
13. [One task set for every kind of work](design/jobs/one-task-set.md)
14. [Cells: relays and tunnels in place of each planner's groups](design/jobs/cells.md)
15. [Time to ready on a busy pool](design/jobs/overload.md)
16. [Where a snapshot lives, and when it may be removed](design/durability/snapshot-storage.md)
17. [A member that returns with an old or empty disk](design/durability/etcd-bad-disks.md)
18. [Lost copies of a table's files are made again, as pieces](design/files/repair-of-files.md)
19. [1,000 machines](measurements/thousand-machines.md), [where their time goes](measurements/where-the-time-goes.md), [sharded rollups and relays on 130](measurements/sharded-rollups-and-relays.md), [the full run](measurements/the-full-run.md), and [the second](measurements/the-second-full-run.md)
20. [Measuring 0.4.0, and checking the upgrade](measurements/measuring-0.4.0.md); [lone jobs, and outages of S3](measurements/lone-jobs-and-s3-outages.md); [the checks of 0.6.0](measurements/checks-of-0.6.0.md)
