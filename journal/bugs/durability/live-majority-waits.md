# Open in part: with one coordinator dead, restarting another stopped the cluster

**Found by:** A reading of the manual, and then an independent test of the operator's tools.

**How it showed:** c3 is dead and c1 restarts. c1 waits for c3, though it and c2 are a majority with whole
disks.

**Cause:** c1 and c2 cannot tell two histories apart. In one, c1's disk is whole. In the other, c2 was cut
off, c1 and c3 acknowledged a write, and c1 came back with a copy of its disk from just before. Both show the
same files on c1 and the same memory on c2. The second has one bad disk, which must lose nothing, and only c3
has the write. So any rule that serves in the first loses it in the second.

**Fix:** One of three that is stopped by SIGTERM or SIGINT tells another where its log ends, after etcd has
stopped. That parts the two histories: if it returns with that log, and the other has served throughout, it
starts. The word is kept in memory, and taken back at the next start. If its keeper is stopped in good order too, it
hands the word to the third. `/health` otherwise names the absent
member and `foresum write-off`.

**Still open:** After a crash there is no such word, and the argument above stands. A mark on the disk is
rolled back with it. A refused connection does not prove that c3 was dead, as a firewall gives the same.
Nor can both others be told, in case the keeper crashes: the member could start with one while the other is cut off, and
that one's word would later vouch for an old disk. Having all three acknowledge each write would close the gap, but then any one fault stops writes. Five
coordinators do without the word, as every start would have to reach all the others.

**Test:** `test_a_member_that_stopped_in_good_order_restarts_while_another_is_dead` and the next three, in
`tests/ledger/test_identity.py`. `test_a_member_that_crashed_restarts_while_another_is_dead` is expected to
fail.
