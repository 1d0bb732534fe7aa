# The harness left a node slow after skewing its clock

**Found by:** The first run of the fault harness with 136 workers, seed 3301, at a load average of about 150.

**How it showed:** c0 was restarted with its clock 5 s ahead, and the clock was put right 9 s later. From then until
the load stopped, 150 s on, c0 answered no probe within 3 s, so it "stayed unfit". The other two answered in
0.2 to 0.9 s. No answer was wrong.

**Cause:** The harness, not the product. A skewed node keeps libfaketime until its next restart, and that library's
workaround for waits on the monotonic clock makes Python's threads much slower to hand over the interpreter's lock. With no
Foresum involved, one run each:

| libfaketime | One `asyncio.to_thread`, µs | Turns of a loop in 2 s beside four waiting threads |
| --- | --- | --- |
| None | 65 | 7.3 million |
| With the workaround, at +0, +5 s and +1 day | 631, 1,335, 1,761 | 1.3, 1.5, 1.6 million |
| With it, at -1 day | 3,000 calls did not end in 20 s | |
| Without it, at +0, +5 s, +1 day and -1 day | 55, 86, 82, 67 | 6.6, 3.8, 6.4, 7.2 million |

So a fault that was recorded as over went on, while the 90 s for recovery were counted.

**Fix:** `FAKETIME_FORCE_MONOTONIC_FIX=0`. The wall clock is as wrong as before, and timed waits keep their length.
The fault `slow` still covers slow nodes.

**Test:** None of its own, as it would time the machine. The same command and seed were run once more, at a load average of
up to 250, met the same skew of c0, and broke nothing.
