# State that is neither small nor vast

## The problem

On a busy pool of 64 workers, the same 70 jobs took 21% longer and cost 21% more than on the
baseline ([baseline](../../measurements/baseline.md)). On 16 and 32 workers nothing showed.

My first guesses were wrong: fewer shared scans, and more work in the early lane. Logging every step
on every worker, for both commits, showed lone sweeps at 32 ms of CPU a chunk against 20. Setting the
jobs' costs side by side then put nearly all of it on two jobs, both top publishers: 0.122 and 0.074
against 0.024 each.

A run was held on its worker once it had more than a million rows over the number of workers. From
51 workers on, that is under the table's 20,000 publishers. And a job with a held run listed and cut
every row before grouping it, which is right for ten million groups and five times the work for
twenty thousand. Two thresholds had been one, and it shrank as the pool grew.

## What changed

| Question | Was | Is |
| --- | --- | --- |
| Send the run, or hold it? | Held above a million rows over the workers | Two million over the workers |
| Group first, or cut first? | Cut first once any run was held | Once a held run has 250,000 groups, or the samples say that it will |
| How many reduces? | Always 64 or 128 | So few that each fetch brings 2,000 rows |

I first let any worker send 50,000 rows. A held run costs the pool up to 128 fetches, about 40 ms, and
a sent one costs its planner 50 ns a row, so that seemed cheap. It left out the network, and on 1,000
machines it flooded the coordinators (`many-machines.md`). The second figure is from `large-state.md`,
where cutting first still lost at 300,000 groups.

Raising the first alone would have fixed this pool and left the same cliff on a larger one. Without
the third, a distinct count with 60,000 values a worker makes 128,000 fetches on 1,000 workers.

## Result

The 70 jobs take 21.5 s again, against 26.7 (`baseline.md`).

## Too scattered to fetch

On 1,000 machines such jobs were exact only after 47 to 126 s (`many-machines.md`): a few one-core
reducers each dialled every holder, 32 at a time. Now about √n groups of neighbours merge their runs
first (`planner/gathering.py`). That also replaced the rule that made reduces fewer past 250 workers.

`experiments/sql/mid_size_state.py` ran 250 worker processes with TLS on eight cores of a very busy
host. Each had 20,000 publishers, or 60,000 distinct values. "Slow" delays each new connection by 1
to 2 s. Seconds until exact; every answer matched DuckDB's.

| Way | Publishers | Slow | Distinct | Slow |
| --- | --- | --- | --- | --- |
| Reducers fetch from all | 5.3, 5.9, 5.8 | 14.5, 14.6, 14.8 | 10.0, 9.2, 9.4 | 15.8, 14.1, 14.2 |
| That, dialling all at once | Stopped at 110 | 9.7 | | |
| The planner pulls, 32 holders at a time | 2.0, 2.0 | | 7.3, 8.4 | |
| **Gathering** | 2.0, 2.0, 2.0 | 4.7, 3.5, 3.5 | 5.3, 6.5, 5.8 | 8.0, 8.8, 8.9 |

- Dialling all at once collapsed, with dials and pings timing out. An earlier try of both queries was
  stopped after 220 s. With a core for each worker it might not, but the reducer's work would remain.
- Pulling needs no new connections, so it would win on a slow network at this size. But the planner
  spent 0.7 and 7 s of CPU, against 0.2 and 0.5. That grows with the pool, as do the rows sent over
  the links that carry heartbeats.
- Gathering cut the busiest worker's CPU from 2.0 s to 0.25 for publishers, and from 2.5 to 1.5.

At first a merged run that was held replaced its parts in the tally. Now it only stands in for them
while they are counted. Losing it costs no scan, and several members can each merge some partitions
without waiting for each other. The price is that the parts' memory is kept until the job ends.

## Wide jobs too

I expected gathering to lose for large runs unless holders outnumbered the 128 reducers, as it moves
every row twice. But on 96 workers with one reference chunk each, a job with a group for each user
took 309 CPU seconds, of which scanning was 72 and folding 11. It dialled 16,500 times, and a
worker's profile was mostly TLS handshakes. With gathering it dialled 1,600 times.

| Job, on the same eight cores | Reducers fetch from all | Gathering |
| --- | --- | --- |
| 96 workers, by user | 53, 45, 39 | 22, 18, 17 |
| 96 workers, by a key that never repeats | 31 | 17 |
| 250 workers, a million groups | 163 | 31 |

Real workers have twenty times the rows, where the second move weighs more and handshakes less. None
of this has run on many machines.

Two other changes were not kept. Allowing a partition only two attempts at once, and stopping an
abandoned reduce's fetches, brought the 163 s to 148. Keeping idle links for 30 s halved the dials on
96 workers, as links close while they wait their turn to fetch, and brought 40 s to 35. Each ran once.

Pools of up to 64 holders do not gather. On them, old and new differed by less than the host's noise.
