# State that is neither small nor vast

## The problem

On a busy pool of 64 workers, the same 70 jobs took 21% longer and cost 21% more than on the
baseline ([baseline](baseline.md)). On 16 and 32 workers nothing showed.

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
| How many reduces? | Always 64 or 128 | So few that each fetch brings 2,000 rows, and more past 250 workers |

I first let any worker send 50,000 rows. A held run costs the pool up to 128 fetches, about 40 ms, and
a sent one costs its planner 50 ns a row, so that seemed cheap. It left out the network, and on 1,000
machines it flooded the coordinators (`many-machines.md`). The second figure is from `large-state.md`,
where cutting first still lost at 300,000 groups.

Raising the first alone would have fixed this pool and left the same cliff on a larger one. Without
the third, a distinct count with 60,000 values a worker makes 128,000 fetches on 1,000 workers.

## Result

The 70 jobs take 21.5 s again, against 26.7 (`baseline.md`). On 1,000 machines this size of state is
still slow, for another reason.
