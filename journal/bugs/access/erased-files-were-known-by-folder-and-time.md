# A purge knew erased files by folder and time

**Found by:** Fifteen expected failures in `tests/purge` and `tests/tables`, and a test of default settings.

**How it showed:** An erased file that was put back counted at once, on any shared path, and on a worker's disk
whenever the purge had not noticed that a folder was away. A purge also reported clean while a table made by
`CREATE TABLE AS` held the value.

**Cause:** A purge guessed which folders were unmounted, and barred their files by change time. Each fix added a
guess, in 520 lines of `mounting`, `former` and `barring`. A made table remembered only its private sources.

## Options

| Option | Outcome |
| --- | --- |
| More guesses about folders | A swapped folder with files cannot be told from a corrected one. |
| Bar every file older than the purge | Leaves out corrected folders that were staged before it, and misses a restore, which has a new change time. |
| Keep the digests in `Places` | That blob is rewritten by each survey, and goes with a drop. |
| **A record for each name, of the digests of files that have left** | 8 bytes a file, or 16 in `key=value` folders. The last 512 lie in the ledger, so a deletion seldom rewrites a blob. |

A purge moves to the erased set what has left and is nowhere to be found. For a dropped or replaced table it
fingerprints the old sources, so files that are still there are spared. An operator's acceptance needs no write: a file
that is in the table, or has left it since the purge, is let through.

The bar on a forgotten worker stays, for files that the table never had. Bars that 0.3.0 stored are still read, and its
notes of lost folders become bars at the next purge.

For made tables, the choices were to refuse the purge, to drop them, or to name them. A refusal lets any analyst block an
erasure, and a drop destroys their data. So each made table keeps its origins, through other made tables, with the purge
that each had last had. A purge names those whose mark is older, and deletes the jobs that read them.

## What it cost, and wrong guesses

- With the marks removed, 63 of the 68 tests of swapped and returning disks passed unchanged.
- Two used files with equal bytes for the erased one and the kept ones. Such a file is not erased. That showed that a
  value in a folder's name needs the second digest.
- One wrote a new file to a disk that was away. No design can tell that from a staged correction, so the test now
  restores the erased bytes. One expected no error for an erased copy beside a corrected one, and now gets one.
- One shows a real price. If a dropped table is purged while a file's only holder is down, the file must be accepted later.
- `touch` no longer accepts a file, since a restore looks the same.
- A fingerprint leaves out the middle of a file over 8 MiB. A rewrite there of the same length is not told from the old file.

**Tests:** `tests/purge/test_erased.py`, `test_swapping.py` and `test_returning.py`.
