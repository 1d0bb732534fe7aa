# Open: with one coordinator dead, restarting another stops the cluster

**Found by:** A reading of the manual, and then an independent test of the operator's tools.

**How it showed:** c3 is dead and c1 restarts. c1 waits for c3, though it and c2 are a majority with whole
disks.

**Cause:** c1 and c2 cannot tell two histories apart. In one, c1's disk is whole. In the other, c2 was cut
off, c1 and c3 acknowledged a write, and c1 came back with a copy of its disk from just before. Both show the
same files on c1 and the same memory on c2. The second has one bad disk, which must lose nothing, and only c3
has the write. So any rule that serves in the first loses it in the second.

**Fix:** None is safe. Three were weighed. A mark of a clean stop is on the disk, and is rolled back with it.
c2 cannot vouch for c1, as it does not know what it missed, and a killed c1 tells it nothing. Having every
write acknowledged by all three would close the gap, but then any one fault stops writes. What has changed:
`/health` now names the absent member and `foresum write-off`, which is the operator's word that the disks are
whole.

**Test:** `test_a_member_restarts_while_another_is_dead`, in `tests/ledger/test_identity.py`, is expected to
fail.
