# A file that held another pack gave a wrong exact answer

**Found by** an independent test of damaged disks.

**How it showed.** One rollup's file was given the bytes of another's, as after files are cross-linked. The answer was graded
exact, and had the other table's rows.

**Cause.** The checksum covered only the body, so any whole pack passed under any name.

**Fix.** On a disk the checksum covers the pack's id too, under version 2 of the header. Files of version 1 are read as
before, and stay open to this until they are rewritten. Each load from a disk copies the bytes once more.

**Test.** `test_a_file_that_holds_another_pack_is_lost_and_never_read` in `tests/samples/test_store.py`.
