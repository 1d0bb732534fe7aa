# The control plane in a crowd

## The problem

On 1,000 machines, 600 jobs at once were ready in 26 s against a target of 14, the coordinators' network
filled, and two planners never accepted their workers ([many-machines.md](../../measurements/many-machines.md)). There was
no machine time for a second run. So `experiments/jobs/crowd.py` puts hundreds of real worker processes on one
machine, with TLS and 20,000 small chunks, and has them mime their sweeps.

## What it showed

**uvloop accepts one connection in each turn of its loop.** 200 waiting connections took 201 turns, and
4 with asyncio's own loop. A busy process has long turns, so callers time out, call again, and the queue
never empties. That fits both the planners whose handshakes were minutes old and the slow submits. I had
blamed only the cost of dealing chunks. Each accepted connection now brings in up to 64 behind it.

**Silence fed on itself.** A late report had a worker's chunks duplicated, which made more traffic and
more late reports. When over a quarter fall quiet together, none is now blamed. Planners' writes also
have a ceiling, since a swept job has a message for every worker.

400 workers, nine planners and the benchmark's 600 jobs for 40 s, alternately on an idle machine:

| | `80e9371` | `63c214f` |
| --- | --- | --- |
| Planners' writes a second at the peak, in thousands | 59, 68, 61 | 19, 16, 17 |
| Their writes in all, in millions | 1.65, 1.71, 1.74 | 0.46, 0.46, 0.39 |
| Their CPU seconds | 360, 358, 361 | 260, 272, 258 |
| Workers declared silent | 1,079, 1,107, 1,198 | 214, 184, 165 |
| Submits sent for 690 jobs | 690 each time | 1,356, 1,758, 1,482 |

The last row was a loss: quicker accepts let the whole crowd in, and clients then gave up on slow
coordinators. [client-failover.md](../clients/client-failover.md) has the cure.

With that traffic the workers' sample reads fill their 16 cores, so times to ready say nothing of the
control plane. With `shallow` jobs on 200 workers, p95 to ready went from 10.3, 10.0, 11.1 s at `80e9371`
to 6.7, 7.7, 7.7 s at `20dc3b5`. The machine's load differed from run to run.

## Not kept

| Tried | Result |
| --- | --- |
| Resting between the starts of sweeps, while any job reads samples | In `simulation scale` with 600 jobs on 1,000 workers, broad p95 to ready went from 2.8 and 2.4 s to 2.3 and 2.3. Concentrated jobs did not gain. Too little for another rule. |
| Looking for a hot spot in the front process | It is flat: 32 to 43% is uvloop and TLS, 6% finding table names, and 4% tokens. |

## What is left

Most of the remaining time is the three front processes taking 600 TLS connections and commits. Five
coordinators, or several front processes on each, would share that; neither was tried. In the same
simulation only about 45 concentrated jobs were ready within 20 s, so they may be the next miss.
