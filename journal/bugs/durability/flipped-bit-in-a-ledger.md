# One flipped bit in a ledger gave wrong answers and lost writes

**Found by:** Independent tests of the core and of the operator's tools.

**How it showed:** With one bit changed in one of three etcd databases, a view counted 400 rows for 3,600.
With the bit in a key, that member acknowledged writes that the others refused. A flipped bit in a backup
restored without a word.

**Cause:** Neither etcd's database nor SQLite has checksums on its pages, and a returning member was never
compared with the others.

**Fix:** Each value in etcd ends in a checksum of itself and its key, which every read checks. An earlier
release's value must stay as it was first read. Before a member serves, all its records and their revisions
are compared with the others', and then a page a second. A member that fails either joins afresh, and a tie
only waits. SQLite keeps one checksum of all records, and a note of its revision, since it takes a damaged
frame for the end of its log. Backups have a hash. etcd's own checks were passed over: one skips members that
have compacted elsewhere, and the other stops the whole cluster.

**Cost and limits:** A value in etcd is 16 bytes longer, and a start reads the ledger once from each member.
Damage that strikes a running member in a record's revision, or in a key that an earlier release wrote, has no
checksum, and is found only when the comparison reaches it. Earlier releases' SQLite ledgers and backups
cannot be checked for damage that they already have.

**Test:** `tests/ledger/test_damage.py`, and `test_a_damaged_backup_is_refused_before_the_cluster_is_touched`.
