# One unreachable worker stopped all repair

Found by an independent test of the pool under stress.

**How it showed.** 94 of 100 files were short after 40 s, and a sound worker's drain left its files behind.

**Cause.** A failed copy rested its target, though the source was at fault, and each round tried the same copies first.

**Fix.** A failure bars only that pair for 10 s. The worker that fails most ranks last, and a copy that waits for one
end does not hold the other.

**Cost.** None known.

**Test.** `test_a_worker_that_is_cut_off_holds_up_no_other_repair_or_drain`.
