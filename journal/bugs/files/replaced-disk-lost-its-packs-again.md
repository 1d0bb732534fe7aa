# A replaced worker's packs were on no disk, while the table said "stored"

- **Found by.** A trial of a pool that loses disks, once.
- **Cause.** A worker that returns with its old name and an empty disk fetches its packs into memory. The next build put them
  on its disk, and told a worker to keep only those packs whose holders had changed. These had not, so the build's end deleted
  them. The build counted as a success, and the wait before the next doubled, up to an hour. Each later build did the same.
- **Fix.** A build keeps every pack that it has recovered. The repair of packs (`pack-repair.md`) now usually gets there first.
  A table with a pack that no worker can give is marked as building, so "stored" is no longer said while a build is owed.
- **Test.** `test_a_build_keeps_the_packs_that_it_puts_on_a_replaced_disk`, which fails without the fix, and
  `test_a_source_that_dies_loses_only_blocks_and_the_table_says_so`.
