# Wider bars left out good files

**Found by** an independent test of the fix of swapped folders, 28cacd1, which found the first two cases. Trying that fix's other
parts showed the rest. No release had these.

**How it showed.** After a purge, a table lacked files that had never been erased, and its answers said that they were stale.

| Case | Cause |
| --- | --- |
| A table read `data/2027`, and all of `data` was written anew. A later table over `data` lacked `data/2026`. | The swap was noted on `data`, with the oldest stamp of only the source's own files. |
| One of over 64 partitions was cleared after a drop, and a staged one was moved in after the purge. | Each empty folder that the drop had not recorded was barred. |
| A link's target was deleted after a drop, and the link was pointed at a staged folder after the purge. | A broken link counted as a lost disk. |
| A dropped table's folder was made again while its worker was down. A staged folder was moved in later, or the source was widened. | The worker was asked on its return, and a folder that is made again counts as swapped. |

**Fix.** All of that change to the source is undone, so bars are as in 0.3.0. Narrower rules would mend the first two cases only: a staged
folder and one that returns look the same. A wrong answer after ordinary use is worse than the rare leaks, which are open again:
[swaps](unnoticed-swap-undoes-a-purge.md) and [links](broken-link-undid-a-purge.md).

**Tests,** in `tests/purge/test_swapping.py`: `test_a_folder_beside_the_source_is_written_anew_with_their_parent`,
`test_a_staged_folder_takes_the_place_of_one_of_many_partitions`, `test_a_broken_link_is_pointed_at_a_staged_folder_after_the_purge` and
`test_a_staged_folder_is_moved_in_when_its_worker_has_returned`.
