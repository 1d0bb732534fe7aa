# A compaction could have a sound ledger member wiped

**Found by** a reading of the ledger's code, and shown on three etcd members with the race forced.

**How it showed.** A member read a page at its newest revision, and a compaction passed that revision before the others
were asked. It stopped serving. If that happened twice in a row, as a purge's compactions allow on a slow machine, it
was called damaged, and its disk was emptied and copied again.

**Cause.** "Compacted" and "a future revision" were one answer, which counted as a vote against.

**Fix.** Compactions go through the log. So "compacted" is a vote only if the member that asks, once it has caught up,
still has that revision. Not to count it at all would never heal a member whose revisions lag far behind.

**Test.** `test_compactions_that_overtake_a_comparison_are_no_votes_against_a_member` in `tests/ledger/test_damage.py`.
