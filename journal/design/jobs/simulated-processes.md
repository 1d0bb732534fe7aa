# The real processes in the simulation

The simulation had its own copies of ownership and of the worker's and planner's shells, and groups were about
to need a fourth. A copy can drift from the product, and these had no bytes, so they could show no flood.

| Design | CPU for a schedule | Why, or why not |
| --- | --- | --- |
| Keep the copies, and add sizes to their messages | 30 ms | Credit, redials, the failure detector and adoption stay unsimulated. |
| Move every shell's logic into pure cores | Not built | It rewrites working asyncio code for the simulator's sake. |
| **Make each node an event loop on virtual time** | 80 ms | The product runs unchanged. The seams are one short list. |

The price is that a run finds rare orders 2.7 times more slowly, and that a pool of 3,000 with six planners
is too slow to play for long.

Three things made runs unrepeatable, and were removed: sets of tasks, which are ordered by address; sets of
strings in two dialling loops; and dead nodes' coroutines, whose `finally` blocks the collector ran at any time.

A full scan on 3,000 workers costs its planner 620 messages and 0.49 s, against 10,000 and 2.0 s at d0a1b31
on the same day. The aim was a tenth of 10,800 and of 1.6 s, so **the time is missed** by three times. A third
of it is the first placement of 20,000 chunks on single workers, and a fifth is checks for stragglers.
