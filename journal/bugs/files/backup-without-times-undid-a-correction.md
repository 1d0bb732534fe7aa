# A backup that kept no times undid a correction

**Found by:** A review of the fix in backup-undid-a-correction.md.

**How it showed:** A corrected file's disk died, and an older backup was put on the new one with `cp -r`. Fresh answers had
the old rows, and the correction's replicas were removed.

**Cause:** A copy was known to be old only by its modification time.

**Fix:** For the sake of purges, a name's `History` has the digests of the files that have left its tables. A copy with
such bytes is now old too, if only replicas are left and its worker has lost that file or is new to the table. The table
keeps the correction, and is stale with a message that says what to do. A `touch` takes the copy after all, and a `chmod`
or a `chown` does not.

**Option that lost:** To doubt old bytes on any worker. Taking back a bad correction is plain use, and would be stale.

**Cost:** Each such copy is read once more, if any file has left the table. An old copy that is meant needs a `touch`.

**Still open:** If no table of that name ever had the old bytes, or they are put on a worker that has lost nothing, the
disks and the ledger are just as after a rewrite. Nothing can tell those apart. The correction can be copied back from
`file-copies/removed` for a day.

**Test:** `test_a_backup_with_new_times_is_known_by_its_bytes`, in `tests/repair/test_old_disks.py`. Bytes that the table
never had are expected to fail there.
