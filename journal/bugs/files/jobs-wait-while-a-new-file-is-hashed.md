# Jobs waited while a large new file was hashed

**Found by:** an independent test of the hashing of whole files.

**How it showed:** A 100 MB Parquet object arrived in a store that gave 1 MB/s. A job that was submitted 30 s later was
still "waiting for its table's files to be listed" after two minutes.

**Cause:** A file counted only once it was hashed, so that a purge would know it.

**Fix:** On shared storage, a survey whose large Parquet files have over 64 MiB (16 MiB in S3) takes only a hash of each
one's size and ends, its *outline*. The table's leader has them read whole afterwards, and a purge waits for that. The
same job then took 11 s (one run, on a busy machine).

No rule can know all the bytes of a file that leaves before it is read. So a purge erases its outline, which keeps out
every file with those ends, but for those whose whole bytes the purge found in the table or at its source. That is never
less than the hash of all its bytes would keep out.

**Tried:** Hashing as urgent work. The file counted, but exact scans then waited behind the hash for as long as before.

**Cost:** A file that was masked in the middle before it had been read, and is masked again after the purge, is left out
until `accept_erased`. The hashes make a new version, which reuses no earlier job's answer.

**Left:** Files on workers' disks, files of up to 8 MiB, local files with `samples=False`, and all those of a name that has
been purged are still read before they count. An object is still fetched for its hash and again for its samples.

**Test:** `tests/tables/test_unread.py`.
