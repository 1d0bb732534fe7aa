# Zones, and small groups for three copies

**The problem.** Placement knew only hosts. Six of 96 segments lay wholly in one rack, and a random 5% of 3,000 machines would take 50 files.

**Zones.** `Site` has a zone. A file is safe only in as many zones as it has copies, if the pool has so many, and then on as many hosts.
Shards and packs are kept apart by zones if there are several, and else by hosts. To pass the rack as `--host` did the first half already,
but a third copy in a pool of two racks could then share a machine.

**Groups.** How many files a random failure takes on average does not depend on placement. How often it takes any does.
These are from `plan` itself, for 20,000 files on 1,000 workers of the four speeds in 25 zones, with 2,000 draws of 50 workers:

| Copies | Placement | Sets of holders | A draw loses some file | A worker's peers |
| --- | --- | --- | --- | --- |
| 2 | Scattered | 19,517 | 100% | 39 |
| 2 | Groups | 939 | 92% | 1.9 |
| 3 | Scattered | 19,998 | 90% | 112 |
| 3 | **Groups** | 995 | **10%** | 4.0 |

With three zones the last figure is 15%, as a zone that is over a third of the ring sends some copies elsewhere.

**The choice.** Groups are used from three copies on. With two, even perfect pairs lose something 71% of the time, and a lost worker's
whole load would fall on two peers. So two copies are only kept in different zones.

| Option | Why not |
| --- | --- |
| Rendezvous hashing by the first holder | A third of the workers get nothing, and some get five shares. |
| One ring for each zone, with copies in the next | A small zone gets all of a large one's copies. |
| Arcs by the bytes that a worker holds | They drift with each new file, which scatters the groups. |
| Groups for repairs too | One worker would send all of a lost peer's files in turn: 40 files of 2 GB at 25 MB/s take 53 minutes. |

**What it costs.** Repairs scatter, and the ring shifts as workers join, so the gain wears off with churn. Nothing regroups.
A lost worker's files have only about four sources, so they are copied more slowly than scattered ones. Neither was measured.

## Shards

A lost shard sends every exact answer to the files, so the same reasoning holds for shards, and evenness matters more. These are from
`place_shards` and the planner's `balance`, for 4,096 shards on 500 workers of the four speeds in ten zones. Loss is over 2,000 draws of 25
workers. The other figures are the last worker's finish over the ideal: with known speeds, with speeds that vary by 20% (median of five),
and with 25 workers lost and not yet made good (median and worst of seven).

| Copies | Placement | Sets of holders | A draw loses some shard | Calm | Uneven speeds | 5% lost |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | **Scattered** | 3,878 | 100% | 1.06 | 1.07 | 1.08, 1.09 |
| 2 | One ring | 476 | 70% | 1.14 | 1.39 | 2.02, 2.17 |
| 2 | Two rings | 916 | 88% | 1.07 | 1.24 | 1.67, 2.02 |
| 3 | Scattered | 4,095 | 36% | 1.06 | 1.06 | 1.08, 1.09 |
| 3 | One ring | 500 | 5% | 1.14 | 1.21 | 1.52, 1.77 |
| 3 | Two rings | 962 | 10% | 1.06 | 1.09 | 1.24, 1.55 |
| 3 | **Three rings** | 1,345 | 13% | 1.06 | 1.08 | 1.08, 1.09 |
| 3 | Four rings | 1,724 | 15% | 1.06 | 1.07 | 1.09, 1.22 |

Groups at two copies were meant to be the answer, and lost: they still lose a shard in most draws, and double a job's time after the failure
by themselves. So a table with `copies=3` has three copies of its shards, on three rings. With 10,000 shards those lose one in 14% of draws, against 62%
scattered. Files cannot be made again, and keep to one ring, which is the first of the three.

The third copy is outside the budget. Within it, a table would shed columns for being safer. It is made by the build, as a repair would scatter it.
