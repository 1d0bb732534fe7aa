# A text file was counted while it was being written

**Found by:** A case of plain use: an export to CSV that paused for 2 s gave a fresh sum of 101 for 201.

**Cause:** 0.3.0 tried to tell exports from logs. It counted a log's whole lines as they came, and traced rotations by
names, inodes and prefixes. An export that pauses at a line's end looks just like a log. Each guess had led to another,
and eight known issues were left.

**Options**

| Option | Result |
| --- | --- |
| Pin every text table, and refuse a last line with no end | This was the first trial. It passed 19 expected failures, but finished files were no longer picked up, and ordinary files were refused. |
| Refuse a young file and retry, in place of waiting for it | Not built. With steady arrivals some file is always young, so a deletion could never be taken together with all the files that might hold its rows. |
| Keep a changed file's old chunk until the file is finished | Jobs would fail for as long as a log stays open, and a rotated log's rows would be in the table twice. |
| Take a file only if it is closed, has lain still, and is as it was listed | Chosen. `growing`, `rotation` and `busy` are deleted. |

A file that changed after its listing is not taken, whatever the reason. That alone covers every way of rotating, since
the next listing has the file that received the old lines. A changed text file's old chunk is given up when the version
gains any new chunk, or after 30 s. The table is stale in both cases. For Parquet, equal bytes alone were first tried as the
sign of a rename, but two files may have equal bytes, so the inode must match too.

The file must lie still for 1.5 s, so that a loop which appends once a second is not caught between turns. The cost is that
adding a file which was just written takes up to 1.5 s longer.

A read lease tells whether a file is open, but only to its owner or with `CAP_LEASE`. For other users' files, the watch
supplies the same fact: it has heard a write, and no close. A truncation by path looks like that too, so the sign lapses
after ten minutes.

Two first guesses were wrong for a writer that always has one file open. A table that had once left a file out stayed
stale for good, and each deletion waited for the open file in case it held the deleted rows. Staleness now ends when the
files that caused it have been taken. An open new file holds up a deletion only if it has a chunk's inode.

**What is left:** On a network mount, or for another user's file that was opened before the watch began, only 5 s of stillness
can be asked. A writer that dies leaves a finished file.

**Test:** `tests/tables/test_unfinished.py`.
