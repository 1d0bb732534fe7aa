# A worker's share of its machine

## The problem

Linux killed processes on two 4 GB workers, under the default limits. Each executor could have 3 GB, there
could be four, and stored packs took 768 MB more. Several workers on one machine knew nothing of each other.

## The options

| Design | Why, or why not |
| --- | --- |
| Divide the limits so that they add up | An executor would get 600 MB of 4 GB, though only one runs at a time. Queries that work today would fail. |
| A cgroup for each worker | It needs rights that a worker often lacks, and the kernel would pick the victim. |
| Memory over cores, as the share | Wrong wherever workers are not one to a core. |
| **Count the workers, read the sizes, and end what is cheapest to lose** | It needs no setting. It acts within 20 ms, so a reserve must cover that. |

A paused call that loses its executor starts again when it is resumed, so the queue knows nothing of it.

`experiments/jobs/worker_memory.py` shows one worker a machine of 4 GB, and has four users run queries that take
1.6 GB each. All four end in every row. Single runs, on a busy host:

| | Peak, GB | The slowest query, s |
| --- | --- | --- |
| d0a1b31 | 4.17 | 36 |
| 85% for workers, 4% kept available | 3.48 | 34 |
| **75%, and 18% kept available** | 3.08 | 45 |

## My wrong guess

The second row went to 100 real machines, where builds took fast workers to 94 to 97%. The system used
14% there. The worker's own process kept 437 MB that had passed through it, and compilers ran beside it.
So the reserve is now larger, stored packs give way too, and the process trims its heap.

A larger reserve would punish workers on a machine that other programs keep full. So it binds only a
worker that has over half of its share.

I also ended paused calls whenever a worker was over its share. With 20 workers to a machine of 20 GB, which was
never over 68% full, 87 of a build's calls failed that way. A call is now ended only when the machine is short.
