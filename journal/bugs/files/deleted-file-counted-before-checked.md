# Fresh answers counted a file that was deleted before their `checked` time

**Seen.** Once in 22 runs of files that change under faults (seed 907, at a load of 125), with no logs.

**How it was traced.** The seed's dice were replayed. File 37 was on workers 1 and 2. Worker 1 loses its disk early. The file is deleted at
about 240 s, which is when worker 2 loses its own, with one coordinator out. A later run with records had the two 2 s apart, and
another file deleted from its last worker 0.1 s before that was wiped. "The last answer was right" was a wrong inference: the tool
counts that answer among the eleven. A first guess, a drain, did not fit, as the seed has none. It was a fault all the same.

| Cause | Fix |
| --- | --- |
| The only witness died with its disk before a survey, which may take 5 to 20 s under load. The file passed for lost, so its replica counted for ever. | A worker tells every coordinator of each departure at once. If it dies, its word ends the file, or puts it in doubt if that disk had changes that the table lacks. |
| `checked` left out a drained worker, though deletions on its disk count when it returns. | It holds `checked` back while it has a last original. |
| One coordinator's slow survey saw a file that came and went. Another saw the old listing again, moved `checked` on, and then learnt that survey. | A worker says when its listing is an earlier one again. The follower then commits, which spoils the slow survey. |
| The wall clock was read after the monotonic one, so a pause between them made `checked` late. | The order is swapped. This has no test. |
| A holder that was only cut off during a compaction, and was back before any survey, passed for one whose copy was kept on purpose. Rows counted twice. | A worker counts the times that it has lost all its coordinators. Each is treated as a restart is, so the file is in doubt. |

**Other designs.** To doubt every file whose last original went with a disk would make each lost disk need an operator. To doubt
every reported deletion, and end none, was built first: it left the table stale for a plain deletion that both holders had seen.

**Looked at, and sound.** A listing's age runs from the last whole one. Moves and reuse set the version and `checked` together.
A lagging mirror gives an old entry, whose digests then differ. Repairs commit only on the survey that they read.

**What is left.** Nobody can know of a deletion if its only witness is down, cut off or dead within milliseconds, and then loses its
disk. A cut of under 8 s looks like a slow reply, so [partial deletions](../../design/files/life-of-a-file.md#a-deletion-on-only-some-holders) no longer go by cuts. On shared storage, a listing that reverts is noticed only by the worker that listed both.
