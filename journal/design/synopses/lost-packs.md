# When fast workers die with their packs

## The problem

With 5% of the workers killed and a coordinator cut off, p95 to ready may at most double. On 40
machines, killing two fast workers took it from 1.29 s to 6.42.

It reproduces on one machine, with 26 workers and 512 reference chunks. The victims are two of the
three fast workers, which is 8% of the pool and 19% of its speed:

    python benchmarks/scale/local.py FOLDER DATA 26 table idle calm faults:0,10

A trace of each job's reads, losses and estimates showed four things. The victims held both copies
of 3 of the 72 packs, and of 12 chunks.

1. **One lost pack was enough.** It was in the last layer but one, so its 45 chunks fell back two
   layers, to a fifteenth of their rate. Spend by country went from 0.6 times the allowed width to
   1.3, and had to scan on a saturated pool. Each loss also cost a second round of reads.
2. **The ranking did not know.** It took every chunk to be read at the deepest rate, and had lost a
   pack itself. Daily spend stayed at 1.05 times the width for 80 scans.
3. **Chunks with no live holder stayed at the top of the ranking.** The job thought it needed two
   more, so it asked for few others, and crept on or fell into the sweep.
4. **A ready job could go quiet.** Only ready snapshots follow a ready one. One job was ready with
   nothing scanned, lost a pack, and withheld 23 estimates until it was 27.6 s old, by when it had
   279 chunks. Another withheld them from 20 s to 77 s, long after the workers were back, as it
   never asked for the pack again.

## Options

Broad p95 to ready under the fault, in single runs on a host with a load average of 180 to 700.
They tell fifteen seconds from three, and no more.

| Design | Seconds | |
| --- | --- | --- |
| As it was | 14.6, 21.8 | |
| Two copies, and a ranking that allows for 2 and 3 | 13.1 | Not enough alone. |
| A third copy among the faster half | 3.4 | Those workers would hold half as much again. |
| A third copy on whoever holds least for its speed | 2.0 | It lands on the slower 65%, which held nothing. |
| That, and the ranking | 3.4 | Chosen. |

The ranking's gain does not show in these runs. It is kept because no number of packs helps with
cause 3, and its tests show the order changing as it should. A job now also asks again for a lost
pack once a holder is back. That came last, and was not timed.

Not built:

- **Using the layers below a lost one.** It does nothing when the deepest layer is lost, which has
  two thirds of the packs. And a heavy row that is certain by the lost layer is in no deeper one, so
  τ would stay as it is.
- **Copying again sooner.** Two workers that die together leave nothing to copy.
- **Keeping the two holders in different classes.** That only changes which pair is the worst.

## Result

Old and new alternately, on an idle 32-core AMD EPYC. Seconds to ready at p95, in three runs:

| Kind | Old, calm | Old, faults | New, calm | New, faults |
| --- | --- | --- | --- | --- |
| broad | 1.26, 1.15, 1.22 | 7.78, 11.30, 9.20 | 1.29, 1.23, 1.40 | 1.98, 1.88, 1.62 |
| concentrated | 0.78, 0.75, 0.78 | 2.49, 3.50, 2.37 | 0.73, 0.78, 0.91 | 1.29, 1.18, 1.01 |
| sparse | 1.45, 1.50, 1.42 | 3.73, 3.58, 3.98 | 1.64, 1.26, 1.48 | 1.42, 1.52, 1.47 |

Faults now multiply p95 by at most 1.8. Calm broad p95 and cost are each a little higher, by 8% and
3% on the mean. Two jobs in 100 still wait out the outage, 17 to 21 s: their filters are so narrow
that they need a chunk whose holders are both dead.

Bounds still hold. Four of the calibration's hard cases ran on 400 seeds each, with a random deep pack
lost, three chunks out of reach, and all regained a few looks later. First ready snapshots covered
93.8% to 96.8%. The lowest is "chunks all alike", which covers 93.6% with no faults.

If 5% of a large pool die at random, a pack is lost with chance 1 in 8,000, where it was 1 in 400.
Samples that are already stored get their third copies at their next refresh or repair.

## Why spend by country is dear

On 512 chunks it is 1.23 times too wide with 4.2 million rows, so it needs about 6.4 million, and
the next layer has 15. A row costs it 28 ns, against 21 for a plain total, so the reads are not the
trouble. It needs more rows than any other broad query, and the layers are four times apart.

| Tried | Result |
| --- | --- |
| Layers twice apart | It still read 14.8 million rows, as the first layer's width overstates the need. The eight broad queries read 30.2 million in all against 28.1, and one took a third round. |
| Summing by key and weight first, and applying the chances to those sums | 39 ns a row against 30. |

Neither was kept. What is left to try is a better forecast from the first layer, with finer layers.
